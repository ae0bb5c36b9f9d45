package dashboard

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

func TestFormerCanaryDoesNotReopenActiveRollout(t *testing.T) {
	v3 := fixture.NewRelease("v3", 3)
	page := readPage(t, newMockSource(fixture.NewSnapshot(record.Channel{Active: v1, Staged: v3},
		fixture.NewServer("a", fixture.WithSealed(v1), fixture.WithActive(v2, fleetstatus.HookSucceeded), fixture.WithSealed(v3)),
		fixture.NewServer("b", runsV1, fixture.WithSealed(v3)))), "")
	require.Regexp(t, `^staged v3 .* Needs attention .* release "v2" was activated here after "v1"`, page)
	require.NotContains(t, page, "activating")
}

func TestCordonedServerCountsAsRunningUnlessItsHookFailed(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1},
		fixture.NewServer("a", runsV1), fixture.NewServer("b", fixture.WithActive(v1, fleetstatus.HookFailed)), fixture.NewServer("c", runsV1))
	snapshot.State.CordonedNames = []string{"a", "b"}
	require.Contains(t, readPage(t, newMockSource(snapshot), ""), "activated on 2 of 3 servers; 2 cordoned")
}

func TestMissedRollbackLinksToNoEarlierReport(t *testing.T) {
	source := newMockSource(fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1)))
	for index, isMissed := range []bool{true, false, true} {
		rollback := fixture.NewRelease("v1", uint64(5+index))
		rollback.IsRollback = true
		snapshot := fixture.NewSnapshot(record.Channel{Active: rollback}, fixture.NewServer("a", fixture.WithActive(rollback, fleetstatus.HookSucceeded)))
		if isMissed {
			source.recorder.NoteInherited(snapshot)
		}
		source.setSnapshot(snapshot)
		require.Contains(t, readPage(t, source, ""), map[bool]string{true: "1 of 1 server Verified", false: "1 of 1 server Report Verified"}[isMissed])
	}
}

func TestUnknownChannelIsNamed(t *testing.T) {
	source := newMockSource(fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1)))
	require.Regexp(t, `default active v1 .* No server subscribes to channel mistyped`, readPage(t, source, "?channel=mistyped"))
}

func TestEachCapNamesTheCommandThatSetIt(t *testing.T) {
	source := newMockSource()
	for _, siteLinkRate := range []int64{0, 1e9} {
		snapshot := withAction(fixture.NewSnapshot(record.Channel{}), record.ActionLimit)
		snapshot.State.Limits = record.Limits{RackIngressBitsPerSecond: 5e6, RackEgressBitsPerSecond: 5e6, SiteLinkBitsPerSecond: siteLinkRate}
		source.setSnapshot(snapshot)
	}
	require.Contains(t, readPage(t, source, ""), "Capped rack ingress 5 Mbit/s, rack egress 5 Mbit/s by deploy@ci at 2030-01-02 03:04:06 UTC; "+
		"site link 1 Gbit/s by deploy@ci at 2030-01-02 03:04:07 UTC")
}

func TestOriginDoesNotCountAsRack(t *testing.T) {
	absent := fixture.WithSilence(time.Minute)
	source := newMockSource(fixture.NewSnapshot(record.Channel{Active: v1},
		fixture.NewOrigin("origin", absent), fixture.NewServer("a", absent), fixture.NewServer("b", absent)))
	require.Contains(t, readPage(t, source, ""), "origin ams unreachable 0% disconnected a and 1 more ams/r1 unreachable 0% disconnected List all 2")
}

func TestSearchFindsFailureInSecondChannelOfServer(t *testing.T) {
	server := fixture.NewServer("gpu-1", runsV1)
	server.Report.Channels = append(server.Report.Channels, fleetstatus.ChannelReport{Name: "tts"})
	fixture.WithActive(v2, fleetstatus.HookFailed)(&server)
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, server)
	snapshot.State.Channels["tts"] = record.Channel{Active: v2}
	for _, query := range []string{"search=hook+failed", "search=gpu-1", "search=gpu&state=failed"} {
		require.Regexp(t, `Servers 1 of 1 .* gpu-1 in tts ams/r1 failed v2`, readPage(t, newMockSource(snapshot), "servers?"+query))
	}
}

func TestSearchCoversChannelsWithoutACard(t *testing.T) {
	const channelCount = 2 * maxChannelCardCount
	var servers []fleetstatus.NodeStatus
	for index := range channelCount {
		server := fixture.NewServer(fmt.Sprintf("gpu-%02d", index), runsV1)
		server.Report.Channels[0].Name = fmt.Sprint("model-", index)
		servers = append(servers, server)
	}
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, servers...)
	for _, server := range servers {
		snapshot.State.Channels[server.Report.Channels[0].Name] = record.Channel{Active: v1}
	}
	for _, server := range servers {
		require.Contains(t, readPage(t, newMockSource(snapshot), "servers?search="+server.Name), fmt.Sprint("Servers 1 of ", channelCount))
	}
}

func TestBrowserShowsDeadTrackersBeforeFirstCommand(t *testing.T) {
	t.Parallel()
	fleet, address := e2e.NewFleet(t), e2e.ReserveAddress(t)
	fleet.StartTracker("--dashboard-listen", address)
	second, third := fleet.StartTracker(), fleet.StartTracker()
	fleet.StartAgent("ams", "r1")
	tab := startBrowser(t)
	fleet.WaitUntilRegistered()
	tab.runSteps(chromedp.Navigate("http://" + address))
	second.Kill()
	third.Kill()
	tab.waitForText(`(?s)is unreachable; the first command needs.*is unreachable; the first command needs`)
	second.Start()
	third.Start()
	tab.waitForText(`UTC\s+Idle`)
}

func TestServerThatIsLostAfterItsHookIsNotCalledUnfinished(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1, fixture.WithSilence(time.Minute)))
	fixture.EditRollout(snapshot, v1).Entries["a"] = fixture.GrantedEntry
	require.Contains(t, readPage(t, newMockSource(snapshot), ""), "went silent during or just after the activation")
}
