package agent

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// fakeConfirmer answers each request at once, unless isCutOff is set.
type fakeConfirmer struct {
	isCutOff, isOverdue atomic.Bool
	requestCount        atomic.Uint64
}

func (c *fakeConfirmer) RequestConfirmation() uint64 { return c.requestCount.Add(1) }

func (c *fakeConfirmer) IsConfirmed(uint64) bool { return !c.isCutOff.Load() }

func (c *fakeConfirmer) IsConfirmationOverdue() bool { return c.isOverdue.Load() }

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
	a.applyRecord(channel, a.state.Channels[channel])
	require.Equal(t, "v1", a.getChannelReport(channel).ActiveRelease)

	a.leader.isCutOff.Store(false)
	a.applyAssignments()
	a.waitUntilActive(channel, "v2")
}

func TestPeersConfirmASwitchAfterItsDownloadIfTheLeaderIsSilent(t *testing.T) {
	const channel = record.DefaultChannel
	a := startTestAgent(t, map[string]string{channel: ""})
	a.leader.isCutOff.Store(true)
	a.leader.isOverdue.Store(true)
	a.catchUp()
	a.applyRecord(channel, record.Channel{Active: a.nameRelease("v1")})
	downloadStartedAt := time.Now()
	a.supplyRelease("v1")
	a.waitUntilActive(channel, "v1")
	verifiedAt := a.role.(*agentRole).isolation.verifiedAt.Load()
	require.NotNil(t, verifiedAt)
	require.True(t, verifiedAt.After(downloadStartedAt))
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
		{first, time.Minute, false, true, 1},
		{first, maxConfirmationAge, true, true, 1},
		{first, time.Millisecond, true, false, 2},
		{first, 0, false, true, 2},
		{second, 0, true, false, 3},
	} {
		now = now.Add(step.delay)
		confirmer.isCutOff.Store(step.isCutOff)
		require.Equal(t, step.expected, confirmation.checkSwitch(&confirmer, step.position, now), "step %d", index)
		require.Equal(t, step.expectedRequestCount, confirmer.requestCount.Load(), "step %d", index)
	}
}
