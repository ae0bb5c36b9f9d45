package operator

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/service/trackerclient"
)

func listOriginNames(origins []trackerclient.Origin) (names []string) {
	for _, origin := range origins {
		names = append(names, origin.Name)
	}
	return names
}

func TestOriginsAreOrderedBySpeedUnlessTheyAreComparable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		requiredName string
		probedBytes  map[string]int64
		expected     []string
	}{
		"without a probe":   {expected: []string{"a", "b", "c"}},
		"comparable":        {probedBytes: map[string]int64{"a": 80, "b": 90, "c": 100}, expected: []string{"a", "b", "c"}},
		"slow first origin": {probedBytes: map[string]int64{"a": 10, "b": 20, "c": 100}, expected: []string{"c", "b", "a"}},
		"tiny source":       {probedBytes: map[string]int64{"b": 1}, expected: []string{"b", "a", "c"}},
		"--origin":          {requiredName: "b", expected: []string{"b"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origins := make([]trackerclient.Origin, 3)
			origins[0].Name, origins[1].Name, origins[2].Name = "a", "b", "c"
			connector := originConnector{requiredName: test.requiredName, probedBytes: test.probedBytes}
			connector.setOrigins(origins)
			require.Equal(t, test.expected, listOriginNames(connector.origins))
		})
	}
}

func TestUnknownOriginNameIsExplained(t *testing.T) {
	t.Parallel()
	origins := make([]trackerclient.Origin, 1)
	origins[0].Name = "origin-1"
	connector := originConnector{requiredName: "orign-1"}
	connector.setOrigins(origins)
	require.ErrorContains(t, connector.explainTimeout(), `--origin "orign-1" has not registered with the trackers after`)
	require.ErrorContains(t, connector.explainTimeout(), `["origin-1"]`)
}

func TestProbeKeepsToTheUploadRate(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, maxProbeBytes, computeProbeSize(60e9, 0, 2))
	require.EqualValues(t, 125_000, computeProbeSize(60e9, 8e6, 2))
}

// startingBackend never becomes ready.
type startingBackend struct{ readyBackend }

func (startingBackend) WaitReady(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestProbeDoesNotWaitForASilentOrigin(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	origins := []trackerclient.Origin{startOriginWithBackend(t, fleet, startingBackend{}), startEmptyOrigin(t, fleet)}
	origins[0].Name = "silent"
	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	sortOriginsBySpeed(origins, operator.probeOrigins(t.Context(), origins, 100_000))
	require.Equal(t, []string{"origin", "silent"}, listOriginNames(origins))
}
