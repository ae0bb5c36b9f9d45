package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"rackswarm/internal/format/manifest"

	"github.com/stretchr/testify/require"
)

// generateLabeledPieces returns the content of a file in the archived data directory.
func generateLabeledPieces(label string, pieceCount int) (data []byte) {
	for index := range pieceCount {
		line := fmt.Sprintln(label, index)
		data = append(data, line+strings.Repeat(".", testPieceSize-len(line))...)
	}
	return data
}

// The archive is from the last version that hard-linked files by default and gave a draft a directory of
// its own. It has two linked releases, 74 pieces of a staged one and 157 of a draft. It is never replaced.
func TestDataDirectoryOfEarlierVersionOpensWhole(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, "tar", "-xzpf", "testdata/hard-links-and-draft.tar.gz", "-C", directory, "--no-same-owner")
	store, weights := openStore(t, directory, Options{intercept: skipSyncs}), generateLabeledPieces("a", 16)
	ids, err := store.ListReleases()
	require.NoError(t, err)
	previous := loadFixture(t, store, ids[2], content{"weights": weights, "config": []byte("1")})
	active := loadFixture(t, store, ids[0], content{"weights": weights, "config": []byte("2")})
	staged := loadFixture(t, store, ids[3], content{"weights": generateLabeledPieces("b", 256)})
	streamed := newFixture(content{"weights": generateLabeledPieces("c", 1024)}).withID(ids[1])
	require.Equal(t, []manifest.Digest{active.digest, previous.digest}, store.GetInventory().CompleteReleases)
	requireCurrent(t, directory, active)

	encoded, err := store.LoadManifest(streamed.digest)
	require.NoError(t, err)
	draft, err := manifest.ParseDraft(encoded)
	require.NoError(t, err)
	resumed, err := store.OpenDraft(t.Context(), draft, nil)
	require.NoError(t, err)
	require.NoError(t, draft.AdoptManifest(streamed.manifest))
	held, _, err := resumed.AddHashes(t.Context(), streamed.manifest.CountExtents())
	require.NoError(t, errors.Join(err, resumed.Close()))
	require.Len(t, held, 157)

	for f, expectedCount := range map[*fixture]int{previous: 0, active: 0, staged: 256 - 74, streamed: 1024 - 157} {
		require.Equal(t, expectedCount, installRelease(t, store, f).writtenCount)
	}
}

// loadFixture returns a fixture with the stored manifest of files.
func loadFixture(t *testing.T, store *Store, id manifest.Digest, files content) *fixture {
	t.Helper()
	l, err := store.loadLayout(id)
	require.NoError(t, err)
	f := &fixture{content: files, manifest: l.manifest, digest: id}
	for piece := range l.manifest.Pieces {
		first := l.getFirstExtent(piece)
		f.pieces = append(f.pieces, files[l.manifest.Files[l.getExtentFile(first)].Path][l.getExtentOffset(first):l.getExtentEnd(first)])
	}
	return f
}
