package trackerclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/trackerpb"
)

func TestSuspensionLastsUntilAStreamHasOutlivedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector suspensionDetector
		runFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			detector.run(ctx)
		}
		runFor(time.Minute)
		require.False(t, detector.wasSuspended())

		time.Sleep(trackerpb.SuspensionTimeout)
		require.True(t, detector.wasSuspended())
		detector.markConfirmed()
		runFor(time.Minute)
		require.True(t, detector.wasSuspended(), "the stream may have been dead")
		detector.markConfirmed()
		require.False(t, detector.wasSuspended())
	})
}
