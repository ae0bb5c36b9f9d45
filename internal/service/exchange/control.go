package exchange

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/support/wakeup"
)

var (
	errSessionReplaced = errors.New("peer opened a new connection")
	errPeerUnused      = errors.New("peer is no longer used")
)

// controlSession is the control traffic with one peer up to the next
// PeerDisconnected. It sends on a single connection throughout, which keeps
// messages in order. That is the first connection to be established; if both
// nodes dial at once, each sends on its own and reads the other's. The failure
// of either connection ends the session. Fields are guarded by Exchange.mutex.
type controlSession struct {
	peer   string
	ctx    context.Context // ends with the session
	cancel context.CancelFunc
	outbox outbox

	cancelDial    context.CancelFunc // nil if the peer dialled first
	hasSendConn   bool
	isPeerSending bool // the connection on which the peer sends is known

	// peerAddress is what the peer advertised when it dialled. It replaces listedAddress, the
	// peer's address in the membership at that time, which no tracker may be left to update.
	peerAddress, listedAddress string
}

// ListUnlistedPeers returns the name and the address of each node that has a session with this one, and that the fleet lacks.
func (e *Exchange) ListUnlistedPeers() (peers []topology.Member) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for name, session := range e.sessions {
		if _, isListed := e.fleet.FindMember(name); !isListed && session.peerAddress != "" {
			peers = append(peers, topology.Member{Name: name, Address: session.peerAddress})
		}
	}
	return peers
}

// The methods below are called under e.mutex, unless they take it.

func (e *Exchange) createSession(peer string) *controlSession {
	session := &controlSession{peer: peer, outbox: newOutbox()}
	session.ctx, session.cancel = context.WithCancel(e.lifetime)
	e.sessions[peer] = session
	return session
}

// sendMessage queues message for peer, dialling if there is no session.
func (e *Exchange) sendMessage(peer string, message *swarmpb.Message) {
	session := e.sessions[peer]
	if session == nil {
		session = e.createSession(peer)
		dialContext, cancelDial := context.WithCancel(session.ctx)
		session.cancelDial = cancelDial
		delay := time.Until(e.redialTimes[peer])
		delete(e.redialTimes, peer)
		e.goroutines.Go(func() { e.dialControl(dialContext, session, delay) })
	}
	err := session.outbox.appendMessage(message)
	if queuedBytes := len(session.outbox.queued); queuedBytes > maxControlQueueBytes {
		err = fmt.Errorf("send queue holds %d bytes, limit is %d", queuedBytes, maxControlQueueBytes)
	}
	if err != nil {
		e.closeSession(session, err)
	}
}

// closeSession ends session, unless it has ended already, and tells the node.
func (e *Exchange) closeSession(session *controlSession, cause error) {
	if e.sessions[session.peer] != session {
		return
	}
	delete(e.sessions, session.peer)
	if _, isMember := e.fleet.FindMember(session.peer); isMember || session.cancelDial != nil {
		// The node may answer PeerDisconnected with a message at once.
		e.redialTimes[session.peer] = time.Now().Add(e.limits.redialDelay)
	}
	e.reportSessionEnd(session, cause)
}

// disconnectPeer closes the session with peer and the data connections dialled to it.
func (e *Exchange) disconnectPeer(peer string) {
	if session := e.sessions[peer]; session != nil {
		e.closeSession(session, errPeerUnused)
	}
	for _, d := range e.listDownloaders(peer) {
		d.closeLink(errPeerUnused)
	}
}

func (e *Exchange) reportSessionEnd(session *controlSession, cause error) {
	session.cancel()
	e.config.Logger.Debug("control connection lost", "peer", session.peer, "error", cause)
	e.dispatchEvent(swarm.PeerDisconnected{Peer: session.peer})
}

// failSession is closeSession for goroutines that do not hold e.mutex.
func (e *Exchange) failSession(session *controlSession, cause error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.closeSession(session, cause)
}

// startWriter makes conn the connection on which session sends.
func (e *Exchange) startWriter(session *controlSession, conn *connection) {
	session.hasSendConn = true
	e.goroutines.Go(func() { e.failSession(session, session.outbox.drainTo(session.ctx, conn, &e.mutex)) })
}

// dialControl connects session after delay and reads the connection until it
// fails. If the peer connects first, ctx ends and the session uses that connection.
func (e *Exchange) dialControl(ctx context.Context, session *controlSession, delay time.Duration) {
	if !wakeup.Sleep(ctx, delay) {
		return
	}
	conn, err := e.dialPeer(ctx, session.peer, controlProtocol)

	e.mutex.Lock()
	if ctx.Err() != nil {
		e.mutex.Unlock()
		return
	}
	if err == nil {
		err = session.outbox.prependMessage(e.buildHello(session.peer))
	}
	if err != nil {
		e.closeSession(session, err)
		e.mutex.Unlock()
		return
	}
	e.startWriter(session, conn)
	e.mutex.Unlock()

	var reply exchangepb.HelloReply
	if err := conn.readHandshake(&reply, e.limits.stallTimeout); err != nil {
		e.failSession(session, err)
		return
	}
	e.mutex.Lock()
	if reply.GetIsBidirectional() && session.isPeerSending {
		// The accepted connection belongs to another session of the peer.
		e.closeSession(session, errSessionReplaced)
	}
	session.isPeerSending = session.isPeerSending || reply.GetIsBidirectional()
	e.mutex.Unlock()
	e.failSession(session, e.receiveMessages(session, conn))
}

// serveControl reads an accepted control connection until it fails.
func (e *Exchange) serveControl(peer string, conn *connection) {
	session, isBidirectional := e.attachConnection(peer, conn)
	if session == nil {
		return
	}
	conn.closeWhenDone(session.ctx)
	if !isBidirectional {
		if err := conn.WriteMessage(&exchangepb.HelloReply{}); err != nil {
			e.failSession(session, err)
			return
		}
	}
	e.failSession(session, e.receiveMessages(session, conn))
}

// attachConnection returns the session that the accepted conn belongs to, and
// whether that session sends on conn. It returns nil to refuse the connection.
func (e *Exchange) attachConnection(peer string, conn *connection) (session *controlSession, isBidirectional bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	session = e.sessions[peer]
	switch previous := session; {
	case previous == nil && len(e.sessions) >= e.limits.maxControlSessions:
		e.config.Logger.Warn("control connection refused", "peer", peer, "limit", e.limits.maxControlSessions)
		return nil, false
	case previous == nil:
		session = e.createSession(peer)
	case previous.isPeerSending:
		// The peer gave up the previous session, or restarted. The new session
		// comes first, so that the node's reaction uses conn instead of dialling.
		session = e.createSession(peer)
		e.reportSessionEnd(previous, errSessionReplaced)
	}
	member, _ := e.fleet.FindMember(peer)
	session.isPeerSending, session.peerAddress, session.listedAddress = true, conn.hello.GetSenderAddress(), member.Address
	if session.hasSendConn {
		return session, false
	}
	if session.cancelDial != nil {
		session.cancelDial()
	}
	if err := session.outbox.prependMessage(&exchangepb.HelloReply{IsBidirectional: true}); err != nil {
		e.closeSession(session, err)
		return nil, false
	}
	e.startWriter(session, conn)
	return session, true
}

// receiveMessages delivers the messages on conn to the node until conn fails.
func (e *Exchange) receiveMessages(session *controlSession, conn *connection) error {
	for {
		message := new(swarmpb.Message)
		if err := conn.readMessage(message, maxControlMessageBytes); err != nil {
			return fmt.Errorf("read control message: %w", err)
		}
		if conn.GetPeer().CanPull() && !e.config.IsGuest && message.GetSubscribe() == nil {
			return errors.New("a pull sent a control message other than Subscribe")
		}
		e.mutex.Lock()
		if e.sessions[session.peer] == session {
			e.dispatchEvent(swarm.MessageReceived{Peer: session.peer, Message: message})
		}
		e.mutex.Unlock()
	}
}
