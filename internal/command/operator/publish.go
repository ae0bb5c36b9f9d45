package operator

import (
	"context"
	"errors"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/upload"
)

// PublishRequest describes a release to publish.
type PublishRequest struct {
	Directory string
	Name      string
	Listing   chunking.ListOptions
	// BaseName, if set, is the release that supplies the files which Directory lacks, except DeletedPaths.
	BaseName     string
	DeletedPaths []string
	PieceSize    int  // in bytes; 0 selects one
	IsStaged     bool // distribute the release without activating it
	SkipsRehash  bool // see record.Release.SkipsRehash
	// CopyCount is the number of machines that Publication.WaitForCopies waits for. Zero
	// selects 2, or 1 while the fleet knows no second node for the channel.
	CopyCount int
	// MaxUploadBitsPerSecond caps the upload to the origin. Zero is unlimited.
	MaxUploadBitsPerSecond int64
}

// Summary describes a publication, or the plan of one.
type Summary struct {
	FileCount int
	Sizes     SizeReport
	// UploadBytes is the size of the pieces that the origin lacks.
	UploadBytes int64
	// Discarded is the staged release that the publication replaces, or nil.
	Discarded *record.Release
}

// Publication is a release that is committed, and durable at an origin. Until Close,
// it uploads again whatever the origin loses.
type Publication struct {
	Summary

	Rollout *Rollout

	publisher  *publisher
	originName string
	cancel     context.CancelFunc
	repairs    sync.WaitGroup
}

// publisher is one run of Publish or PlanPublication.
type publisher struct {
	operator  *Operator
	request   PublishRequest
	connector *originConnector

	// Set by prepareSource.
	reservation *reservation    // nil in a dry run
	start       record.State    // the newest state at the reservation
	baseRelease *record.Release // nil without PublishRequest.BaseName
	inventory   *upload.Inventory
	source      *chunking.Source
	transfer    *upload.Transfer
	// getDeltaPlan waits for planDelta, which overlaps the first reads and the upload.
	getDeltaPlan  func() deltaPlan
	stopDeltaPlan func()

	// Set by completeRelease, once every piece is hashed.
	manifest *manifest.Manifest
	release  record.Release

	isAnnounced   bool
	uploadedBytes int64 // over all attempts
}

func (o *Operator) newPublisher(request PublishRequest) *publisher {
	return &publisher{operator: o, request: request, connector: &originConnector{operator: o, failures: map[string]error{}}, stopDeltaPlan: func() {}}
}

// Publish returns once the release is durable at an origin, and active or staged in a committed record.
func (o *Operator) Publish(ctx context.Context, request PublishRequest) (*Publication, error) {
	p := o.newPublisher(request)
	publication, err := p.publishRelease(ctx)
	p.stopDeltaPlan()
	if err != nil {
		p.connector.disconnect()
		p.withdrawIfFinal(ctx, err)
	}
	return publication, err
}

func (p *publisher) publishRelease(ctx context.Context) (*Publication, error) {
	err := p.prepareSource(ctx, func(ctx context.Context) (committed *record.Record, err error) {
		if p.reservation, err = p.operator.reserveOrder(ctx, p.request.Name); err != nil {
			return nil, err
		}
		return p.reservation.committed, nil
	})
	if err != nil {
		return nil, err
	}
	if err := p.uploadRelease(ctx); err != nil {
		return nil, err
	}
	committed, discarded, err := p.reservation.commitRelease(ctx, p.release, p.request.IsStaged)
	if err != nil {
		return nil, err
	}
	// The origin then keeps the release without waiting for a tracker. If this fails, it still
	// keeps the pieces, since the record that it has holds the reservation.
	handoverCtx, cancelHandover := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancelHandover()
	if p.connector.client.AddRecord(handoverCtx, committed) != nil {
		p.connector.disconnect()
	}
	publication := &Publication{
		Rollout:   newRollout(committed.State, p.operator.channel, p.request.Name, nil),
		Summary:   Summary{FileCount: len(p.manifest.Files), Sizes: p.measureSizes(ctx), UploadBytes: p.uploadedBytes, Discarded: discarded},
		publisher: p, originName: p.connector.name,
	}
	repairCtx, cancel := context.WithCancel(ctx)
	publication.cancel = cancel
	publication.repairs.Go(func() { p.repairOrigin(repairCtx) })
	return publication, nil
}

// Close ends the publication's use of the source and the origin.
func (p *Publication) Close() {
	p.cancel()
	p.repairs.Wait()
	p.publisher.connector.disconnect()
}

// withdrawIfFinal stops the fleet's download of a release that cannot be published as it is.
// After any other failure the download stays, so that a repeated command continues it.
func (p *publisher) withdrawIfFinal(ctx context.Context, cause error) {
	_, isRefused := errors.AsType[*upload.RefusedError](cause)
	isFinal := isRefused || errors.Is(cause, chunking.ErrSourceChanged) || errors.Is(cause, credentials.ErrPrivateKey) || errors.Is(cause, ErrActivationFailed)
	// Another command to the trackers would only delay the report of their failure.
	isTrackerFailure := errors.Is(cause, ErrOutcomeUnknown) || errors.Is(cause, trackerclient.ErrUnreachable)
	if p.reservation == nil || isTrackerFailure || !isFinal && p.isAnnounced {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	_ = p.reservation.withdrawUpload(ctx) // What it would remove blocks nothing.
}

// completeRelease sets manifest and release, and checks the name against them.
func (p *publisher) completeRelease(hashTime time.Duration) (err error) {
	if p.manifest, err = p.transfer.Reader.BuildManifest(); err != nil {
		return err
	}
	p.release = p.describeRelease(p.manifest.Marshal())
	p.operator.progress.printLinef("Hashed %s, %s in %s.",
		fleetstatus.FormatCount(len(p.manifest.Files), "file"), fleetstatus.FormatSize(p.source.ListedBytes), hashTime.Round(time.Millisecond))
	if named := p.inventory.NamedRelease; named != nil && named.ManifestDigest != p.release.ManifestDigest {
		return newNameConflictError(named.Name)
	}
	return p.operator.readChannel(p.start).checkName(p.release, p.request.IsStaged)
}

// describeRelease returns the release whose manifest or draft is document.
func (p *publisher) describeRelease(document []byte) record.Release {
	release := record.Release{
		Name: p.request.Name, ManifestDigest: manifest.ComputeDigest(document), ManifestSize: int64(len(document)),
		SizeBytes: p.source.Layout.GetSizeBytes(), PieceSize: p.source.PieceSize, SkipsRehash: p.request.SkipsRehash,
	}
	// Content that is published again is not its own base.
	if plan := p.getDeltaPlan(); plan.BaseDigest != release.ManifestDigest {
		release.Delta = plan.Delta
	}
	return release
}
