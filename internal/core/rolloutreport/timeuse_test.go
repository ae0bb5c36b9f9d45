package rolloutreport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// lateServer takes 10 s longer than the others, which import for 10 s.
type lateServer struct {
	rack          string
	activity      timeuse.Activity
	receivedBytes int64
	// isSilent makes the server report nothing in that time.
	isSilent bool
}

// recordRollout returns the report of nine servers in rack r1 and of late. Every counter has started before the rollout.
func recordRollout(t *testing.T, late lateServer) Report {
	t.Helper()
	tracker := newTestTracker(t)
	newServer := func(path string, second, finishSecond int64) fleetstatus.NodeStatus {
		server := fixture.NewServer(path, fixture.WithDownload(v2, 1, 1))
		if second >= finishSecond {
			server = fixture.NewServer(path, runsV2)
		}
		server.Report.Times[timeuse.Disk], server.Report.Times[timeuse.Importing], server.Report.DownloadedBytes = 7000, 1000*min(second, 10), min(second, 1)*v2.SizeBytes
		return server
	}
	for second := range int64(21) {
		last := newServer("ams/"+late.rack+"/late", second, 20)
		if late.isSilent && second >= 10 && second < 20 {
			fixture.WithSilence(time.Second)(&last)
		} else if second > 10 && late.activity != timeuse.Idle {
			last.Report.Times[late.activity] += 1000 * (second - 10)
			last.Report.DownloadedBytes += late.receivedBytes
		}
		snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, last)
		for index := range 9 {
			snapshot.Nodes = append(snapshot.Nodes, newServer(fmt.Sprint("s", index), second, 10))
		}
		tracker.observe(1, snapshot)
	}
	tracker.restart(time.Hour)
	return tracker.listAll()[0]
}

func TestLastServerHasTheCauseOfItsDelay(t *testing.T) {
	for expected, late := range map[string]lateServer{
		"slower machine: 10s more writing, copying or rereading files":                        {rack: "r1", activity: timeuse.Disk},
		"slower machine: 10s more waiting for a core, or throttled":                           {rack: "r1", activity: timeuse.WaitingForCore},
		"slower machine: its port: 10s more on transfers, and its rack had the pieces sooner": {rack: "r1", activity: timeuse.Importing},
		"waiting: its rack's uplink or the path to it: 10s more on transfers":                 {rack: "r2", activity: timeuse.Importing},
		"waiting: packet loss on the path to its rack: 10s more on transfers":                 {rack: "r2", activity: timeuse.Retransmitting},
		"waiting: 10s more waiting for a grant or a confirmation":                             {rack: "r1", activity: timeuse.WaitingForGrant},
		"more work: it received 2.0 MB instead of 1.0 MB":                                     {rack: "r1", activity: timeuse.Receiving, receivedBytes: v2.SizeBytes},
		"fault: 10s more suspended for over a second":                                         {rack: "r1", activity: timeuse.Paused, isSilent: true},
		"fault: 10s more stopped or unreachable":                                              {rack: "r1", activity: timeuse.Idle, isSilent: true},
	} {
		report := recordRollout(t, late)
		report.LastServer.Reason = ""
		require.Equal(t, expected, report.LastServer.describeDelay())
		require.Empty(t, report.SlowestServers[1].DelayCause, expected)
	}
}

func TestTimeUseEndsAtNinetyPercent(t *testing.T) {
	report := recordRollout(t, lateServer{rack: "r1", activity: timeuse.Disk})
	require.Equal(t, []TimeUse{{Kind: timeuse.KindSending, Activity: "import", Seconds: 10, Share: 1, Detail: "receiving from outside its rack"}}, report.TimeUse)
	for _, phase := range report.Phases {
		require.Equal(t, []float64{10, 10, 20}, []float64{phase.HalfSeconds, phase.NinetyPercentSeconds, phase.LastSeconds}, phase.Name)
	}
}

func TestMeasuredActivityLimitsARollout(t *testing.T) {
	for activity, expected := range map[timeuse.Activity]Cause{
		timeuse.Disk: CauseLocalCopy, timeuse.WaitingForCore: CauseCPU, timeuse.Importing: CauseNetwork, timeuse.Retransmitting: CauseLoss,
	} {
		tracker := newTestTracker(t)
		for second := range int64(9) {
			snapshot := newSnapshot(record.Channel{Active: v2}, fixture.WithDownload(v2, 1, 1))
			snapshot.Nodes[0].Report.Times[activity] = 1000 * second
			tracker.observe(1, snapshot)
		}
		require.Equal(t, expected, tracker.listAll()[0].LimitedBy)
	}
}

func TestOtherTrafficLimitsARolloutOnlyAtTheRacksThatSetItsPace(t *testing.T) {
	for _, test := range []struct {
		yieldingRacks []string
		expected      Cause
	}{{[]string{"r1"}, CauseNetwork}, {[]string{"r1", "r2"}, CauseOtherTraffic}} {
		tracker := newTestTracker(t)
		for range 9 {
			snapshot := fixture.NewSnapshot(record.Channel{Active: v2})
			for _, rack := range []string{"r1", "r2", "r3"} {
				server := fixture.NewServer("ams/"+rack+"/a-"+rack, fixture.WithDownload(v2, 1, 1))
				link := fleetstatus.NewIngressLinkID("", "ams", rack)
				if slices.Contains(test.yieldingRacks, rack) {
					server.Report.YieldingLinks = []fleetstatus.LinkID{link}
				}
				snapshot.Nodes = append(snapshot.Nodes, server)
				snapshot.Links = append(snapshot.Links, &trackerpb.LinkCounter{Kind: string(link.Kind), From: link.From, To: link.To})
			}
			tracker.observe(1, snapshot)
		}
		require.Equal(t, test.expected, tracker.listAll()[0].LimitedBy, test.yieldingRacks)
	}
}

func TestLimitUsesTheBestRateOfAnEarlierRollout(t *testing.T) {
	tracker := newTestTracker(t)
	tracker.rollouts = []*rollout{{Report: Report{Links: []Link{{LinkID: uplink, Copies: 1, PeakBytesPerSecond: 100_000}}}}}
	for second := range int64(20) {
		tracker.observe(1, addTraffic(newSnapshot(record.Channel{Active: v2}, fixture.WithDownload(v2, 1, 1)), second*100_000))
	}
	tracker.observe(1, addTraffic(newSnapshot(record.Channel{Active: v2}, runsV2), 2*v2.SizeBytes))
	require.Equal(t, &Limit{Seconds: 5, Ratio: 4, Basis: "one copy of 500 kB into ams/r1 at 100 kB/s, the best rate of an earlier rollout"}, tracker.listAll()[0].Limit)
}
