package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestRollbackFromAReleaseWithdrawsNoLaterOne(t *testing.T) {
	t.Parallel()
	v1, v2, v3 := &record.Release{Name: "v1", IsRollback: true}, &record.Release{Name: "v2"}, &record.Release{Name: "v3"}
	state := &record.State{ActionChannel: record.DefaultChannel}
	for _, name := range []string{"v1", "failed", "v2", "v3"} {
		state.Names = state.Names.Bind(record.DefaultChannel, record.Release{Name: name, ManifestDigest: [32]byte{1}})
	}
	byName, byShare := []record.Selector{{Server: "canary"}}, []record.Selector{{Percent: 100}}
	stageAgain := func(canaries []record.Selector) record.Channel {
		return record.Channel{Active: v1, Staged: v2, Canaries: canaries, EarlierCanaries: []record.EarlierCanary{{Release: *v3, Selectors: byName}}}
	}
	newSnapshot := func(serverName string, running *record.Release) *fleetstatus.Snapshot {
		snapshot := fixture.NewSnapshot(record.Channel{}, fixture.NewServer(serverName))
		snapshot.Nodes[0].Report.Channels[0].ActiveRelease = running.Name
		return snapshot
	}
	partitioned := newSnapshot("other", v1)
	partitioned.Group.Problem = "no majority"
	removed := newSnapshot("canary", v3) // Only a partitioned tracker still lists it.
	removed.Nodes[0].IsReachable, removed.RemovedNames = false, []string{"canary"}
	for name, test := range map[string]struct {
		current       record.Channel
		snapshot      *fleetstatus.Snapshot
		isNeeded      bool
		expectedError error
	}{
		"active":                    {current: record.Channel{Active: v2}, isNeeded: true},
		"staged":                    {current: record.Channel{Active: v1, Staged: v2}, isNeeded: true},
		"own upload":                {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "v2"}}}, isNeeded: true},
		"interrupted upload":        {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "v3", IsInterrupted: true}}}, isNeeded: true},
		"lapsed upload":             {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "lapsed"}}}, isNeeded: true},
		"earlier attempt committed": {current: record.Channel{Active: v1}},
		"fix published":             {current: record.Channel{Active: v3}, expectedError: ErrSuperseded},
		"staged again after a fix":  {current: record.Channel{Active: v3, Staged: v2}, expectedError: ErrSuperseded},
		"staged after a canary":     {current: stageAgain(nil), expectedError: ErrSuperseded},
		"canary still downloads":    {current: stageAgain(nil), snapshot: newSnapshot("canary", v1), expectedError: ErrSuperseded},
		"canary has not switched":   {current: stageAgain(byName), snapshot: newSnapshot("canary", v3), expectedError: ErrSuperseded},
		"canary selected again":     {current: stageAgain(byName), isNeeded: true},
		"canary has switched":       {current: stageAgain(byShare), snapshot: newSnapshot("canary", v2), isNeeded: true},
		"canary has left":           {current: stageAgain(nil), snapshot: newSnapshot("other", v1), isNeeded: true},
		"canary was removed":        {current: stageAgain(nil), snapshot: removed, isNeeded: true},
		"tracker is partitioned":    {current: stageAgain(nil), snapshot: partitioned, expectedError: ErrSuperseded},
		"older canary":              {current: record.Channel{Active: v1, Staged: v2, EarlierCanaries: []record.EarlierCanary{{Release: record.Release{Name: "failed"}}}}, isNeeded: true},
		"staged after a failure":    {current: record.Channel{Active: &record.Release{Name: "failed"}, Staged: v2}, isNeeded: true},
		"fix staged":                {current: record.Channel{Active: v2, Staged: v3}, expectedError: ErrSuperseded},
		"fix uploading":             {current: record.Channel{Active: v1, Staged: v2, Publications: []record.Publication{{ReleaseName: "v3"}}}, expectedError: ErrSuperseded},
	} {
		channel := &channelEdit{Channel: test.current, next: state, isLapsed: func(publication record.Publication) bool { return publication.ReleaseName == "lapsed" }}
		channel.getSnapshot = func() *fleetstatus.Snapshot { return test.snapshot }
		isNeeded, err := channel.checkNewestRelease("v2", "v1")
		require.ErrorIs(t, err, test.expectedError, name)
		require.Equal(t, test.isNeeded, isNeeded, name)
	}
}

func TestRollbackFromAReleaseMayTargetALaterOne(t *testing.T) {
	t.Parallel()
	v1, v2 := &record.Release{Name: "v1"}, &record.Release{Name: "v2"}
	state := &record.State{ActionChannel: record.DefaultChannel}
	for _, name := range []string{"v1", "v2"} {
		state.Names = state.Names.Bind(record.DefaultChannel, record.Release{Name: name, ManifestDigest: [32]byte{1}})
	}
	for name, current := range map[string]record.Channel{
		"active": {Active: v2, Staged: v1},
		"canary": {Staged: v1, EarlierCanaries: []record.EarlierCanary{{Release: *v2, Selectors: []record.Selector{{Server: "canary"}}}}},
	} {
		channel := &channelEdit{Channel: current, next: state, getSnapshot: func() *fleetstatus.Snapshot { return nil }}
		isNeeded, err := channel.checkNewestRelease("v1", "v2")
		require.NoError(t, err, name)
		require.True(t, isNeeded, name)
	}
}
