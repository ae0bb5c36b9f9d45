package trackergroup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// messageProtocol is the ALPN name of the one-way stream of Raft messages.
	messageProtocol = "rackswarm-group/3"

	// A status has up to one envelope, and a message a whole snapshot.
	maxPollSize    = record.MaxEnvelopeSize + 64<<10
	maxMessageSize = 128 << 20
	// maxQueuedCount bounds the messages that wait for one member. Raft repeats any that are dropped.
	maxQueuedCount = 1024

	// The interval between two polls grows from the first value to the second, with the time since the status or the View has changed.
	minPollInterval    = 20 * time.Millisecond
	maxPollInterval    = 700 * time.Millisecond
	pollBackoffDivisor = 8
	// ownPollInterval applies to an address that leads to this process.
	ownPollInterval = 5 * time.Second
	// lookupInterval separates the lookups of a member's host name.
	lookupInterval = 2 * time.Second
	// callTimeout bounds a poll, a dial and an unacknowledged write. It covers the three round trips of a first call.
	callTimeout = 4 * time.Second
	// recordCallTimeout replaces it for a call whose answer may have a whole record.
	recordCallTimeout = 30 * time.Second
)

// link is the connection to the address of one member.
type link struct {
	address      string
	messages     chan *consensuspb.Message
	pollRequests wakeup.Signal
	answers      wakeup.Signal // follows each direct poll that has succeeded
	stop         context.CancelFunc
	// Group.mutex guards the remaining fields. nodeName is empty for a tracker.
	nodeName string
	// dialToken, unless it is empty, waits for the next poll from the node.
	dialToken string
	// forwarder is the link to the tracker that passes on the polls and messages, or nil while they are direct.
	forwarder *link
}

// updateLinks makes the links match the addresses that the replica polls, and reports whether it needs ticks.
func (g *Group) updateLinks(ctx context.Context, workers *sync.WaitGroup) (needsTicks bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	addresses := g.replica.ListAddresses()
	maps.DeleteFunc(g.links, func(address string, open *link) bool {
		isRemoved := !slices.Contains(addresses, address)
		if isRemoved {
			open.stop()
		}
		return isRemoved
	})
	for _, address := range addresses {
		if g.links[address] == nil {
			linkContext, cancel := context.WithCancel(ctx)
			added := &link{address: address, messages: make(chan *consensuspb.Message, maxQueuedCount), pollRequests: wakeup.NewSignal(), answers: wakeup.NewSignal(), stop: cancel}
			g.links[address] = added
			workers.Go(func() { g.runLink(linkContext, added) })
		}
		g.links[address].nodeName = g.replica.FindNodeName(address)
	}
	return len(addresses) > 0 || g.config.NodeName == "" || g.replica.HasLog() || g.replica.CheckDisk() != nil
}

// runLink replaces the connections of member each time that its host name moves.
func (g *Group) runLink(ctx context.Context, member *link) {
	for ctx.Err() == nil {
		hostContext, cancel := context.WithCancel(ctx)
		var workers sync.WaitGroup
		for _, run := range []func(context.Context, *link){g.pollMember, g.copyHistory, g.sendMessages, g.restoreDirectPath} {
			workers.Go(func() { run(hostContext, member) })
		}
		_ = g.dialer.WaitForMove(ctx, member.address, lookupInterval) // fails only with ctx
		cancel()
		workers.Wait()
		g.selectDialer(member).GetHTTPClient().CloseIdleConnections()
	}
}

func (g *Group) pollMember(ctx context.Context, member *link) {
	var previous pollSummary
	for changedAt := time.Now(); ctx.Err() == nil; {
		summary, interval := g.pollOnce(ctx, member), ownPollInterval
		if summary != previous {
			previous, changedAt = summary, time.Now()
		}
		if !summary.isSelf {
			interval = min(min(time.Since(changedAt), time.Since(g.GetView().createdAt))/pollBackoffDivisor, maxPollInterval)
		}
		wakeup.Sleep(ctx, minPollInterval)
		select {
		case <-time.After(interval):
		case <-member.pollRequests:
		case <-ctx.Done():
		}
	}
}

// pollSummary is the part of a status after whose change further ones are likely.
type pollSummary struct {
	voterID, clusterID, offeredGroupID       uint64
	isSelf, isAvailable, isVoting, isSettled bool
}

func (g *Group) pollOnce(ctx context.Context, member *link) (summary pollSummary) {
	address, nodeAddress, polledAt := member.address, g.config.GetNodeAddress(), time.Now()
	g.mutex.Lock()
	request, timeout, callee := g.replica.NewPollRequest(time.Now(), address, nodeAddress), callTimeout, member
	if member.forwarder != nil {
		callee, request.ForwardAddress = member.forwarder, address
	}
	if request.GetHeadPosition() != nil && g.replica.IsAnswering(address) {
		timeout = recordCallTimeout
	}
	g.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := g.callPoll(ctx, callee, request)
	g.applyInput(func(now time.Time) {
		if g.replica.HandleStatus(now, address, polledAt, status); err != nil {
			g.switchPath(member)
		} else if callee == member && !g.replica.IsOwnAddress(address) {
			member.answers.Notify()
		}
		summary = pollSummary{
			status.GetIdentity().GetVoterId(), status.GetIdentity().GetClusterId(), status.GetOfferedGroupId(),
			g.replica.IsOwnAddress(address), status.GetIsAvailable(), status.GetIsVoting(), status.GetIsSettled(),
		}
	})
	return summary
}

// callPoll returns a nil status after an error.
func (g *Group) callPoll(ctx context.Context, callee *link, request *consensuspb.PollRequest) (*consensuspb.Status, error) {
	status := &consensuspb.Status{}
	if err := g.selectDialer(callee).Call(ctx, callee.address, trackerpb.PathPoll, request, status, maxPollSize); err != nil {
		return nil, err
	}
	if token := status.GetDialToken(); token != "" && g.config.NodeName != "" {
		g.dialBack.QueueRequest(callee.address, token)
	}
	return status, nil
}

func (g *Group) answerPoll(ctx context.Context, request *consensuspb.PollRequest) (status *consensuspb.Status, _ error) {
	if err := transport.CheckPeerIsNode(ctx); err != nil {
		return nil, err
	}
	if request.GetForwardAddress() != "" {
		return g.forwardPoll(ctx, request)
	}
	g.applyInput(func(now time.Time) {
		status, g.isDormant = g.replica.HandlePoll(now, request), false
		caller := g.links[request.GetCallerAddress()]
		if caller == nil {
			g.viewChanges.Notify()
			return
		}
		if request.GetIsStopping() || !g.replica.IsMemberToken(request.GetToken()) || !g.replica.IsAnswering(caller.address) {
			caller.pollRequests.Notify()
		}
		if caller.nodeName != "" && transport.GetPeer(ctx).CheckNodeName(caller.nodeName) == nil {
			status.DialToken, caller.dialToken = caller.dialToken, ""
		}
	})
	return status, nil
}

// enqueueMessage requires the mutex.
func (g *Group) enqueueMessage(address string, message *consensuspb.Message) {
	if member := g.links[address]; member != nil {
		if member.forwarder != nil {
			member, message.ForwardAddress = member.forwarder, address
		}
		select {
		case member.messages <- message:
		default:
		}
	}
}

// sendMessages connects once member answers, so that an election needs no handshakes. It drops the queue after a failure, since Raft sends newer ones.
func (g *Group) sendMessages(ctx context.Context, member *link) {
	for {
		var first *consensuspb.Message
		select {
		case first = <-member.messages:
		case <-member.answers:
		case <-ctx.Done():
			return
		}
		g.config.Logger.Debug("stream to a member ended", "address", member.address, "error", g.writeStream(ctx, member, first))
		for member.pollRequests.Notify(); len(member.messages) > 0; {
			<-member.messages
		}
	}
}

// writeStream sends message, unless that is nil, and then the queued ones.
func (g *Group) writeStream(ctx context.Context, member *link, message *consensuspb.Message) error {
	dialContext, cancelDial := context.WithTimeout(ctx, callTimeout)
	defer cancelDial()
	conn, err := g.selectDialer(member).DialStream(dialContext, member.address, messageProtocol)
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	reader.Go(func() { // the member sends nothing, so a read ends with its process
		_, err := conn.ReadByte()
		cancel(err)
	})
	if err := conn.SetUserTimeout(callTimeout); err != nil {
		return err
	}
	for {
		if message != nil {
			if err := conn.WriteMessage(message); err != nil {
				return err
			}
		}
		select {
		case message = <-member.messages:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// receiveMessages ends a stream unless a poll of a member returns the digest of its token within callTimeout.
func (g *Group) receiveMessages(ctx context.Context, conn *transport.Conn) {
	for {
		message := &consensuspb.Message{}
		if conn.ReadMessage(message, maxMessageSize) != nil {
			return
		}
		waitContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := g.repeatUntil(waitContext, g.requestPolls, func() bool { return g.replica.IsMemberToken(message.GetToken()) })
		if cancel(); err != nil {
			return
		}
		g.applyInput(func(now time.Time) {
			if address := message.GetForwardAddress(); address == "" {
				g.replica.HandleMessage(now, message)
			} else if message.ForwardAddress = ""; g.findForwardTarget(address) != nil {
				g.enqueueMessage(address, message)
			}
		})
	}
}

// requestPolls requires the mutex.
func (g *Group) requestPolls(time.Time) {
	for _, member := range g.links {
		member.pollRequests.Notify()
	}
}
