package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stripeModel is a path with a limit for each connection, for the pair of hosts, and for the link, in bytes per request.
type stripeModel struct {
	StripeController

	connectionLimit, pairLimit, linkLimit int
	requestCount                          int // unanswered at any time

	site          Site
	now           time.Time
	receivedBytes int64
}

// listSettledCounts returns the stripe counts of the second half of 30 s.
func (m *stripeModel) listSettledCounts() (counts []int) {
	for range 3000 {
		busyCount := min(m.GetStripeCount(), m.requestCount)
		rate := min(busyCount*m.connectionLimit, m.pairLimit, m.linkLimit)
		m.now, m.receivedBytes = m.now.Add(10*time.Millisecond), m.receivedBytes+int64(rate)
		usage := StripeUsage{BusyCount: busyCount, ReceivedBytes: m.receivedBytes}
		if rate < m.linkLimit {
			usage.SaturatedCount = busyCount
		}
		m.UpdateStripeCount(m.now, &m.site, usage)
		counts = append(counts, m.GetStripeCount())
	}
	return counts[len(counts)/2:]
}

func TestStripeCountFollowsTheLimit(t *testing.T) {
	// One model runs every case in turn, so that the count must also fall.
	model := stripeModel{now: time.Unix(1e9, 0), linkLimit: 100}
	for _, test := range []struct {
		name                                     string
		connectionLimit, pairLimit, requestCount int
		expectedLowest, expectedHighest          int
	}{
		{"no limit", 1000, 1000, 64, 1, 1},
		{"connection policer", 10, 1000, 64, 8, 18},
		{"heavy loss", 1, 1000, 64, MaxStripeCount, MaxStripeCount},
		{"limit removed", 1000, 1000, 64, 1, 1},
		{"host pair policer", 1000, 20, 64, 1, 2},
		{"one request at a time", 10, 1000, 1, 1, 2},
	} {
		model.connectionLimit, model.pairLimit, model.requestCount = test.connectionLimit, test.pairLimit, test.requestCount
		counts := model.listSettledCounts()
		require.GreaterOrEqual(t, slices.Min(counts), test.expectedLowest, test.name)
		require.LessOrEqual(t, slices.Max(counts), test.expectedHighest, test.name)
	}
}

func TestSaturatedPeerTakesTheCountOfItsSite(t *testing.T) {
	first := stripeModel{now: time.Unix(1e9, 0), connectionLimit: 1, pairLimit: 100, linkLimit: 100, requestCount: 64}
	first.listSettledCounts()

	var second StripeController
	second.UpdateStripeCount(first.now, &first.site, StripeUsage{})
	require.Equal(t, 1, second.GetStripeCount())
	second.UpdateStripeCount(first.now.Add(minTrialDuration), &first.site, StripeUsage{BusyCount: 1, SaturatedCount: 1, ReceivedBytes: 1})
	require.Equal(t, MaxStripeCount, second.GetStripeCount())
}

func TestFastPathGetsStripesBeforeTheFirstTrialEnds(t *testing.T) {
	for connectionRate, expectedCount := range map[int]int{125e6: 1, 1200e6: 5} {
		const linkRate, samplesPerSecond = 2900e6, int(time.Second / UpdateInterval)
		var m stripeModel
		for m.now = time.Unix(1, 0); m.now.Before(time.Unix(1, 0).Add(minTrialDuration / 2)); m.now = m.now.Add(UpdateInterval) {
			m.UpdateStripeCount(m.now, &m.site, StripeUsage{ReceivedBytes: m.receivedBytes})
			m.receivedBytes += int64(min(m.GetStripeCount()*connectionRate, linkRate) / samplesPerSecond)
		}
		require.Equal(t, expectedCount, m.GetStripeCount(), "%d bytes per second on each connection", connectionRate)
	}
}
