package operator

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

const (
	// An upload of at most smallUploadBytes is announced only if it is not durable
	// after smallUploadDelay, which usually saves one record on every link.
	smallUploadBytes = 256 << 10
	smallUploadDelay = 50 * time.Millisecond
)

// uploadAndCommit makes the release durable at the connected origin and commits it.
func (p *publisher) uploadAndCommit(ctx context.Context) (*record.Record, error) {
	client, startTime := p.connector.client, time.Now()
	missing, err := client.OpenUpload(ctx, p.encodedManifest, p.source.Manifest)
	if err != nil {
		return nil, originError{err}
	}
	var missingBytes int64
	for _, index := range missing {
		missingBytes += int64(p.source.Manifest.Pieces[index].Size)
	}
	if missingBytes < p.remainingBytes {
		p.remainingBytes = missingBytes
		p.operator.progress.printLinef("%s of %s is new to the origin (%.1f%%).", fleetstatus.FormatSize(missingBytes),
			fleetstatus.FormatSize(p.release.SizeBytes), 100*float64(missingBytes)/float64(max(p.release.SizeBytes, 1)))
	}
	if err := p.uploadPieces(ctx, missing, missingBytes); err != nil {
		return nil, err
	}
	p.operator.progress.printLinef("Uploaded %s in %s.", fleetstatus.FormatSize(missingBytes), time.Since(startTime).Round(time.Millisecond))
	committed, _, err := p.reservation.commitRelease(ctx, p.release, p.request.IsStaged)
	if err == nil {
		// The origin keeps the release only while the upload is open or a record names it.
		_, _ = client.CommitRecord(ctx, client.GetNewest(), committed)
	}
	return committed, err
}

// uploadPieces returns once the release is durable. It announces the upload
// meanwhile, so that the swarm starts with the first piece.
func (p *publisher) uploadPieces(ctx context.Context, missing []int, missingBytes int64) error {
	var sentBytes atomic.Int64
	startTime := time.Now()
	defer p.operator.progress.showStatus(func() string {
		if sentBytes.Load() == missingBytes {
			return "Waiting for the origin to make the release durable"
		}
		return "Uploading: " + describeTransfer(sentBytes.Load(), missingBytes, startTime)
	})()

	group, ctx := errgroup.WithContext(ctx)
	announcerCtx, stopAnnouncer := context.WithCancel(ctx)
	defer stopAnnouncer()
	group.Go(func() error {
		defer stopAnnouncer()
		return p.sendPieces(ctx, missing, &sentBytes)
	})
	group.Go(func() error {
		if missingBytes <= smallUploadBytes && !wakeup.Sleep(announcerCtx, smallUploadDelay) {
			return nil
		}
		if !p.isAnnounced {
			if err := p.reservation.announceUpload(ctx, p.release); err != nil {
				return err
			}
			p.isAnnounced = true
		}
		return p.reservation.watchSupersession(announcerCtx)
	})
	return group.Wait()
}

// sendPieces returns once the origin has made the pieces durable, unless the source has changed.
func (p *publisher) sendPieces(ctx context.Context, indexes []int, sentBytes *atomic.Int64) error {
	err := p.connector.client.SendPieces(ctx, upload.Transfer{
		Indexes: indexes, ReadPiece: p.source.ReadPiece, SentBytes: sentBytes, MaxBitsPerSecond: p.request.MaxUploadBitsPerSecond,
	})
	if _, isSourceError := errors.AsType[*fs.PathError](err); isSourceError {
		return err
	}
	if err != nil {
		return originError{err}
	}
	// Nothing more is read from the source, so its last check overlaps the origin's syncs.
	var check errgroup.Group
	check.Go(p.source.CheckUnchanged)
	if err = p.connector.client.WaitDurable(ctx); err != nil {
		err = originError{err}
	}
	return cmp.Or(check.Wait(), err)
}
