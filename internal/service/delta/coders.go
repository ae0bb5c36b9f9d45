package delta

import (
	"slices"
	"time"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
)

// releaseCoders holds the coders of one layout and list of bases.
type releaseCoders struct {
	attached *attachedLayout
	release  Release
	bases    []baseCoder // in the order of release.Bases
	openTime time.Time   // of the last attempt to open the bases
	// hasChanged is set until the exchange has the coders.
	hasChanged bool
}

// baseCoder is the progress towards the coder of one base.
type baseCoder struct {
	base deltacoder.Base // zero until it is open
	// needsCoder is set from the opening of base until its map has arrived.
	needsCoder bool
	coder      exchange.DeltaCoder
}

func (s *Service) updateCoders(releases map[manifest.Digest]Release, layouts map[manifest.Digest]*attachedLayout) {
	for id, state := range s.coders {
		if state.attached != layouts[id] {
			s.config.Exchange.SetDeltaCoders(content.GetFilesID(id), nil)
			delete(s.coders, id)
		}
	}
	for id, attached := range layouts {
		release, isKnown := releases[id]
		// The exchange keeps the coders of a former list until installCoders replaces them.
		if s.coders[id] == nil || !slices.Equal(s.coders[id].release.Bases, release.Bases) {
			s.coders[id] = &releaseCoders{attached: attached, hasChanged: true, bases: make([]baseCoder, len(release.Bases))}
		}
		state := s.coders[id]
		s.openBases(state, release)
		s.installCoders(id, state)
		isWaitingForMap := slices.ContainsFunc(state.bases, func(b baseCoder) bool { return b.needsCoder })
		if isKnown && (!isWaitingForMap || !release.IsDownloading) {
			attached.cancelCoderWait()
		}
	}
}

// openBases opens the bases that have appeared or grown, as a staged one does while its successor is deferred.
func (s *Service) openBases(state *releaseCoders, release Release) {
	isDownloadStarting := release.IsDownloading && !state.release.IsDownloading
	if state.release = release; !isDownloadStarting && time.Since(state.openTime) < reopenInterval {
		return
	}
	state.openTime = time.Now()
	for index, named := range release.Bases {
		current := &state.bases[index]
		isOpen := current.base.Manifest != nil
		if isOpen && current.base.IsComplete() {
			continue
		}
		if base, err := s.config.OpenBase(named.BaseDigest); err != nil {
			s.config.Logger.Debug("delta base is not held", "base_digest", named.BaseDigest.String(), "error", err)
		} else if !isOpen || base.CountHeldPieces() > current.base.CountHeldPieces() {
			current.base, current.needsCoder = base, true
		}
	}
}

// installCoders gives the exchange a coder for each open base whose map has arrived.
func (s *Service) installCoders(id manifest.Digest, state *releaseCoders) {
	var coders []exchange.DeltaCoder
	for index, named := range state.release.Bases {
		current := &state.bases[index]
		if encoded := s.sharedMaps[named.MapDigest].encoded; current.needsCoder && encoded != nil {
			current.needsCoder, state.hasChanged = false, true
			logger := s.config.Logger.With("release_id", id.String(), "base_digest", named.BaseDigest.String())
			if coder, err := state.buildCoder(index, encoded); err != nil {
				logger.Warn("signed delta map is invalid; not using its base", "error", err)
			} else {
				current.coder = coder
				logger.Info("delta base opened", "piece_count", len(current.base.Manifest.Pieces), "held_piece_count", current.base.CountHeldPieces())
			}
		}
		if current.coder != nil {
			coders = append(coders, current.coder)
		}
	}
	if state.hasChanged {
		state.hasChanged = false
		s.config.Exchange.SetDeltaCoders(content.GetFilesID(id), coders)
	}
}

func (r *releaseCoders) buildCoder(baseIndex int, encodedMap []byte) (*deltacoder.Coder, error) {
	deltaMap, err := deltamap.Parse(encodedMap)
	if err != nil {
		return nil, err
	}
	return deltacoder.New(r.release.Bases[baseIndex], len(r.bases)-baseIndex, deltaMap, r.bases[baseIndex].base, r.attached.layout)
}
