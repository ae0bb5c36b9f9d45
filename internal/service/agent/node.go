// Package agent runs the two roles that hold releases: the agent, which
// downloads, serves and activates them, and the origin, which accepts uploads
// and never activates (see package origin).
//
// An agent is a reconciler from the newest signed record to local state. The
// record arrives from a tracker or by gossip. The reconciler asks a replica.Set
// for each release that the record names in a subscribed channel, and for each
// release that the server runs. Each channel's activator then decides from that plan.
//
// # Invariants
//
//   - An agent activates only after it has caught up, and never activates an upload.
//   - A node that makes no progress reports a reason.
//
// # Concurrency
//
// The reconciler's goroutine owns the replicas. Other goroutines wake it
// through a signal, and read its decisions from an immutable plan. Run returns
// after every goroutine has exited.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/advertise"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/monitoring"
	"rackswarm/internal/service/origin"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/survey"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/diskprobe"
	"rackswarm/internal/support/timerslack"
)

const (
	ledgerDirectoryName = "records"
	// maxAgentLedgerSize bounds the memory and the disk space of an agent's older records; see record.Ledger.LimitSize.
	maxAgentLedgerSize = 1 << 20
)

// role is what distinguishes an agent from an origin.
type role interface {
	// run starts once the persisted membership is loaded, and returns nil when ctx ends.
	run(ctx context.Context) error
	// fillReport adds the record position and the releases. It must not wait for the disk.
	fillReport(report *fleetstatus.Report)
	countDamagedPieces() int64
	openBase(digest manifest.Digest) (deltacoder.Base, error)
	hasRelease(digest manifest.Digest) bool
}

// node holds the components of one agent or origin.
type node struct {
	config Config
	store  *storage.Store
	ledger *record.Ledger
	dialer *transport.Dialer
	// peerDialer also reaches the nodes that admit no inbound connection, through dialBack.
	peerDialer    *transport.Dialer
	dialBack      *transport.DialBack
	server        *transport.Server
	routes        *http.ServeMux
	exchange      *exchange.Exchange
	deltas        *delta.Service
	peers         *peerDirectory
	session       *trackerclient.Session
	gossip        *gossip
	group         *trackergroup.Group
	confirmations *confirmer
	advertiser    *advertise.Advertiser
	survey        *survey.Service
	disk          *diskprobe.Probe
	role          role
	// getAssignment is session.GetAssignment, unless a test replaces the controller.
	getAssignment func(channel string) (assignment rollout.Assignment, isCurrent bool)
	// awaitsGrant is set while a channel has a release that this server cannot activate without a tracker.
	awaitsGrant atomic.Bool
	// confirmer is confirmations, unless a test replaces it.
	confirmer ledgerConfirmer
	shutdown  <-chan struct{} // closed by a request to stop, but not by the failure of a component

	stateTimer fleetstatus.StateTimer
}

// Run runs a node until ctx ends, and returns nil after a clean shutdown.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.Credentials.BindNodeName(config.Self.Name); err != nil {
		return err
	}
	if err := timerslack.Raise(); err != nil {
		config.Logger.Debug("timer slack is unchanged, which costs CPU time", "error", err)
	}
	store, err := storage.Open(config.DataDirectory, storage.Options{Logger: config.Logger, ReserveBytes: config.ReserveBytes, MinReservePercent: config.MinReservePercent, SharingThreshold: config.SharingThreshold, OnDeletion: config.logDeletion})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	listener, err := transport.Listen(ctx, config.ListenAddress, transport.Options{DSCP: config.DSCP})
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	config.Self.Address = cmp.Or(config.Self.Address, listener.Addr().String())

	n := &node{config: config, store: store, shutdown: ctx.Done()}
	defer func() {
		if n.group != nil {
			n.group.Close()
		}
	}()
	if err := n.createComponents(); err != nil {
		return err
	}
	defer n.dialer.Close()
	defer n.peerDialer.Close()
	return n.runComponents(ctx, listener)
}

func (c Config) logDeletion(deletion retention.Deletion) {
	c.Logger.Info("release deleted", "release_id", deletion.ID.String(), "freed_bytes", deletion.FreedBytes, "reason", deletion.Reason)
}

// buildReplicaConfig returns what the replicas of both roles share.
func (n *node) buildReplicaConfig() replica.Config {
	caughtUp := n.gossip.recordConfirmed
	if n.config.Self.IsOrigin { // It activates nothing, and answers a dry run before the first record.
		caughtUp = n.gossip.caughtUp
	}
	return replica.Config{
		StateDirectory: n.store.GetStateDirectory(), Ledger: n.ledger, Exchange: n.exchange, Deltas: n.deltas, CaughtUp: caughtUp,
		OnChange: n.session.NotifyStatusChanged, Logger: n.config.Logger, RetainedReleaseCount: n.config.RetainedReleaseCount,
		Dialer: n.peerDialer, ListPeers: func() []topology.Member { return slices.Concat(n.peers.listPeers()) }, HasUnusableDisk: n.hasUnusableDisk,
	}
}

// createComponents creates the components that both roles have, and then the role.
func (n *node) createComponents() (err error) {
	config := n.config
	if n.ledger, err = openLedger(n.store.GetStateDirectory(), config.Credentials); err != nil {
		return err
	}
	if err := n.ledger.PinFleet(config.FleetName); err != nil {
		return err
	}
	n.dialer = transport.NewDialer(config.Credentials, transport.Options{DSCP: config.DSCP})
	n.server, n.routes = transport.NewServer(config.Credentials, config.Logger), http.NewServeMux()
	n.server.HandleHTTP(n.routes)
	n.dialBack = transport.NewDialBack(n.dialer, n.server, func(address, token string) {
		n.session.RequestDial(n.peers.getFleet(), address, token)
		n.group.RequestDial(address, token)
	})
	n.dialBack.FindRemoteSite = func(address string) string { return n.peers.getFleet().FindRemoteSite(config.Self.Site, address) }
	n.peerDialer = n.dialBack.NewDialer()
	n.exchange = exchange.New(exchange.Config{
		Self: config.Self, Dialer: n.peerDialer, Logger: config.Logger, IsCompressionDisabled: config.IsCompressionDisabled,
	})
	n.exchange.Register(n.server)
	replica.AllowDownloaders(n.server, n.routes)
	n.deltas = delta.New(delta.Config{
		StateDirectory: n.store.GetStateDirectory(), Exchange: n.exchange, Logger: config.Logger,
		OpenBase:   func(digest manifest.Digest) (deltacoder.Base, error) { return n.role.openBase(digest) },
		HasRelease: func(digest manifest.Digest) bool { return n.role.hasRelease(digest) },
	})
	n.survey = survey.New(survey.Config{
		Self: config.Self, StateDirectory: n.store.GetStateDirectory(), Dialer: n.peerDialer, TrustsLabels: config.TrustsLabels, Logger: config.Logger,
		GetFleet: func() *topology.Fleet { return n.peers.getFleet() }, IsPaused: n.isPaused,
		OnPlacement: func(placement topology.Placement) { n.session.SetMeasured(placement) },
	})
	n.survey.Register(n.server, n.routes)
	config.Self.Measured = n.survey.GetPlacement()
	n.peers = newPeerDirectory(config.Self, func(fleet *topology.Fleet) {
		n.exchange.SetFleet(fleet)
		n.advertiser.NotifyFleetChanged()
		n.survey.NotifyFleetChanged()
	})
	n.advertiser = advertise.New(advertise.Config{
		Self: config.Self, Dialer: n.dialer, GetFleet: n.peers.getFleet, Logger: config.Logger,
		GetDownloadedBytes: func() int64 { return n.exchange.GetStatistics().DownloadedBytes },
		OnChange:           func() { n.session.SetAddress(n.advertiser.GetAddress()) },
	})
	n.advertiser.Register(n.server)
	n.session, err = trackerclient.NewSession(trackerclient.Config{
		Addresses: config.TrackerAddresses, Dialer: n.dialer, Self: config.Self, SelectAddress: n.advertiser.SelectAddress, Ledger: n.ledger,
		StateDirectory: n.store.GetStateDirectory(), GetStatus: n.getReport, OnFleet: n.peers.setFleet, Logger: config.Logger,
		ExpireAfter: config.ExpireAfter, Shutdown: n.shutdown, OnAssignments: n.applyAssignments, OnDialRequest: n.dialBack.QueueRequest,
		HasLog: func() bool { return n.group.GetView().HasLog }, ListRelays: n.listTrackerRelays,
	})
	if err != nil {
		return err
	}

	n.getAssignment = n.session.GetAssignment

	if n.ledger.AllowUnstored(); !config.Self.IsOrigin {
		n.ledger.LimitSize(maxAgentLedgerSize)
	}
	n.gossip = newGossip(n.ledger, n.session, n.peers, config.Logger)
	n.gossip.listUnlistedPeers = n.exchange.ListUnlistedPeers
	n.gossip.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
		response := new(agentpb.GossipResponse)
		return response, n.dialer.Call(ctx, address, GossipPath, request, response, maxGossipResponseSize)
	}
	n.routes.Handle("POST "+GossipPath, transport.NewHandler(maxGossipRequestSize, n.gossip.handleRequest))
	if err := n.joinGroup(); err != nil {
		return err
	}

	// Releases and pieces may be on other file systems than the state.
	n.disk = diskprobe.New(n.session.NotifyStatusChanged,
		n.store.GetStateDirectory(), filepath.Dir(n.store.GetReleasePath(manifest.Digest{})), origin.GetPiecesDirectory(config.DataDirectory))
	if config.Self.IsOrigin {
		n.role = newOriginRole(n)
		return nil
	}
	n.role, err = newAgentRole(n)
	return err
}

func (n *node) isPaused() bool {
	newest := n.ledger.GetNewest()
	return newest != nil && newest.State.Limits.IsPaused
}

func (n *node) applyAssignments() {
	if agent, isAgent := n.role.(*agentRole); isAgent {
		agent.onChange()
	}
}

func (n *node) runComponents(ctx context.Context, listener net.Listener) error {
	config := n.config
	group, ctx := errgroup.WithContext(ctx)
	endpoints, err := monitoring.Listen(ctx, monitoring.Config{
		Address: config.MetricsAddress, Collectors: []prometheus.Collector{nodeMetrics{n}},
		CheckReadiness: n.checkReadiness, CheckRelease: n.checkReleaseReadiness, Credentials: config.Credentials, Logger: config.Logger,
	})
	if err != nil {
		return err
	}

	// The components of a voter run until it has handed over.
	voterContext, stopVoter := context.WithCancel(context.WithoutCancel(ctx))
	defer stopVoter()
	group.Go(func() error { return n.server.Serve(voterContext, listener) })
	for _, run := range []func(context.Context) error{n.exchange.Run, n.session.Run, endpoints.Run} {
		group.Go(func() error { return run(ctx) })
	}
	<-n.peers.loaded
	group.Go(func() error { return n.role.run(ctx) })
	group.Go(func() error { return n.store.Scrub(ctx, config.ScrubBytesPerSecond) })
	for _, run := range []func(context.Context){n.advertiser.Run, n.survey.Run, n.deltas.Run, n.disk.Run, n.gossip.catchUp, n.gossip.run, n.runConfirmations} {
		group.Go(func() error { run(ctx); return nil })
	}
	for _, run := range []func(context.Context){n.dialBack.Run, n.group.Run} {
		group.Go(func() error { run(voterContext); return nil })
	}
	config.Logger.Info("node started", "node_name", config.Self.Name, "location", config.Self.String(),
		"is_origin", config.Self.IsOrigin, "listen_address", listener.Addr().String())
	monitoring.NotifyStarted(config.Logger)
	<-ctx.Done()
	config.Logger.Info("node stopping", "cause", context.Cause(ctx))
	n.group.HandOver(ctx)
	stopVoter()
	return group.Wait()
}

func (n *node) checkReadiness() error {
	if !n.gossip.isCaughtUp() {
		return errors.New(n.gossip.explainCatchUp())
	}
	if role, isOrigin := n.role.(originRole); isOrigin {
		return cmp.Or(errors.Join(role.origin.CheckHealth(), n.disk.GetWriteError()), role.origin.CheckBacklog())
	}
	return nil
}

func openLedger(stateDirectory string, trusted *credentials.Credentials) (*record.Ledger, error) {
	return record.OpenLedger(filepath.Join(stateDirectory, ledgerDirectoryName), trusted)
}
