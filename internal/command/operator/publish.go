package operator

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/remotesource"
	"rackswarm/internal/service/upload"
)

// PublishRequest describes a release to publish.
type PublishRequest struct {
	Source  string // a local path, or a URL for remotesource.OpenBucket, which may hold credentials
	Remote  remotesource.Options
	Name    string
	Listing chunking.ListOptions
	// BaseName, if set, is the release that supplies the files which Source lacks, except DeletedPaths.
	BaseName     string
	DeletedPaths []string
	PieceSize    int  // in bytes; 0 selects one
	IsStaged     bool // distribute the release without activating it
	SkipsRehash  bool // see record.Release.SkipsRehash
	// RefusesReplaced ends the publication as superseded if Name was committed, and is neither active nor staged at the reservation.
	RefusesReplaced bool
	// VariantDirectories has the subdirectory of Source for each variant, by name. None contains another.
	VariantDirectories map[string]string
	// AllowsUnmatched accepts variants of which a reachable server selects none.
	AllowsUnmatched bool
	// Plan, if set, is the one under which the release is activated. The commit sets its position and its fallback.
	Plan *record.Plan
	// ReplacesPinned commits Plan even during a pinned rollout. Otherwise Operator.WaitForTurn precedes the commit.
	ReplacesPinned bool
	// AllowsEviction lets the command delete retained releases if no origin has room otherwise: with publisher credentials, only those of their channel.
	AllowsEviction bool
	// CopyCount is the number of machines that Publication.WaitForCopies waits for. Zero
	// selects 2, or 1 while the fleet knows no second node for the channel.
	CopyCount int
	// MaxUploadBitsPerSecond caps the upload to the origin. Zero is unlimited.
	MaxUploadBitsPerSecond int64
	// OriginName, if set, is the only origin that receives the upload. Otherwise that is the one which this host reaches fastest.
	OriginName string
}

// Summary describes a publication, or the plan of one.
type Summary struct {
	FileCount int
	Sizes     SizeReport
	// UploadBytes is the size of the pieces that the origin lacks.
	UploadBytes int64
	// Discarded is the staged release that the publication replaces, or nil.
	Discarded *record.Release
	Variants  []VariantSummary
}

// Publication is a release that is committed, and durable at an origin. Until Close,
// it uploads again whatever the origin loses.
type Publication struct {
	Summary

	Rollout *Rollout
	// UploadWireBytes is Summary.UploadBytes after encoding.
	UploadWireBytes int64

	publisher *publisher
	parts     []*publishedPart
	cancel    context.CancelFunc
	repairs   sync.WaitGroup
}

// publishedPart is one manifest of a Publication.
type publishedPart struct {
	publisher *publisher
	rollout   *Rollout // resolved to the variant of publisher
	// confirmation receives the name of the origin that holds the release under the committed record, or is closed if none does.
	confirmation chan string
}

// publisher is one run of Publish or PlanPublication.
type publisher struct {
	operator    *Operator
	request     PublishRequest
	connector   *originConnector
	reservation *reservation // nil in a dry run
	// getSnapshot waits for the snapshot that runPublisher has requested.
	getSnapshot func() (*fleetstatus.Snapshot, error)

	// A publisher with variants is the parent of one for each, and uploads nothing itself.
	variants    []*publisher
	parent      *publisher
	variantName string

	// Set by findInputs and prepareSource.
	listing     *chunking.Listing
	start       record.State    // the newest state at the reservation
	baseRelease *record.Release // nil without PublishRequest.BaseName
	inventory   *upload.Inventory
	source      *chunking.Source
	transfer    *upload.Transfer
	// getDeltaPlan waits for planDelta, which overlaps the first reads and the upload.
	getDeltaPlan  func() deltaPlan
	stopDeltaPlan func()
	// getBaseFingerprint waits for fingerprintBaseFiles.
	getBaseFingerprint func() (_ baseFingerprint, isKnown bool)

	// Set by createVariants.
	variantsVersionHash uint64

	// Set by addSourceHashes.
	sampleOnce sync.Once
	sampleHash uint64

	// Set by completeRelease, once every piece is hashed.
	manifest   *manifest.Manifest
	release    record.Release
	treeDigest manifest.Digest // zero if it is unknown

	// latest is the last record of the publication, which each origin receives before any piece.
	latest                         *record.Record
	workers                        sync.WaitGroup // end with the context of runPublisher
	uploadedBytes, uploadWireBytes int64          // over all attempts
	// sourceFailure is the first of the consecutive errors of the source during repairOrigin, or nil.
	sourceFailure atomic.Pointer[sourceFailure]
}

func (o *Operator) newPublisher(request PublishRequest) *publisher {
	connector := &originConnector{operator: o, requiredName: request.OriginName, failures: map[string]error{}}
	return &publisher{operator: o, request: request, connector: connector, stopDeltaPlan: func() {}}
}

// derivePublisher returns a publisher with the request of p, which prefers the same origins.
func (p *publisher) derivePublisher() *publisher {
	derived := p.operator.newPublisher(p.request)
	derived.connector.probedBytes = p.connector.probedBytes
	return derived
}

// runPublisher is runWorkers after it has requested the snapshot.
func (p *publisher) runPublisher(parent context.Context, run func(context.Context, context.CancelCauseFunc) error) error {
	p.getSnapshot = sync.OnceValues(func() (*fleetstatus.Snapshot, error) { return p.operator.fetchOptionalSnapshot(parent) })
	p.workers.Go(func() {
		if snapshot, err := p.getSnapshot(); err == nil {
			warnOfChannelMismatch(p.operator.progress, snapshot, p.operator.channel)
		}
	})
	return p.runWorkers(parent, run)
}

// runWorkers calls run, and then stops and awaits what that has started. A worker may end ctx with a cause, which replaces the error of run.
func (p *publisher) runWorkers(parent context.Context, run func(context.Context, context.CancelCauseFunc) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	err := run(ctx, cancel)
	if err != nil && parent.Err() == nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	cancel(nil)
	p.stopDeltaPlan()
	p.workers.Wait()
	return err
}

// Publish returns once the release is durable at an origin, and active or staged in a committed record.
func (o *Operator) Publish(ctx context.Context, request PublishRequest) (publication *Publication, err error) {
	p := o.newPublisher(request)
	if err = p.runPublisher(ctx, p.uploadUnderLease); err == nil {
		publication, err = p.commitPublication(ctx)
	}
	if err != nil {
		p.disconnectParts()
		p.reservation.withdrawLease(ctx, err)
	}
	return publication, err
}

func (p *publisher) uploadUnderLease(ctx context.Context, cancel context.CancelCauseFunc) error {
	err := p.findInputs(ctx, func(startCtx context.Context) (_ *record.Record, err error) {
		if p.reservation, err = p.operator.reserveOrder(startCtx, p.request.Name); err == nil {
			p.workers.Go(func() {
				if err := p.reservation.keepLease(ctx); err != nil {
					cancel(err)
				}
			})
		}
		return p.reservation.committed, err
	})
	if err != nil {
		return err
	}
	err = p.runParts(ctx, func(ctx context.Context, part *publisher) error {
		part.workers.Go(func() { part.findUploadBase(ctx) })
		return part.uploadRelease(ctx)
	})
	if err == nil && p.request.Plan != nil && !p.request.ReplacesPinned {
		err = p.waitForTurn(ctx)
	}
	if err != nil {
		return err
	}
	return p.confirmVariants(ctx)
}

func (p *publisher) commitPublication(ctx context.Context) (*Publication, error) {
	parts := p.listParts()
	last := parts[len(parts)-1]
	committed, discarded, err := p.reservation.commitRelease(ctx, last.describeUpload(ctx, last.release), p.computeTreeDigest(), &p.request, p.prepareRetention(ctx))
	if err != nil {
		return nil, err
	}
	// The origin then protects the release from eviction. repairOrigin handles a failure.
	handoverCtx, cancelHandover := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancelHandover()
	for _, part := range parts {
		part.latest = committed
		_ = part.connector.client.AddRecord(handoverCtx, committed)
	}

	repairCtx, cancel := context.WithCancel(ctx)
	publication := &Publication{Rollout: newRollout(committed.State, p.operator.channel, p.request.Name, nil), publisher: p, cancel: cancel}
	for _, part := range parts {
		publication.addPart(part, Summary{FileCount: len(part.manifest.Files), Sizes: part.measureSizes(ctx), UploadBytes: part.uploadedBytes})
		published := &publishedPart{publisher: part, rollout: new(*publication.Rollout), confirmation: make(chan string, 1)}
		published.rollout.Release = *publication.Rollout.Release.ResolveVariant(record.GetVariantLabels(part.variantName))
		publication.parts, publication.UploadWireBytes = append(publication.parts, published), publication.UploadWireBytes+part.uploadWireBytes
		publication.repairs.Go(func() { part.repairOrigin(repairCtx, published.confirmation) })
	}
	publication.Discarded = discarded
	return publication, nil
}

// Close ends the publication's use of the source and the origin.
func (p *Publication) Close() {
	p.cancel()
	p.repairs.Wait()
	p.publisher.disconnectParts()
}

// completeRelease sets manifest and release, and checks the name against them.
func (p *publisher) completeRelease(hashTime time.Duration) (err error) {
	if p.manifest, err = p.transfer.Reader.BuildManifest(); err != nil {
		return err
	}
	p.release = p.describeRelease(p.manifest.Marshal())
	if base, isKnown := p.getBaseFingerprint(); isKnown {
		p.release.Fingerprint, p.treeDigest = base.sum+p.transfer.Reader.ComputeFingerprint(), p.transfer.Reader.ComputeTreeDigest(base.digests)
	}
	p.operator.progress.printLinef("Hashed %s, %s in %s.",
		fleetstatus.FormatCount(len(p.manifest.Files), "file"), fleetstatus.FormatSize(p.source.ListedBytes), hashTime.Round(time.Millisecond))
	if named := p.inventory.NamedRelease; named != nil && named.ManifestDigest != p.release.ManifestDigest {
		return newNameConflictError(named.Name)
	}
	if p.parent != nil {
		return p.checkVariantName()
	}
	return p.operator.readChannel(p.start).checkFiles(p.release, p.treeDigest, p.request.IsStaged)
}

// describeRelease returns the release whose manifest or draft is document.
func (p *publisher) describeRelease(document []byte) record.Release {
	return record.Release{
		Name: p.request.Name, ManifestDigest: manifest.ComputeDigest(document), ManifestSize: int64(len(document)),
		SizeBytes: p.source.Layout.GetSizeBytes(), PieceSize: p.source.PieceSize, SkipsRehash: p.request.SkipsRehash,
		Source: p.describeSource(), Delta: p.getDeltaPlan().Delta, IsSearched: true, Variant: p.variantName,
		FingerprintAlgorithm: p.source.FingerprintAlgorithm,
	}
}
