package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// errNoDeletion reports that a publication may not delete what an origin has proposed, or that the record no longer lists it.
var errNoDeletion = errors.New("no retained release can be deleted")

// sendWithDeletions is sendWithRetries. If every origin refuses for lack of space, it deletes the releases that one of them names, and starts again.
// Without PublishRequest.AllowsEviction, it deletes only those beyond the origins' --retain-releases.
func (p *publisher) sendWithDeletions(ctx context.Context, onSent func()) error {
	for {
		err := p.sendWithRetries(ctx, onSent)
		refusal := p.findSpaceRefusal()
		if err == nil || refusal == nil || ctx.Err() != nil {
			return err
		}
		if laterBytes := p.measureLaterVariants(); laterBytes > refusal.SpareBytes {
			return fmt.Errorf("%w; nothing is deleted, since up to %s of later variants might not fit", err, fleetstatus.FormatSize(laterBytes))
		}
		if deletionErr := p.deleteReleases(ctx, refusal.DeletionDigests); errors.Is(deletionErr, errNoDeletion) {
			return err
		} else if deletionErr != nil {
			return errors.Join(err, deletionErr)
		}
	}
}

// findSpaceRefusal returns the last refusal that proposes the fewest deletions, or nil.
func (p *publisher) findSpaceRefusal() (best *upload.RefusedError) {
	for _, address := range slices.Sorted(maps.Keys(p.connector.failures)) {
		refusal, isRefused := errors.AsType[*upload.RefusedError](p.connector.failures[address])
		if isRefused && len(refusal.DeletionDigests) > 0 && (best == nil || len(refusal.DeletionDigests) < len(best.DeletionDigests)) {
			best = refusal
		}
	}
	return best
}

// measureLaterVariants returns the size of the files in the directories of the variants that follow p.
func (p *publisher) measureLaterVariants() (sizeBytes int64) {
	if p.parent != nil {
		for _, later := range p.parent.variants[len(p.listEarlierVariants())+1:] {
			sizeBytes += later.listing.MeasureVariantFiles()
		}
	}
	return sizeBytes
}

// deleteReleases signs the deletion of the retained releases with manifestDigests, in one record for each channel.
func (p *publisher) deleteReleases(ctx context.Context, manifestDigests []manifest.Digest) error {
	o, hasDeleted := p.operator, false
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return err
	}
	listStored := o.newStoredLister(ctx)
	for _, name := range head.Newest.GetState().ListChannelNames() {
		channel := head.Newest.State.GetChannel(name)
		if scope := o.credentials.GetIdentity().Channel; cmp.Or(scope, name) != name || !channel.LacksRetainedList() && p.selectDeletions(channel, manifestDigests) == nil {
			continue
		}
		var deleted []record.Release
		committed, err := o.issueRecord(ctx, editChannel(name, func(channel *channelEdit) error {
			if err := channel.createRetainedList(listStored); err != nil {
				return err
			}
			if deleted = p.selectDeletions(channel.Channel, manifestDigests); deleted == nil {
				return errNoDeletion
			}
			return channel.deleteRetained(deleted)
		}))
		if errors.Is(err, errNoDeletion) {
			continue
		} else if err != nil {
			return err
		}
		for _, release := range deleted {
			o.progress.printLinef("Deleted release %s of channel %s to make room on the origin.", fleetstatus.EscapeText(release.Name), name)
		}
		p.latest, hasDeleted = committed, true
	}
	if !hasDeleted {
		return errNoDeletion
	}
	return nil
}

// selectDeletions returns the retained releases of channel that have one of manifestDigests, and that p may delete.
func (p *publisher) selectDeletions(channel record.Channel, manifestDigests []manifest.Digest) (releases []record.Release) {
	var kept []record.Release
	if !p.request.AllowsEviction {
		kept = channel.SelectRetained(p.selectRetainedCount(channel))
	}
	isProposed := func(content *record.Release) bool { return slices.Contains(manifestDigests, content.ManifestDigest) }
	for _, release := range channel.Retained {
		isKept := channel.IsPinned(&release) || slices.ContainsFunc(kept, func(other record.Release) bool { return other.ManifestDigest == release.ManifestDigest })
		if !isKept && slices.ContainsFunc(record.ListContents(&release), isProposed) {
			releases = append(releases, release)
		}
	}
	return releases
}
