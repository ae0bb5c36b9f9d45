package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A new scheduler may advertise a content before the origin has reported to it. Until the other
// groups of its site learn of that seed, they take another group for the root of their trees.
func TestSeedIsAdvertisedBeforeTheNextHeartbeat(t *testing.T) {
	const pieceCount = 8
	c := &content{id: 1, pieceCount: pieceCount, demand: new(Scheduler).newDemand(pieceCount)}
	c.advertised.IsDownloading = true
	group := &remoteGroup{advertised: map[uint64]*advertisement{}}
	group.advertiseContent(c, false)
	c.version++
	require.False(t, group.needsAdvertisement(c))

	c.advertised.HasSeed = true
	require.True(t, group.needsAdvertisement(c))
}
