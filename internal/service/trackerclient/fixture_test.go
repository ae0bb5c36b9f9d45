package trackerclient

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/tracker"
	"rackswarm/internal/service/transport"
	"rackswarm/test/e2e"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var discardLogger = slog.New(slog.DiscardHandler)

// fixture runs real trackers and sessions in this process, on loopback.
type fixture struct {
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
	config := tracker.ServiceConfig{
		ListenAddress: address, DataDirectory: f.t.TempDir(), Credentials: f.Node, SiteLinks: links, Logger: discardLogger,
	}
	return f.startService(func(ctx context.Context) error { return tracker.RunService(ctx, config) })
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

// relayRecord gives the first tracker of client that answers a record as one that is committed already.
func (f *fixture) relayRecord(client *Client, relayed *record.Record) error {
	dialer := transport.NewDialer(f.Node, transport.Options{})
	defer dialer.Close()
	client = NewClient(client.addresses, dialer)
	_, err := raceTrackers(f.t.Context(), client.addresses, e2e.DefaultTimeout, func(ctx context.Context, address string) (bool, error) {
		var status consensuspb.Status
		err := client.call(ctx, address, trackerpb.PathPoll, &consensuspb.PollRequest{Envelope: relayed.Envelope}, &status)
		if err == nil && record.DecodePosition(status.GetPosition()).Compare(relayed.State.Position) < 0 {
			err = errNoAnswer // not stored yet
		}
		return true, err
	})
	return err
}

func (f *fixture) waitForStatus(client *Client, condition func(*fleetstatus.Fleet) bool) {
	ctx, cancel := context.WithTimeout(f.t.Context(), e2e.DefaultTimeout)
	defer cancel()
	require.NoError(f.t, client.WatchSnapshots(ctx, WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		return condition(snapshot.DescribeFleet(record.DefaultChannel, time.Now())), nil
	}))
}
