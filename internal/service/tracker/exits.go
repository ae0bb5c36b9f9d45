package tracker

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// exitProbeTimeout bounds the dial by which a tracker verifies that the process of a node has ended.
const exitProbeTimeout = time.Second

// processState is what the host at the address of a node shows of its process. A firewall or a proxy can show the same for a running one.
type processState uint8

const (
	processMayRun    processState = iota // it has answered, or its host has not
	processEnded                         // the host has refused the connection
	processSuspended                     // the host has accepted it, and the process has not read it within trackerpb.SuspensionTimeout
)

func probeProcess(ctx context.Context, address string) processState {
	conn, err := (&net.Dialer{Timeout: exitProbeTimeout}).DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return processEnded
	}
	stream, isConnected := conn.(*net.TCPConn)
	if !isConnected {
		return processMayRun
	}
	defer stream.Close()
	if errors.Join(stream.CloseWrite(), stream.SetReadDeadline(time.Now().Add(trackerpb.SuspensionTimeout))) == nil {
		if _, err := stream.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			return processSuspended
		}
	}
	return processMayRun
}

// mayHaveExited reports whether the node has no session, and its last one did not time out.
// A proxy closes the connections of running nodes too, and so does a node whose tracker's name has moved.
func (n *node) mayHaveExited() bool { return n.witness.hasClosedSession || !n.witness.hasConnected }

func isVoter(state record.State, name string) bool {
	return state.Voters.HasName(name) || state.PreviousVoters.HasName(name)
}

// probeVoters returns the process state of each voter of state that has neither stored its record
// nor departed, and of up to record.MaxVoterCount other such nodes that are not ephemeral.
func (t *Tracker) probeVoters(ctx context.Context, state record.State) map[string]processState {
	addresses, sampleCount := map[string]string{}, 0
	t.mutex.Lock()
	for entry, known := range t.iterateMembers() {
		switch name := entry.GetName(); {
		case entry.GetHasDeparted() || known.witness.storedPosition.Compare(state.Position) >= 0:
		case isVoter(state, name):
			addresses[name] = entry.GetAddress()
		case !entry.IsEphemeral() && known.mayHaveExited() && sampleCount < record.MaxVoterCount:
			addresses[name] = entry.GetAddress()
			sampleCount++
		}
	}
	t.mutex.Unlock()
	return t.probeProcesses(ctx, addresses)
}

// probeProcesses returns the process state at each of addresses, by node name.
func (t *Tracker) probeProcesses(ctx context.Context, addresses map[string]string) map[string]processState {
	states := map[string]processState{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for name, address := range addresses {
		probes.Go(func() {
			found := t.probeProcess(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			states[name] = found
		})
	}
	probes.Wait()
	return states
}
