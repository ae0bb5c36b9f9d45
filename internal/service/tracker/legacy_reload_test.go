package tracker

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func TestClaimOfAnOldAgentOccupiesASlotDuringItsSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		server, position := f.startFleet(1)[0], record.EncodePosition(record.Position{Generation: 1, Sequence: 2})
		occupiesSlot := func(channel *trackerpb.ChannelDetails) bool {
			channel.Name, channel.HookState = record.DefaultChannel, string(fleetstatus.HookSucceeded)
			server.details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{channel}}
			f.advance(reconcileInterval)
			return f.getOnlyControlledServer(f.startedAt).Report.IsHookRunning
		}
		announcePhase := func(phase trackerpb.ReloadMessage_Phase) {
			_, err := f.answerLegacyAgent(t.Context(), &trackerpb.ReloadMessage{
				NodeName: server.member.Name, Phase: phase, AttemptList: &trackerpb.AttemptList{Channel: record.DefaultChannel, ReleasePosition: position},
			})
			require.NoError(t, err)
		}
		require.False(t, occupiesSlot(&trackerpb.ChannelDetails{}))
		announcePhase(trackerpb.ReloadMessage_PHASE_RELOADING)
		f.advance(legacyClaimTimeout / 2)
		require.True(t, occupiesSlot(&trackerpb.ChannelDetails{}))
		require.False(t, occupiesSlot(&trackerpb.ChannelDetails{Reason: "rolling activation: waiting for a to reload"}), "the claim has lost")
		require.False(t, occupiesSlot(&trackerpb.ChannelDetails{ActivePosition: position}), "the hook has ended")
		f.advance(legacyClaimTimeout / 2)
		require.False(t, occupiesSlot(&trackerpb.ChannelDetails{}), "the claim has expired")
		announcePhase(trackerpb.ReloadMessage_PHASE_RELOADING)
		announcePhase(trackerpb.ReloadMessage_PHASE_IDLE)
		require.False(t, occupiesSlot(&trackerpb.ChannelDetails{}), "the agent has released its slot")
	})
}

func TestOnlyARefusedProbeShowsTheExitOfAnOldAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		server := f.startFleet(1)[0]
		server.details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{Name: record.DefaultChannel, HookState: string(fleetstatus.HookSucceeded)}}}
		f.advance(reconcileInterval)
		f.disconnect(server)
		require.False(t, f.getOnlyControlledServer(f.startedAt).HasExited)
		for _, state := range []processState{processMayRun, processEnded, processSuspended} {
			f.processStates = map[string]processState{server.member.Address: state}
			f.probeLegacyAgents(t.Context())
			require.Equal(t, state == processEnded, f.getOnlyControlledServer(f.startedAt).HasExited, state)
		}
	})
}
