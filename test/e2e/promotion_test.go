package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamedPromotionSendsNoMoreThanAFirstPublication(t *testing.T) {
	t.Parallel()
	base, source := writeStreamedModels(t)
	measurePublication := func(isPromotion bool) (report sizeReport, wireShare float64) {
		f := &deltaFleet{Fleet: StartFleet(t, 0), t: t, metricsAddresses: map[*Node]string{}, baselines: map[*Node]float64{}}
		f.startMeasuredAgent("r1")
		f.WaitUntilRegistered()
		f.MustRun("publish", base, "--name", "base", "--wait")
		if isPromotion {
			f.MustRun("publish", source, "--name", "tuned", "--channel", "staging")
		}
		f.resetBaselines()
		report = f.publishWithReport(source, "tuned", "--wait")
		return report, f.measureWireShare(f.Agents[0])
	}
	expectedReport, expectedShare := measurePublication(false)
	actualReport, actualShare := measurePublication(true)
	require.Equal(t, expectedReport, actualReport)
	require.Less(t, actualShare, 1.02*expectedShare)
}
