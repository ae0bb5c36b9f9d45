package dashboard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestOverviewOfManyRacksListsSitesAndLaggingRacks(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1})
	for index := range 1000 {
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer(fmt.Sprintf("site%02d/r%02d/gpu-%d", index/40, index%40, index), runsV1))
	}
	fixture.WithSilence(time.Hour)(&snapshot.Nodes[999])
	countRackCards := func(page string) int { return strings.Count(page, "× out ") }

	page := readPage(t, newMockSource(snapshot), "")
	require.Regexp(t, `Lagging racks 1 of 1000 racks site24/r39 .* site00 100% 40 active .* site24 100% 39 active, 1 unreachable`, page)
	require.Equal(t, 1, countRackCards(page))
	require.Equal(t, 40, countRackCards(readPage(t, newMockSource(snapshot), "?site=site03")))
}
