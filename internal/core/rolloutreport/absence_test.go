package rolloutreport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// newTwoRackSnapshot has a server that runs v2 in rack r1, and one with options in r2. The two have received decodedBytes in sum.
func newTwoRackSnapshot(decodedBytes int64, options ...fixture.Option) *fleetstatus.Snapshot {
	return addTraffic(fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("ams/r1/a", runsV2), fixture.NewServer("ams/r2/b", options...)), decodedBytes/2)
}

func TestSamplesCountAStoppedRackWithItsLastReport(t *testing.T) {
	downloading := fixture.WithDownload(v2, 120_000, 1)
	for _, stop := range []fixture.Option{fixture.WithSilence(time.Minute), fixture.WithoutReport} {
		tracker := newTestTracker(t)
		tracker.observe(2, newTwoRackSnapshot(1_120_000, downloading))
		tracker.observe(2, newTwoRackSnapshot(1_120_000, downloading, stop))
		samples := tracker.listAll()[0].Samples
		require.InDelta(t, 0.56, samples[len(samples)-1].VerifiedFraction, 0.001)
		require.InDelta(t, 0.12, samples[len(samples)-1].SlowestRackFraction, 0.001)
	}
}

func TestUnreportedBytesOfAKilledServerAreNotSaved(t *testing.T) {
	tracker, downloading := newTestTracker(t), fixture.WithDownload(v2, 120_000, 1)
	tracker.observe(2, newTwoRackSnapshot(1_120_000, downloading))
	tracker.observe(2, newTwoRackSnapshot(1_120_000, downloading, fixture.WithSilence(time.Minute)))
	tracker.observe(1, newTwoRackSnapshot(1_120_000, fixture.WithDownload(v2, 0, 0)))
	tracker.observe(2, newTwoRackSnapshot(1_120_000, fixture.WithDownload(v2, 140_000, 1)))
	tracker.observe(1, newTwoRackSnapshot(1_970_000, runsV2))
	require.Zero(t, tracker.listAll()[0].Bytes.ReusedBytes)
}

func TestSampleBeforeAWaitIsKept(t *testing.T) {
	samples := []Sample{{}, {BusySeconds: 0.1, RackIngressBytes: 1000}, {BusySeconds: 30, RackIngressBytes: 1000}}
	open := rollout{Report: Report{Samples: slices.Clone(samples[:2])}, Progress: &progress{SampleInterval: minSampleInterval}}
	open.appendSample(samples[2])
	require.Equal(t, samples, open.Report.Samples)
}

func TestMissedStartIsAnUpperBound(t *testing.T) {
	tracker := newTestTracker(t)
	tracker.observe(1, newSnapshot(record.Channel{}))
	tracker.now = tracker.now.Add(time.Minute)
	tracker.observe(1, newSnapshot(record.Channel{Active: v2}, runsV2))
	require.Regexp(t, `Started: +before 2030-01-02 03:05:06 UTC`, FormatReport(&tracker.listAll()[0], nil))
}
