package dashboard

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func TestOverviewOfManyRacksListsSitesAndLaggingRacks(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1})
	for index := range 1000 {
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer(fmt.Sprintf("site%02d/r%02d/gpu-%d", index/40, index%40, index), runsV1))
	}
	fixture.WithSilence(time.Hour)(&snapshot.Nodes[999])
	countRackCards := func(page string) int { return len(regexp.MustCompile(` in \S+ out `).FindAllString(page, -1)) }

	page := readPage(t, newMockSource(snapshot), "")
	require.Regexp(t, `Lagging racks 1 of 1000 racks site24/r39 .* site00 100% 40 active .* site24 100% 39 active, 1 unreachable`, page)
	require.Equal(t, 1, countRackCards(page))
	require.Equal(t, 40, countRackCards(readPage(t, newMockSource(snapshot), "?site=site03")))
}

// newTrafficSnapshot returns one server, into whose rack half of v1 has flowed at 1 kB/s.
func newTrafficSnapshot(server fixture.Option) *fleetstatus.Snapshot {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", server))
	snapshot.Links = []*trackerpb.LinkCounter{fixture.NewLinkCounter(fleetstatus.NewIngressLinkID("", "ams", "r1"), fixture.ReleaseSize/2, 1000)}
	snapshot.Releases = []*trackerpb.ReleaseTraffic{{Channel: record.DefaultChannel, RolloutId: v1.Name, Links: snapshot.Links, ServerWireBytes: 1}}
	return snapshot
}

func TestRackCardShowsOnlyObservedTraffic(t *testing.T) {
	downloading, finished := newTrafficSnapshot(fixture.WithDownload(v1, 1, 1)), newTrafficSnapshot(runsV1)
	require.Contains(t, readPage(t, newMockSource(downloading), ""), "in 0.50× · 1.0 kB/s out")
	require.Contains(t, readPage(t, newMockSource(downloading, finished), ""), "in 0.50× out", "an idle link has no rate")

	interrupted := newMockSource(downloading)
	interrupted.now = interrupted.now.Add(time.Minute)
	interrupted.setSnapshot(finished)
	require.Regexp(t, `in unknown out unknown .* 1 of 1 unknown Commands`, readPage(t, interrupted, ""))

	withoutReport := newMockSource()
	withoutReport.recorder.NoteInherited(finished)
	withoutReport.setSnapshot(finished)
	require.Contains(t, readPage(t, withoutReport, ""), "in unknown out unknown")
}
