package runner

import (
	"context"
	"sync/atomic"
)

// Host is what the activators of one server share. Its channels may share one service too.
type Host struct {
	bootID uint64
	// drain has a value while one channel owns the server, from its first hook until the end of its attempt.
	drain chan struct{}
	// startedHookCount and endedHookCount count the hooks of all channels.
	startedHookCount, endedHookCount atomic.Uint64
}

// NewHost returns the Host of a process. bootID is rollout.Report.BootID.
func NewHost(bootID uint64) *Host { return &Host{bootID: bootID, drain: make(chan struct{}, 1)} }

// beginHook counts a hook as running until the call of its result.
func (h *Host) beginHook() (endHook func()) {
	h.startedHookCount.Add(1)
	return func() { h.endedHookCount.Add(1) }
}

// hasRunHookSince reports whether a hook has run at any time since endedHookCount had the value endedCount.
func (h *Host) hasRunHookSince(endedCount uint64) bool { return h.startedHookCount.Load() > endedCount }

// acquireHost precedes each hook. A drain takes the whole server out of service, and any activation hook returns it,
// so the channels with a drain take turns. Those without one may overlap.
func (a *Activator) acquireHost(ctx context.Context) error {
	if a.config.Hook.PreActivationCommand == "" || a.ownsHost.Load() {
		return nil
	}
	select {
	case a.config.Host.drain <- struct{}{}:
		a.ownsHost.Store(true)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// releaseHost lets the hooks of another channel run. No action of a may be running.
func (a *Activator) releaseHost() {
	if a.ownsHost.Swap(false) {
		<-a.config.Host.drain
	}
}
