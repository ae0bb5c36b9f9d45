package runner

import (
	"context"
	"time"

	"rackswarm/internal/support/wakeup"
)

// maxCountedDelay is how much of a pause of the process counts towards a runningTimeout.
const maxCountedDelay = 250 * time.Millisecond

// runningTimeout counts only the time in which the process runs, so that a suspended agent or host fails no hook.
type runningTimeout struct {
	cancel context.CancelFunc
	// remaining receives the unused part of the timeout, once.
	remaining chan time.Duration
}

// startRunningTimeout returns a context that ends after timeout. The caller must call stop once.
func startRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, runningTimeout) {
	ctx, cancel := context.WithCancel(ctx)
	started := runningTimeout{cancel: cancel, remaining: make(chan time.Duration, 1)}
	go func() {
		for timeout > 0 && ctx.Err() == nil {
			interval, startedAt := min(timeout, maxCountedDelay), time.Now()
			wakeup.Sleep(ctx, interval)
			timeout -= min(time.Since(startedAt), interval+maxCountedDelay)
		}
		cancel()
		started.remaining <- timeout
	}()
	return ctx, started
}

// stop ends the context, and returns the unused part of the timeout.
func (t runningTimeout) stop() time.Duration {
	t.cancel()
	return <-t.remaining
}
