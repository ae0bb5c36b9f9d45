package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

const (
	// draftDelay is how long a source that fits in memory may take to be hashed before it is
	// announced as a draft. A release without a draft needs no hash segments.
	draftDelay = 250 * time.Millisecond

	// maxReadDelay is how long the reading of a larger source waits for its announcement, whose
	// few reads and syncs would otherwise queue behind the source's on the same disks.
	maxReadDelay = 300 * time.Millisecond

	// A source of at most smallSourceBytes is announced only if it is not durable
	// after smallSourceDelay, which usually saves one record on every link.
	smallSourceBytes = 256 << 10
	smallSourceDelay = 50 * time.Millisecond

	// repairInterval is how often a committed publication checks that the origin still holds it.
	repairInterval = time.Second
	// repairSourceTimeout is how long the wait for copies tolerates a failing source while no node holds the release.
	repairSourceTimeout = time.Minute
)

// uploadRelease reads, hashes and sends the source at the same time, and announces it so that
// the swarm starts with the first piece. It returns once the release is durable at the origin.
func (p *publisher) uploadRelease(ctx context.Context) error {
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	// running ends with the upload, and interrupts no command to the trackers.
	running, stopRunning := context.WithCancel(ctx)
	defer stopRunning()

	hashed, announced := make(chan struct{}), make(chan struct{})
	// A known name may be refused, so nothing is announced or sent before the content is known.
	needsHashesFirst := p.isNameKnown()
	defer p.operator.progress.showStatus(func() string { return p.describeProgress(startTime, needsHashesFirst && !wakeup.IsClosed(hashed)) })()
	var readErr error
	group.Go(func() error {
		if readErr = p.readSource(ctx, announced, needsHashesFirst); readErr != nil {
			return readErr
		}
		err := p.completeRelease(time.Since(startTime))
		if err == nil {
			close(hashed)
		}
		return err
	})
	group.Go(func() error {
		defer close(announced)
		if release, isDue := p.waitForAnnouncement(running, hashed, needsHashesFirst); isDue {
			return p.reservation.announceUpload(ctx, p.describeUpload(ctx, release))
		}
		return nil
	})
	group.Go(func() error {
		defer stopRunning()
		if needsHashesFirst {
			select {
			case <-hashed:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return p.sendRelease(ctx)
	})
	if err := group.Wait(); errors.Is(readErr, chunking.ErrStalled) {
		return readErr // It wraps the cause of any other error, and names the file.
	} else if err != nil {
		return err
	}
	p.operator.progress.printLinef("Uploaded %s of %s in %s.",
		fleetstatus.FormatSize(p.uploadedBytes), fleetstatus.FormatSize(p.release.SizeBytes), time.Since(startTime).Round(time.Millisecond))
	return nil
}

// readSource returns once every piece is hashed.
func (p *publisher) readSource(ctx context.Context, announced <-chan struct{}, needsHashesFirst bool) error {
	if needsHashesFirst {
		return p.transfer.Reader.HashAll(ctx)
	}
	if !p.source.FitsInWindow() && !p.mayBePromotion() {
		select {
		case <-announced:
		case <-time.After(maxReadDelay):
		}
	}
	return p.transfer.Reader.Run(ctx)
}

// waitForAnnouncement returns the release or draft to announce, unless ctx ends first.
func (p *publisher) waitForAnnouncement(ctx context.Context, hashed <-chan struct{}, needsHashesFirst bool) (_ record.Release, isDue bool) {
	if p.source.ListedBytes <= smallSourceBytes && !wakeup.Sleep(ctx, smallSourceDelay) {
		return record.Release{}, false
	}
	var draftTimer <-chan time.Time
	switch {
	case needsHashesFirst:
	case !p.source.FitsInWindow():
		draftTimer = time.After(0) // Hashing will wait for the upload.
	default:
		draftTimer = time.After(draftDelay)
	}
	for {
		select {
		case <-hashed:
			return p.release, true
		case <-draftTimer:
			if p.mayBePromotion() {
				draftTimer = time.After(smallSourceDelay)
				continue
			}
			draft := p.describeRelease(p.transfer.EncodedDraft)
			draft.IsDraft = true
			return draft, true
		case <-ctx.Done():
			return record.Release{}, false
		}
	}
}

// mayBePromotion reports whether the source has the size of a recent release, and no new piece so far.
// The commit would replace the ID of its draft, and servers would repeat some of their transfers.
// Servers would wait longer for a larger source, so for that only a release counts that its channel lacks.
func (p *publisher) mayBePromotion() bool {
	sizeBytes, ownReleases := p.source.Layout.GetSizeBytes(), p.start.GetChannel(p.operator.channel).Recent
	isCandidate := func(release record.Release) bool {
		hasEqualManifest := func(own record.Release) bool { return own.ManifestDigest == release.ManifestDigest }
		return release.SizeBytes == sizeBytes && (p.source.FitsInWindow() || !slices.ContainsFunc(ownReleases, hasEqualManifest))
	}
	return p.transfer.Progress.NewBytes.Load() == 0 && slices.ContainsFunc(p.start.ListChannelNames(), func(name string) bool {
		return slices.ContainsFunc(p.start.GetChannel(name).Recent, isCandidate)
	})
}

// sendRelease returns once the release is durable at an origin, unless the source has changed.
func (p *publisher) sendRelease(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	// Once everything is sent, the last check of the source overlaps the origin's syncs. A repeated upload repeats it.
	startCheck := func() {
		if p.parent == nil { // Otherwise checkVariantSources follows the last variant.
			group.Go(func() error { return p.transfer.Reader.CheckUnchanged(ctx) })
		}
	}
	group.Go(func() error { return p.sendWithDeletions(ctx, startCheck) })
	return group.Wait()
}

// sendWithRetries returns once the release is durable at an origin. It calls onSent before it waits for that.
func (p *publisher) sendWithRetries(ctx context.Context, onSent func()) error {
	progress, preparedClient, preparedAddress := &p.transfer.Progress, p.connector.client, p.connector.address
	maxStoredBytes := map[string]int64{} // by the origin's address
	return p.connector.callWithRetries(ctx, func(client *upload.Client) (hasProgressed bool, err error) {
		address := p.connector.address
		if client != preparedClient {
			if err := client.AddRecord(ctx, p.latest); err != nil {
				return false, err
			}
		}
		if address != preparedAddress {
			p.restoreDeltaMaps(ctx)
		}
		preparedClient, preparedAddress = client, address
		err = client.SendRelease(ctx, p.transfer)
		p.uploadedBytes += progress.SentBytes.Load()
		p.uploadWireBytes += progress.WireBytes.Load()
		hasProgressed, maxStoredBytes[address] = progress.GetStoredBytes() > maxStoredBytes[address], max(progress.GetStoredBytes(), maxStoredBytes[address])
		if errors.Is(err, chunking.ErrBasePiece) {
			err = p.explainMissingBase("missing or damaged " + err.Error())
		}
		if err != nil {
			return hasProgressed, err
		}
		onSent()
		return hasProgressed, client.FinishUpload(ctx)
	})
}

// repairOrigin uploads again what the origin loses, until ctx ends. It
// sends the origin's name to confirmation if the first check succeeds, and then closes it.
func (p *publisher) repairOrigin(ctx context.Context, confirmation chan<- string) {
	err := p.confirmCopy(ctx)
	if err == nil {
		confirmation <- p.connector.name
	}
	close(confirmation)
	_, hasDeadline := ctx.Deadline() // It bounds the wait for an unreachable origin.
	for ; wakeup.Sleep(ctx, repairInterval); err = p.confirmCopy(ctx) {
		if err == nil {
			p.sourceFailure.Store(nil)
		} else if (isSourceError(err) || isFinalFailure(err) || !hasDeadline) && p.sourceFailure.CompareAndSwap(nil, &sourceFailure{err, time.Now()}) {
			p.operator.progress.warnf("the origin at %s is unreachable or refuses its lost pieces, or the source cannot be read; retrying: %v", p.connector.address, err)
		}
	}
}

type sourceFailure struct {
	err       error
	startTime time.Time
}

// getRepairError returns the error of a source that has failed for repairSourceTimeout, or nil.
func (p *publisher) getRepairError() error {
	if failure := p.sourceFailure.Load(); failure != nil && time.Since(failure.startTime) > repairSourceTimeout {
		return fmt.Errorf("no node holds all of it, and its upload has failed for %s: %w", repairSourceTimeout, failure.err)
	}
	return nil
}

// confirmCopy returns nil once an origin has stored the committed record, and after that has found every piece durable.
func (p *publisher) confirmCopy(ctx context.Context) error {
	if client := p.connector.client; client != nil && client.AddRecord(ctx, p.latest) == nil && client.FinishUpload(ctx) == nil {
		return nil
	}
	p.connector.disconnect()
	uploadedBytes := p.uploadedBytes
	err := p.sendWithRetries(ctx, func() {})
	if err == nil && p.uploadedBytes > uploadedBytes {
		p.operator.progress.printLinef("Uploaded %s again, which the origin at %s lacked.", fleetstatus.FormatSize(p.uploadedBytes-uploadedBytes), p.connector.address)
	}
	return err
}

func (p *publisher) describeProgress(startTime time.Time, isOnlyHashing bool) string {
	progress, totalBytes := &p.transfer.Progress, p.source.Layout.GetSizeBytes()
	if isOnlyHashing {
		return "Hashing: " + describeTransfer(p.transfer.Reader.GetReadBytes(), p.source.ListedBytes, startTime)
	}
	sentBytes, doneBytes := progress.SentBytes.Load(), progress.GetStoredBytes()
	if doneBytes == totalBytes {
		return "Waiting for the origin to make the release durable"
	}
	return "Uploading: " + describeTransfer(doneBytes, totalBytes, startTime) + ", " + fleetstatus.FormatSize(sentBytes) + " sent"
}
