package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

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
	// IsLasting is set if it stays retained once the node has switched to the releases of the record at RecordPosition.
	IsLasting      bool
	RecordPosition record.Position
	// IsEvictedWithConsent is set if Config.IsEvictedWithConsent holds for each retained release of Channel with this manifest.
	IsEvictedWithConsent bool
	// IsUnchecked is set if Config.ListUnchecked has the release.
	IsUnchecked bool
	// IsOnlyLeased is set if the node deletes the release once its leases have ended.
	IsOnlyLeased bool

	isOnlyStaged bool
	// isAtRisk and isNeeded are as in replicapb.Holding. Plan.ListRetained sets only isNeeded, as for a server.
	isAtRisk, isNeeded bool
}

// IsCurrentIn reports whether the node had applied the last commit of the channel in state.
func (h *Holding) IsCurrentIn(state record.State) bool {
	channel := state.GetChannel(h.Channel)
	newest := cmp.Or(channel.Staged, channel.Active)
	return newest != nil && h.RecordPosition.Compare(newest.Position) >= 0
}

// HasConsentFor reports whether the consent of h covers other, which has the same manifest.
// It covers no other channel, and no later commit, which the origin of h may have missed.
func (h *Holding) HasConsentFor(other *Holding) bool {
	return h.IsEvictedWithConsent && h.Channel == other.Channel && h.Position.Compare(other.Position) >= 0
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
			holdings = append(holdings, Holding{
				Release: *release, Channel: encoded.GetChannel(), IsComplete: encoded.GetIsComplete(), IsLasting: encoded.GetIsLasting(),
				RecordPosition: record.DecodePosition(response.GetRecordPosition()), isOnlyStaged: encoded.GetIsOnlyStaged(), IsEvictedWithConsent: encoded.GetIsEvictedWithConsent(),
				IsUnchecked: encoded.GetIsUnchecked(), isAtRisk: encoded.GetIsAtRisk(), isNeeded: encoded.GetIsNeeded(), IsOnlyLeased: encoded.GetIsOnlyLeased(),
			})
		}
	}
	return holdings
}

// decodeHoldingsSince fails unless the node has applied the record at minPosition.
func decodeHoldingsSince(response *replicapb.HoldingsResponse, minPosition record.Position) ([]Holding, error) {
	if position := record.DecodePosition(response.GetRecordPosition()); position.Compare(minPosition) < 0 {
		return nil, fmt.Errorf("the node has applied record %s, expected at least %s", position, minPosition)
	}
	return decodeHoldings(response), nil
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
var HoldingsPaths = []string{holdingsPath, leasePath, rereadPath, storedPiecesPath}

// RegisterHoldings answers the requests that this package sends. listComplete returns the manifest
// digests of the releases of which every piece is durable. It is not called before the first Apply.
func (s *Set) RegisterHoldings(routes *http.ServeMux, listComplete func() []manifest.Digest) {
	serve := func(_ context.Context, request *replicapb.HoldingsRequest) (*replicapb.HoldingsResponse, error) {
		plan := s.plan.Load()
		if plan == nil || !s.isListLoaded.Load() {
			return nil, ErrStarting
		}
		if !request.GetOmitsManifest() {
			s.serveRequestedRelease(plan, request.GetManifestDigest())
		} else if request.GetIsBlocked() && len(plan.listKept(request.GetManifestDigest())) > 0 {
			s.evictions.recordBlocking(manifest.Digest(request.GetManifestDigest()))
		}
		// The marks are read first, since one ends after its deletion.
		return plan.describeHoldings(request, s.evictions.listMarked(), listComplete), nil
	}
	routes.Handle("POST "+holdingsPath, transport.NewHandler(maxHoldingsRequestSize, serve))
	routes.Handle("POST "+leasePath, transport.NewHandler(maxLeaseRequestSize, s.handleLeaseRequest))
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

func (p *Plan) describeHoldings(request *replicapb.HoldingsRequest, markedDigests []manifest.Digest, listComplete func() []manifest.Digest) *replicapb.HoldingsResponse {
	response, isComplete := &replicapb.HoldingsResponse{RecordPosition: record.EncodePosition(p.State.Position)}, map[manifest.Digest]bool{}
	var uncheckedDigests []manifest.Digest
	if p.config.ListUnchecked != nil {
		uncheckedDigests = p.config.ListUnchecked() // Read first, so that a check that ends meanwhile is in one of the lists.
	}
	for _, digest := range listComplete() {
		isComplete[digest] = true
	}
	hasDigest, hasUnusableDisk := len(request.GetManifestDigest()) > 0, p.config.HasUnusableDisk != nil && p.config.HasUnusableDisk()
	retained := p.ListRetained()
	holdings := slices.Clip(retained)
	if !request.GetOmitsManifest() {
		// A download needs an ID under which the node offers the pieces, also of a staged release or a delta base.
		for _, entry := range p.listKept(request.GetManifestDigest()) {
			if !slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.GetID() == entry.GetID() }) {
				holdings = append(holdings, Holding{Release: entry.Release, Channel: entry.channel, isOnlyStaged: entry.isOnlyStaged})
			}
		}
	}
	for _, holding := range holdings {
		if request.GetChannel() != "" && request.GetChannel() != holding.Channel || hasDigest && !slices.Equal(request.GetManifestDigest(), holding.ManifestDigest[:]) {
			continue
		}
		if p.config.ExpectsRefill != nil {
			holding.isNeeded = p.config.ExpectsRefill(holding.ManifestDigest)
		}
		response.Holdings = append(response.Holdings, &replicapb.Holding{
			IsAtRisk: hasUnusableDisk || slices.Contains(markedDigests, holding.ManifestDigest), IsNeeded: holding.isNeeded,
			Channel: holding.Channel, Release: record.EncodeRelease(&holding.Release), IsOnlyStaged: holding.isOnlyStaged, IsOnlyLeased: holding.IsOnlyLeased,
			IsComplete: isComplete[holding.ManifestDigest], IsLasting: holding.IsLasting, IsUnchecked: slices.Contains(uncheckedDigests, holding.ManifestDigest),
			IsEvictedWithConsent: p.hasConsent(holding, retained),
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

// hasConsent returns the Holding.IsEvictedWithConsent of holding. retained is the result of ListRetained.
func (p *Plan) hasConsent(holding Holding, retained []Holding) bool {
	return p.config.IsEvictedWithConsent != nil && p.config.IsEvictedWithConsent(holding) && !slices.ContainsFunc(retained, func(other Holding) bool {
		return other.Channel == holding.Channel && other.ManifestDigest == holding.ManifestDigest && !p.config.IsEvictedWithConsent(other)
	})
}

// ListRetained returns the committed releases with Channel.RetainedIDs, newest first, without Holding.IsComplete.
func (p *Plan) ListRetained() (holdings []Holding) {
	type key struct {
		channel string
		id      manifest.Digest
	}
	templates := map[key]Holding{}
	for _, channel := range p.channels {
		// A switch to a release that is not retained displaces the last that is.
		lastingCount, state := p.config.RetainedReleaseCount, p.State.GetChannel(channel.Name)
		if channel.lacksRetained(state.Active) {
			lastingCount--
		}
		if channel.lacksRankBelow(state.Staged, p.config.RetainedReleaseCount) { // An origin retains it in addition, until its activation.
			lastingCount--
		}
		hasPendingSwitch := channel.lacksRetained(cmp.Or(channel.Pending, state.Active))
		for rank, id := range channel.iterateRetained {
			isDisplaced := hasPendingSwitch && rank >= p.config.RetainedReleaseCount-1 && (state.Active == nil || id != state.Active.GetID())
			earlier := templates[key{channel.Name, id}] // Several releases may share a variant.
			templates[key{channel.Name, id}] = Holding{
				IsLasting: earlier.IsLasting || rank < lastingCount, isNeeded: earlier.isNeeded || !isDisplaced || slices.Contains(channel.leasedIDs, id),
				IsOnlyLeased: slices.Contains(channel.onlyLeasedIDs, id),
			}
		}
	}
	for index := range p.list {
		entry := &p.list[index]
		if holding, isRetained := templates[key{entry.channel, entry.GetID()}]; isRetained && !entry.isUpload {
			holding.Release, holding.Channel, holding.RecordPosition, holding.isOnlyStaged = entry.Release, entry.channel, p.State.Position, entry.isOnlyStaged
			holdings = append(holdings, holding)
		}
	}
	return holdings
}

// OmitUnretained removes from manifestDigests the releases that the node knows, and does not keep.
func (p *Plan) OmitUnretained(manifestDigests []manifest.Digest) []manifest.Digest {
	return slices.DeleteFunc(manifestDigests, func(digest manifest.Digest) bool { return p.isUnretained[digest] })
}

// AdoptHoldings adds to the list the releases that another origin retains, and that are too old
// for the newest record to name. It never blocks.
func (s *Set) AdoptHoldings(holdings []Holding) {
	s.offeredHoldings.Store(&holdings)
	s.Wake()
}

// addHoldings returns the list with those of holdings that it lacks. It takes only what state
// binds, and what ranks below all recent releases, so that no peer displaces one of those.
func (l releaseList) addHoldings(holdings []Holding, state record.State) releaseList {
	type key struct{ channel, name string }
	isActivated, isListed := map[key]bool{}, map[record.Position]bool{}
	markListed := func(entry *listEntry) {
		if isListed[entry.Position] = true; !entry.isUpload && !entry.isOnlyStaged && !entry.isDiscarded() {
			isActivated[key{entry.channel, entry.Name}] = true
		}
	}
	for index := range l {
		markListed(&l[index])
	}
	l = slices.Clone(l)
	for _, holding := range holdings {
		if !isListed[holding.Position] && !isActivated[key{holding.Channel, holding.Name}] && holding.precedesRecent(state.GetChannel(holding.Channel).Recent) && holding.IsBoundIn(state) {
			for _, content := range record.ListContents(holding.JoinVariants()) {
				l = append(l, listEntry{Release: *content, channel: holding.Channel, isOnlyStaged: holding.isOnlyStaged, selectedAt: time.Unix(0, 0)})
			}
			markListed(&l[len(l)-1])
		}
	}
	slices.SortStableFunc(l, func(a, b listEntry) int { return b.Position.Compare(a.Position) })
	return l
}

// markOnlyStaged returns state, which precedes version 4, with record.Release.IsOnlyStaged as holdings have it.
func markOnlyStaged(state record.State, holdings []Holding) record.State {
	state = state.Clone()
	for _, holding := range holdings {
		recent := state.GetChannel(holding.Channel).Recent
		if index := slices.IndexFunc(recent, func(release record.Release) bool { return release.Position == holding.Position }); index >= 0 && holding.isOnlyStaged {
			recent[index].IsOnlyStaged = true
		}
	}
	return state
}

// precedesRecent reports whether h is older than the newest of recent and, unless it was only staged, than each that was active.
func (h *Holding) precedesRecent(recent []record.Release) bool {
	for index, release := range recent {
		if h.Position.Compare(release.Position) >= 0 && (index == 0 || !h.isOnlyStaged && !release.IsOnlyStaged) {
			return false
		}
	}
	return len(recent) > 0
}
