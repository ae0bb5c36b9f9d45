package operator

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// checkStagedName returns the error with which a publication of one file as v1 is refused in state.
func checkStagedName(t *testing.T, state record.State, content string) error {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model"), []byte(content), 0o600))
	p := (&Operator{channel: record.DefaultChannel, progress: newProgressPrinter(io.Discard)}).newPublisher(PublishRequest{Name: "v1", IsStaged: true})
	p.start, p.inventory = state, &upload.Inventory{}
	p.getSnapshot = func() (*fleetstatus.Snapshot, error) { return &fleetstatus.Snapshot{}, nil }
	p.getDeltaPlan = func() deltaPlan { return deltaPlan{} }
	p.getBaseFingerprint = func() (baseFingerprint, bool) { return p.fingerprintBaseFiles(t.Context(), "") }
	listing, err := chunking.ListDirectory(t.Context(), directory, chunking.ListOptions{})
	require.NoError(t, err)
	require.NoError(t, p.openSource(t.Context(), listing, nil, nil))
	require.NoError(t, p.transfer.Reader.HashAll(t.Context()))
	return p.completeRelease(0)
}

func TestNameAcceptsOnlyItsFilesUnderEachFingerprintAlgorithm(t *testing.T) {
	const content = "first weights"
	for _, algorithm := range []manifest.FingerprintAlgorithm{manifest.FingerprintSHA256, manifest.FingerprintXXH3} {
		contentHash, err := chunking.HashContent(strings.NewReader(content), algorithm)
		require.NoError(t, err)
		// Its manifest is lost, and had other cuts.
		release, err := record.DecodeRelease(record.EncodeRelease(&record.Release{
			Name: "v1", ManifestDigest: manifest.Digest{1}, PieceSize: chunking.MinPieceSize, FingerprintAlgorithm: algorithm,
			Fingerprint: chunking.FingerprintFile(manifest.File{Path: "model", Size: int64(len(content))}, contentHash.Sum),
		}))
		require.NoError(t, err)
		for _, state := range []record.State{
			{Names: record.NameTable{}.Bind(record.DefaultChannel, *release)},
			{Channels: map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{*release}}}},
		} {
			require.NoError(t, checkStagedName(t, state, content))
			require.ErrorContains(t, checkStagedName(t, state, "other weights"), "different content")
		}
	}
}

func TestFingerprintsOfDifferentAlgorithmsProveNoDifference(t *testing.T) {
	attempt := record.Release{Fingerprint: 1, ManifestDigest: manifest.Digest{1}}
	isEqual, isDifferent := compareFiles(&attempt, record.Release{Fingerprint: 2, FingerprintAlgorithm: manifest.FingerprintXXH3, ManifestDigest: manifest.Digest{1}})
	require.True(t, isEqual)
	require.False(t, isDifferent)
}
