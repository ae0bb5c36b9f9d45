package trackergroup

import (
	"context"
	"net/http"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// An origin or a server votes even if it admits no inbound connection. It dials back to a member that asks it
// to, through a tracker's stream or in the answer to a poll. Between two such nodes, a tracker forwards the polls and
// messages. A tracker is always dialed directly, since only its address identifies it.

// selectDialer must not be called with the mutex held.
func (g *Group) selectDialer(member *link) *transport.Dialer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if member.nodeName == "" {
		return g.dialer
	}
	return g.nodeDialer
}

// RequestDial passes the token of a transport.DialBack to the voter at address, with the answer to its next poll.
func (g *Group) RequestDial(address, token string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if member := g.links[address]; member != nil {
		member.dialToken = token
	}
}

// switchPath alternates between the direct path and a tracker, after a poll between two nodes has failed. It requires the mutex.
func (g *Group) switchPath(member *link) {
	wasDirect := member.forwarder == nil
	if member.forwarder = nil; !wasDirect || member.nodeName == "" || g.config.NodeName == "" {
		return
	}
	for _, tracker := range g.GetView().Members {
		if tracker.Role != consensus.RoleUnreachable {
			member.forwarder = g.links[tracker.Address]
		}
	}
}

// restoreDirectPath ends the forwarding to member whenever that answers without it, until ctx is cancelled.
func (g *Group) restoreDirectPath(ctx context.Context, member *link) {
	for wakeup.Sleep(ctx, lookupInterval) {
		g.mutex.Lock()
		isDirect := member.forwarder == nil
		g.mutex.Unlock()
		if isDirect {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := g.callPoll(callContext, member, &consensuspb.PollRequest{})
		if cancel(); err == nil {
			g.mutex.Lock()
			member.forwarder = nil
			g.mutex.Unlock()
		}
	}
}

// findForwardTarget returns the link of a tracker to the voting node at address, or nil. It requires the mutex.
func (g *Group) findForwardTarget(address string) *link {
	if target := g.links[address]; target != nil && target.nodeName != "" && g.config.NodeName == "" {
		return target
	}
	return nil
}

func (g *Group) forwardPoll(ctx context.Context, request *consensuspb.PollRequest) (*consensuspb.Status, error) {
	g.mutex.Lock()
	target := g.findForwardTarget(request.GetForwardAddress())
	g.mutex.Unlock()
	if target == nil {
		return nil, transport.NewStatusError(http.StatusNotFound, "forward_address %q is that of no voter", request.GetForwardAddress())
	}
	request.ForwardAddress = ""
	status, err := g.callPoll(ctx, target, request)
	if err == nil {
		status.DialToken = "" // The caller would present it to this tracker.
	}
	return status, err
}
