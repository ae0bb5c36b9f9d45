package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLossWithoutAQueueLimitsAConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		minRoundTrip, roundTrip     time.Duration
		hasLoss                     bool
		isLimited, shouldIgnoreLoss bool
	}{
		"no loss":                  {minRoundTrip: 40 * time.Millisecond, roundTrip: 40 * time.Millisecond},
		"random loss":              {40 * time.Millisecond, 42 * time.Millisecond, true, true, true},
		"random loss and jitter":   {40 * time.Millisecond, 55 * time.Millisecond, true, true, true},
		"a policer inside a site":  {100 * time.Microsecond, 4 * time.Millisecond, true, true, false},
		"a full queue":             {40 * time.Millisecond, 90 * time.Millisecond, true, false, false},
		"a full queue in one site": {100 * time.Microsecond, 50 * time.Millisecond, true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			var meter ConnectionMeter
			meter.AddSample(time.Unix(1, 0), ConnectionSample{
				ConnectionCount: 1, SegmentBytes: 1448, SentSegmentCount: 100, HasLoss: testCase.hasLoss, RoundTrip: testCase.roundTrip, MinRoundTrip: testCase.minRoundTrip,
			})
			require.Equal(t, testCase.isLimited, meter.GetLossBytes() > 0)
			require.Equal(t, testCase.shouldIgnoreLoss, meter.ShouldIgnoreLoss(testCase.minRoundTrip))
		})
	}
}
