package manifest

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	draftKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	draftPublicKey = draftKey.Public().(ed25519.PublicKey)
	draftExtents   = []string{"aaaa", "bb", "aaaa", "c"}
)

func newDraftLayout() *Manifest {
	return &Manifest{
		Files:  []File{{Path: "large", Size: 10, Pieces: []int32{0, 1, 2}}, {Path: "small", Size: 1, Pieces: []int32{3}}, {Path: "empty"}},
		Pieces: []Piece{{Size: 4}, {Size: 2}, {Size: 4}, {Size: 1}},
	}
}

// newSignedDraft returns a draft of draftExtents without hashes, and its three segments.
func newSignedDraft(t *testing.T) (*Draft, [][]byte) {
	t.Helper()
	draft, err := ParseDraft(MarshalDraft(newDraftLayout(), []int{1, 2, 1}, draftPublicKey))
	require.NoError(t, err)
	var hashes []Digest
	for _, extent := range draftExtents {
		hashes = append(hashes, ComputeDigest([]byte(extent)))
	}
	var segments [][]byte
	for index := range draft.GetSegmentCount() {
		start, end := draft.GetSegmentRange(index)
		segments = append(segments, draft.SignSegment(draftKey, index, hashes[start:end]))
	}
	return draft, segments
}

func TestDraftHashesGrowAsPrefix(t *testing.T) {
	draft, segments := newSignedDraft(t)
	require.NoError(t, draft.AddSegment(1, segments[1]))
	require.Empty(t, draft.GetKnownPieces())
	_, err := draft.VerifyPiece(1, []byte("bb"))
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrHashMismatch, "an unknown hash blames no peer")

	require.NoError(t, draft.AddSegment(0, segments[0]))
	require.Len(t, draft.GetKnownPieces(), 3)
	_, err = draft.VerifyPiece(1, []byte("bb"))
	require.NoError(t, err)
	_, err = draft.VerifyPiece(1, []byte("bx"))
	require.ErrorIs(t, err, ErrHashMismatch)

	relayed, err := draft.AppendSegment(nil, 1)
	require.NoError(t, err)
	require.Equal(t, segments[1], relayed)
	_, err = draft.AppendSegment(nil, 2)
	require.ErrorContains(t, err, "not held")
	_, err = draft.GetManifest()
	require.ErrorContains(t, err, "3 of 4 hashes")
}

func TestDraftBuildsManifestWithDistinctPieces(t *testing.T) {
	draft, segments := newSignedDraft(t)
	for index, segment := range segments {
		require.NoError(t, draft.AddSegment(index, segment))
	}
	built, err := draft.GetManifest()
	require.NoError(t, err)
	actual := built.DeduplicatePieces()
	require.NoError(t, actual.Validate())
	require.Equal(t, []int32{0, 1, 0}, actual.Files[0].Pieces)
	require.Equal(t, []int32{2}, actual.Files[1].Pieces)
	require.Equal(t, newDraftLayout(), draft.Layout.BuildLayout())
	require.Equal(t, actual.Marshal(), built.Marshal())
	require.Equal(t, []int32{0, 1, 3}, built.ListDistinctPieces())
}

func TestAddSegmentRejectsUnsignedHashes(t *testing.T) {
	draft, segments := newSignedDraft(t)
	otherDraft, err := ParseDraft(MarshalDraft(newDraftLayout(), []int{1, 3}, draftPublicKey))
	require.NoError(t, err)
	flipped := slices.Clone(segments[0])
	flipped[len(flipped)-1] ^= 1
	for name, segment := range map[string][]byte{
		"flipped bit":   flipped,
		"truncated":     segments[0][:10],
		"another index": segments[2],
		"another draft": otherDraft.SignSegment(draftKey, 0, []Digest{{1}}),
	} {
		require.ErrorIs(t, draft.AddSegment(0, segment), ErrHashMismatch, name)
	}
	require.ErrorContains(t, draft.AddSegment(3, segments[0]), "out of range")
	require.Empty(t, draft.GetKnownPieces())
}

func TestParseDraftRejectsInvalidInput(t *testing.T) {
	reordered, escaping := newDraftLayout(), newDraftLayout()
	reordered.Files[0].Pieces = []int32{2, 1, 0}
	escaping.Files[0].Path = "../large"
	for expected, encoded := range map[string][]byte{
		"one piece per extent": MarshalDraft(reordered, []int{4}, draftPublicKey),
		`".." component`:       MarshalDraft(escaping, []int{4}, draftPublicKey),
		"cover 3 of 4":         MarshalDraft(newDraftLayout(), []int{3}, draftPublicKey),
		"has 0 pieces":         MarshalDraft(newDraftLayout(), []int{0, 4}, draftPublicKey),
		"has 5 pieces":         MarshalDraft(newDraftLayout(), []int{5}, draftPublicKey),
		"public key":           MarshalDraft(newDraftLayout(), []int{4}, nil),
		"unknown field":        newDraftLayout().Marshal(),
	} {
		_, err := ParseDraft(encoded)
		require.ErrorContains(t, err, expected)
	}
	_, err := Parse(MarshalDraft(newDraftLayout(), []int{4}, draftPublicKey))
	require.Error(t, err, "a draft is not a manifest")
}

func FuzzParseDraft(f *testing.F) {
	f.Add(MarshalDraft(newDraftLayout(), []int{1, 2, 1}, draftPublicKey))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		draft, err := ParseDraft(encoded)
		if err != nil {
			return
		}
		require.NoError(t, draft.Layout.ValidateLayout())
		for index := range draft.GetSegmentCount() {
			start, end := draft.GetSegmentRange(index)
			require.NotEmpty(t, draft.Layout.Pieces[start:end])
		}
	})
}
