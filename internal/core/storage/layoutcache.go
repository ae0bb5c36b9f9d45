package storage

import (
	"io"
	"os"
	"sync"
	"weak"

	"rackswarm/internal/format/manifest"
)

// cachedLayout lets the concurrent users of a stored manifest share one layout. It keeps none in memory.
type cachedLayout struct {
	mutex  sync.Mutex // held while the manifest is read
	layout weak.Pointer[layout]
}

// loadLayout is reloadLayout with a result that may be shared, unless it is a draft's.
func (s *Store) loadLayout(id manifest.Digest) (*layout, error) {
	s.mutex.Lock()
	if s.layouts[id] == nil {
		s.layouts[id] = &cachedLayout{}
	}
	cached := s.layouts[id]
	s.mutex.Unlock()

	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	previous := cached.layout.Value()
	l, err := s.reloadLayout(id, previous)
	if err == nil && l.draft == nil && (previous == nil || previous.manifest != l.manifest) {
		cached.layout = weak.Make(l)
	}
	return l, err
}

// shareLayout lets loadLayout reuse l, which is that of an open release, for as long as it is in memory.
func (s *Store) shareLayout(l *layout) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.layouts[l.id] = &cachedLayout{layout: weak.Make(l)}
}

// withFinalPaths returns l, or an equal layout if an open release may store a file of l at another path.
func (l *layout) withFinalPaths() *layout {
	if l.isOwned {
		return newLayout(l.directory, l.id, l.manifestDigest, l.manifest)
	}
	return l
}

// reloadLayout builds the layout of a release from its stored manifest or draft. It reuses
// previous, which may be nil, if that has the stored manifest. Its errors are those of LoadManifest.
func (d directories) reloadLayout(id manifest.Digest, previous *layout) (*layout, error) {
	for _, path := range []string{d.getBindingPath(id), d.getManifestPath(id), d.getManifestCopyPath(id)} {
		if l, err := d.readManifestLayout(path, id, previous); err == nil {
			return l, nil
		}
	}
	encoded, err := d.LoadManifest(id)
	if err != nil {
		return nil, err
	}
	if draft, err := manifest.ParseDraft(encoded); err == nil {
		return d.loadDraftLayout(draft)
	}
	m, err := manifest.Parse(encoded) // It succeeds if the manifest was stored during this call.
	if err != nil {
		return nil, err
	}
	return newLayout(d.GetReleasePath(id), id, manifest.ComputeDigest(encoded), m), nil
}

// readManifestLayout is reloadLayout for one file, which it does not hold in memory.
func (d directories) readManifestLayout(path string, id manifest.Digest, previous *layout) (*layout, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	status, err := statOpenFile(file)
	digest, digestSize := id, 0
	if err == nil && path != d.getManifestPath(id) {
		digestSize, err = file.ReadAt(digest[:], 0)
	}
	if err != nil {
		return nil, err
	}
	encoded := io.NewSectionReader(file, int64(digestSize), max(0, status.size-int64(digestSize)))
	if previous != nil && previous.manifestDigest == digest {
		if err := digest.VerifyStream(encoded); err != nil {
			return nil, err
		}
		return previous.withFinalPaths(), nil
	}
	m, err := manifest.ParseVerified(encoded, int(encoded.Size()), digest)
	if err != nil {
		return nil, err
	}
	return newLayout(d.GetReleasePath(id), id, digest, m), nil
}
