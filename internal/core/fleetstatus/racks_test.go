package fleetstatus_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestStatusOfManyRacksListsSitesAndLaggingRacks(t *testing.T) {
	snapshot := fleetstatustest.NewSnapshot(record.Channel{})
	for index := range 1000 {
		snapshot.Nodes = append(snapshot.Nodes, fleetstatustest.NewServer(fmt.Sprintf("site%02d/r%02d/gpu-%d", index/40, index%40, index)))
	}
	fleetstatustest.WithSilence(time.Hour)(&snapshot.Nodes[999])
	text := fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{})
	require.Regexp(t, `\nsite24/r39 .* 1 unreachable\n1 of 1000 racks are listed`, text)
	require.Less(t, strings.Count(text, "\n"), 50)
	require.Equal(t, 1000, strings.Count(fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{ListsAllServers: true}), "\n  r"))
}
