package operator

import (
	"cmp"
	"context"
	"errors"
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
	// announced as a draft. A release that skips the draft spares every server a takeover.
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
)

// uploadRelease reads, hashes and sends the source at the same time, and announces it so that
// the swarm starts with the first piece. It returns once the release is durable at the origin.
func (p *publisher) uploadRelease(ctx context.Context) error {
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	// running ends with the upload, and interrupts no command to the trackers.
	running, stopRunning := context.WithCancel(ctx)
	defer stopRunning()
	group.Go(func() error { return p.reservation.watchSupersession(running) })

	hashed, announced := make(chan struct{}), make(chan struct{})
	// A known name may be refused, so nothing is announced or sent before the content is known.
	needsHashesFirst := p.isNameKnown()
	defer p.operator.progress.showStatus(func() string { return p.describeProgress(startTime, needsHashesFirst && !wakeup.IsClosed(hashed)) })()
	group.Go(func() error {
		err := p.readSource(ctx, announced, needsHashesFirst)
		if err == nil {
			err = p.completeRelease(time.Since(startTime))
		}
		if err == nil {
			close(hashed)
		}
		return err
	})
	group.Go(func() error {
		defer close(announced)
		if release, isDue := p.waitForAnnouncement(running, hashed, needsHashesFirst); isDue {
			p.isAnnounced = true
			return p.reservation.announceUpload(ctx, release)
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
	if err := group.Wait(); err != nil {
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
	if p.source.ListedBytes > chunking.WindowSize {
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
	case p.source.ListedBytes > chunking.WindowSize:
		draftTimer = time.After(0) // Hashing will wait for the upload.
	default:
		draftTimer = time.After(draftDelay)
	}
	select {
	case <-hashed:
		return p.release, true
	case <-draftTimer:
		draft := p.describeRelease(p.transfer.EncodedDraft)
		draft.IsDraft = true
		return draft, true
	case <-ctx.Done():
		return record.Release{}, false
	}
}

// sendRelease returns once the release is durable at an origin, unless the source has changed.
func (p *publisher) sendRelease(ctx context.Context) error {
	progress := &p.transfer.Progress
	var maxStoredBytes int64
	var check errgroup.Group
	err := p.connector.callWithRetries(ctx, func(client *upload.Client) (hasProgressed bool, err error) {
		err = client.SendRelease(ctx, p.transfer)
		p.uploadedBytes += progress.SentBytes.Load()
		storedBytes := progress.OfferedBytes.Load() - progress.NewBytes.Load() + progress.SentBytes.Load()
		hasProgressed, maxStoredBytes = storedBytes > maxStoredBytes, max(storedBytes, maxStoredBytes)
		if err != nil {
			return hasProgressed, err
		}
		// Nothing more is read from the source, so its last check overlaps the origin's syncs.
		check.Go(func() error { return p.source.CheckUnchanged(ctx) })
		return hasProgressed, client.Finish(ctx)
	})
	if _, isRefused := errors.AsType[*upload.RefusedError](err); isRefused {
		// The origin sees a changed file only as a piece with another hash.
		check.Go(func() error { return p.source.CheckUnchanged(ctx) })
	}
	if errors.Is(err, chunking.ErrBasePiece) {
		err = p.explainMissingBase()
	}
	return cmp.Or(check.Wait(), err)
}

// repairOrigin uploads again what the origin loses, until ctx ends or the source is gone.
func (p *publisher) repairOrigin(ctx context.Context) {
	for wakeup.Sleep(ctx, repairInterval) {
		if client := p.connector.client; client != nil && client.Finish(ctx) == nil {
			continue
		}
		p.connector.disconnect()
		if p.source.CheckUnchanged(ctx) != nil {
			return
		}
		uploadedBytes := p.uploadedBytes
		if p.sendRelease(ctx) == nil && p.uploadedBytes > uploadedBytes {
			p.operator.progress.printLinef("Uploaded %s again, which the origin at %s lacked.", fleetstatus.FormatSize(p.uploadedBytes-uploadedBytes), p.connector.address)
		}
	}
}

func (p *publisher) describeProgress(startTime time.Time, isOnlyHashing bool) string {
	progress, totalBytes := &p.transfer.Progress, p.source.Layout.GetSizeBytes()
	if isOnlyHashing {
		return "Hashing: " + describeTransfer(p.transfer.Reader.GetReadBytes(), p.source.ListedBytes, startTime)
	}
	sentBytes := progress.SentBytes.Load()
	doneBytes := progress.OfferedBytes.Load() - progress.NewBytes.Load() + sentBytes
	if doneBytes == totalBytes {
		return "Waiting for the origin to make the release durable"
	}
	return "Uploading: " + describeTransfer(doneBytes, totalBytes, startTime) + ", " + fleetstatus.FormatSize(sentBytes) + " sent"
}
