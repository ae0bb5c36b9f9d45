package trackergroup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// messageProtocol is the ALPN name of the one-way stream of Raft messages.
	messageProtocol = "rackswarm-group/2"

	// A poll has up to two envelopes, and a message an envelope and the whole state of the rollout controller.
	maxPollSize    = 2*record.MaxEnvelopeSize + 16<<10
	maxMessageSize = 64 << 20
	// maxQueuedCount bounds the messages that wait for one member. Raft repeats any that are dropped.
	maxQueuedCount = 256

	// Members are polled at the first interval while this tracker can commit. Otherwise
	// the interval starts at the second, and grows with the age of the View.
	idlePollInterval   = 400 * time.Millisecond
	busyPollInterval   = 50 * time.Millisecond
	pollBackoffDivisor = 20
	// ownPollInterval applies to an address that leads to this process.
	ownPollInterval = 5 * time.Second
	// lookupInterval separates the lookups of a member's host name.
	lookupInterval = 2 * time.Second
	// callTimeout bounds a poll, a dial and an unacknowledged write.
	callTimeout = 2 * time.Second
)

// link is the connection to the address of one member.
type link struct {
	address      string
	messages     chan *consensuspb.Message
	pollRequests wakeup.Signal
	stop         context.CancelFunc
}

// updateLinks makes the links match the members.
func (g *Group) updateLinks(ctx context.Context, workers *sync.WaitGroup) {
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
			added := &link{address: address, messages: make(chan *consensuspb.Message, maxQueuedCount), pollRequests: wakeup.NewSignal(), stop: cancel}
			g.links[address] = added
			workers.Go(func() { g.runLink(linkContext, added) })
		}
	}
}

// runLink replaces the connections of member each time that its host name moves.
func (g *Group) runLink(ctx context.Context, member *link) {
	for ctx.Err() == nil {
		hostContext, cancel := context.WithCancel(ctx)
		var workers sync.WaitGroup
		for _, run := range []func(context.Context, *link){g.pollMember, g.copyHistory, g.sendMessages} {
			workers.Go(func() { run(hostContext, member) })
		}
		_ = g.dialer.WaitForMove(ctx, member.address, lookupInterval) // fails only with ctx
		cancel()
		workers.Wait()
		g.dialer.GetHTTPClient().CloseIdleConnections()
	}
}

func (g *Group) pollMember(ctx context.Context, member *link) {
	for ctx.Err() == nil {
		g.mutex.Lock()
		request, status := g.replica.NewPollRequest(member.address), &consensuspb.Status{}
		g.mutex.Unlock()
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := g.dialer.Call(callContext, member.address, trackerpb.PathPoll, request, status, maxPollSize)
		cancel()
		g.applyInput(func(now time.Time) {
			if err == nil {
				g.replica.HandleStatus(now, member.address, status)
			} else {
				g.replica.HandlePollFailure(now, member.address)
			}
		})
		select {
		case <-time.After(g.selectPollInterval(member.address, err)):
		case <-member.pollRequests:
		case <-ctx.Done():
		}
	}
}

func (g *Group) selectPollInterval(address string, pollError error) time.Duration {
	view := g.GetView()
	switch {
	case slices.ContainsFunc(view.Members, func(member consensus.Member) bool { return member.IsSelf && member.Address == address }):
		return ownPollInterval
	case view.WriteError == nil || pollError != nil:
		return idlePollInterval
	default:
		return min(max(time.Since(view.createdAt)/pollBackoffDivisor, busyPollInterval), idlePollInterval)
	}
}

func (g *Group) answerPoll(ctx context.Context, request *consensuspb.PollRequest) (status *consensuspb.Status, _ error) {
	if err := transport.CheckPeerIsNode(ctx); err != nil {
		return nil, err
	}
	g.applyInput(func(now time.Time) { status = g.replica.HandlePoll(now, request) })
	status.NodeCount = uint32(g.config.CountNodes())
	return status, nil
}

// enqueueMessage requires the mutex.
func (g *Group) enqueueMessage(address string, message *consensuspb.Message) {
	if member := g.links[address]; member != nil {
		select {
		case member.messages <- message:
		default:
		}
	}
}

// sendMessages connects when it has a message. It drops the queue after a failure, since Raft sends newer ones.
func (g *Group) sendMessages(ctx context.Context, member *link) {
	for {
		select {
		case first := <-member.messages:
			g.config.Logger.Debug("stream to a member ended", "address", member.address, "error", g.writeStream(ctx, member, first))
			for len(member.messages) > 0 {
				<-member.messages
			}
		case <-ctx.Done():
			return
		}
	}
}

func (g *Group) writeStream(ctx context.Context, member *link, message *consensuspb.Message) error {
	dialContext, cancelDial := context.WithTimeout(ctx, callTimeout)
	defer cancelDial()
	conn, err := g.dialer.DialStream(dialContext, member.address, messageProtocol)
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
		if err := conn.WriteMessage(message); err != nil {
			return err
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
		g.applyInput(func(now time.Time) { g.replica.HandleMessage(now, message) })
	}
}

// requestPolls requires the mutex.
func (g *Group) requestPolls(time.Time) {
	for _, member := range g.links {
		member.pollRequests.Notify()
	}
}
