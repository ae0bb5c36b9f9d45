package manifest

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
)

func newManifestWithRepeatedPiece() *Manifest {
	return &Manifest{
		Files:  []File{{Path: "a", Size: 3, Pieces: []int32{0, 1}}, {Path: "b", Size: 4, Pieces: []int32{0, 2}}},
		Pieces: []Piece{{Hash: Digest{1}, Size: 1}, {Hash: Digest{2}, Size: 2}, {Hash: Digest{3}, Size: 3}},
	}
}

func TestBuildLayoutIsTheInverseOfBuild(t *testing.T) {
	expected := newManifestWithRepeatedPiece()
	require.Equal(t, []Digest{{1}, {2}, {1}, {3}}, expected.ListExtentHashes())
	actual, err := Build(expected.BuildLayout(), expected.ListExtentHashes())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCheckManifestRefusesAnotherContent(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	draft, err := ParseDraft(MarshalDraft(newManifestWithRepeatedPiece().BuildLayout(), []int{2, 2}, publicKey))
	require.NoError(t, err)
	require.NoError(t, draft.AddSegment(0, draft.SignSegment(privateKey, 0, []Digest{{1}, {2}})))
	require.NoError(t, draft.CheckManifest(newManifestWithRepeatedPiece()))

	for name, modify := range map[string]func(*Manifest){
		"known hash":   func(m *Manifest) { m.Pieces[1].Hash[0]++ },
		"path":         func(m *Manifest) { m.Files[1].Path = "c" },
		"mode":         func(m *Manifest) { m.Files[1].IsExecutable = true },
		"missing file": func(m *Manifest) { m.Files = nil },
	} {
		modified := newManifestWithRepeatedPiece()
		modify(modified)
		require.Error(t, draft.CheckManifest(modified), name)
	}
}
