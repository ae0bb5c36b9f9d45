package timeuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterDividesEachSample(t *testing.T) {
	const duration = 2 * time.Second
	for name, test := range map[string]struct {
		sample   Sample
		expected Times
	}{
		"idle":        {Sample{Activity: Idle, CoreTime: time.Second}, Times{}},
		"punctual":    {Sample{Activity: Disk, TimerDelay: time.Millisecond, CoreTime: time.Second / 2}, Times{Computing: 500, Disk: 1500}},
		"late":        {Sample{Activity: Disk, TimerDelay: 50 * time.Millisecond}, Times{WaitingForCore: 2000}},
		"paused":      {Sample{Activity: Disk, TimerDelay: 1900 * time.Millisecond}, Times{Paused: 2000}},
		"fewer cores": {Sample{Activity: Disk, CoreTime: time.Minute}, Times{Computing: 2000}},
	} {
		var meter Meter
		test.sample.Duration = duration
		meter.AddSample(test.sample)
		require.Equal(t, test.expected, meter.GetTimes(), name)
	}
}

func TestGrowthOfRestartedCountersIsTheirValue(t *testing.T) {
	times := Times{Disk: 5, Importing: 9}
	require.Equal(t, Times{Disk: 1, Importing: 7}, times.Subtract(Times{Disk: 4, Importing: 2}))
	require.Equal(t, times, times.Subtract(Times{Disk: 6, Importing: 2}))
}

func TestEveryActivityIsDescribed(t *testing.T) {
	require.Equal(t, ActivityCount-1, int(Retransmitting))
	for activity := range ActivityCount {
		require.Contains(t, Kinds, Activity(activity).Describe().Kind, activity)
	}
}
