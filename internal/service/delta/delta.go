// Package delta lets a node exchange a release as deltas against the bases that the record
// names. It shares their delta maps, and gives the exchange a coder for each base that the node holds.
// A Planner selects those bases for `publish`, with the help of an origin's Service.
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
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/support/wakeup"
)

const (
	// mapTimeout is how long a node that holds a base delays a release for its map.
	mapTimeout = 2 * time.Second
	// reopenInterval is the least time between two attempts to open a missing or partial base.
	reopenInterval = time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	// StateDirectory gets subdirectories of maps and indexes.
	StateDirectory string
	Exchange       *exchange.Exchange
	// OpenBase fails unless the node holds a part of the release with that manifest.
	OpenBase func(digest manifest.Digest) (deltacoder.Base, error)
	// HasRelease reports whether the node stores the release with that manifest, which it does not load.
	HasRelease func(digest manifest.Digest) bool
	Logger     *slog.Logger
}

// Release is what a node's plan says about a manifest or draft.
type Release struct {
	// Bases is the result of record.State.ListDeltaBases.
	Bases []record.DeltaBase
	// IsDownloading is set while the node fetches pieces of the release, and so needs its map.
	IsDownloading bool
	// IsSeeding is set instead while the node holds the release and may use the network. It then needs a map to encode.
	IsSeeding bool
}

// Service follows the releases of one node.
type Service struct {
	config   Config
	mapStore fileCache
	indexer  *indexer
	wake     wakeup.Signal

	mutex    sync.Mutex
	releases map[manifest.Digest]Release // replaced, never modified
	layouts  map[manifest.Digest]*attachedLayout

	// Owned by Run's goroutine.
	sharedMaps map[manifest.Digest]*sharedMap
	coders     map[manifest.Digest]*releaseCoders
}

// attachedLayout is a release between AttachLayout and its detach function.
type attachedLayout struct {
	layout          *manifest.Manifest
	cancelCoderWait func()
}

type sharedMap struct {
	document *content.Document
	// encoded is nil until the map has been loaded or received.
	encoded []byte
	stop    context.CancelFunc
}

// New returns a Service that does nothing until Run.
func New(config Config) *Service {
	return &Service{
		config: config, mapStore: newMapStore(config.StateDirectory), indexer: newIndexer(config), wake: wakeup.NewSignal(),
		layouts: map[manifest.Digest]*attachedLayout{}, sharedMaps: map[manifest.Digest]*sharedMap{}, coders: map[manifest.Digest]*releaseCoders{},
	}
}

// SetReleases replaces the releases that the node shares, by their ID.
func (s *Service) SetReleases(releases map[manifest.Digest]Release) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releases = releases
	s.wake.Notify()
}

// AttachLayout gives the pieces of a release a coder whenever one can be made, until
// detach is called. The caller adds the pieces to the exchange afterwards, so that
// its first requests are for deltas: AttachLayout waits for a map that is on its way.
func (s *Service) AttachLayout(ctx context.Context, digest manifest.Digest, layout *manifest.Manifest) (detach func()) {
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	attached := &attachedLayout{layout: layout, cancelCoderWait: cancel}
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
	watchers.Go(func() { s.indexer.run(ctx) })
	for s.wake.Wait(ctx) {
		s.mutex.Lock()
		releases, layouts := s.releases, maps.Clone(s.layouts)
		s.mutex.Unlock()
		s.updateMaps(ctx, releases, &watchers)
		s.updateCoders(releases, layouts)
		// A peer requests deltas once it has the map, so this node offers a stored one only now.
		for _, shared := range s.sharedMaps {
			shared.document.Supply(shared.encoded)
		}
	}
}

// updateMaps leaves one shared document for each map that releases names.
func (s *Service) updateMaps(ctx context.Context, releases map[manifest.Digest]Release, watchers *sync.WaitGroup) {
	isDownloading := map[manifest.Digest]bool{}
	for _, release := range releases {
		for _, base := range release.Bases {
			digest := base.MapDigest
			isDownloading[digest] = isDownloading[digest] || release.IsDownloading || release.IsSeeding
			if s.sharedMaps[digest] == nil {
				s.sharedMaps[digest] = s.shareMap(ctx, base, watchers)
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
		if shared.encoded != nil {
			continue
		}
		if shared.encoded = shared.document.GetBytes(); shared.encoded == nil {
			shared.encoded = s.loadMap(digest)
		} else if err := s.mapStore.saveFile(digest, shared.encoded); err != nil {
			s.config.Logger.Debug("delta map is not stored, and is fetched again after a restart", "error", err)
		}
	}
}

func (s *Service) shareMap(ctx context.Context, base record.DeltaBase, watchers *sync.WaitGroup) *sharedMap {
	ctx, stop := context.WithCancel(ctx)
	document := content.ShareDocument(s.config.Exchange, base.MapDigest, int(base.MapSize), nil)
	watchers.Go(func() {
		select {
		case <-document.WatchReceipt():
			s.wake.Notify()
		case <-ctx.Done():
		}
	})
	return &sharedMap{document: document, stop: stop}
}

// loadMap returns nil unless the map is stored intact.
func (s *Service) loadMap(digest manifest.Digest) []byte {
	if encoded := s.mapStore.loadFile(digest); manifest.ComputeDigest(encoded) == digest {
		return encoded
	}
	return nil
}
