package operator

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

// repeatedSnapshot yields its snapshot once a second.
type repeatedSnapshot struct{ snapshot *fleetstatus.Snapshot }

func (r repeatedSnapshot) WatchSnapshots(ctx context.Context, _ trackerclient.WatchOptions, handle func(*fleetstatus.Snapshot) (bool, error)) error {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		if isDone, err := handle(r.snapshot); isDone || err != nil {
			return err
		}
	}
	return ctx.Err()
}

func TestCrashesDuringHooksFailTheWait(t *testing.T) {
	const timeout = time.Minute
	type servers = []fleetstatus.NodeStatus
	runsHook := fixture.WithActive(awaited, fleetstatus.HookRunning)
	crashed, recentlyCrashed := fixture.NewServer("crashed", runsHook, fixture.WithSilence(time.Minute)), fixture.NewServer("crashed", runsHook, isAbsent)
	frozen, unswitched := crashed, fixture.NewServer("fra/r1/other", fixture.WithSilence(time.Minute))
	crashed.HasClosedSession, recentlyCrashed.HasClosedSession = true, true
	rebooted := fixture.NewServer("crashed", runsHook, func(node *fleetstatus.NodeStatus) { node.Report.Channels[0].HasRestarted = true })
	done, cutOff := fixture.NewServer("done", runsAwaited), fixture.NewServer("cut-off", runsHook, fixture.WithSilence(time.Minute))
	for name, test := range map[string]struct {
		servers          servers
		isCanary         bool
		expectedError    error
		expectedDuration time.Duration
	}{
		"sole canary":          {servers{crashed}, true, ErrActivationFailed, crashConfirmationTime},
		"one of two canaries":  {servers{crashed, done}, true, ErrActivationFailed, crashConfirmationTime},
		"canary may return":    {servers{recentlyCrashed}, true, ErrActivationFailed, timeout},
		"canary repeats hook":  {servers{rebooted}, true, ErrActivationFailed, timeout},
		"frozen canary":        {servers{frozen, fixture.NewServer("fra/r1/other")}, true, ErrActivationFailed, crashConfirmationTime},
		"no witness":           {servers{frozen}, true, context.DeadlineExceeded, timeout},
		"tracker is cut off":   {servers{crashed, unswitched}, true, context.DeadlineExceeded, timeout},
		"canary is cut off":    {servers{cutOff}, true, context.DeadlineExceeded, timeout},
		"only live server":     {servers{crashed, fixture.NewServer("dead", fixture.WithSilence(time.Hour))}, false, ErrActivationFailed, crashConfirmationTime},
		"no majority":          {servers{crashed, done}, false, context.DeadlineExceeded, timeout},
		"server still pending": {servers{crashed, fixture.NewServer("slow", runsHook)}, false, context.DeadlineExceeded, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				channel := record.Channel{Active: awaited}
				if test.isCanary {
					channel = record.Channel{Active: earlier, Staged: awaited, Canaries: []record.Selector{{Site: "ams"}}}
				}
				snapshot := fixture.NewSnapshot(channel, test.servers...)
				snapshot.Failures = map[fleetstatus.Activation]record.Position{{NodeName: "crashed", Channel: record.DefaultChannel, ReleasePosition: awaited.Position}: {}}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				wait, startedAt := &rolloutWait{rollout: newAwaitedRollout(channel, channel.Canaries...), printer: newProgressPrinter(io.Discard)}, time.Now()
				_, err := wait.run(ctx, repeatedSnapshot{snapshot})
				require.ErrorIs(t, err, test.expectedError)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
			})
		})
	}
}
