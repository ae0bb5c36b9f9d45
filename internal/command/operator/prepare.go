package operator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// maxHistoryBytes limits the manifests that are fetched only to improve the cuts,
// since nothing is sent until they have arrived.
const maxHistoryBytes = 8 << 20

// findInputs lists the source, finds the base release and connects to an origin. getStart
// returns the record against which the release is published, and runs before any file is opened.
func (p *publisher) findInputs(ctx context.Context, getStart func(context.Context) (*record.Record, error)) error {
	if err := record.ValidateReleaseName(p.request.Name); err != nil {
		return err
	}
	var listing *chunking.Listing
	var start *record.Record
	var base *record.Release
	group, groupCtx := errgroup.WithContext(ctx)
	sourceBytes := make(chan int64, 1)
	group.Go(func() (err error) {
		defer close(sourceBytes)
		if listing, err = listSource(groupCtx, p.request.Source, p.request.Remote, p.request.Listing); err == nil {
			sourceBytes <- listing.GetSizeBytes()
		}
		return err
	})
	group.Go(func() (err error) {
		if start, err = getStart(groupCtx); err == nil && p.request.BaseName != "" {
			base, err = p.operator.findRelease(groupCtx, p.request.BaseName)
		}
		return err
	})
	// The connection is not in the group, so that its failure hides none of the trackers.
	connectCtx, cancelConnect := context.WithCancel(ctx)
	var connection errgroup.Group
	connection.Go(func() error {
		return p.connector.connectFastestOrigin(connectCtx, p.request.MaxUploadBitsPerSecond, func() int64 { return <-sourceBytes })
	})
	defer cancelConnect()
	if err := group.Wait(); err != nil {
		cancelConnect()
		_ = connection.Wait() // was cancelled
		return err
	}
	if err := connection.Wait(); err != nil {
		return err
	}
	p.latest, p.start, p.baseRelease, p.listing = start, start.GetState(), base, listing
	if channel := p.operator.readChannel(p.start); p.request.RefusesReplaced && channel.isNameUsed(p.request.Name) && !channel.isTargetName(p.request.Name) {
		return fmt.Errorf("release %q was %w by %s, and --unless-replaced is set", p.request.Name, ErrSuperseded, describeTarget(channel.Channel))
	}
	return nil
}

// prepareSource cuts the source into pieces, and reads only its headers.
func (p *publisher) prepareSource(ctx context.Context) error {
	listing, base := p.listing, p.baseRelease
	history := p.listHistory(base)
	if err := p.fetchInventory(ctx, history); err != nil {
		return err
	}
	if !p.isNameKnown() {
		if err := p.operator.readChannel(p.start).checkName(record.Release{Name: p.request.Name}, p.request.IsStaged); err != nil {
			return err
		}
	}
	err := p.openSource(ctx, listing, history, base)
	if p.parent == nil {
		p.operator.reportListing(listing, p.request.Listing)
	}
	if err != nil {
		return err
	}
	if base != nil {
		p.reportBaseChanges()
	}
	p.startDeltaPlan(ctx)
	address := p.connector.address
	p.getBaseFingerprint = sync.OnceValues(func() (baseFingerprint, bool) { return p.fingerprintBaseFiles(ctx, address) })
	p.workers.Go(func() { p.getBaseFingerprint() })
	return nil
}

// listHistory returns the manifests by which the source is cut, the most relevant first.
func (p *publisher) listHistory(base *record.Release) (digests []manifest.Digest) {
	channel := p.start.GetChannel(p.operator.channel)
	required := []*record.Release{findRecent(channel, p.request.Name), base, channel.Active}
	candidates := append(slices.Clone(required), channel.Staged)
	for _, name := range p.start.ListChannelNames() {
		candidates = append(candidates, p.start.GetChannel(name).Active, p.start.GetChannel(name).Staged)
	}
	for _, name := range append([]string{p.operator.channel}, p.start.ListChannelNames()...) {
		for _, release := range p.start.GetChannel(name).Recent {
			candidates = append(candidates, &release)
		}
	}
	var sizeBytes int64
	for index, candidate := range candidates {
		for _, release := range record.ListContents(candidate) { // Only a publisher with variants has resolved them.
			if release != nil && !slices.Contains(digests, release.ManifestDigest) && (index < len(required) || sizeBytes+release.ManifestSize <= maxHistoryBytes) {
				digests, sizeBytes = append(digests, release.ManifestDigest), sizeBytes+release.ManifestSize
			}
		}
	}
	return append(digests, p.listUnnamedReleases(len(channel.Recent) == 0)...)
}

// listUnnamedReleases returns manifests that servers of the channel run although the record names none, as after the
// replacement of the fleet's authority. If isFirstRelease is set, those that they only hold follow.
func (p *publisher) listUnnamedReleases(isFirstRelease bool) (digests []manifest.Digest) {
	snapshot, err := p.getSnapshot()
	if err != nil {
		return nil
	}
	var running, held []manifest.Digest
	for _, server := range snapshot.ListServers(p.operator.channel) {
		if report := server.Report.FindChannel(p.operator.channel); report != nil && report.ActiveRelease == "" {
			running = append(running, report.ActiveDigest)
		}
		if isFirstRelease {
			held = append(held, server.Report.HeldDigests...)
		}
	}
	for _, digest := range append(running, held...) {
		if digest != (manifest.Digest{}) && len(digests) < record.MaxRecentCount && !slices.Contains(digests, digest) && findManifest(p.start, digest) == nil {
			digests = append(digests, digest)
		}
	}
	return digests
}

// fetchInventory selects an origin that has the base release. It also hands latest to the origin, which then keeps what the publication uploads.
func (p *publisher) fetchInventory(ctx context.Context, history []manifest.Digest) error {
	var name string
	if p.operator.channel == record.DefaultChannel {
		name = p.request.Name
	}
	return p.connector.callWithRetries(ctx, func(client *upload.Client) (_ bool, err error) {
		if p.latest != nil {
			err = client.AddRecord(ctx, p.latest)
		}
		if err == nil {
			p.inventory, err = client.GetInventory(ctx, history, name)
		}
		if err == nil && p.baseRelease != nil && p.inventory.Manifests[p.baseRelease.ManifestDigest] == nil {
			err = p.explainMissingBase("its manifest is missing")
		}
		if err == nil && p.reservation == nil {
			p.inventory.Space, err = client.MeasureSpace(ctx, p.request.AllowsEviction)
		}
		return false, err
	})
}

func (p *publisher) openSource(ctx context.Context, listing *chunking.Listing, history []manifest.Digest, baseRelease *record.Release) (err error) {
	options := chunking.CutOptions{PieceSize: p.selectPieceSize()}
	for _, digest := range history {
		if retained := p.inventory.Manifests[digest]; retained != nil {
			options.History = append(options.History, retained)
		}
	}
	options.History = append(options.History, p.listEarlierManifests()...) // so that the variants share the pieces of common files
	var base *chunking.Base
	if baseRelease != nil {
		reader := &baseReader{publisher: p, preparedClient: p.connector.client}
		base = &chunking.Base{
			Manifest: p.getBaseManifest(), DeletedPaths: p.selectDeletedPaths(),
			OpenFile:  func(fileIndex int) io.ReaderAt { return reader.openFile(ctx, fileIndex) },
			IsChecked: baseRelease.IsSearched,
		}
	}
	if p.source, err = listing.OpenSource(ctx, p.restoreLostCuts(ctx, listing, options, base), base); err != nil {
		return err
	}
	p.source.FingerprintAlgorithm = p.selectFingerprintAlgorithm()
	if p.transfer, err = upload.NewTransfer(p.source); err != nil {
		return err
	}
	p.transfer.Publication, p.transfer.MaxBitsPerSecond = p.start.Position, p.request.MaxUploadBitsPerSecond
	if baseRelease != nil {
		p.transfer.BaseDigest, p.transfer.LaterBaseDigests = baseRelease.ManifestDigest, p.listLaterBaseDigests()
	}
	p.transfer.SkipsRehash, p.transfer.ReplicatedDigests = p.request.SkipsRehash, p.selectReplicated(history)
	return nil
}

// selectReplicated returns the first of digests that a reachable server of the channel holds completely.
// The origin rereads those only after the commit, so there are none if its confirmation is all that the command waits for,
// or if the command may be a repetition, whose commit starts no reread. The exception to the first is the
// --base of a large release, whose pieces the command cannot send, so that only the wait for copies follows their reread.
func (p *publisher) selectReplicated(digests []manifest.Digest) (replicated []manifest.Digest) {
	snapshot, err := p.getSnapshot()
	if err != nil || p.isNameKnown() {
		return nil
	}
	servers := snapshot.ListServers(p.operator.channel)
	for _, digest := range digests {
		isHolder := func(server *fleetstatus.NodeStatus) bool {
			isSharedBase := digest == p.transfer.BaseDigest && server.Report.SharingThreshold.AllowsSharing(p.source.Layout.GetSizeBytes())
			return server.IsReachable && server.Report.HoldsRelease(digest) && (p.request.CopyCount != 1 || isSharedBase)
		}
		if len(replicated) < upload.MaxReplicatedCount && slices.ContainsFunc(servers, isHolder) {
			replicated = append(replicated, digest)
		}
	}
	return replicated
}

func (p *publisher) explainMissingBase(missingPart string) error {
	return &upload.RefusedError{Message: fmt.Sprintf("it does not hold all of the base release %q (%s); publish the whole directory instead", p.request.BaseName, missingPart)}
}

// selectPieceSize returns the size with which equal content yields the manifest that a known name has.
func (p *publisher) selectPieceSize() int {
	if existing := findRecent(p.start.GetChannel(p.operator.channel), p.request.Name); existing != nil {
		if p.inventory.Manifests[existing.ManifestDigest] != nil {
			return 0 // The cuts are copied from the manifest.
		}
		return existing.PieceSize
	}
	if binding, isBound := p.start.Names.FindBinding(p.operator.channel, p.request.Name); isBound && !binding.HasFingerprint() {
		return cmp.Or(binding.PieceSize, p.request.PieceSize)
	}
	if p.inventory.NamedRelease != nil {
		return p.inventory.NamedRelease.PieceSize
	}
	return p.request.PieceSize
}

// isNameKnown reports whether the name is bound to content.
func (p *publisher) isNameKnown() bool {
	binding, isBound := p.start.Names.FindBinding(p.operator.channel, p.request.Name)
	return isBound && binding.HasContent() || findRecent(p.start.GetChannel(p.operator.channel), p.request.Name) != nil || p.inventory.NamedRelease != nil
}
