package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// PublishRequest describes a release to publish.
type PublishRequest struct {
	Directory string
	Name      string
	Listing   chunking.ListOptions
	PieceSize int  // in bytes; 0 selects one
	IsStaged  bool // distribute the release without activating it
	// MaxUploadBitsPerSecond caps the upload to the origin. Zero is unlimited.
	MaxUploadBitsPerSecond int64
}

// publisher is one run of Publish.
type publisher struct {
	reservation *reservation
	release     record.Release
	operator    *Operator
	request     PublishRequest
	connector   *originConnector

	source          *chunking.Source
	encodedManifest []byte

	remainingBytes int64 // the least that any origin has lacked so far
	isAnnounced    bool
}

// Publish returns once the release is durable at an origin, and active or staged
// in the newest record.
func (o *Operator) Publish(ctx context.Context, request PublishRequest) (*Rollout, error) {
	if err := record.ValidateReleaseName(request.Name); err != nil {
		return nil, err
	}
	reserved, err := o.reserveOrder(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	p := &publisher{
		operator:    o,
		request:     request,
		reservation: reserved,
		connector:   &originConnector{operator: o, releaseName: request.Name, failures: map[string]error{}},
	}
	defer p.connector.disconnect()
	if err := p.prepareRelease(ctx); err != nil {
		return nil, err
	}
	committed, err := p.uploadWithRetries(ctx)
	if err != nil {
		return nil, err
	}
	return newRollout(committed.State, o.channel, request.Name, nil), nil
}

// prepareRelease hashes the source directory while it connects to the fleet. It
// starts again if an earlier release calls for another piece size.
func (p *publisher) prepareRelease(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options := chunking.Options{ListOptions: p.request.Listing, CutOptions: chunking.CutOptions{PieceSize: p.request.PieceSize}}
	scan := startScan(ctx, p.request.Directory, options, cancel)
	defer scan.stop()
	if err := p.connector.connect(ctx); err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	stopStatus := p.operator.progress.showStatus(scan.describeProgress)
	source, err := scan.waitForSource()
	if err == nil {
		if options.PieceSize = p.selectPieceSize(source.PieceSize); options.PieceSize != source.PieceSize {
			source, err = chunking.ScanDirectory(ctx, p.request.Directory, options)
		}
	}
	stopStatus()
	if err != nil {
		return err
	}

	p.source, p.encodedManifest = source, source.Manifest.Marshal()
	p.release = record.Release{
		Name:           p.request.Name,
		ManifestDigest: manifest.ComputeDigest(p.encodedManifest),
		ManifestSize:   int64(len(p.encodedManifest)),
		SizeBytes:      source.Manifest.GetSizeBytes(),
		PieceSize:      source.PieceSize,
	}
	p.operator.reportListing(source.Listing, p.request.Listing)
	p.operator.progress.printLinef("Hashed %s, %s in %s.",
		formatCount(len(source.Manifest.Files), "file"), fleetstatus.FormatSize(p.release.SizeBytes), scan.elapsed.Round(time.Millisecond))
	return p.reservation.checkName(p.release, p.request.IsStaged)
}

// selectPieceSize keeps the piece size of an earlier release: that of the same
// name, so that equal content has an equal manifest, or else a similar one of the newest.
func (p *publisher) selectPieceSize(defaultSize int) int {
	if binding, isBound := p.reservation.findBinding(); isBound {
		return binding.PieceSize
	}
	previous := getTarget(p.reservation.getChannel())
	if previous != nil && p.request.PieceSize == 0 && max(previous.PieceSize, defaultSize) <= 4*min(previous.PieceSize, defaultSize) {
		return previous.PieceSize
	}
	return defaultSize
}

// uploadWithRetries repeats uploadAndCommit after each failure of the origin.
func (p *publisher) uploadWithRetries(ctx context.Context) (*record.Record, error) {
	p.remainingBytes = p.release.SizeBytes + 1
	for {
		if err := p.connector.connect(ctx); err != nil {
			return nil, err
		}
		previousRemainingBytes := p.remainingBytes
		committed, err := p.uploadAndCommit(ctx)
		if err == nil || ctx.Err() != nil {
			return committed, err
		}
		// The origin sees a changed file only as a piece with another hash.
		if sourceErr := p.source.CheckUnchanged(); sourceErr != nil && !errors.Is(err, ErrSuperseded) {
			return nil, sourceErr
		}
		if !isOriginError(err) {
			return nil, err
		}
		if !isRetryable(err) {
			return nil, fmt.Errorf("origin at %s: %w", p.connector.address, err)
		}
		hasProgressed := p.remainingBytes < previousRemainingBytes
		if hasProgressed {
			p.operator.progress.printLinef("Retrying after a failure of the origin at %s: %v", p.connector.address, err)
		}
		p.connector.reportFailure(err, hasProgressed)
	}
}
