// Package piecelink carries payloads and small messages between two processes over a pool of TCP connections.
//
// A Link is symmetric: either end sends, whichever dialed. A sender cuts each payload into blocks, and gives the
// next block to whichever connection has room. So a payload takes as long as the link needs for its bytes, however
// little one connection carries. The receiver measures the path, and sets the window and the
// number of connections with package flowcontrol. docs/formats/peer-protocol.md specifies the frames.
//
// # Invariants
//
//   - Messages arrive in order. Payloads arrive in any order, also relative to messages.
//   - Each Payload gets exactly one Release, and each Incoming one Finish or one Abort, before Run returns.
//   - The failure of any connection that has joined ends the link.
//
// # Concurrency
//
// Each connection has a reader and a writer. Link.mutex is never held during I/O or a handler, so a caller may
// hold its own lock around any method but Run.
package piecelink

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Options configure one end of a Link.
type Options struct {
	// IsRemote marks a link that may be long, lossy or shared with other traffic. It is measured, and
	// keeps a connection free for messages. An accepted link takes the dialer's value.
	IsRemote bool
	// Site shares measurements with other links to the peer's site. It may be nil.
	Site *flowcontrol.Site
	// StallTimeout bounds a dial, and the time for which sent bytes stay unacknowledged or unread. At zero, nothing
	// limits the last two, and a peer may block in Incoming.Finish for any time.
	StallTimeout time.Duration
	// MinRate, in bytes per second, is the least that the peer must read from each connection beyond StallTimeout. Zero is no limit.
	MinRate int
	// MinConnectionCount is the least number of connections that carry blocks. Both ends set the same.
	MinConnectionCount int
	// Limiter limits the payload bytes that this end sends. It may be nil.
	Limiter *rate.Limiter
}

// Payload is the unit that a Link delivers whole.
type Payload struct {
	// ID differs from that of every other payload that is in transit in this direction.
	ID uint64
	// Header travels inside TLS, and has at most MaxHeaderBytes.
	Header []byte
	// Ciphertext travels outside TLS, so the caller encrypts it. It is not empty.
	Ciphertext []byte
	// Release is called once the link no longer reads Ciphertext. isSent is set if the kernel has accepted all of it.
	Release func(isSent bool)
}

// Incoming is the destination of a payload that is arriving.
type Incoming struct {
	// Buffer has the size of the payload. The caller authenticates its content.
	Buffer []byte
	// Finish is called once Buffer is full. Until it returns, its connection delivers nothing else. ctx ends with the link.
	Finish func(ctx context.Context, header []byte) error
	// Abort is called instead if the link ends first.
	Abort func()
}

// Handlers connect a Link with its user. An error ends the link. An end without NextPayload sends no payloads, and one without OpenPayload accepts none.
type Handlers struct {
	// NextPayload blocks until there is a payload or ctx ends. It is called by one goroutine at a time, when
	// the previous payload is cut and a connection has room. So the caller's queue decides priority and cancellation.
	NextPayload func(ctx context.Context) (Payload, error)
	// OpenPayload is called for the first block that arrives of each payload, by one goroutine at a time. It
	// must not wait for another payload, and must bound the memory of the unfinished ones.
	OpenPayload func(id uint64, sizeBytes int) (Incoming, error)
	// HandleMessage must not retain message.
	HandleMessage func(message []byte) error
}

// Link is one end of a pool of connections.
type Link struct {
	options  Options
	handlers Handlers
	dialer   *dialer // nil at the acceptor
	epoch    time.Time

	joins        chan *connection
	countChanges wakeup.Signal
	done         chan struct{} // closed when the link ends
	outbox       outbox
	sender       sender
	receiver     receiver

	receivedBytes atomic.Int64

	mutex sync.Mutex
	// blockConnections carry blocks, in the order in which they joined. The first sendCount of them take new ones.
	blockConnections []*connection
	sendCount        int
	connectionCount  int
	meter            pathMeter
}

func newLink(options Options) *Link {
	if options.Site == nil {
		options.Site = new(flowcontrol.Site)
	}
	return &Link{
		options: options, epoch: time.Now(), sendCount: 1,
		joins: make(chan *connection), countChanges: wakeup.NewSignal(), done: make(chan struct{}),
		outbox:   outbox{wakeups: wakeup.NewSignal()},
		receiver: receiver{assemblies: map[uint64]*assembly{}},
	}
}

// Configure replaces the options of an accepted link, except IsRemote. It precedes Run.
func (l *Link) Configure(options Options) {
	if options.IsRemote = l.options.IsRemote; options.Site == nil {
		options.Site = l.options.Site
	}
	l.options = options
}

// IsRemote returns Options.IsRemote.
func (l *Link) IsRemote() bool { return l.options.IsRemote }

// Run serves the link until it fails or ctx ends, and returns the cause. It closes the connections at once, so
// the peer may lose whatever it has not acknowledged in a message. It is called once.
func (l *Link) Run(ctx context.Context, handlers Handlers) error {
	l.handlers, l.meter.counter.MinCount = handlers, l.options.MinConnectionCount
	_ = l.setSendCount(1) // It applies Options.MinConnectionCount, and starts the dials.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var tasks sync.WaitGroup
	startTask := func(task func(context.Context) error) {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				cancel(err)
			}
		})
	}
	for ctx.Err() == nil {
		select {
		case c := <-l.joins:
			l.startConnection(ctx, c, startTask)
		case <-l.countChanges:
			l.dialConnections(startTask)
		case <-ctx.Done():
		}
	}
	close(l.done)
	tasks.Wait()
	l.sender.dropCurrent()
	l.receiver.abortAssemblies()
	return context.Cause(ctx)
}

func (l *Link) startConnection(ctx context.Context, c *connection, startTask func(func(context.Context) error)) {
	context.AfterFunc(ctx, func() { c.Close() })
	carriesBlocks := c.role != roleMessages || !l.options.IsRemote
	l.mutex.Lock()
	if c.role == roleMessages {
		l.meter.kernelRoundTrip = c.GetTCPState().MinRoundTrip
	}
	if l.connectionCount++; carriesBlocks {
		l.blockConnections = append(l.blockConnections, c)
	}
	l.mutex.Unlock()
	if err := c.configureSocket(l.options); err != nil {
		startTask(func(context.Context) error { return fmt.Errorf("set socket options: %w", err) })
		return
	}
	startTask(func(ctx context.Context) error { return l.readFrames(ctx, c) })
	if c.role == roleMessages {
		startTask(func(ctx context.Context) error { return l.writeMessages(ctx, c) })
	}
	if carriesBlocks && l.handlers.NextPayload != nil {
		startTask(func(ctx context.Context) error { return l.writeBlocks(ctx, c) })
	}
}

// GetReceivedBytes returns the payload bytes that have arrived, those of unfinished payloads included.
func (l *Link) GetReceivedBytes() int64 { return l.receivedBytes.Load() }

// CountConnections returns the number of open connections.
func (l *Link) CountConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connectionCount
}

// CountSendingConnections returns the number of connections over which this end spreads its blocks.
func (l *Link) CountSendingConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.listSendingConnections())
}

// HasUnsentBytes reports whether every sending connection holds bytes that it has not sent yet.
func (l *Link) HasUnsentBytes() bool {
	l.mutex.Lock()
	sending := l.listSendingConnections()
	l.mutex.Unlock()
	return !slices.ContainsFunc(sending, func(c *connection) bool { return c.GetTCPState().UnsentBytes == 0 })
}

// listSendingConnections requires l.mutex. The elements of its result never change.
func (l *Link) listSendingConnections() []*connection {
	return l.blockConnections[:min(l.sendCount, len(l.blockConnections))]
}

// DialFunc opens one connection to the peer's Acceptor, on which nothing has been read.
type DialFunc func(ctx context.Context) (*transport.Conn, error)
