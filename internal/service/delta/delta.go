// Package delta lets a node exchange a release as deltas against its base. It shares
// the delta maps that the record names, gives the exchange a coder wherever the node
// holds the base, and, on an origin, builds the maps for `publish`.
//
// Deltas only save bandwidth. Whatever is missing here, pieces travel in plain form.
//
// # Concurrency
//
// Run's goroutine owns the shared maps and the coders. Every method is safe for concurrent use.
package delta

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/support/wakeup"
)

// mapTimeout is how long a node that holds the base delays a release for its map.
const mapTimeout = 2 * time.Second

// Config holds the dependencies of a Service.
type Config struct {
	// StateDirectory gets a subdirectory of recent maps.
	StateDirectory string
	Exchange       *exchange.Exchange
	// OpenBase fails unless the node holds the release.
	OpenBase func(digest manifest.Digest) (deltacoder.Base, error)
	Logger   *slog.Logger
}

// Release is what a node's plan says about a manifest or draft.
type Release struct {
	Delta record.Delta
	// Bases is the result of record.State.ListDeltaBases.
	Bases []record.DeltaBase
	// IsDownloading is set while the node fetches pieces of the release, and so needs its map.
	IsDownloading bool
}

// Service follows the releases of one node.
type Service struct {
	config Config
	store  mapStore
	wake   wakeup.Signal

	mutex    sync.Mutex
	releases map[manifest.Digest]Release // replaced, never modified
	layouts  map[manifest.Digest]*attachedLayout

	// Owned by Run's goroutine.
	sharedMaps map[manifest.Digest]*sharedMap
	coders     map[manifest.Digest]*coderState
}

// attachedLayout is a release between AttachLayout and its detach function.
type attachedLayout struct {
	layout *manifest.Manifest
	// settle ends the wait for a coder.
	settle func()
}

type sharedMap struct {
	document *content.Document
	isStored bool
	stop     context.CancelFunc
}

// coderState is the progress towards a coder for one layout and delta.
type coderState struct {
	attached *attachedLayout
	delta    record.Delta
	base     deltacoder.Base // zero until it is open
	isDone   bool
}

// New returns a Service that does nothing until Run.
func New(config Config) *Service {
	return &Service{
		config: config, store: newMapStore(config.StateDirectory), wake: wakeup.NewSignal(),
		layouts: map[manifest.Digest]*attachedLayout{}, sharedMaps: map[manifest.Digest]*sharedMap{}, coders: map[manifest.Digest]*coderState{},
	}
}

// SetReleases replaces the releases that the node shares, by the digest of their manifest or draft.
func (s *Service) SetReleases(releases map[manifest.Digest]Release) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for digest, release := range releases {
		if len(release.Bases) > 0 {
			release.Delta = record.NewDelta(release.Bases...)
			releases[digest] = release
		}
	}
	s.releases = releases
	s.wake.Notify()
}

// AttachLayout gives the pieces of a release a coder whenever one can be made, until
// detach is called. The caller adds the pieces to the exchange afterwards, so that
// its first requests are for deltas: AttachLayout waits for a map that is on its way.
func (s *Service) AttachLayout(ctx context.Context, digest manifest.Digest, layout *manifest.Manifest) (detach func()) {
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	attached := &attachedLayout{layout: layout, settle: cancel}
	s.mutex.Lock()
	s.layouts[digest] = attached
	s.mutex.Unlock()
	s.wake.Notify()
	<-ctx.Done()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.layouts[digest] == attached {
			delete(s.layouts, digest)
		}
		s.wake.Notify()
	}
}

// Run follows SetReleases and AttachLayout until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for s.wake.Wait(ctx) {
		s.mutex.Lock()
		releases, layouts := s.releases, maps.Clone(s.layouts)
		s.mutex.Unlock()
		s.updateMaps(ctx, releases, &watchers)
		s.updateCoders(releases, layouts)
	}
}

// updateMaps leaves one shared document for each map that releases names.
func (s *Service) updateMaps(ctx context.Context, releases map[manifest.Digest]Release, watchers *sync.WaitGroup) {
	isDownloading := map[manifest.Digest]bool{}
	for _, release := range releases {
		if digest := release.Delta.MapDigest; release.Delta != (record.Delta{}) {
			isDownloading[digest] = isDownloading[digest] || release.IsDownloading
			if s.sharedMaps[digest] == nil {
				s.sharedMaps[digest] = s.shareMap(ctx, release.Delta, watchers)
			}
		}
	}
	for digest, shared := range s.sharedMaps {
		if _, isNamed := isDownloading[digest]; !isNamed {
			shared.stop()
			shared.document.Close()
			delete(s.sharedMaps, digest)
			continue
		}
		shared.document.SetDownloading(isDownloading[digest])
		if shared.document.GetBytes() == nil {
			shared.document.Supply(s.store.loadMap(digest))
		}
		if encoded := shared.document.GetBytes(); encoded != nil && !shared.isStored {
			shared.isStored = true
			if err := s.store.saveMap(encoded); err != nil {
				s.config.Logger.Debug("delta map is not stored, and is fetched again after a restart", "error", err)
			}
		}
	}
}

func (s *Service) shareMap(ctx context.Context, delta record.Delta, watchers *sync.WaitGroup) *sharedMap {
	ctx, stop := context.WithCancel(ctx)
	document := content.ShareDocument(s.config.Exchange, delta.MapDigest, int(delta.MapSize), s.store.loadMap(delta.MapDigest))
	watchers.Go(func() {
		select {
		case <-document.WatchReceipt():
			s.wake.Notify()
		case <-ctx.Done():
		}
	})
	return &sharedMap{document: document, stop: stop}
}

func (s *Service) updateCoders(releases map[manifest.Digest]Release, layouts map[manifest.Digest]*attachedLayout) {
	for digest, state := range s.coders {
		if state.attached != layouts[digest] || state.delta != releases[digest].Delta {
			s.config.Exchange.SetDeltaCoder(content.GetFilesID(digest), nil)
			delete(s.coders, digest)
		}
	}
	for digest, attached := range layouts {
		release, isKnown := releases[digest]
		if s.coders[digest] == nil {
			s.coders[digest] = &coderState{attached: attached, delta: release.Delta, isDone: release.Delta == record.Delta{}}
		}
		if isWaitingForMap := s.advanceCoder(digest, s.coders[digest]); isKnown && (!isWaitingForMap || !release.IsDownloading) {
			attached.settle()
		}
	}
}

// advanceCoder installs the coder of a release if the node has its base and its map.
func (s *Service) advanceCoder(digest manifest.Digest, state *coderState) (isWaitingForMap bool) {
	if state.isDone {
		return false
	}
	logger := s.config.Logger.With("release_digest", digest.String(), "base_digest", state.delta.BaseDigest.String())
	if state.base.Manifest == nil {
		base, err := s.config.OpenBase(state.delta.BaseDigest)
		if err != nil {
			logger.Debug("delta base is not held", "error", err)
			return false
		}
		state.base = base
	}
	encoded := s.sharedMaps[state.delta.MapDigest].document.GetBytes()
	if encoded == nil {
		return true
	}
	state.isDone = true
	deltaMap, err := deltamap.Parse(encoded)
	var coder *deltacoder.Coder
	if err == nil {
		coder, err = deltacoder.New(state.delta, deltaMap, state.base, state.attached.layout)
	}
	if err != nil {
		logger.Warn("signed delta map is invalid; using plain pieces", "error", err)
		return false
	}
	s.config.Exchange.SetDeltaCoder(content.GetFilesID(digest), coder)
	logger.Info("delta base opened", "mapped_bytes", deltaMap.GetMappedBytes())
	return false
}
