package tracker

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func TestFailedHookOfAVersion1ReportIsMigrated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		position := record.EncodePosition(f.publish("bad").State.GetChannel(record.DefaultChannel).Active.Position)
		for index, state := range []fleetstatus.HookState{fleetstatus.HookFailed, fleetstatus.HookSucceeded} {
			f.nodes[nodes[index].member.Name].lastReport.details = &trackerpb.Details{V1State: "active", V1HookState: string(state), V1ActivePosition: position}
		}
		require.NoError(t, f.save())

		f.restart(f.directory)
		require.Equal(t, []string{nodes[0].member.Name}, f.listFailedNames())
	})
}

func TestAttemptFileIsMigrated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(1)
		position := record.EncodePosition(f.publish("bad").State.GetChannel(record.DefaultChannel).Active.Position)
		require.NoError(t, trackerpb.WriteFile(filepath.Join(f.directory, attemptFileName), &trackerpb.AttemptFile{
			FormatVersion: trackerpb.FileFormatVersion,
			AttemptLists: []*trackerpb.AttemptList{{Channel: record.DefaultChannel, ReleasePosition: position, Attempts: []*trackerpb.Attempt{
				{NodeName: "crashed", Site: "ams", Rack: "r1", Outcome: trackerpb.Attempt_OUTCOME_STARTED},
				{NodeName: "failed", Site: "ams", Rack: "r1", Outcome: trackerpb.Attempt_OUTCOME_FAILED},
				{NodeName: "succeeded", Site: "ams", Rack: "r1", Outcome: trackerpb.Attempt_OUTCOME_SUCCEEDED},
			}}},
		}))

		f.restart(f.directory)
		require.Equal(t, []string{"crashed", "failed"}, f.listFailedNames())
	})
}

// listFailedNames returns the servers that count against the active release.
func (f *fixture) listFailedNames() (names []string) {
	fleet := f.ledger.GetNewest().GetState()
	for _, failure := range f.GetSnapshot().Controller.ListFailures(fleet, record.DefaultChannel, fleet.GetChannel(record.DefaultChannel).Active.Position) {
		names = append(names, failure.NodeName)
	}
	return names
}

func TestFailureAfterASuccessfulHookIsMigratedAsACrash(t *testing.T) {
	for state, expectedCause := range map[fleetstatus.HookState]string{fleetstatus.HookSucceeded: "the server crashed", fleetstatus.HookRunning: "the activation failed"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			name, release := f.startFleet(1)[0].member.Name, newRelease("bad")
			position := f.publish("good").State.Position
			release.Position = position
			fleet := f.submit(record.State{Action: record.ActionPublish, Channels: map[string]record.Channel{record.DefaultChannel: {Active: release}}}).State
			f.nodes[name].lastReport.details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{
				{Name: record.DefaultChannel, ActiveRelease: "bad", ActivePosition: record.EncodePosition(position), HookState: string(state)},
			}}
			require.NoError(t, f.save())
			require.NoError(t, trackerpb.WriteFile(filepath.Join(f.directory, attemptFileName), &trackerpb.AttemptFile{
				FormatVersion: trackerpb.FileFormatVersion,
				AttemptLists: []*trackerpb.AttemptList{{
					Channel: record.DefaultChannel, ReleasePosition: record.EncodePosition(position),
					Attempts: []*trackerpb.Attempt{{NodeName: name, Site: "ams", Rack: "r1", Outcome: trackerpb.Attempt_OUTCOME_FAILED}},
				}},
			}))

			f.restart(f.directory)
			failures := f.GetSnapshot().Controller.ListFailures(fleet, record.DefaultChannel, position)
			require.Len(t, failures, 1)
			require.Contains(t, failures[0].Cause, expectedCause)
		})
	}
}
