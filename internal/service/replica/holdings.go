package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/service/transport"
)

// holdingsPath is the route at which every agent and origin lists its retained releases.
const holdingsPath = "/v1/holdings"

const (
	maxHoldingsRequestSize  = 1 << 10
	maxHoldingsResponseSize = 2 * manifest.MaxEncodedSize
)

// ErrStarting is the answer of a node that does not know its holdings yet. A caller receives only its text.
var ErrStarting = errors.New("the node is starting")

// Holding is a release that a node retains in a channel. A node cannot sign it.
type Holding struct {
	record.Release

	Channel string
	// IsComplete is set if every piece is durable on the node.
	IsComplete bool
	// IsLasting is set if the release is among Channel.RetainedIDs.
	IsLasting bool
	// IsUnchecked is set if Config.ListUnchecked has the release.
	IsUnchecked bool
}

// IsBoundIn reports whether the signed state binds the name of the release to its manifest.
func (h *Holding) IsBoundIn(state record.State) bool {
	binding, _ := state.Names.FindBinding(h.Channel, h.Name)
	return !h.IsDraft && binding.HasDigest(h.JoinVariants().ManifestDigest)
}

// FetchHoldings returns what the node at address retains in channel, or in every channel if that is empty.
func FetchHoldings(ctx context.Context, dialer *transport.Dialer, address, channel string) (holdings []Holding, err error) {
	var response replicapb.HoldingsResponse
	if err := dialer.Call(ctx, address, holdingsPath, &replicapb.HoldingsRequest{Channel: channel}, &response, maxHoldingsResponseSize); err != nil {
		return nil, err
	}
	return decodeHoldings(&response), nil
}

func decodeHoldings(response *replicapb.HoldingsResponse) (holdings []Holding) {
	for _, encoded := range response.GetHoldings() {
		if release, _ := record.DecodeRelease(encoded.GetRelease()); release != nil {
			release.IsOnlyStaged = encoded.GetIsOnlyStaged()
			holdings = append(holdings, Holding{
				Release: *release, Channel: encoded.GetChannel(), IsComplete: encoded.GetIsComplete(), IsLasting: encoded.GetIsLasting(), IsUnchecked: encoded.GetIsUnchecked(),
			})
		}
	}
	return holdings
}

// FetchManifest returns the encoded manifest with digest, of a release that the node at address retains.
func FetchManifest(ctx context.Context, dialer *transport.Dialer, address string, digest manifest.Digest) ([]byte, error) {
	encoded, _, err := FetchManifestWithHoldings(ctx, dialer, address, digest)
	return encoded, err
}

// FetchManifestWithHoldings is FetchManifest with the releases under which the node retains that manifest.
func FetchManifestWithHoldings(ctx context.Context, dialer *transport.Dialer, address string, digest manifest.Digest) ([]byte, []Holding, error) {
	var response replicapb.HoldingsResponse
	if err := dialer.Call(ctx, address, holdingsPath, &replicapb.HoldingsRequest{ManifestDigest: digest[:]}, &response, maxHoldingsResponseSize); err != nil {
		return nil, nil, err
	}
	if len(response.GetManifest()) == 0 {
		return nil, nil, fmt.Errorf("the node at %s does not have manifest %.12s", address, digest)
	}
	if manifest.ComputeDigest(response.GetManifest()) != digest {
		return nil, nil, fmt.Errorf("manifest %.12s from %s: %w", digest, address, manifest.ErrHashMismatch)
	}
	return response.GetManifest(), decodeHoldings(&response), nil
}

// HoldingsPaths are the paths that RegisterHoldings serves.
var HoldingsPaths = []string{holdingsPath, rereadPath, storedPiecesPath}

// RegisterHoldings answers the requests that this package sends. listComplete returns the manifest
// digests of the releases of which every piece is durable. It is not called before the first Apply.
func (s *Set) RegisterHoldings(routes *http.ServeMux, listComplete func() []manifest.Digest) {
	serve := func(ctx context.Context, request *replicapb.HoldingsRequest) (*replicapb.HoldingsResponse, error) {
		plan := s.plan.Load()
		if plan == nil || !s.isListLoaded.Load() {
			return nil, ErrStarting
		}
		if !request.GetOmitsManifest() {
			s.serveRequestedRelease(plan, request.GetManifestDigest())
		}
		response := plan.describeHoldings(request, listComplete)
		if digest := request.GetManifestDigest(); request.GetNeedsReread() && len(digest) > 0 && len(response.GetHoldings()) > 0 {
			s.applyReread(ctx, manifest.Digest(digest), response.GetHoldings())
		}
		return response, nil
	}
	routes.Handle("POST "+holdingsPath, transport.NewHandler(maxHoldingsRequestSize, serve))
	routes.Handle("POST "+rereadPath, newRereadHandler(s.handleReread))
	routes.Handle("POST "+storedPiecesPath, transport.NewHandler(maxHoldingsRequestSize, s.handleStoredPiecesRequest))
}

// serveRequestedRelease adds the results of listKept to requestedReleases. One that the node serves anyway displaces no other.
func (s *Set) serveRequestedRelease(plan *Plan, manifestDigest []byte) {
	for _, release := range plan.listKept(manifestDigest) {
		if plan.replicas[release.GetID()] != nil {
			continue
		}
		requested := requestedRelease{release.GetID(), s.countOfferedPieces(release.ManifestDigest)}
		s.applyMutex.Lock()
		s.requestedReleases = addRequestedRelease(s.requestedReleases, requested)
		s.applyMutex.Unlock()
		s.Wake()
	}
}

// listKept returns the committed releases with manifestDigest, which may be empty, if the node may report them as held.
// Unlike ListRetained, it includes a delta base.
func (p *Plan) listKept(manifestDigest []byte) (entries []*listEntry) {
	for index := range p.list {
		if entry := &p.list[index]; slices.Equal(manifestDigest, entry.ManifestDigest[:]) && !entry.isUpload && !p.isUnretained[entry.ManifestDigest] {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (p *Plan) describeHoldings(request *replicapb.HoldingsRequest, listComplete func() []manifest.Digest) *replicapb.HoldingsResponse {
	response, isComplete := &replicapb.HoldingsResponse{RecordPosition: record.EncodePosition(p.State.Position), RetainedCount: uint32(p.config.RetainedReleaseCount)}, map[manifest.Digest]bool{}
	var uncheckedDigests []manifest.Digest
	if p.config.ListUnchecked != nil {
		uncheckedDigests = p.config.ListUnchecked() // Read first, so that a check that ends meanwhile is in one of the lists.
	}
	for _, digest := range listComplete() {
		isComplete[digest] = true
	}
	hasDigest, hasUnusableDisk := len(request.GetManifestDigest()) > 0, p.config.HasUnusableDisk != nil && p.config.HasUnusableDisk()
	holdings := p.ListRetained()
	if !request.GetOmitsManifest() {
		// A download needs an ID under which the node offers the pieces, also of a staged release or a delta base.
		for _, entry := range p.listKept(request.GetManifestDigest()) {
			if !slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.GetID() == entry.GetID() }) {
				holdings = append(holdings, newHolding(entry))
			}
		}
	}
	for _, holding := range holdings {
		if request.GetChannel() != "" && request.GetChannel() != holding.Channel || hasDigest && !slices.Equal(request.GetManifestDigest(), holding.ManifestDigest[:]) {
			continue
		}
		response.Holdings = append(response.Holdings, &replicapb.Holding{
			Channel: holding.Channel, Release: record.EncodeRelease(&holding.Release), IsOnlyStaged: holding.IsOnlyStaged, IsAtRisk: hasUnusableDisk,
			IsComplete: isComplete[holding.ManifestDigest], IsLasting: holding.IsLasting, IsUnchecked: slices.Contains(uncheckedDigests, holding.ManifestDigest),
		})
	}
	for _, release := range p.listKept(request.GetManifestDigest()) {
		if response.Manifest == nil && !request.GetOmitsManifest() {
			response.Manifest = p.config.Engine.LoadDocument(&release.Release)
		}
	}
	return response
}

// WasComplete reports whether the node has had every piece of release since the command that last selected it, and since MarkDeleted.
func (p *Plan) WasComplete(release *record.Release) bool {
	if p.index == nil {
		return false
	}
	entry := p.index.findSelection(release)
	return entry != nil && entry.wasComplete
}

// MarkDeleted clears Plan.WasComplete for the releases with manifestDigest, also for later processes. It never blocks.
func (s *Set) MarkDeleted(manifestDigest manifest.Digest) {
	s.deletedDigests.Store(manifestDigest, true)
	s.Wake()
}

// markDeleted returns the list without wasComplete for the releases with manifestDigest.
func (l releaseList) markDeleted(manifestDigest manifest.Digest) releaseList {
	l = slices.Clone(l)
	for index := range l {
		l[index].wasComplete = l[index].wasComplete && l[index].ManifestDigest != manifestDigest
	}
	return l
}

// ListRetained returns the committed releases that the record lists or that have Channel.RetainedIDs, newest first, without Holding.IsComplete.
func (p *Plan) ListRetained() (holdings []Holding) {
	retainedIDs := make(map[string][]manifest.Digest, len(p.channels))
	for _, channel := range p.channels {
		retainedIDs[channel.Name] = channel.RetainedIDs
	}
	for index := range p.list {
		entry := &p.list[index]
		if isLasting := !entry.isUpload && slices.Contains(retainedIDs[entry.channel], entry.GetID()); isLasting || p.retained.includes(entry) {
			holding := newHolding(entry)
			holding.IsLasting = isLasting
			holdings = append(holdings, holding)
		}
	}
	return holdings
}

func newHolding(entry *listEntry) Holding {
	holding := Holding{Release: entry.Release, Channel: entry.channel}
	holding.IsOnlyStaged = entry.isOnlyStaged
	return holding
}

// OmitUnretained removes from manifestDigests the releases that the node knows, and does not keep.
func (p *Plan) OmitUnretained(manifestDigests []manifest.Digest) []manifest.Digest {
	return slices.DeleteFunc(manifestDigests, func(digest manifest.Digest) bool { return p.isUnretained[digest] })
}
