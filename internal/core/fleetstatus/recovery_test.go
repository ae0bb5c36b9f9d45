package fleetstatus_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// moveRelease returns release as a recovery continues it, offset records later.
func moveRelease(release record.Release, offset uint64) *record.Release {
	release.ContinuedPosition = release.Position
	release.Position.Sequence += offset
	return &release
}

// forkedHistory holds the unsigned records of a fleet with several histories.
type forkedHistory struct{ records []*record.Record }

// addRecord adds a child of parents that activates release, or keeps the active one of the first parent if release is nil.
func (h *forkedHistory) addRecord(action record.Action, release *record.Release, parents ...*record.Record) *record.Record {
	parent := parents[0].GetState()
	state := record.State{Position: parent.Position, Action: action, ActionChannel: record.DefaultChannel, ParentDigest: parents[0].GetDigest(), Lineage: record.NewLineage(parents...)}
	if state.Position.Sequence++; action == record.ActionRecoverGroup {
		state.Position, state.ActionChannel = record.Position{Epoch: uint64(len(h.records)), Sequence: 1}, ""
	}
	channel := parent.GetChannel(record.DefaultChannel)
	if release != nil {
		if channel.Active != nil {
			past := record.PastRollout{Release: *channel.Active, Outcome: "succeeded", IsGood: true}
			if action == record.ActionRollback {
				past.Outcome, past.IsGood = "rolled_back", false
			}
			channel.PastRollouts = append([]record.PastRollout{past}, channel.PastRollouts...)
		}
		channel.Active = new(*release)
		channel.Active.Position, channel.Active.SelectedPosition, channel.Active.IsRollback = state.Position, state.Position, action == record.ActionRollback
	}
	state.Trackers.ID, state.Channels = 1+state.Position.Epoch, map[string]record.Channel{record.DefaultChannel: channel}
	added := &record.Record{State: state}
	h.records = append(h.records, added)
	binary.BigEndian.PutUint32(added.Digest[:], uint32(len(h.records)))
	slices.SortFunc(h.records, record.ComparePositions)
	return added
}

func (h *forkedHistory) addRecovery(selected, discarded *record.Record) *record.Record {
	recovery := h.addRecord(record.ActionRecoverGroup, nil, selected, discarded)
	recovery.State.SelectedHistoryID = selected.GetHistoryID()
	return recovery
}

// newFailedSnapshot returns the snapshot of a fleet whose server has failed on the active release of head.
func newFailedSnapshot(head *record.Record) *fleetstatus.Snapshot {
	channel := head.State.GetChannel(record.DefaultChannel)
	return fixture.NewSnapshot(channel, fixture.NewOrigin("origin", fixture.WithSealed(v1), fixture.WithSealed(v2)),
		fixture.NewServer("a", fixture.WithActive(channel.Active, fleetstatus.HookFailed)))
}

func (h *forkedHistory) findRollbackTarget(head *record.Record) string {
	return newFailedSnapshot(head).DescribeDeployment(h.records, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeSuperseded)).RollbackTarget
}

// newCommonHistory returns a history that has published v1 and v2, and its head.
func newCommonHistory() (*forkedHistory, *record.Record) {
	h := new(forkedHistory)
	return h, h.addRecord(record.ActionPublish, v2, h.addRecord(record.ActionPublish, v1, nil))
}

func TestRejectedRollbackWithdrawsOnlyTheReleasesOfItsOwnHistory(t *testing.T) {
	for name, withdrawnNames := range map[string][]string{"only a rollback": nil, "withdrawn releases": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			h, common := newCommonHistory()
			chosen, rejected := h.addRecord(record.ActionPublish, v3, common), h.addRecord(record.ActionRecoverGroup, nil, common)
			for _, withdrawnName := range withdrawnNames {
				rejected = h.addRecord(record.ActionPublish, &record.Release{Name: withdrawnName, ManifestDigest: v2.ManifestDigest}, rejected)
			}
			rejected = h.addRecord(record.ActionRollback, v1, rejected)
			withoutRecovery := &forkedHistory{slices.Clone(h.records)}
			require.Equal(t, "v1", h.findRollbackTarget(h.addRecovery(chosen, rejected)))

			h = withoutRecovery
			chosen = h.addRecord(record.ActionPublish, v3, h.addRecord(record.ActionPublish, &record.Release{Name: "fix", ManifestDigest: v2.ManifestDigest}, chosen))
			require.Equal(t, "fix", h.findRollbackTarget(h.addRecovery(chosen, rejected)))
		})
	}
}

func TestRollbackTargetRespectsARollbackThatARecoveryKept(t *testing.T) {
	for name, isBeforeFork := range map[string]bool{"before the fork": true, "in the chosen history": false} {
		t.Run(name, func(t *testing.T) {
			h, common := newCommonHistory()
			common = h.addRecord(record.ActionPublish, &record.Release{Name: "a"}, common)
			rollback := h.addRecord(record.ActionRollback, v1, common)
			if isBeforeFork {
				common = rollback
			}
			recovery := h.addRecovery(h.addRecord(record.ActionPublish, v3, rollback), h.addRecord(record.ActionRecoverGroup, nil, common))
			recovery.State.Channels[record.DefaultChannel] = record.Channel{Active: recovery.State.GetChannel(record.DefaultChannel).Active} // as from version 3 parents
			require.Equal(t, "v1", h.findRollbackTarget(recovery))
		})
	}
}

func TestRollbackRecallsNoCanaryOfAnotherHistory(t *testing.T) {
	h, common := newCommonHistory()
	canaryStep := h.addRecord(record.ActionActivate, nil, common)
	canaryStep.State.Position.Nonce++ // above its sibling
	staged := new(*v3)
	staged.Position = canaryStep.State.Position
	canaryStep.State.Channels[record.DefaultChannel] = record.Channel{Staged: staged, Canaries: []record.Selector{{Server: "a"}}}
	rollback := h.addRecord(record.ActionRollback, v1, h.addRecord(record.ActionLimit, nil, common))
	require.NotContains(t, newFailedSnapshot(rollback).ListOutcomes(h.records, record.DefaultChannel, newFinder(fleetstatus.OutcomeSuperseded)), staged.Position)
}

func TestRevertedServerHasFailedOnAContinuedRelease(t *testing.T) {
	active := moveRelease(*v2, 1)
	snapshot := fixture.NewSnapshot(record.Channel{Active: active}, fixture.NewServer("a", fixture.WithActive(v1, fleetstatus.HookSucceeded), fixture.WithSealed(active)))
	report := &snapshot.Nodes[0].Report.Channels[0]
	report.FailedPosition = active.Position
	require.Equal(t, fleetstatus.PhaseFailed, snapshot.DescribeNode(&snapshot.Nodes[0], record.DefaultChannel, active).Phase)
}

func TestReleaseOfADiscardedHistoryIsNoRollbackTarget(t *testing.T) {
	for _, isHeadStored := range []bool{true, false} {
		h, common := newCommonHistory()
		selected := h.addRecord(record.ActionLimit, nil, h.addRecord(record.ActionPublish, v3, common))
		discarded := h.addRecord(record.ActionPublish, &record.Release{Name: "discarded", ManifestDigest: v2.ManifestDigest}, h.addRecord(record.ActionRecoverGroup, nil, common))
		recovery := h.addRecovery(selected, discarded)
		h.records = slices.DeleteFunc(h.records, func(stored *record.Record) bool { return stored == selected && !isHeadStored })
		require.Equal(t, "v2", newFailedSnapshot(recovery).DescribeDeployment(h.records, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeSucceeded)).RollbackTarget)
	}
}

func TestHealthyServerAtAnEarlierPositionCountsForAMovedRelease(t *testing.T) {
	earlier := fixture.NewRelease("v2", 0)
	moved := moveRelease(*earlier, 2)
	channel := record.Channel{Active: moved, Moves: []record.Move{{From: earlier.Position, To: moved.Position}}}
	servers := []fleetstatus.NodeStatus{fixture.NewServer("failed", fixture.WithActive(moved, fleetstatus.HookFailed))}
	for _, name := range []string{"a", "b", "c", "d"} {
		servers = append(servers, fixture.NewServer(name, fixture.WithActive(earlier, fleetstatus.HookSucceeded)))
	}
	snapshot := fixture.AddHalt(fixture.NewSnapshot(channel, servers...), moved, "failed")
	fixture.EditRollout(snapshot, moved).Result = rollout.ResultSucceeded
	require.True(t, snapshot.DescribeRollout(record.DefaultChannel, moved).DescribeReplacement(fixture.NewRelease("v3", 3)).IsGood)
}
