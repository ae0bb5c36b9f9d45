package agent

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/record"
)

// fakeConfirmer answers each request at once, unless isCutOff is set.
type fakeConfirmer struct {
	isCutOff     atomic.Bool
	requestCount atomic.Uint64
	checkCount   atomic.Uint64 // of IsConfirmed
}

func (c *fakeConfirmer) RequestConfirmation() uint64 { return c.requestCount.Add(1) }

func (c *fakeConfirmer) IsConfirmed(uint64) bool {
	c.checkCount.Add(1)
	return !c.isCutOff.Load()
}

func TestServerThatHasYetToNoticeAPartitionIsIsolated(t *testing.T) {
	const channel = record.DefaultChannel
	a := startTestAgent(t, map[string]string{channel: ""})
	a.catchUp()
	a.publishRelease(channel, "v1")
	requestCount := a.leader.requestCount.Load()
	a.leader.isCutOff.Store(true)
	a.applyRecord(channel, record.Channel{Active: a.nameRelease("v2")})
	require.Equal(t, requestCount, a.leader.requestCount.Load(), "an answer from before the end of the download proves nothing")
	a.supplyRelease("v2")
	a.waitUntil("the server has asked the leader, or has switched", func() bool {
		return a.leader.requestCount.Load() > requestCount || a.getChannelReport(channel).ActiveRelease == "v2"
	})
	// The activator publishes each decision before it prepares the next.
	for range 2 {
		checkCount := a.leader.checkCount.Load()
		a.applyRecord(channel, a.state.Channels[channel])
		a.waitUntil("the server has decided again, or has switched", func() bool {
			a.applyAssignments()
			return a.leader.checkCount.Load() > checkCount || a.getChannelReport(channel).ActiveRelease == "v2"
		})
	}
	require.Zero(t, a.role.(*agentRole).plan.Load().channels[0].switcher.activator.GetMachine().Attempt)
	require.Equal(t, "v1", a.getChannelReport(channel).ActiveRelease)

	a.leader.isCutOff.Store(false)
	a.applyAssignments()
	a.waitUntilActive(channel, "v2")
}

func TestConfirmationServesOneSwitchForALimitedTime(t *testing.T) {
	var confirmer fakeConfirmer
	var confirmation switchConfirmation
	first, second, now := record.Position{Sequence: 1}, record.Position{Sequence: 2}, time.Now()
	for index, step := range []struct {
		position             record.Position
		delay                time.Duration
		isCutOff, expected   bool
		expectedRequestCount uint64
	}{
		{first, 0, true, false, 1},
		{first, time.Minute, true, false, 1},
		{first, time.Minute, false, false, 2},
		{first, answerDelayFactor * firstMaxAnswerDelay, false, true, 2},
		{first, maxConfirmationAge, true, true, 2},
		{first, time.Millisecond, true, false, 3},
		{first, firstMaxAnswerDelay, false, true, 3},
		{second, 0, true, false, 4},
		{second, firstMaxAnswerDelay + 1, false, false, 5},
	} {
		now = now.Add(step.delay)
		confirmer.isCutOff.Store(step.isCutOff)
		require.Equal(t, step.expected, confirmation.checkSwitch(&confirmer, step.position, now), "step %d", index)
		require.Equal(t, step.expectedRequestCount, confirmer.requestCount.Load(), "step %d", index)
	}
}

func TestDelayedSwitchWaitsForAnotherConfirmation(t *testing.T) {
	const channel = record.DefaultChannel
	a := startTestAgent(t, map[string]string{channel: ""})
	a.catchUp()
	a.publishRelease(channel, "v1")
	s, requestCount := a.role.(*agentRole).switchers[channel], a.leader.requestCount.Load()
	a.leader.isCutOff.Store(true)
	release := a.nameRelease("v2")
	a.applyRecord(channel, record.Channel{Active: release})
	a.supplyRelease("v2")
	a.waitUntil("the server has asked the leader", func() bool { return a.leader.requestCount.Load() > requestCount })
	checkCount := a.leader.checkCount.Load()
	a.waitUntil("a whole decision has lacked the confirmation", func() bool {
		s.activator.Wake()
		return a.leader.checkCount.Load() > checkCount+1
	})
	// This attempt began before the partition, and its disk fault has ended.
	machine := *s.activator.GetMachine()
	machine.Attempt = agentstate.Attempt{
		Purpose: agentstate.PurposeActivate, Action: agentstate.ActionSwitch,
		Release: agentstate.Release{Name: release.Name, ManifestDigest: release.ManifestDigest, Position: release.Position},
	}
	require.ErrorIs(t, s.SwitchSymlink(&machine), errUnconfirmedSwitch)

	a.leader.isCutOff.Store(false)
	a.applyAssignments()
	a.waitUntilActive(channel, "v2")
}

func TestDecisionConfirmsNoSwitchAfterALongDelay(t *testing.T) {
	var decision decisionConfirmation
	now := time.Now()
	require.False(t, decision.isRecent(now))
	decision.recordDecision(true, now)
	require.True(t, decision.isRecent(now.Add(maxDecisionAge)))
	require.False(t, decision.isRecent(now.Add(maxDecisionAge+1)))
	decision.recordDecision(false, now)
	require.False(t, decision.isRecent(now))
}

func TestSlowPreparationOfASwitchNeedsAnotherConfirmation(t *testing.T) {
	var decision decisionConfirmation
	startedAt := time.Now()
	lateAt := startedAt.Add(2 * maxDecisionAge)
	decision.recordDecision(false, startedAt) // Each later decision waits for an answer of its own.
	require.True(t, decision.permitsRename(record.Position{}, startedAt, startedAt.Add(maxDecisionAge)))
	require.False(t, decision.permitsRename(record.Position{}, startedAt, lateAt))
	require.True(t, decision.permitsRename(record.Position{}, startedAt, lateAt), "a repeated switch on a slow disk has a higher bound")
	require.False(t, decision.permitsRename(record.Position{}, startedAt, lateAt), "the next switch has the first bound")
	decision.recordDecision(true, startedAt.Add(time.Hour))
	require.True(t, decision.permitsRename(record.Position{}, startedAt, startedAt.Add(time.Hour)))
}

func TestRefusedRenameRaisesNoBoundOfAMuchLaterRelease(t *testing.T) {
	for name, test := range map[string]struct {
		sequence uint64
		interval time.Duration
		expected bool
	}{
		"same release":       {1, time.Hour, true},
		"frequent releases":  {2, maxAnswerAge, true},
		"much later release": {2, maxAnswerAge + time.Second, false},
	} {
		var decision decisionConfirmation
		refusedAt := time.Now()
		require.False(t, decision.permitsRename(record.Position{Sequence: 1}, refusedAt.Add(-2*maxDecisionAge), refusedAt))
		startedAt := refusedAt.Add(test.interval)
		require.Equal(t, test.expected, decision.permitsRename(record.Position{Sequence: test.sequence}, startedAt, startedAt.Add(2*maxDecisionAge)), name)
	}
}
