package origin

import (
	"testing"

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
	require.Equal(t, map[string][]manifest.Digest{"b": {onServers}, "c": {onServers}}, selectPins([]manifest.Digest{onServers, onOrigin, evicted}, holdings))
}
