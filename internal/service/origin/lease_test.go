package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestOnlyReleasesThatNoOriginHasOrHasEvictedArePinned(t *testing.T) {
	onServers, onOrigin, evicted, stored := manifest.Digest{1}, manifest.Digest{2}, manifest.Digest{3}, manifest.Digest{4}
	var holdings []peerHolding
	addHolding := func(name string, digest manifest.Digest, isComplete bool) *peerHolding {
		var holding peerHolding
		holding.ManifestDigest, holding.IsComplete = digest, isComplete
		holding.peer.Name, holding.peer.Address, holding.peer.IsOrigin = name, name, name == "origin"
		holdings = append(holdings, holding)
		return &holdings[len(holdings)-1]
	}
	addHolding("origin", onOrigin, true)
	addHolding("origin", evicted, false).IsEvictedWithConsent = true
	for _, name := range []string{"d", "c", "b", "a"} {
		for _, digest := range []manifest.Digest{onServers, onServers, onOrigin, evicted, stored} { // Two channels retain the first.
			addHolding(name, digest, name != "a")
		}
	}
	pins, blockingDigests := selectPins([]manifest.Digest{onServers, onOrigin, evicted}, holdings, nil)
	require.Equal(t, pinTable{"b": {onServers}, "c": {onServers}}, pins)
	require.Empty(t, blockingDigests)
}

func TestPinsMoveFromServersThatLackSpace(t *testing.T) {
	digests, holdings := []manifest.Digest{{1}}, make([]peerHolding, 3)
	for index, name := range []string{"a", "b", "c"} {
		holding := &holdings[index]
		holding.ManifestDigest, holding.IsComplete, holding.NodeLacksSpace = digests[0], true, name != "c"
		holding.peer.Name, holding.peer.Address = name, name
	}
	initial := pinTable{"a": digests, "b": digests}
	pins, blockingDigests := selectPins(digests, holdings, initial)
	require.Equal(t, pinTable{"a": digests, "b": digests, "c": digests}, pins, "c may evict its copy until it is pinned")
	require.Empty(t, blockingDigests)
	pins, _ = selectPins(digests, holdings, pins)
	require.Equal(t, pinTable{"c": digests}, pins)

	pins, blockingDigests = selectPins(digests, holdings[:2], initial)
	require.Equal(t, initial, pins)
	require.Equal(t, digests, blockingDigests)
}

func TestPinsEndOnlyAfterALastingDiskFailure(t *testing.T) {
	var failure diskFailure
	digests, now := []manifest.Digest{{1}}, time.Now()
	selectAfterDelay := func(isUnusable bool) []manifest.Digest {
		now = now.Add(minDiskFailureDuration)
		return failure.selectPinnable(digests, isUnusable, now)
	}
	require.Equal(t, digests, selectAfterDelay(true))
	require.Equal(t, digests, selectAfterDelay(false))
	require.Equal(t, digests, selectAfterDelay(true), "the disk has recovered in between")
	require.Empty(t, selectAfterDelay(true))
	require.Equal(t, digests, selectAfterDelay(false))
}

func TestServerThatMissesASurveyKeepsItsPins(t *testing.T) {
	var holding peerHolding
	holding.peer.Address = "192.0.2.1:1"
	survey := newPinSurvey([]peerHolding{holding})
	require.False(t, survey.omitsServer(holding.peer.Address))
	require.True(t, survey.omitsServer("192.0.2.2:1"))
	require.True(t, newPinSurvey(nil).omitsServer(holding.peer.Address), "no server has answered")
	require.False(t, pinSurvey(nil).omitsServer(holding.peer.Address), "no release is missing")
}

func TestReleaseKeepsBlockingWhileItsPinnedServerIsSilent(t *testing.T) {
	digests := []manifest.Digest{{1}, {2}, {3}}
	pins := pinTable{"silent": digests}
	require.Equal(t, digests[1:2], pinSurvey{}.listUnconfirmed(digests[:2], digests[1:], pins))
	require.Empty(t, pinSurvey{"silent": true}.listUnconfirmed(digests, digests, pins))
}
