package rolloutreport

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

var (
	startTime = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	v1, v2    = fixture.NewRelease("v1", 1), fixture.NewRelease("v2", 2)
	runsV1    = fixture.WithActive(v1, fleetstatus.HookSucceeded)
	runsV2    = fixture.WithActive(v2, fleetstatus.HookSucceeded)
	uplink    = fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: "ams", To: "ams/r1"}
)

// testTracker feeds a Recorder one snapshot a second, and stands in for the disk.
type testTracker struct {
	Recorder

	t     *testing.T
	now   time.Time
	files map[int64][]byte
}

func newTestTracker(t *testing.T) *testTracker {
	t.Helper()
	return &testTracker{t: t, now: startTime, files: map[int64][]byte{}}
}

// observe shows snapshot for the given number of seconds.
func (r *testTracker) observe(seconds int, snapshot *fleetstatus.Snapshot) {
	for range seconds {
		r.Update(snapshot, r.now)
		r.save(false)
		r.now = r.now.Add(time.Second)
	}
}

func (r *testTracker) save(isFinal bool) {
	changes, err := r.TakeChanges(r.now, isFinal)
	require.NoError(r.t, err)
	maps.Copy(r.files, changes)
	maps.DeleteFunc(r.files, func(_ int64, encoded []byte) bool { return encoded == nil })
}

func (r *testTracker) restart(downtime time.Duration) {
	r.save(true)
	r.Recorder, r.now = Recorder{}, r.now.Add(downtime)
	for _, encoded := range r.files {
		require.NoError(r.t, r.Restore(encoded))
	}
}

func (r *testTracker) listAll() []Report { return r.ListReports(func(*Report) bool { return true }) }

// newSnapshot has one server for each option, named a, b, c and so on.
func newSnapshot(channel record.Channel, servers ...fixture.Option) *fleetstatus.Snapshot {
	snapshot := fixture.NewSnapshot(channel)
	for index, option := range servers {
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer(string(rune('a'+index)), option))
	}
	return snapshot
}

// addTraffic says that each server has received decodedBytes of v2, which took half as many on the uplink.
func addTraffic(snapshot *fleetstatus.Snapshot, decodedBytes int64) *fleetstatus.Snapshot {
	snapshot.Releases = []*trackerpb.ReleaseTraffic{{
		Channel: record.DefaultChannel, RolloutId: v2.Name, ServerDecodedBytes: decodedBytes * int64(len(snapshot.Nodes)),
		Links: []*trackerpb.LinkCounter{fixture.NewLinkCounter(uplink, decodedBytes/2, 0)},
	}}
	return snapshot
}

func TestReportOfPublication(t *testing.T) {
	tracker := newTestTracker(t)
	active := record.Channel{Active: v2}
	tracker.observe(2, newSnapshot(record.Channel{Publications: []record.Publication{{ReleaseName: v2.Name}}}, runsV1, runsV1, runsV1))
	for second := range int64(20) {
		channel, downloading := active, fixture.WithDownload(v2, second*50_000, 50_000)
		if second < 3 {
			channel = record.Channel{Publications: fixture.ListPublications(v2)}
		}
		tracker.observe(1, addTraffic(newSnapshot(channel, downloading, downloading, downloading), second*40_000))
	}
	tracker.observe(4, addTraffic(newSnapshot(active, runsV2, fixture.WithActive(v2, fleetstatus.HookRunning), fixture.WithStall(v2, 999_000, "disk is slow")), 800_000))
	require.Equal(t, StateInProgress, tracker.listAll()[0].State)
	tracker.observe(1, addTraffic(newSnapshot(active, runsV2, runsV2, fixture.WithSealed(v2)), 800_000))
	tracker.observe(9, addTraffic(newSnapshot(active, runsV2, runsV2, runsV2), 800_000))

	tracker.restart(time.Hour)
	report := tracker.listAll()[0]
	require.Equal(t, `Release:         v2 (1.0 MB)
Started:         2030-01-02 03:04:05 UTC, publication by an unknown operator
Result:          completed after 27s
Servers:         3 of 3 done
Limit:           at most 20s, so it took at least 1.35 times that: one copy of 400 kB into ams/r1 at 20 kB/s, the best rate of this rollout
Median server:   b, downloaded after 22s, active after 26s
Last server:     c, downloaded after 26s, active after 27s
Bytes per copy:  400 kB transferred, 600 kB saved (200 kB reused, 400 kB by deltas and compression)
Limited by:      network: the racks advanced together, and their servers were receiving pieces or waiting for them

PHASE        BEGAN     ENDED     DURATION  HALF  90%  LAST
preparation  03:04:05  03:04:07  2s        -     -    -
upload       03:04:07  03:04:10  3s        -     -    -
download     03:04:07  03:04:31  24s       22s   26s  26s
activation   03:04:27  03:04:32  5s        26s   27s  27s

LIMIT        FOR  DETAIL
network      17s  the racks advanced together, and their servers were receiving pieces or waiting for them
publication  3s   the servers kept up with the upload from the publisher
publication  2s   the publisher was reading its source
stall        4s   1 of 3 servers: disk is slow
activation   1s   switching, hooks, and waiting for a turn to reload

SLOWEST SERVER  SITE/RACK  DOWNLOADED  ACTIVE  REASON
c               ams/r1     26s         27s     disk is slow
b               ams/r1     22s         26s     -
a               ams/r1     22s         22s     -

LINK          BYTES   COPIES  MEAN     PEAK     USE
ams → ams/r1  400 kB  0.40    17 kB/s  20 kB/s  83%
`, FormatReport(&report, nil))
	require.EqualValues(t, 20_000, tracker.GetRackRate())
	require.Equal(t, Sample{BusySeconds: 25, VerifiedFraction: 1, SlowestRackFraction: 1, ActiveFraction: 1, RackIngressBytes: 400_000}, report.Samples[len(report.Samples)-1])
}

func TestRolloutContinuesAcrossRestart(t *testing.T) {
	tracker := newTestTracker(t)
	downloading := newSnapshot(record.Channel{Active: v2}, runsV2, fixture.WithDownload(v2, 1, 1))
	tracker.observe(3, downloading)
	tracker.restart(time.Minute)
	tracker.NoteInherited(downloading)
	tracker.observe(1, newSnapshot(record.Channel{Active: v2}, runsV2, runsV2))

	reports := tracker.listAll()
	require.Len(t, reports, 1)
	require.Equal(t, []any{StateCompleted, startTime, 61.0, false}, []any{reports[0].State, reports[0].StartedAt, reports[0].UnobservedSeconds, reports[0].IsPartial})
	require.InDelta(t, 0, reports[0].MedianServer.ActivatedSeconds, 0.01)
}

func TestTrackerInventsNoReportOfEarlierRollout(t *testing.T) {
	for expectedCount, server := range []fixture.Option{runsV2, fixture.WithDownload(v2, 1, 1)} {
		tracker, snapshot := newTestTracker(t), newSnapshot(record.Channel{Active: v2}, server)
		tracker.NoteInherited(snapshot)
		tracker.observe(3, snapshot)
		require.Len(t, tracker.listAll(), expectedCount)
		for _, report := range tracker.listAll() {
			require.True(t, report.IsPartial)
		}
	}
}

func TestStatesOfRollouts(t *testing.T) {
	dead, holdsV2 := fixture.WithSilence(time.Hour), fixture.WithSealed(v2)
	rollback := *v1
	rollback.Position.Sequence, rollback.IsRollback = 9, true
	first := newSnapshot(record.Channel{Active: v1}, runsV1, runsV1)
	for expected, snapshots := range map[string][]*fleetstatus.Snapshot{
		"v2 abandoned []":   {newSnapshot(record.Channel{Active: v1, Publications: fixture.ListPublications(v2)}), first},
		"v2 staged []":      {newSnapshot(record.Channel{Active: v1, Staged: v2, Canaries: []record.Selector{{Server: "a"}}}, runsV2, holdsV2)},
		"v2 superseded [b]": {newSnapshot(record.Channel{Active: v2}, runsV2, holdsV2), newSnapshot(record.Channel{})},
		"v2 failed [a b]":   {fixture.AddHalt(newSnapshot(record.Channel{Active: v2}, fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithGrantRequest(v2)), v2, "a")},
		"v2 failed [b a]":   {newSnapshot(record.Channel{Active: v2}, holdsV2, fixture.WithActive(v2, fleetstatus.HookFailed)), newSnapshot(record.Channel{})},
		"v2 completed [b]":  {newSnapshot(record.Channel{Active: v2}, runsV2, dead), newSnapshot(record.Channel{Active: v2}, runsV2, dead, runsV1)},
		"v2 in_progress [b]": {
			newSnapshot(record.Channel{Active: v2}, runsV2, dead), newSnapshot(record.Channel{Active: v2}, runsV2, fixture.WithDownload(v2, 1, 1)),
		},
		"v1 in_progress [a]": {newSnapshot(record.Channel{Active: &rollback}, runsV1, fixture.WithActive(&rollback, ""))},
	} {
		tracker := newTestTracker(t)
		for _, snapshot := range append([]*fleetstatus.Snapshot{first}, snapshots...) {
			tracker.observe(2, snapshot)
		}
		reports := tracker.listAll()
		require.Len(t, reports, 2, expected)
		require.Equal(t, expected, fmt.Sprintf("%s %s %v", reports[0].Release, reports[0].State, reports[0].UnfinishedServers))
		require.Equal(t, StateCompleted, reports[1].State)
	}
}

func TestServerThatReturnsLateDoesNotExtendReport(t *testing.T) {
	tracker := newTestTracker(t)
	tracker.observe(int(lateServerTimeout.Seconds())+2, newSnapshot(record.Channel{Active: v2}, runsV2, fixture.WithSilence(time.Hour)))
	tracker.observe(1, newSnapshot(record.Channel{Active: v2}, runsV2, runsV2))
	report := tracker.listAll()[0]
	require.Equal(t, []any{1, "disconnected"}, []any{report.DoneCount, report.SlowestServers[0].Reason})
	require.Less(t, report.DurationSeconds, 1.0)
}

func TestBottleneck(t *testing.T) {
	active := record.Channel{Active: v2}
	atHalf := fixture.WithDownload(v2, 500_000, 1)
	paused, capped := newSnapshot(active, atHalf), addTraffic(newSnapshot(active, atHalf), 500_000)
	paused.State.Limits.IsPaused, capped.State.Limits.RackIngressBitsPerSecond = true, 8000
	capped.Links = []*trackerpb.LinkCounter{fixture.NewLinkCounter(uplink, 0, 950)}
	for expected, snapshot := range map[Cause]*fleetstatus.Snapshot{
		CausePause:       paused,
		CauseCap:         capped,
		CauseSlowRack:    fixture.NewSnapshot(active, fixture.NewServer("ams/r1/a", atHalf), fixture.NewServer("ams/r2/b", fixture.WithDownload(v2, 100_000, 1))),
		CauseSlowServers: newSnapshot(active, runsV2, runsV2, atHalf),
		CauseNetwork: addTraffic(fixture.NewSnapshot(record.Channel{Publications: fixture.ListPublications(v2)},
			fixture.NewOrigin("origin", fixture.WithDownload(v2, 900_000, 1)), fixture.NewServer("a", atHalf)), 500_000),
	} {
		tracker := newTestTracker(t)
		tracker.observe(2, snapshot)
		require.Equal(t, expected, tracker.listAll()[0].LimitedBy)
	}
}

func TestEachCapKeepsItsOwnInterval(t *testing.T) {
	tracker := newTestTracker(t)
	for _, interval := range [][2]int64{{40, 2e6}, {6, 40e6}} {
		capped := newSnapshot(record.Channel{Active: v2}, fixture.WithDownload(v2, 1, 1))
		capped.State.Limits.RackIngressBitsPerSecond, capped.Links = interval[1], []*trackerpb.LinkCounter{fixture.NewLinkCounter(uplink, 0, interval[1]/8)}
		tracker.observe(int(interval[0]), capped)
	}
	require.Equal(t, []Bottleneck{
		{CauseCap, 40, "links ran at their cap: rack ingress 2 Mbit/s"}, {CauseCap, 5, "links ran at their cap: rack ingress 40 Mbit/s"},
	}, tracker.listAll()[0].Bottlenecks)
}

func TestServerHasTheReasonThatCostItTimeOrNone(t *testing.T) {
	tracker, active := newTestTracker(t), record.Channel{Active: v2}
	lacksRecord := func(node *fleetstatus.NodeStatus) { node.Report.RecordPosition = v1.Position }
	isPaused, isStarting := fixture.WithStall(v2, 1, "paused by an operator"), fixture.WithStall(v2, 0, "waiting for the manifest")
	paused := newSnapshot(active, isPaused, isPaused)
	paused.State.Limits.IsPaused = true
	tracker.observe(1, newSnapshot(active, lacksRecord, lacksRecord))
	tracker.observe(1, newSnapshot(active, isStarting, isStarting))
	tracker.observe(30, paused)
	tracker.observe(20, newSnapshot(active, runsV2, fixture.WithSilence(time.Minute)))
	tracker.observe(1, newSnapshot(active, runsV2, runsV2))
	servers := tracker.listAll()[0].SlowestServers
	require.Equal(t, []string{"disconnected", ""}, []string{servers[0].Reason, servers[1].Reason})
}

func TestFailedServersLeadTheReportOfHaltedRollout(t *testing.T) {
	tracker := newTestTracker(t)
	servers := append(slices.Repeat([]fixture.Option{fixture.WithGrantRequest(v2)}, 2*maxSlowestCount), fixture.WithActive(v2, fleetstatus.HookFailed))
	tracker.observe(2, fixture.AddHalt(newSnapshot(record.Channel{Active: v2}, servers...), v2, "removed"))
	first := tracker.listAll()[0].SlowestServers[0]
	require.Equal(t, []any{true, "activation hook failed: exit status 1"}, []any{first.HasFailed, first.Reason})
}

func TestHaltThatEndedIsTheCauseOfItsInterval(t *testing.T) {
	tracker, active := newTestTracker(t), record.Channel{Active: v2}
	tracker.observe(5, newSnapshot(active, fixture.WithDownload(v2, 1, 1), fixture.WithDownload(v2, 1, 1)))
	tracker.observe(60, fixture.AddHalt(newSnapshot(active, fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithGrantRequest(v2)), v2, "a"))
	tracker.observe(1, newSnapshot(active, runsV2, runsV2))
	const expectedDetail = `1 of 2 servers: rolling activation halted in the fleet: release "v2" has failed on a; run rollback, retry-hook, cordon or clear-halt`
	require.Equal(t, Bottleneck{CauseFailure, 60, expectedDetail}, tracker.listAll()[0].Bottlenecks[0])
}

func TestReportsAreBounded(t *testing.T) {
	tracker := newTestTracker(t)
	slow := addTraffic(fixture.NewSnapshot(record.Channel{Active: v2}), 1)
	for index := range 300 {
		slow.Nodes = append(slow.Nodes, fixture.NewServer(fmt.Sprint("server-", index), fixture.WithStall(v2, 1, "no peer")))
		slow.Releases[0].Links = append(slow.Releases[0].Links, &trackerpb.LinkCounter{From: fmt.Sprint(index)})
	}
	tracker.observe(2*maxSampleCount+1, slow)
	report := tracker.listAll()[0]
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.Less(t, len(encoded), 80<<10)
	require.Zero(t, report.Samples[0].BusySeconds)
	require.InDelta(t, 2*maxSampleCount, report.Samples[len(report.Samples)-1].BusySeconds, 0.01)

	for index := range 2 * MaxReportCount {
		tracker.observe(1, newSnapshot(record.Channel{Active: fixture.NewRelease(fmt.Sprint(index), 1)}))
	}
	require.Len(t, tracker.files, MaxReportCount+1)
	require.Len(t, tracker.listAll(), MaxReportCount+1)
}

func TestMergeKeepsBestReportOfEachRollout(t *testing.T) {
	complete, interrupted := Report{Position: v1.Position}, Report{Position: v1.Position, UnobservedSeconds: 5}
	partial, newer := Report{Position: v1.Position, IsPartial: true}, Report{Position: v2.Position, IsPartial: true}
	require.Equal(t, []Report{newer, complete}, MergeReports([][]Report{{newer, partial}, {interrupted}, {complete}}))
}

func TestMergeOmitsReportOfTrackerThatWasCutOff(t *testing.T) {
	complete := Report{Position: v1.Position, DoneCount: 6, DurationSeconds: 60, UnobservedSeconds: 4}
	late, isolated := Report{Position: v1.Position, DoneCount: 6, DurationSeconds: 1}, Report{Position: v1.Position, DoneCount: 2, DurationSeconds: 90}
	require.Equal(t, []Report{complete}, MergeReports([][]Report{{late}, {isolated}, {complete}}))
}

func FuzzRestore(f *testing.F) {
	snapshot := addTraffic(newSnapshot(record.Channel{Active: v2}, runsV2, fixture.WithStall(v2, 1, "no peer")), 1)
	var seed Recorder
	seed.Update(snapshot, startTime)
	changes, err := seed.TakeChanges(startTime, true)
	require.NoError(f, err)
	f.Add(changes[startTime.UnixMilli()])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var recorder Recorder
		if recorder.Restore(encoded) != nil {
			return
		}
		recorder.Update(snapshot, startTime.Add(time.Second))
		for _, report := range recorder.ListReports(func(*Report) bool { return true }) {
			require.NotContains(t, FormatReport(&report, nil), "\x1b")
		}
	})
}
