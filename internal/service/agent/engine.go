package agent

import (
	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta"
)

func (r *reconciler) openBase(digest manifest.Digest) (deltacoder.Base, error) {
	base, err := r.store.OpenBase(digest)
	if err != nil {
		return deltacoder.Base{}, err
	}
	return deltacoder.Base{
		Manifest: base.GetManifest(), HeldPieces: base.GetHeldPieces(), ReadRange: base.ReadRange,
		ReadPiece: func(index int, buffer []byte) ([]byte, error) {
			piece, err := base.ReadPiece(index, buffer)
			return piece.GetBytes(), err
		},
	}, nil
}

// describeDeltas describes the replicas, which are about to get modes.
func (r *reconciler) describeDeltas(modes map[manifest.Digest]replicaMode) map[manifest.Digest]delta.Release {
	releases := map[manifest.Digest]delta.Release{}
	for digest, running := range r.replicas {
		status := running.getStatus()
		releases[digest] = delta.Release{Delta: status.recordRelease.Delta, IsDownloading: !modes[digest].isPaused() && !status.wasSealed}
	}
	return releases
}
