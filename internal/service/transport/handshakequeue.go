package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"rackswarm/internal/support/wakeup"
)

const (
	// backgroundProtocol is an ALPN name that no server selects. A client offers it to have its handshake queued.
	backgroundProtocol = "rackswarm-background"
	// maxQueueTime is below the dial timeout of a node, so that no handshake starts for a client that has given up.
	maxQueueTime = 2 * time.Second
	// backlogThreshold is the time in the queue after which a connection is late.
	backlogThreshold = 500 * time.Millisecond
	// redialTime covers the reconnection delay of a client whose connection the queue has dropped.
	redialTime = 1250 * time.Millisecond

	// maxQueueingConnectionCount replaces MaxConnectionCount in a Server with a HandshakeQueue.
	maxQueueingConnectionCount = 1 << 16
	// reserveDivisor gives the share of the file descriptors, and then of the connections, that each reserve takes.
	reserveDivisor = 16
)

var errHandshakeShed = errors.New("the server is overloaded, and has dropped a queued connection")

// HandshakeQueue keeps a burst of low-priority connections from delaying the others. It holds each after its
// ClientHello, before any cryptography, and releases one each time that the runnable goroutines have had their turn.
// The newest goes first: in order of arrival, every client of an overloaded server would be served just as it gives up.
type HandshakeQueue struct {
	protocol        string
	connectionSlots *semaphore.Weighted // of the low-priority connections, queued or established
	streamLimit     int
	additions       wakeup.Signal

	mutex sync.Mutex
	// Both lists hold *queuedHandshake, oldest first. backgroundWaiters are released only while waiters is empty.
	waiters, backgroundWaiters list.List
	backlogEndsAt              time.Time
}

type queuedHandshake struct {
	queuedAt time.Time
	released chan struct{} // closed once the connection has a handshake slot
}

// NewHandshakeQueue returns a queue for the connections of protocol, and those of Dialer.WithLowPriority. Its limits follow RLIMIT_NOFILE.
func NewHandshakeQueue(protocol string) *HandshakeQueue {
	limit := subtractReserve(computeConnectionLimit())
	return &HandshakeQueue{protocol: protocol, connectionSlots: semaphore.NewWeighted(limit), streamLimit: int(subtractReserve(limit)), additions: wakeup.NewSignal()}
}

func computeConnectionLimit() int64 {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // Only invalid arguments fail.
	return subtractReserve(int64(min(descriptors.Cur, maxQueueingConnectionCount)))
}

func subtractReserve(count int64) int64 { return count - count/reserveDivisor }

// SetHandshakeQueue must precede Serve.
func (s *Server) SetHandshakeQueue(queue *HandshakeQueue) {
	s.queue, s.connectionSlots = queue, semaphore.NewWeighted(computeConnectionLimit())
}

// GetStreamLimit returns the number of streams that a handler may keep. The queue admits more, so that the handler can explain a refusal.
func (q *HandshakeQueue) GetStreamLimit() int { return q.streamLimit }

// HasBacklog reports whether a client may lack a stream only because of the queue.
func (q *HandshakeQueue) HasBacklog(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	oldest := q.waiters.Front()
	return now.Before(q.backlogEndsAt) || oldest != nil && now.Sub(getWaiter(oldest).queuedAt) >= backlogThreshold
}

func getWaiter(element *list.Element) *queuedHandshake {
	return element.Value.(*queuedHandshake) //nolint:forcetypeassert // the list holds no other type
}

// waitForRelease reports whether releaseNewest has selected the caller within maxQueueTime.
func (q *HandshakeQueue) waitForRelease(ctx context.Context, isStream bool) bool {
	waiter := &queuedHandshake{queuedAt: time.Now(), released: make(chan struct{})}
	waiters := &q.backgroundWaiters
	if isStream {
		waiters = &q.waiters
	}
	q.mutex.Lock()
	element := waiters.PushBack(waiter)
	q.mutex.Unlock()
	q.additions.Notify()
	select {
	case <-waiter.released:
	case <-time.After(maxQueueTime):
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if wakeup.IsClosed(waiter.released) {
		return true
	}
	if waiters.Remove(element); isStream {
		q.backlogEndsAt = time.Now().Add(redialTime)
	}
	return false
}

func (q *HandshakeQueue) releaseNewest() (isReleased bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, waiters := range []*list.List{&q.waiters, &q.backgroundWaiters} {
		if newest := waiters.Back(); newest != nil {
			close(getWaiter(newest).released)
			waiters.Remove(newest)
			return true
		}
	}
	return false
}

// releaseHandshakes passes a handshake slot to each queued connection until ctx ends.
func (s *Server) releaseHandshakes(ctx context.Context) {
	for s.queue.additions.Wait(ctx) {
		for s.acquireHandshakeSlot(ctx) == nil {
			if !s.queue.releaseNewest() {
				s.handshakeSlots.Release(1)
				break
			}
			runtime.Gosched()
		}
	}
}

// addQueueing returns the configuration for the handshake of socket, and a function to call once that is closed.
func (s *Server) addQueueing(ctx context.Context, socket net.Conn, config *tls.Config) (_ *tls.Config, leaveQueue func()) {
	var slotCount int64
	if s.queue == nil {
		return config, func() {}
	}
	waitInQueue := func(isStream bool) error {
		if !s.queue.connectionSlots.TryAcquire(1) {
			return errors.New("the connections of nodes have reached the limit that follows from RLIMIT_NOFILE")
		}
		slotCount = 1
		if s.releaseHandshakeSlot(socket); !s.queue.waitForRelease(ctx, isStream) {
			return errHandshakeShed
		}
		s.pendingSockets.Store(socket, nil)
		return nil
	}
	selectConfig := func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if isStream := slices.Contains(hello.SupportedProtos, versionPrefix+s.queue.protocol); isStream || slices.Contains(hello.SupportedProtos, backgroundProtocol) {
			err = waitInQueue(isStream)
		}
		return config, err
	}
	return &tls.Config{MinVersion: config.MinVersion, SessionTicketsDisabled: true, GetConfigForClient: selectConfig}, func() { s.queue.connectionSlots.Release(slotCount) }
}
