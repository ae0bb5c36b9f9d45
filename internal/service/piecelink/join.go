package piecelink

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// readBufferBytes is small because TLS already buffers a whole record.
	readBufferBytes = 128
	// maxExtraConnections bounds the connections of an Acceptor that links can do without.
	maxExtraConnections = transport.MaxConnectionCount / 2
	// firstConnectionTimeout covers one lost SYN of a link's first connection.
	firstConnectionTimeout = 1500 * time.Millisecond
)

// role is the purpose of a connection.
type role uint64

const (
	roleMessages role = iota // and blocks, unless the link is remote
	roleBlocks               // dialed together with it, if the link is remote
	roleExtra                // further blocks; the link survives if it cannot join
)

// connection is one TCP connection of a link.
type connection struct {
	*transport.Conn

	role        role
	frames      *bufio.Reader
	ciphertexts io.Reader
	activations wakeup.Signal
	sizer       blockSizer  // used by the writer only
	clamp       windowClamp // used by the reader only
}

func newConnection(conn *transport.Conn, role role) *connection {
	return &connection{
		Conn: conn, role: role, ciphertexts: conn.OpenDetachedReader(), frames: bufio.NewReaderSize(conn, readBufferBytes), activations: wakeup.NewSignal(),
	}
}

func (c *connection) configureSocket(options Options) error {
	socket, isTCP := c.GetSocket().(*net.TCPConn)
	if !isTCP {
		return fmt.Errorf("socket is a %T, expected TCP", c.GetSocket())
	}
	// A linger time of zero makes Close drop unsent bytes, which would cross an uplink unread.
	err := errors.Join(c.SetUserTimeout(options.StallTimeout), socket.SetLinger(0))
	switch {
	case !options.IsRemote:
		return err
	case c.role == roleMessages:
		return errors.Join(err, c.EnableArrivalTimes())
	default:
		return errors.Join(err, c.EnablePacing())
	}
}

// readFirstFrame reads a frame of kind within timeout.
func (c *connection) readFirstFrame(kind frameKind, timeout time.Duration) (first frame, err error) {
	if err := errors.Join(c.SetReadDeadline(time.Now().Add(timeout)), first.readFrom(c.frames), c.SetReadDeadline(time.Time{})); err != nil {
		return frame{}, err
	}
	if first.kind != kind {
		return frame{}, fmt.Errorf("first frame is of kind %d, expected %d", first.kind, kind)
	}
	return first, nil
}

// addConnection hands c to Run, or closes it if the link has ended.
func (l *Link) addConnection(c *connection) {
	select {
	case l.joins <- c:
	case <-l.done:
		c.Close()
	}
}

// dialer opens the connections of a link.
type dialer struct {
	dial     DialFunc
	linkID   uint64
	greeting []byte
	// startedCount is the number of block connections that are open or being dialed.
	startedCount atomic.Int64
}

// NewDialed returns a link whose Run connects with dial. The peer's Acceptor gets greeting.
func NewDialed(options Options, dial DialFunc, greeting []byte) *Link {
	l := newLink(options)
	l.dialer = &dialer{dial: dial, linkID: rand.Uint64(), greeting: greeting} //nolint:gosec // Only the same certificate can join.
	return l
}

// dialConnections starts as many connections as either direction needs.
func (l *Link) dialConnections(startTask func(func(context.Context) error)) {
	d := l.dialer
	if d == nil {
		return
	}
	if d.startedCount.CompareAndSwap(0, 1) {
		startTask(func(ctx context.Context) error { return l.dialConnection(ctx, roleMessages) })
		if l.options.IsRemote {
			startTask(func(ctx context.Context) error { return l.dialConnection(ctx, roleBlocks) })
		}
	}
	l.mutex.Lock()
	neededCount := int64(max(l.sendCount, l.meter.counter.GetCount()))
	l.mutex.Unlock()
	for range neededCount - d.startedCount.Load() {
		d.startedCount.Add(1)
		startTask(func(ctx context.Context) error {
			if l.dialConnection(ctx, roleExtra) != nil {
				d.startedCount.Add(-1) // The next change of the count tries again.
			}
			return nil
		})
	}
}

func (l *Link) dialConnection(ctx context.Context, role role) error {
	timeout := cmp.Or(l.options.StallTimeout, transport.HandshakeTimeout)
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := l.dialer.dial(dialContext)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	c, join := newConnection(conn, role), frame{kind: kindJoin, fields: [4]uint64{l.dialer.linkID, uint64(role)}}
	if l.options.IsRemote {
		join.fields[2] = 1
	}
	if role != roleExtra {
		join.data = l.dialer.greeting
	}
	if err = c.WriteBuffers(join.appendTo(nil)); err == nil && role == roleExtra {
		_, err = c.readFirstFrame(kindJoined, timeout)
	}
	if err != nil {
		c.Close()
		return fmt.Errorf("join the link: %w", err)
	}
	l.addConnection(c)
	return nil
}

// Acceptor groups accepted connections into links. The zero value is ready for use.
type Acceptor struct {
	mutex      sync.Mutex
	links      map[linkKey]*acceptedLink
	extraCount int
	linkAdded  chan struct{} // closed by the next new link; may be nil
}

// linkKey includes the certificate, so that no other identity joins a link.
type linkKey struct {
	serial string
	id     uint64
}

type acceptedLink struct {
	*Link

	joinCounts [roleExtra + 1]int
	served     chan struct{} // closed when the callback of Accept has returned
}

// Accept serves conn, on which nothing has been read, and returns when its link has ended. If conn starts a new link, it
// calls serve with the dialer's greeting. serve then refuses the link by returning, or calls Configure and Run.
func (a *Acceptor) Accept(conn *transport.Conn, serve func(link *Link, greeting []byte)) error {
	c := newConnection(conn, roleExtra)
	join, err := c.readFirstFrame(kindJoin, transport.HandshakeTimeout)
	if err != nil {
		return err
	}
	c.role = role(join.fields[1])
	key := linkKey{conn.GetPeer().Serial, join.fields[0]}
	if c.role == roleExtra {
		a.waitForLink(key)
	}
	link, isNew, err := a.admitConnection(key, c.role, join.fields[2] != 0)
	if err != nil {
		return err
	}
	if isNew {
		defer a.removeLink(key, link)
		go link.offerConnection(c)
		serve(link.Link, join.data)
		return nil
	}
	if c.role == roleExtra {
		joined := frame{kind: kindJoined}
		if err := c.WriteBuffers(joined.appendTo(nil)); err != nil {
			return err
		}
	}
	link.offerConnection(c)
	<-link.served
	return nil
}

// waitForLink lets an extra connection wait for the first of its link, which it overtakes if both were dialed together.
func (a *Acceptor) waitForLink(key linkKey) {
	for timeout := time.After(firstConnectionTimeout); ; {
		a.mutex.Lock()
		if a.linkAdded == nil {
			a.linkAdded = make(chan struct{})
		}
		exists, linkAdded := a.links[key] != nil, a.linkAdded
		a.mutex.Unlock()
		if exists {
			return
		}
		select {
		case <-linkAdded:
		case <-timeout:
			return
		}
	}
}

// offerConnection hands c to Run, unless the link has been refused or has ended.
func (l *acceptedLink) offerConnection(c *connection) {
	select {
	case l.joins <- c:
	case <-l.served:
	}
}

func (a *Acceptor) admitConnection(key linkKey, role role, isRemote bool) (link *acceptedLink, isNew bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	link = a.links[key]
	if isNew = link == nil; isNew {
		link = &acceptedLink{Link: newLink(Options{IsRemote: isRemote}), served: make(chan struct{})}
	}
	switch {
	case role > roleExtra || role < roleExtra && link.joinCounts[role] > 0:
		return nil, false, fmt.Errorf("role %d is unknown or taken", role)
	case role == roleExtra && isNew:
		return nil, false, errors.New("the link has ended")
	case role == roleExtra && (a.extraCount >= maxExtraConnections || link.joinCounts[role] >= flowcontrol.MaxConnectionCount):
		return nil, false, fmt.Errorf("the link has %d extra connections, and all links %d, which is the limit", link.joinCounts[role], a.extraCount)
	case role == roleExtra:
		a.extraCount++
	case a.links == nil:
		a.links = map[linkKey]*acceptedLink{}
	}
	if isNew && a.linkAdded != nil {
		close(a.linkAdded)
		a.linkAdded = nil
	}
	link.joinCounts[role]++
	a.links[key] = link
	return link, isNew, nil
}

func (a *Acceptor) removeLink(key linkKey, link *acceptedLink) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.links, key)
	a.extraCount -= link.joinCounts[roleExtra]
	close(link.served)
}
