package exchange

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/transport"
)

const (
	testTimeout = 30 * time.Second
	testContent = swarm.ContentID(7)
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitUntil(tb testing.TB, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, testTimeout, 2*time.Millisecond)
}

func receiveValue[T any](tb testing.TB, values <-chan T) (value T) {
	tb.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		tb.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

// actionsInjected makes a scriptedNode return actions.
type actionsInjected struct {
	swarm.TimerFired

	actions []swarm.Action
}

// scriptedNode records its events and performs the actions that a test injects.
type scriptedNode struct {
	fetches       chan swarm.FetchFinished
	control       chan swarm.Event // MessageReceived and PeerDisconnected
	receivedBytes atomic.Int64
	deadline      time.Time
	held          map[pieceKey]bool
	hasBase       atomic.Bool
}

func (n *scriptedNode) HandleEvent(_ time.Time, event swarm.Event) []swarm.Action {
	switch event := event.(type) {
	case actionsInjected:
		return event.actions
	case swarm.ContentAdded:
		for index := range event.PieceCount {
			n.setHeld(event.Content, event.Held.Test(uint(index)), index)
		}
	case swarm.PiecesAcquired:
		n.setHeld(event.Content, true, event.Pieces...)
	case swarm.PiecesLost:
		n.setHeld(event.Content, false, event.Pieces...)
	case swarm.BaseChanged:
		n.hasBase.Store(event.BaseRank > 0)
	case swarm.FetchFinished:
		if event.Outcome == swarm.OutcomeStored {
			n.setHeld(event.Content, true, event.Piece)
		}
		n.fetches <- event
	case swarm.MessageReceived, swarm.PeerDisconnected:
		n.control <- event
	case swarm.BytesReceived:
		n.receivedBytes.Add(int64(event.ByteCount))
	case swarm.TimerFired:
		n.deadline = time.Time{}
	}
	return nil
}

func (n *scriptedNode) setHeld(id swarm.ContentID, isHeld bool, pieces ...int) {
	if n.held == nil {
		n.held = map[pieceKey]bool{}
	}
	for _, index := range pieces {
		n.held[pieceKey{id, index}] = isHeld
	}
}

func (n *scriptedNode) HasPiece(id swarm.ContentID, index int) bool {
	return n.held[pieceKey{id, index}]
}

func (n *scriptedNode) NextDeadline() time.Time               { return n.deadline }
func (*scriptedNode) ListYieldingLinks() []swarm.YieldingLink { return nil }
func (*scriptedNode) IsScheduler() bool                       { return false }
func (*scriptedNode) GetRackFraction(swarm.ContentID) float64 { return -1 }

func (*scriptedNode) GetActivity(time.Time) timeuse.Activity { return timeuse.Idle }

func (*scriptedNode) ExplainStall(time.Time, swarm.ContentID) string { return "" }

// memoryContent verifies writes against pieces, which it also serves.
type memoryContent struct {
	pieces      [][]byte
	readCount   atomic.Int64
	writeCount  atomic.Int64
	beforeRead  func(index int) error
	beforeWrite func(index int) error
}

func (c *memoryContent) GetPieceCount() int         { return len(c.pieces) }
func (c *memoryContent) GetPieceSize(index int) int { return len(c.pieces[index]) }

func (c *memoryContent) ReadPiece(index int, _ []byte) ([]byte, error) {
	c.readCount.Add(1)
	if c.beforeRead != nil {
		return c.pieces[index], c.beforeRead(index)
	}
	return c.pieces[index], nil
}

func (c *memoryContent) WritePiece(index int, data []byte) error {
	if !bytes.Equal(data, c.pieces[index]) {
		return manifest.ErrHashMismatch
	}
	c.writeCount.Add(1)
	if c.beforeWrite != nil {
		return c.beforeWrite(index)
	}
	return nil
}

// generatePieces returns pieces whose bytes are ANDed with mask: 0xff is incompressible.
func generatePieces(count, sizeBytes int, mask byte) [][]byte {
	source := rand.NewChaCha8([32]byte{})
	pieces := make([][]byte, count)
	for index := range pieces {
		pieces[index] = make([]byte, sizeBytes)
		_, _ = source.Read(pieces[index])
		for offset := range pieces[index] {
			pieces[index][offset] &= mask
		}
	}
	return pieces
}

// testFleet is a set of nodes and mock peers on loopback.
type testFleet struct {
	tb        testing.TB
	authority *credentialstest.Fleet
	dialer    *transport.Dialer // of mock peers
	limits    connectionLimits
	members   []topology.Member
	exchanges []*Exchange
}

func newTestFleet(tb testing.TB) *testFleet {
	tb.Helper()
	authority, limits := credentialstest.NewFleet(tb), defaultLimits
	limits.stallTimeout, limits.redialDelay, limits.idleTimeout, limits.maintenanceInterval = testTimeout, 10*time.Millisecond, time.Hour, time.Hour
	return &testFleet{tb: tb, authority: authority, dialer: transport.NewDialer(authority.Node, transport.Options{}), limits: limits}
}

// addMember opens a listener for name, replacing an earlier member of that name.
func (f *testFleet) addMember(name, rack string) (topology.Member, net.Listener) {
	listener, err := transport.Listen(f.tb.Context(), "127.0.0.1:0", transport.Options{})
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { listener.Close() })
	member := topology.Member{Location: topology.Location{Site: "ams", Rack: rack}, Name: name, Address: listener.Addr().String()}
	members := []topology.Member{member}
	for _, other := range f.members {
		if other.Name != name {
			members = append(members, other)
		}
	}
	f.members = members
	for _, exchange := range f.exchanges {
		exchange.SetFleet(topology.NewFleet(members, nil))
	}
	return member, listener
}

// startTasks runs tasks until the test ends or the returned function is called.
func (f *testFleet) startTasks(tasks ...func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() {
			if err := task(ctx); err != nil {
				f.tb.Errorf("task failed: %v", err)
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	f.tb.Cleanup(stop)
	return stop
}

func (f *testFleet) buildConfig(member topology.Member) Config {
	return Config{
		Self:   member,
		Dialer: transport.NewDialer(f.authority.Node, transport.Options{}),
		Logger: discardLogger,
	}
}

func (f *testFleet) runExchange(exchange *Exchange, listener net.Listener) (stop func()) {
	server := transport.NewServer(f.authority.Node, exchange.config.Logger)
	exchange.Register(server)
	exchange.SetFleet(topology.NewFleet(f.members, nil))
	f.exchanges = append(f.exchanges, exchange)
	return f.startTasks(exchange.Run, func(ctx context.Context) error { return server.Serve(ctx, listener) })
}

// testNode is an Exchange around a scriptedNode.
type testNode struct {
	*Exchange
	*scriptedNode

	tb      testing.TB
	sockets *filteringListener
	stop    func()
}

func (f *testFleet) startNode(name string, options ...func(*Config)) *testNode {
	member, listener := f.addMember(name, "r1")
	config := f.buildConfig(member)
	for _, option := range options {
		option(&config)
	}
	script := &scriptedNode{fetches: make(chan swarm.FetchFinished, 1<<12), control: make(chan swarm.Event, 1<<14)}
	node := &testNode{Exchange: newExchange(config, script), scriptedNode: script, tb: f.tb, sockets: &filteringListener{Listener: listener}}
	node.limits = f.limits
	node.stop = f.runExchange(node.Exchange, node.sockets)
	return node
}

func (n *testNode) injectActions(actions ...swarm.Action) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dispatchEvent(actionsInjected{actions: actions})
}

// shareContent adds pieces as testContent, holding all of them or none.
func (n *testNode) shareContent(pieces [][]byte, isHeld bool) *memoryContent {
	content := &memoryContent{pieces: pieces}
	held := bitset.New(uint(len(pieces)))
	if isHeld {
		held.SetAll()
	}
	n.AddContent(testContent, content, held, !isHeld)
	return content
}

func buildFetch(peer string, piece int, isCrossRack bool) swarm.FetchPiece {
	return swarm.FetchPiece{Transfer: swarm.Transfer{Peer: peer, Content: testContent, Piece: piece}, IsCrossRack: isCrossRack}
}

func (n *testNode) fetchPiece(peer string, piece int, isCrossRack bool) swarm.FetchFinished {
	n.tb.Helper()
	n.injectActions(buildFetch(peer, piece, isCrossRack))
	return receiveValue(n.tb, n.fetches)
}

// requireQuotasFree waits until no upload holds a slot.
func (n *testNode) requireQuotasFree() {
	n.tb.Helper()
	waitUntil(n.tb, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.inRackUploads == uploadQuota{maxBytes: maxInRackUploadBytes} && n.crossRackUploads == uploadQuota{maxBytes: maxCrossRackUploadBytes}
	})
}
