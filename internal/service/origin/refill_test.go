package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
)

func TestBlockingRefillPrecedesAndPreemptsOthers(t *testing.T) {
	var newer, older replica.Holding
	newer.ManifestDigest, older.ManifestDigest = manifest.Digest{1}, manifest.Digest{2}
	blockingDigests := []manifest.Digest{older.ManifestDigest}
	require.Equal(t, []replica.Holding{newer, older}, orderRefills([]replica.Holding{newer, older}, nil))
	require.Equal(t, []replica.Holding{older, newer}, orderRefills([]replica.Holding{newer, older}, blockingDigests))

	require.True(t, (&refill{Holding: newer}).isPreempted(blockingDigests))
	require.False(t, (&refill{Holding: newer}).isPreempted(nil))
	require.False(t, (&refill{Holding: older}).isPreempted(blockingDigests))
	require.False(t, (&refill{Holding: newer, prioritizedDigests: blockingDigests}).isPreempted(blockingDigests), "the blocking refill has failed")
}
