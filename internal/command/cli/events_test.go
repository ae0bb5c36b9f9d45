package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestUsageErrorOfAnEventFollowerPrintsNoDocument(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "audit.toml")
	require.NoError(t, os.WriteFile(configPath, []byte("[events]\nfollow = true\n"), 0o600))
	runEvents := func(args ...string) string {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitUsage, runCommand(t.Context(), append([]string{"events", "--json", "--since", "invalid"}, args...), &stdout, &stderr))
		return stdout.String()
	}
	require.NotEmpty(t, runEvents("--follow=false"))
	require.Empty(t, runEvents("--follow=true"))
	require.Empty(t, runEvents("--config", configPath))
	t.Setenv("RACKSWARM_FOLLOW", "true")
	require.Empty(t, runEvents())
}

func TestResumedFollowerSkipsARolloutEventThatIsDerivedAgain(t *testing.T) {
	t.Parallel()
	publishPosition := record.Position{Generation: 1, Sequence: 1}
	// The follower has printed "started" before "limit". An emptied tracker records them in this order.
	remaining, err := (&eventsCommand{After: "limit"}).skipEarlierEvents([]*events.Event{
		{ID: "publish", Type: events.TypeCommand, Position: publishPosition},
		{ID: "limit", Type: events.TypeCommand, Position: record.Position{Generation: 1, Sequence: 2}},
		{ID: "started", Type: events.TypeRolloutStarted, Position: publishPosition},
	})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "--after repeats the rollout events that an emptied tracker derives again", len(remaining) > 0)
}
