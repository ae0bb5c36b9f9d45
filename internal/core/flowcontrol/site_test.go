package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedRoundTripShowsAStandingQueueToANewLink(t *testing.T) {
	const pathRoundTrip, loadedRoundTrip = 40 * time.Millisecond, 90 * time.Millisecond
	start := time.Unix(1, 0)
	probeOnce := func(site *Site) Delay {
		var estimator DelayEstimator
		estimator.AddProbe(site, Probe{SentAt: start, ReceivedAt: start.Add(loadedRoundTrip), KernelRoundTrip: loadedRoundTrip})
		return estimator.GetDelay()
	}
	require.Zero(t, probeOnce(new(Site)).Queue)

	var informed Site
	informed.AddRoundTrip(start, pathRoundTrip)
	actual := probeOnce(&informed)
	require.Equal(t, pathRoundTrip+maxNoise, actual.BaseRoundTrip)
	require.Greater(t, actual.Queue, (loadedRoundTrip-pathRoundTrip)/3)
}
