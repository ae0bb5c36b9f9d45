package tracker

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/format/record"
)

// exitProbeTimeout bounds the dial by which a tracker verifies that the process of a node has ended.
const exitProbeTimeout = time.Second

// isConnectionRefused reports whether the host at address answers that no process listens there.
func isConnectionRefused(ctx context.Context, address string) bool {
	conn, err := (&net.Dialer{Timeout: exitProbeTimeout}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// mayHaveExited reports whether the node has no session, and its last one did not time out.
// A proxy closes the connections of running nodes too, and so does a node whose tracker's name has moved.
func (n *node) mayHaveExited() bool { return n.witness.hasClosedSession || !n.witness.hasConnected }

// probeExits returns the set of the voters of state that may have exited, and whose addresses now refuse connections.
func (t *Tracker) probeExits(ctx context.Context, state record.State) map[string]bool {
	addresses := map[string]string{}
	t.mutex.Lock()
	for entry, known := range t.iterateMembers() {
		isVoter := state.Voters.HasName(entry.GetName()) || state.PreviousVoters.HasName(entry.GetName())
		if known.mayHaveExited() && !entry.GetHasDeparted() && isVoter {
			addresses[entry.GetName()] = entry.GetAddress()
		}
	}
	t.mutex.Unlock()
	exited := map[string]bool{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for name, address := range addresses {
		probes.Go(func() {
			isRefused := t.isRefused(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			exited[name] = isRefused
		})
	}
	probes.Wait()
	return exited
}
