package order

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/test/e2e"
)

func (f *fleet) signEditedChild(key *credentials.Credentials, parent *record.Record, edit func(next *record.State)) *record.Record {
	next, err := record.DeriveChild(key, parent)
	require.NoError(f.tb, err)
	edit(&next)
	child, err := record.Sign(key, next)
	require.NoError(f.tb, err)
	return child
}

// storePauseOnTheLeaderAlone returns once the log of the leader has a record of `pause`. The followers are then down, and lack it.
func (f *fleet) storePauseOnTheLeaderAlone() (leader *node, followers []*node) {
	key, err := credentials.Load(f.getPath("credentials", "operator"))
	require.NoError(f.tb, err)
	dialer := transport.NewDialer(key, transport.Options{})
	defer dialer.Close()
	e2e.WaitUntil(f.tb, "the leader has accepted the record before it has stepped down", func() bool {
		startNodes(followers...)
		leader = f.waitForMembers(f.trackers...)
		followers = slices.DeleteFunc(slices.Clone(f.trackers), func(tracker *node) bool { return tracker == leader })
		client := trackerclient.NewClient([]string{leader.address}, dialer)
		head, err := client.GetConfirmedHead(f.tb.Context())
		require.NoError(f.tb, err)
		pause := f.signEditedChild(key, head.Newest, func(next *record.State) { next.Action, next.Limits.IsPaused = record.ActionPause, true })
		killNodes(followers...)
		_, err = client.SubmitRecord(f.tb.Context(), head.Newest, pause, time.Second)
		require.Error(f.tb, err)
		return client.DiscoverTrackers(f.tb.Context())[0].Pending != nil
	})
	return leader, followers
}

func TestCommandWithoutEffectEndsAnEarlierOneOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	leader, followers := f.storePauseOnTheLeaderAlone()
	leader.SendSignal(syscall.SIGSTOP)
	startNodes(followers...)
	f.runCommand(0, append([]string{"activate", "v1"}, listTrackerArgs(followers...)...)...).RequireSuccess(t)

	killNodes(f.trackers...)
	startNodes(leader, followers[0])
	require.NotContains(t, f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t).Stdout, "paused")
	// A recovery takes over a record that a member may have committed, so it must not find this one either.
	killNodes(followers[0])
	f.runCommand(0, append([]string{"trackers", "recover"}, listTrackerArgs(leader)...)...).RequireSuccess(t)
	require.NotContains(t, f.runCommand(0, append([]string{"events"}, listTrackerArgs(leader)...)...).RequireSuccess(t).Stdout, "pause")
}
