package replica

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/wakeup"
)

func TestRereadEndsSoonAfterItsNodeStopsAnswering(t *testing.T) {
	for _, answeringDuration := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			sendRequest := func(ctx context.Context) error {
				wakeup.Sleep(ctx, time.Hour)
				return context.Cause(ctx)
			}
			err := callWithProbes(t.Context(), sendRequest, func(ctx context.Context) error {
				if time.Since(startTime) <= answeringDuration {
					return nil
				}
				return sendRequest(ctx)
			})
			require.ErrorContains(t, err, "answered no probe")
			require.Equal(t, answeringDuration+RereadProbeTimeout, time.Since(startTime))
		})
	}
}

func TestStartingNodeDoesNotClaimToHoldNothing(t *testing.T) {
	routes, recorder := http.NewServeMux(), httptest.NewRecorder()
	NewSet(Config{}).RegisterHoldings(routes, nil)
	routes.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, holdingsPath, nil))
	require.NotEqual(t, http.StatusOK, recorder.Code)
	require.Contains(t, recorder.Body.String(), ErrStarting.Error())
}
