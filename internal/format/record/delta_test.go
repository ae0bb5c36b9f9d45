package record

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func newTestBase(id byte) DeltaBase {
	return DeltaBase{BaseDigest: manifest.Digest{id}, MapDigest: manifest.Digest{id, 1}, MapSize: 1}
}

func TestDeltaEncodingKeepsBasesInOrder(t *testing.T) {
	bases := []DeltaBase{newTestBase(3), newTestBase(1), newTestBase(4), newTestBase(2)}
	for count := range MaxDeltaBaseCount + 1 {
		decoded, err := decodeDelta(encodeDelta(NewDelta(bases[:count]...)))
		require.NoError(t, err)
		require.True(t, slices.Equal(bases[:count], decoded.ListBases()))
	}
	message := encodeDelta(NewDelta(bases...))
	message.Fallbacks[2].MapSize = 0
	_, err := decodeDelta(message)
	require.ErrorContains(t, err, "delta map of 0 bytes")
	message.Fallbacks = append(message.Fallbacks, message.Fallbacks[0])
	_, err = decodeDelta(message)
	require.ErrorContains(t, err, "5 delta bases")
}

func TestListDeltaBasesIsEqualInEveryChannelAndOmitsReleaseItself(t *testing.T) {
	staging := &Release{ManifestDigest: manifest.Digest{9}, Position: Position{Sequence: 1}, Delta: NewDelta(newTestBase(1), newTestBase(2))}
	promoted := &Release{ManifestDigest: manifest.Digest{9}, Position: Position{Sequence: 2}, Delta: NewDelta(newTestBase(9), newTestBase(3), newTestBase(2))}
	unrelated := &Release{ManifestDigest: manifest.Digest{8}, Delta: NewDelta(newTestBase(4))}
	state := State{Channels: map[string]Channel{"staging": {Active: staging}, DefaultChannel: {Active: unrelated, Staged: promoted}}}
	for _, release := range []*Release{staging, promoted} {
		require.Equal(t, []DeltaBase{newTestBase(3), newTestBase(2), newTestBase(1)}, state.ListDeltaBases(release))
	}
}
