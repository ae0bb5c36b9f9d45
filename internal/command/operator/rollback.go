package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
)

// maxAskedServerCount limits the holders that a rollback asks to reread its release.
const maxAskedServerCount = 4

// RollBack makes the earlier release called name active again, and supersedes every
// running publication. It needs no origin, but some node that holds the release.
func (o *Operator) RollBack(ctx context.Context, name string, skipsRehash bool) (*Rollout, error) {
	return o.rollBackIfNeeded(ctx, name, skipsRehash, func(*channelEdit) (bool, error) { return true, nil })
}

// rollBackIfNeeded is RollBack, but only confirms a state of the channel for which checkNeeded returns false.
func (o *Operator) rollBackIfNeeded(ctx context.Context, name string, skipsRehash bool, checkNeeded func(*channelEdit) (bool, error)) (*Rollout, error) {
	var rereads rollbackRereads
	var release *record.Release
	var contents []*record.Release
	// The search for a holder may outlast the last server of a variant, which the rollback then no longer needs.
	isStillNeeded := func(content *record.Release) bool {
		return slices.ContainsFunc(o.listNeededContents(ctx, release), func(needed *record.Release) bool { return needed.Variant == content.Variant })
	}
	checks := holderChecks{}
	isLapsed := o.newLapseCheck(ctx)
	hasRenewedTimeout := false
	edit := func(channel *channelEdit) (err error) {
		startTime := time.Now()
		if isNeeded, err := checkNeeded(channel); !isNeeded {
			channel.next.Action = record.ActionConfirm
			return err
		}
		if release, err = o.findReleaseIn(ctx, channel.Channel, name); err != nil {
			return err
		}
		contents = o.listContentsToCheck(ctx, channel.Channel, release, contents)
		if !skipsRehash {
			if err := rereads.checkVerified(channel, contents); err != nil {
				return err
			}
		}
		for _, content := range contents { // A holder that has just reread a listed release keeps it.
			if channel.IsRetained(release) && time.Since(rereads.verifiedAt[content.ManifestDigest]) < holderTimeout {
				checks[content.Variant] = rereads.position
			}
		}
		if contents, err = o.checkContentsHeld(ctx, channel, release, contents, checks, isStillNeeded); err != nil {
			return err
		}
		// A silent tracker delays the check of each variant. The next call reuses the results, within a new commandTimeout.
		if len(contents) > 0 && !hasRenewedTimeout && time.Since(startTime) > commandTimeout/2 {
			hasRenewedTimeout = true
			return rereads.deferChange(channel, startTime)
		}
		channel.isLapsed = isLapsed
		return channel.rollBackTo(*release, skipsRehash)
	}
	committed, err := o.changeRollout(ctx, edit)
	for errors.Is(err, errDeferred) {
		if err = o.verifyRollbackCopies(ctx, name, &rereads, isStillNeeded); err == nil {
			contents = nil // Servers may have left or returned during the reread.
			committed, err = o.changeRollout(ctx, edit)
		}
	}
	if err != nil {
		return nil, err
	}
	rollout := newRollout(committed.State, o.channel, name, nil)
	for _, content := range o.listNeededContents(ctx, &rollout.Release) {
		if err := o.confirmHeld(ctx, content); err != nil {
			return nil, addVariantName(content.Variant, err)
		}
	}
	o.warnOfUnmatchedServers(ctx, &rollout.Release)
	return rollout, nil
}

// holderChecks has, by variant, the channel's retention position under which a holder has confirmed its copy.
type holderChecks map[string]record.Position

// checkContentsHeld calls checkHeld for each of contents, which belong to release. It returns contents without those that lack a holder and are no longer needed.
// After a conflict, it repeats a check only if the record does not list release, so that the other command may have displaced it.
func (o *Operator) checkContentsHeld(ctx context.Context, channel *channelEdit, release *record.Release, contents []*record.Release,
	checks holderChecks, isStillNeeded func(*record.Release) bool,
) (heldContents []*record.Release, _ error) {
	positions := listRetentionPositions(channel.next)
	for _, content := range contents {
		if position, isChecked := checks[content.Variant]; !isChecked || !channel.IsRetained(release) && position != positions[o.channel] {
			if err := o.checkHeld(ctx, content, positions); err != nil {
				if isStillNeeded(content) {
					return contents, addVariantName(content.Variant, err)
				}
				continue
			}
			checks[content.Variant] = positions[o.channel]
		}
		heldContents = append(heldContents, content)
	}
	return heldContents, nil
}

// listContentsToCheck returns the contents of release for which a rollback in channel needs a holder. previous is its last result.
func (o *Operator) listContentsToCheck(ctx context.Context, channel record.Channel, release *record.Release, previous []*record.Release) []*record.Release {
	switch {
	case isSameRelease(release, channel.Active), isSameRelease(release, channel.Staged):
		return nil
	case len(previous) > 0 && release.IncludesContent(previous[0]): // The list can take seconds, with which frequent conflicts would starve the rollback.
		return previous
	default:
		return o.listNeededContents(ctx, release)
	}
}

// findRelease returns the committed release called name.
func (o *Operator) findRelease(ctx context.Context, name string) (*record.Release, error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	return o.findReleaseIn(ctx, head.Newest.GetState().GetChannel(o.channel), name)
}

// findReleaseIn searches channel, then the trackers' history, and then the nodes, which may retain a release for longer.
func (o *Operator) findReleaseIn(ctx context.Context, channel record.Channel, name string) (*record.Release, error) {
	if release := channel.FindCommittedRelease(name); release != nil {
		return release, nil
	}
	if len(channel.Recent) == 0 {
		return nil, fmt.Errorf("unknown release %q: no release has been published in channel %q", name, o.channel)
	}
	history, err := o.trackers.ListRecords(ctx)
	if err != nil {
		return nil, err
	}
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	if release := head.Newest.GetState().FindInHistory(history, o.channel, name); release != nil {
		return release, nil
	}
	if release := o.findRetainedRelease(ctx, name); release != nil {
		return release, nil
	}
	var names []string
	for _, release := range channel.Recent {
		names = append(names, fmt.Sprintf("%q", release.Name))
	}
	return nil, fmt.Errorf("unknown release %q: the recent releases are %s", name, strings.Join(names, ", "))
}

// findRetainedRelease returns the release called name from the first origin or server that retains it, or nil. A node
// cannot sign, so its answer counts only if the signed name binding has the release's manifest digest.
func (o *Operator) findRetainedRelease(ctx context.Context, name string) *record.Release {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil
	}
	binding, isBound := head.Newest.GetState().Names.FindBinding(o.channel, name)
	if !isBound {
		return nil
	}
	if release := o.findReleaseOnOrigins(ctx, head.Origins, name, binding); release != nil {
		return release
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil
	}
	return replica.FindRetainedRelease(ctx, o.dialer, snapshot, o.channel, name)
}

func (o *Operator) findReleaseOnOrigins(ctx context.Context, origins []trackerclient.Origin, name string, binding record.NameBinding) *record.Release {
	for _, origin := range origins {
		client, err := o.dialOrigin(ctx, origin.Address)
		if err != nil {
			continue
		}
		release, _ := client.FindRelease(ctx, o.channel, name) // Another origin may answer.
		client.Close()
		if release = release.JoinVariants(); isNamed(release, name) && binding.HasDigest(release.ManifestDigest) {
			return release
		}
	}
	return nil
}
