package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCutOffHostOfTheSoleTrackerAndTheOriginConfirmsNoCommand(t *testing.T) {
	for name, test := range map[string]struct {
		trackerAddress string
		silentCount    int
		expected       bool
	}{
		"one host":                         {"198.51.100.1:7070", 3, false},
		"one host and another server":      {"198.51.100.1:7070", 2, true},
		"two hosts":                        {"198.51.100.2:7070", 2, true},
		"a container with its own address": {"198.51.100.2:7070", 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, origin := newFixture(t), newFakeNode("origin", "198.51.100.1:7071")
				origin.member.IsOrigin = true
				f.connect(origin)
				nodes := f.startFleet(3)
				f.recordHost(f.replica.FindEntry("origin"), test.trackerAddress, "198.51.100.1:40000")
				f.publish("v1")
				f.advance(time.Second)
				for _, peer := range nodes[:test.silentCount] {
					peer.isSilent = true
				}
				committed := f.publish("v2")
				f.advance(10 * time.Second)
				err := f.waitForCopies(t.Context(), committed)
				require.Equal(t, test.expected, err == nil, "%v", err)
			})
		})
	}
}
