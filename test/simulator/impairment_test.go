//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/test/lab/scenario"
)

// measureDistantSite returns the rollout of network/jitter with other impairments of its site link.
func measureDistantSite(t *testing.T, jitter time.Duration, lossShare float64, options Options) Measurement {
	t.Helper()
	description, err := scenario.Load("network/jitter", "")
	require.NoError(t, err)
	description.Topology.SiteJitter.Duration, description.Topology.SiteLoss, description.Release.Size = jitter, lossShare, 2_000_000_000
	measurements, err := Run(description, options)
	require.NoError(t, err)
	return measurements[len(measurements)-1]
}

func TestImpairedSiteLinkIsFilled(t *testing.T) {
	for name, test := range map[string]struct {
		jitter           time.Duration
		lossShare, limit float64
	}{
		"5 ms of jitter":  {5 * time.Millisecond, 0, 1.2},
		"12 ms of jitter": {12 * time.Millisecond, 0, 1.2},
		"20 ms of jitter": {20 * time.Millisecond, 0, 1.2},
		"50 ms of jitter": {50 * time.Millisecond, 0, 1.2},
		"1% loss":         {0, 0.01, 1.2},
		"jitter and loss": {20 * time.Millisecond, 0.001, 1.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireMedians(t, func(seed uint64) []result {
				actual := measureDistantSite(t, test.jitter, test.lossShare, Options{Seed: seed})
				return []result{{"floors", actual.Floors, test.limit}, {"copies into a site", actual.SiteIngressCopies, maxLinkCopies}}
			})
		})
	}
}

func TestJitterNeedsATolerance(t *testing.T) {
	t.Parallel()
	parameters := *tuning.GetDefaults()
	parameters.MaxJitterTolerance = 0
	assert.Greater(t, measureDistantSite(t, 50*time.Millisecond, 0, Options{Seed: 1, Tuning: &parameters}).Floors, 1.3)
}
