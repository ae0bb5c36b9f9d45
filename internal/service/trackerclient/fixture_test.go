package trackerclient

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/tracker"
	"rackswarm/internal/service/transport"
	"rackswarm/test/e2e"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var discardLogger = slog.New(slog.DiscardHandler)

// fixture runs real trackers and sessions in this process, on loopback.
type fixture struct {
	ledgers sync.Map // of the trackers, by address
	*credentialstest.Fleet

	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	return &fixture{Fleet: credentialstest.NewFleet(t), t: t}
}

// startService runs service until the returned function is called or the test ends.
func (f *fixture) startService(service func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(f.t, service(ctx)) })
	stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// startTracker starts a tracker with an empty disk.
func (f *fixture) startTracker(address string, links ...topology.SiteLink) (stop func()) {
	directory := f.t.TempDir()
	ledger, err := record.OpenLedger(filepath.Join(directory, "records"), f.Node)
	require.NoError(f.t, err)
	started, err := tracker.New(tracker.Config{StateDirectory: directory, Credentials: f.Node, Ledger: ledger, SiteLinks: links, Logger: discardLogger})
	require.NoError(f.t, err)
	listener, err := transport.Listen(f.t.Context(), address, transport.Options{})
	require.NoError(f.t, err)
	server := transport.NewServer(f.Node, discardLogger)
	started.Register(server)
	f.ledgers.Store(address, ledger)
	return f.startService(func(ctx context.Context) error {
		var workers errgroup.Group
		workers.Go(func() error { return started.Run(ctx) })
		workers.Go(func() error { return server.Serve(ctx, listener) })
		return workers.Wait()
	})
}

type testNode struct {
	*Session

	stop   func()
	report atomic.Pointer[fleetstatus.Report]
	fleet  atomic.Pointer[topology.Fleet]
}

func (f *fixture) startNode(name, directory string, addresses ...string) *testNode {
	ledger, err := record.OpenLedger(directory, f.Node)
	require.NoError(f.t, err)
	node := &testNode{}
	node.report.Store(&fleetstatus.Report{IsReady: true, Channels: []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}})
	node.fleet.Store(topology.NewFleet(nil, nil))
	self := topology.Member{
		Location: topology.Location{Site: "ams", Rack: "r1"}, Name: name, Address: net.JoinHostPort("0.0.0.0", "7071"), IsOrigin: name == "origin",
	}
	node.Session, err = NewSession(Config{
		Addresses: addresses, Dialer: transport.NewDialer(f.Node, transport.Options{}), Self: self, Ledger: ledger, StateDirectory: directory,
		GetStatus: func() fleetstatus.Report { return *node.report.Load() }, OnFleet: node.fleet.Store, Logger: discardLogger,
		SelectAddress: func(local net.Addr) string { return net.JoinHostPort(local.(*net.TCPAddr).IP.String(), "7071") },
	})
	require.NoError(f.t, err)
	node.stop = f.startService(node.Run)
	return node
}

func (f *fixture) waitForMemberCount(node *testNode, expected int) {
	e2e.WaitUntil(f.t, "the node has the expected peers", func() bool { return len(node.fleet.Load().ListMembers()) == expected })
}

func (f *fixture) waitForCatchUp(node *testNode) {
	select {
	case <-node.WatchCaughtUp():
	case <-time.After(e2e.DefaultTimeout):
		f.t.Fatal("the node did not catch up")
	}
}

func (f *fixture) newClient(addresses ...string) *Client {
	dialer := transport.NewDialer(f.Operator, transport.Options{})
	f.t.Cleanup(dialer.Close)
	return NewClient(addresses, dialer)
}

func (f *fixture) signRecord(sequence uint64, name string) *record.Record {
	signed, err := record.Sign(f.Operator, record.State{
		Position: record.Position{Sequence: sequence}, Action: record.ActionPublish,
		Channels: map[string]record.Channel{record.DefaultChannel: {Active: &record.Release{Name: name, ManifestSize: 1, SizeBytes: 1000}}},
	})
	require.NoError(f.t, err)
	return signed
}

// relayRecord gives the first tracker of client that has been started a record as one that is committed already.
func (f *fixture) relayRecord(client *Client, relayed *record.Record) error {
	for _, address := range client.addresses {
		if ledger, isStarted := f.ledgers.Load(address); isStarted {
			_, err := ledger.(*record.Ledger).Accept(relayed.Envelope)
			return err
		}
	}
	return errNoAnswer
}

func (f *fixture) waitForStatus(client *Client, condition func(*fleetstatus.Fleet) bool) {
	ctx, cancel := context.WithTimeout(f.t.Context(), e2e.DefaultTimeout)
	defer cancel()
	require.NoError(f.t, client.WatchSnapshots(ctx, WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		return condition(snapshot.DescribeFleet(record.DefaultChannel, time.Now())), nil
	}))
}
