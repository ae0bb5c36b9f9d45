package origin

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestReplicaDetectsRemovalOfItsManifest(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	pieces, err := piecestore.Open(t.TempDir(), piecestore.Options{Logger: logger})
	require.NoError(t, err)
	o := New(Config{Logger: logger, OnChange: func() {}})
	o.pieces, o.catalog = pieces, newCatalog(o.config, pieces, o.listUploads, o.wake.Notify)
	own, other := []byte("own"), []byte("other")
	require.NoError(t, o.catalog.saveDocument(own))
	require.NoError(t, o.catalog.saveDocument(other))
	r := &replica{origin: o, release: record.Release{ManifestDigest: manifest.ComputeDigest(own)}, status: replicaStatus{isSaved: true}}

	require.NoError(t, o.catalog.removeDocument(manifest.ComputeDigest(other)))
	require.Len(t, o.wake, 1)
	r.detectManifestRemoval()
	require.True(t, r.getStatus().isSaved)

	require.NoError(t, o.catalog.removeDocument(r.release.ManifestDigest))
	r.detectManifestRemoval()
	require.False(t, r.getStatus().isSaved)
}
