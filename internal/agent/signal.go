package agent

import (
	"context"
	"time"
)

// signal wakes one goroutine. Notifications that it has not consumed yet merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

// notify never blocks.
func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether a notification came before ctx ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// sleepUnlessDone reports whether delay passed before ctx ended.
func sleepUnlessDone(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}

// task is a goroutine that its owner cancels and awaits.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func startTask(ctx context.Context, run func(context.Context)) *task {
	ctx, cancel := context.WithCancel(ctx)
	started := &task{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer cancel() // last, so that whoever watches ctx finds the task done
		defer close(started.done)
		run(ctx)
	}()
	return started
}

// stop returns once the goroutine has exited. It does nothing for a nil task.
func (t *task) stop() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}

// isRunning reports whether the goroutine has yet to exit. It is false for a nil task.
func (t *task) isRunning() bool { return t != nil && !isClosed(t.done) }
