package lab

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/support/wakeup"
	"rackswarm/test/lab/testbed"
)

// stalls stops and continues the agents that run at the start, as a competing load would.
type stalls struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

func startStalls(ctx context.Context, bed *testbed.Testbed) *stalls {
	fleet, started := bed.Scenario.Fleet, new(stalls)
	ctx, started.cancel = context.WithCancel(ctx)
	if fleet.StallShare == 0 {
		return started
	}
	maxRunDuration := time.Duration(float64(fleet.MaxStall.Duration) * (1 - fleet.StallShare) / fleet.StallShare)
	for _, server := range bed.Servers {
		sendSignal := server.BindSignals()
		started.workers.Go(func() {
			for wakeup.Sleep(ctx, rand.N(maxRunDuration)) && sendSignal(syscall.SIGSTOP) == nil {
				wakeup.Sleep(ctx, rand.N(fleet.MaxStall.Duration))
				_ = sendSignal(syscall.SIGCONT) // It fails only if the process has exited.
			}
		})
	}
	return started
}

func (s *stalls) stop() {
	s.cancel()
	s.workers.Wait()
}
