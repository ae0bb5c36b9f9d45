package survey

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/survey/surveypb"
	"rackswarm/internal/service/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var measured = topology.Placement{Location: topology.Location{Site: "fra", Rack: "r9"}}

// A testFleet is services on loopback addresses with one membership.
type testFleet struct {
	credentials *credentialstest.Fleet
	host        string
	mutex       sync.Mutex
	members     []topology.Member
	placements  chan topology.Placement
}

func newTestFleet(t *testing.T) *testFleet {
	t.Helper()
	return &testFleet{credentials: credentialstest.NewFleet(t), host: "127.0.0.1", placements: make(chan topology.Placement, 16)}
}

func (f *testFleet) getFleet() *topology.Fleet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return topology.NewFleet(f.members, nil)
}

func (f *testFleet) startService(t *testing.T, self topology.Member) *Service {
	t.Helper()
	listener, err := transport.Listen(t.Context(), net.JoinHostPort(f.host, "0"), transport.Options{})
	if err != nil && f.host == "::1" {
		t.Skipf("IPv6 is unavailable: %v", err)
	}
	require.NoError(t, err)
	self.Location, self.Address = topology.Location{Site: "ams", Rack: "r1"}, listener.Addr().String()
	f.mutex.Lock()
	f.members = append(f.members, self)
	f.mutex.Unlock()
	logger, dialer := slog.New(slog.DiscardHandler), transport.NewDialer(f.credentials.Node, transport.Options{})
	service := New(Config{
		Self: self, StateDirectory: t.TempDir(), Dialer: dialer, GetFleet: f.getFleet, IsPaused: func() bool { return false }, Logger: logger,
		OnPlacement: func(placement topology.Placement) { f.placements <- placement },
	})
	server, routes := transport.NewServer(f.credentials.Node, logger), http.NewServeMux()
	server.HandleHTTP(routes)
	service.Register(server, routes)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	t.Cleanup(dialer.Close)
	return service
}

func TestProbeMeasuresAPathWithoutRouters(t *testing.T) {
	f := newTestFleet(t)
	from, to := f.startService(t, topology.Member{Name: "a"}), f.startService(t, topology.Member{Name: "b"})
	var step []locality.Probe
	for _, kind := range []locality.Kind{locality.KindTrain, locality.KindLongTrain, locality.KindHops, locality.KindFlow, locality.KindPing} {
		step = append(step, locality.Probe{From: from.config.Self, To: to.config.Self, Kind: kind})
	}
	results := (&surveyor{Service: to}).runStep(t.Context(), step)
	for index, actual := range results {
		require.Equal(t, locality.OutcomeMeasured, actual.Outcome)
		require.Zero(t, actual.HopCount)
		require.Equal(t, index < 2, actual.BytesPerSecond > 0)
	}
}

func TestAcceptorReportsTheReceivedTTL(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			f := newTestFleet(t)
			f.host = host
			service := f.startService(t, topology.Member{Name: "a"})
			conn, err := service.config.Dialer.DialStream(t.Context(), service.config.Self.Address, probeProtocol)
			require.NoError(t, err)
			defer conn.Close()
			var peerTTLs [2]byte
			_, err = io.ReadFull(conn, peerTTLs[:])
			require.NoError(t, err)
			ownTTLs := readTTLs(conn)
			require.Greater(t, peerTTLs[0], byte(1))
			require.Equal(t, ownTTLs[1], peerTTLs[0])
			require.Equal(t, byte(1), ownTTLs[0], "the end that has sent the SYN must show none")
		})
	}
}

func TestProbeTellsAFailedPathFromAFailedNode(t *testing.T) {
	service := newTestFleet(t).startService(t, topology.Member{Name: "a"})
	state, self := &surveyor{Service: service}, service.config.Self
	unlisted := topology.Member{Name: "unlisted", Address: self.Address}
	actual := state.runStep(t.Context(), []locality.Probe{{From: self, To: unlisted}, {From: unlisted, To: self}})
	require.Equal(t, []locality.Result{{Outcome: locality.OutcomePathFailed}, {Outcome: locality.OutcomeUnreachable}}, actual)
}

func TestPlacementOutlastsARestartWithTheSameLabels(t *testing.T) {
	f := newTestFleet(t)
	service := f.startService(t, topology.Member{Name: "a"})
	config := service.config
	_, err := service.handlePlacement(t.Context(), encodePlacement(config.Self, measured))
	require.NoError(t, err)
	require.Equal(t, measured, <-f.placements)
	require.Equal(t, measured, New(config).GetPlacement())

	config.Self.Rack = "r2"
	require.Zero(t, New(config).GetPlacement())
	require.NoError(t, os.WriteFile(service.getPlacementPath(), []byte("damaged"), 0o600))
	require.Zero(t, New(service.config).GetPlacement())
}

func TestInvalidPlacementIsRefused(t *testing.T) {
	service := newTestFleet(t).startService(t, topology.Member{Name: "a"})
	for name, request := range map[string]*surveypb.Placement{
		"other node":        {Name: "b", Site: "ams", Rack: "r1", MeasuredSite: "fra"},
		"control character": {Name: "a", Site: "ams", Rack: "r1", MeasuredSite: "fra\x1b"},
		"long name":         {Name: "a", Site: "ams", Rack: "r1", MeasuredSite: "fra", MeasuredRack: strings.Repeat("r", 1000)},
	} {
		_, err := service.handlePlacement(t.Context(), request)
		require.True(t, transport.HasStatus(err, http.StatusBadRequest), name)
	}
	require.Zero(t, service.GetPlacement())
}

func TestOriginThatTrustsLabelsRemovesPlacements(t *testing.T) {
	f := newTestFleet(t)
	agent, origin := f.startService(t, topology.Member{Name: "a", Measured: measured}), f.startService(t, topology.Member{Name: "origin", IsOrigin: true})
	agent.placement, origin.config.TrustsLabels = measured, true
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { origin.Run(ctx) })
	require.Zero(t, <-f.placements)
	cancel()
	running.Wait()
}

func TestOnlyTheFirstOriginThatAnswersSurveys(t *testing.T) {
	f := newTestFleet(t)
	first, second := f.startService(t, topology.Member{Name: "b", IsOrigin: true}), f.startService(t, topology.Member{Name: "c", IsOrigin: true})
	f.members = append(f.members, topology.Member{Name: "a", IsOrigin: true, Address: second.config.Self.Address})
	require.False(t, (&surveyor{Service: first}).standBy(t.Context()))
	require.True(t, (&surveyor{Service: second}).standBy(t.Context()))
}
