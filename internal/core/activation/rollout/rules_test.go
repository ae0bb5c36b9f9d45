package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// testFleet has 16 servers with hooks that run v1, in the racks r0 and r1. Its active release is v2.
type testFleet struct {
	record.Channel
	fleet   record.State
	servers []Server
	state   State
}

func newTestFleet() *testFleet {
	good, active := newTestRelease("v1", 1), newTestRelease("v2", 2)
	f := &testFleet{Channel: record.Channel{Active: active, PastRollouts: []record.PastRollout{{Release: *good, IsGood: true}}}, fleet: record.State{Position: active.Position}}
	for index := range 16 {
		f.servers = append(f.servers, Server{
			Member: topology.Member{Name: fmt.Sprintf("s%02d", index), Location: topology.Location{Site: "ams", Rack: fmt.Sprint("r", index/8)}}, HasReport: true,
			Report: Report{RunningName: "v1", RunningPosition: good.Position, IsLoaded: true, Health: HealthHealthy, BootID: 1, MaxReloadPercent: 25, MaxFailureCount: 2},
		})
	}
	return f
}

func (f *testFleet) addPlan(plan record.Plan) {
	plan.ReleasePosition, plan.BakeDuration = f.Active.Position, time.Minute
	f.Plan = &plan
}

func (f *testFleet) commitRecord() record.Position {
	f.fleet.Position.Sequence++
	return f.fleet.Position
}

func (f *testFleet) replaceActive(name string, isRollback bool) {
	f.AddPastRollout(record.PastRollout{Release: *f.Active})
	f.Active = &record.Release{Name: name, Position: f.commitRecord(), IsRollback: isRollback}
}

// advance runs one pass, and returns the rollout of the active release.
func (f *testFleet) advance() *Rollout {
	f.fleet.Channels = map[string]record.Channel{"llm": f.Channel}
	f.state = Advance(f.state, Input{Fleet: f.fleet, Servers: map[string][]Server{"llm": f.servers}, IsRemoved: func(string) bool { return true }})
	return f.state.Channels["llm"].FindRollout(f.Active.Position)
}

func (f *testFleet) loadActive(healthyTime time.Duration, indexes ...int) {
	for _, index := range indexes {
		server := &f.servers[index]
		server.Report.RunningName, server.Report.RunningPosition, server.HealthyTime = f.Active.Name, f.Active.Position, healthyTime
	}
}

func (f *testFleet) failActive(indexes ...int) {
	f.loadActive(0, indexes...)
	for _, index := range indexes {
		report := &f.servers[index].Report
		report.IsLoaded, report.FailedName, report.FailedPosition, report.FailureRecordPosition = false, f.Active.Name, f.Active.Position, f.fleet.Position
	}
}

func (f *testFleet) countFailures(position record.Position) int {
	return len(f.state.ListFailures(f.fleet, "llm", position))
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestPercentageOfFailuresAppliesToTheLargestFleet(t *testing.T) {
	f := newTestFleet()
	f.addPlan(record.Plan{MaxFailurePercent: 25})
	f.advance()
	f.servers = f.servers[:10]
	f.failActive(0, 1, 2, 3)
	require.False(t, f.advance().HasHalt())
	f.failActive(4)
	require.True(t, f.advance().IsHalted())
}

func TestHaltByAMajorityOutlastsJoiningServers(t *testing.T) {
	f := newTestFleet()
	f.addPlan(record.Plan{MaxFailureCount: 5})
	all := f.servers
	f.servers = all[:3]
	f.failActive(0, 1)
	require.True(t, f.advance().IsHalted())
	f.servers = all
	f.commitRecord() // of an unrelated command
	require.True(t, f.advance().IsHalted())
	f.fleet.CordonedNames = []string{"s00"}
	require.False(t, f.advance().HasHalt())
}

func TestFailuresThatACordonHidAtTheSuccessHaltAgainAfterIt(t *testing.T) {
	f := newTestFleet()
	f.loadActive(time.Minute, listIndexes(16)...)
	f.failActive(0, 8)
	require.True(t, f.advance().IsHalted())
	f.fleet.CordonedNames = []string{"s00", "s08"}
	require.Equal(t, ResultSucceeded, f.advance().Result)
	f.fleet.CordonedNames = nil
	require.True(t, f.advance().IsHalted())
}

func TestFailuresHaltTheirRackAndThenEveryRack(t *testing.T) {
	for name, test := range map[string]struct {
		failedIndexes []int
		expected      []Halt // of r0, r1 and a third rack
	}{
		"one failure": {[]int{0}, []Halt{HaltNone, HaltNone, HaltNone}},
		"one rack":    {[]int{0, 1, 2}, []Halt{HaltFailed, HaltNone, HaltNone}},
		"two racks":   {[]int{0, 8}, []Halt{HaltFailed, HaltFailed, HaltFailed}},
	} {
		f := newTestFleet()
		f.failActive(test.failedIndexes...)
		rollout := f.advance()
		require.Equal(t, test.expected, []Halt{rollout.GetHalt(f.servers[0].Location), rollout.GetHalt(f.servers[8].Location), rollout.GetHalt(topology.Location{Site: "fra"})}, name)
	}
}

func TestOnlyARollbackToAGoodReleaseNeverHalts(t *testing.T) {
	for name, isGood := range map[string]bool{"v1": true, "v2": false, "v0": false} {
		f := newTestFleet()
		f.replaceActive(name, true)
		f.failActive(0, 1, 8)
		require.Equal(t, !isGood, f.advance().HasHalt(), name)
	}
}

func TestStepPassesOnlyOnEvidence(t *testing.T) {
	// The first step has s00 and s01, and the second adds the rest of r0.
	for name, test := range map[string]struct {
		edit              func(*testFleet)
		expectedStepIndex int
	}{
		"both have baked":   {func(*testFleet) {}, 1},
		"one is baking":     {func(f *testFleet) { f.servers[1].HealthyTime = time.Second }, 0},
		"one check failed":  {func(f *testFleet) { f.servers[1].Report.Health = HealthFailing }, 0},
		"one is loading":    {func(f *testFleet) { f.servers[1].Report.Health = HealthUnknown }, 0},
		"the rack is baked": {func(f *testFleet) { f.loadActive(time.Hour, listIndexes(8)...) }, 2},
		"an earlier server has restarted": {func(f *testFleet) {
			f.advance()
			f.loadActive(time.Hour, listIndexes(8)...)
			f.servers[0].HealthyTime = time.Second
		}, 1},
		"earlier servers replace no added one": {func(f *testFleet) {
			f.loadActive(time.Hour, 2, 3)
			for index := 4; index < 8; index++ {
				f.servers[index].Presence = PresenceSilent
			}
		}, 1},
	} {
		f := newTestFleet()
		f.addPlan(record.Plan{Steps: []record.Step{{{Server: "s00"}, {Server: "s01"}}, {{Rack: "r0"}}}})
		f.loadActive(time.Hour, 0, 1)
		test.edit(f)
		require.Equal(t, test.expectedStepIndex, f.advance().StepIndex, name)
	}
}

func TestEvidenceAgainstALoadedServer(t *testing.T) {
	succeed := func(f *testFleet) {
		f.loadActive(0, listIndexes(len(f.servers))...)
		require.Equal(t, ResultSucceeded, f.advance().Result)
	}
	crash := func(f *testFleet) { f.servers[0].Report.BootID++ }
	degrade := func(f *testFleet) { f.servers[0].Report.Health = HealthUnhealthy }
	cordon := func(f *testFleet) { f.fleet.CordonedNames, f.servers[0].Report.IsCordoned = []string{"s00"}, true }
	uncordon := func(f *testFleet) { f.fleet.CordonedNames = nil } // The server has yet to apply that.
	setPresence := func(presence Presence) func(*testFleet) {
		return func(f *testFleet) { f.servers[0].Presence = presence }
	}
	type events = []func(*testFleet)
	for name, test := range map[string]struct {
		events    events
		isFailure bool
	}{
		"crash":                       {events{crash}, true},
		"failed checks":               {events{degrade}, true},
		"silence":                     {events{setPresence(PresenceSilent)}, false},
		"clean reboot":                {events{setPresence(PresenceShutDown), crash, setPresence(PresenceReporting)}, false},
		"crash after a restart":       {events{setPresence(PresenceShutDown), setPresence(PresenceReporting), crash}, true},
		"reboot between two passes":   {events{func(f *testFleet) { f.servers[0].ShutdownBootID = 1 }, crash}, false},
		"crash after the success":     {events{succeed, crash}, false},
		"unhealthy after the success": {events{succeed, degrade}, false},
		"crash under a cordon":        {events{cordon, crash, uncordon}, false},
		"checks under a cordon":       {events{cordon, degrade, uncordon}, false},
		"checks before a cordon":      {events{degrade, cordon, uncordon}, true},
		"removal after a crash":       {events{crash, func(f *testFleet) { f.servers = f.servers[1:] }}, true},
	} {
		f := newTestFleet()
		f.loadActive(0, 0)
		f.advance()
		for _, applyEvent := range test.events {
			applyEvent(f)
			f.advance()
		}
		require.Equal(t, test.isFailure, f.countFailures(f.Active.Position) > 0, name)
	}
}

func TestClearHaltSparesAReplacedReleaseUnlessItWasJustRolledBack(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		f := newTestFleet()
		failedPosition := f.Active.Position
		f.failActive(0)
		f.advance()
		f.replaceActive("v3", isRollback)
		f.HaltClearedPosition = f.commitRecord()
		f.advance()
		require.Equal(t, isRollback, f.countFailures(failedPosition) == 0)
	}
}

func TestServersThatTakeNoCapacityNeedNoSlot(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(*testFleet)
		report        Report
		expectedCount int
	}{
		"unhealthy in a good rollback": {func(f *testFleet) { f.replaceActive("v1", true) }, Report{RunningName: "v2", IsLoaded: true, Health: HealthUnhealthy}, 6},
		"healthy in a good rollback":   {func(f *testFleet) { f.replaceActive("v1", true) }, Report{RunningName: "v2", IsLoaded: true}, 2},
		"unhealthy before a fix":       {func(f *testFleet) { f.replaceActive("v3", false) }, Report{RunningName: "v2", IsLoaded: true, Health: HealthUnhealthy}, 1},
		"new after the success":        {func(f *testFleet) { f.loadActive(0, listIndexes(16)...); f.advance() }, Report{}, 6},
		"new before the success":       {func(*testFleet) {}, Report{}, 1},
	} {
		f := newTestFleet()
		if test.report.RunningName != "" {
			test.report.RunningPosition = f.Active.Position
		}
		test.edit(f)
		for index := range 6 {
			f.servers[index].Report = test.report
			report := &f.servers[index].Report
			report.AwaitedPosition, report.MaxReloadPercent, report.MaxFailureCount = f.Active.Position, 25, 2
		}
		f.advance()
		require.Len(t, listGrantedIndexes(f.state, f.fleet, f.servers), test.expectedCount, name)
	}
}

func TestStoredSuccessEndsNoKnownHaltOfAnIncompleteState(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		f := newTestFleet()
		if f.addPlan(record.Plan{}); hasFailed {
			f.failActive(0)
		}
		f.advance()
		f.state, f.servers[1].Report.SucceededPosition = f.state.MarkIncomplete(), f.Active.Position
		require.Equal(t, hasFailed, f.advance().IsHalted())
	}
}
