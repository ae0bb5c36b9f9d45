package rendezvous

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/rendezvous/rendezvouspb"
	"rackswarm/internal/service/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startTracker(t *testing.T, fleet *credentialstest.Fleet) (address string) {
	t.Helper()
	server := transport.NewServer(fleet.Node, slog.New(slog.DiscardHandler))
	Register(server)
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0", transport.Options{})
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return listener.Addr().String()
}

type testPull struct {
	self  topology.Member
	peers atomic.Pointer[[]topology.Member]
	stop  context.CancelFunc
}

func startPull(t *testing.T, trusted *credentials.Credentials, digestByte byte, site string, trackers ...string) *testPull {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	pull := &testPull{self: topology.Member{Name: trusted.GetIdentity().NewPullName(), Location: topology.Location{Site: site, Rack: "r1"}, Address: ":7"}, stop: cancel}
	config := Config{
		Dialer: transport.NewDialer(trusted, transport.Options{}), Trackers: trackers, ManifestDigest: manifest.Digest{digestByte}, Self: pull.self,
		OnChange: func(peers []topology.Member) { pull.peers.Store(&peers) },
	}
	pull.self.Address = "127.0.0.1:7"
	var watching sync.WaitGroup
	watching.Go(func() { WatchPeers(ctx, config) })
	t.Cleanup(watching.Wait)
	return pull
}

func (p *testPull) waitForPeers(t *testing.T, expected ...topology.Member) {
	t.Helper()
	require.Eventually(t, func() bool { return p.peers.Load() != nil && slices.Equal(*p.peers.Load(), expected) }, time.Minute, time.Millisecond)
}

func TestPullsOfOneReleaseAndSiteFindEachOtherUntilOneLeaves(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	downloader, trackers := fleet.Issue(t, credentials.Identity{Role: credentials.RoleDownloader, Name: "ci"}), []string{startTracker(t, fleet), startTracker(t, fleet)}
	startPull(t, downloader, 2, "ams", trackers...).waitForPeers(t)
	startPull(t, downloader, 1, "fra", trackers...).waitForPeers(t)
	first := startPull(t, downloader, 1, "ams", trackers...)
	first.waitForPeers(t)
	second := startPull(t, fleet.Operator, 1, "ams", trackers[1])
	first.waitForPeers(t, second.self)
	second.waitForPeers(t, first.self)
	first.stop()
	second.waitForPeers(t)
}

func TestOnlyAPullWithItsOwnNameIsListed(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	address := startTracker(t, fleet)
	downloader, viewer := fleet.Issue(t, credentials.Identity{Role: credentials.RoleDownloader, Name: "ci"}), fleet.Issue(t, credentials.Identity{Role: credentials.RoleViewer, Name: "wall"})
	for name, trusted := range map[string]*credentials.Credentials{
		"agent-1": downloader, fleet.Operator.GetIdentity().NewPullName(): downloader,
		viewer.GetIdentity().NewPullName(): viewer, fleet.Node.GetIdentity().NewPullName(): fleet.Node,
	} {
		conn, err := transport.NewDialer(trusted, transport.Options{}).DialStream(t.Context(), address, protocol)
		require.NoError(t, err)
		_ = conn.WriteMessage(&rendezvouspb.Join{Site: "ams", Peer: &rendezvouspb.Peer{Name: name, Address: "127.0.0.1:7"}}) // The server may have closed the connection.
		require.Error(t, conn.ReadMessage(new(rendezvouspb.Update), maxUpdateSize), name)
		require.NoError(t, conn.Close())
	}
}
