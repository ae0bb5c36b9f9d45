// Package mockpeer is a misbehaving fleet member for the lab's fault scenarios.
//
// It joins with valid node credentials and speaks the real protocols through the
// real exchange, but stores no pieces. It claims every piece of every release,
// and its Mode decides what happens when a peer asks for one.
package mockpeer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

// Mode is a kind of misbehavior.
type Mode string

// The modes.
const (
	ModeWrongBytes    Mode = "wrong-bytes"    // sends zeros in place of each piece
	ModeStall         Mode = "stall"          // stops in the middle of a piece and keeps the connection open
	ModeFalseHoldings Mode = "false-holdings" // refuses the pieces that it claims
	ModeReplay        Mode = "replay"         // claims no pieces, and gossips superseded records
)

// misbehaviorMessage is logged for each act of misbehavior, so that a scenario can require one.
const misbehaviorMessage = "mock peer misbehaved"

// Config configures a mock peer.
type Config struct {
	Mode                 Mode
	Self                 topology.Member // Address is also the listen address
	Trackers             []string
	CredentialsDirectory string
	DataDirectory        string
	Logger               *slog.Logger
}

type peer struct {
	Config

	ledger   *record.Ledger
	dialer   *transport.Dialer
	exchange *exchange.Exchange
	fleet    atomic.Pointer[topology.Fleet]
}

// Run acts as a fleet member until ctx ends.
func Run(ctx context.Context, config Config) error {
	trusted, err := credentials.Load(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	stateDirectory := filepath.Join(config.DataDirectory, "mock")
	if err := os.MkdirAll(stateDirectory, 0o750); err != nil {
		return err
	}
	mock := &peer{Config: config, dialer: transport.NewDialer(trusted, transport.Options{})}
	defer mock.dialer.Close()
	if mock.ledger, err = record.OpenLedger(filepath.Join(stateDirectory, "records"), trusted); err != nil {
		return err
	}
	mock.exchange = exchange.New(exchange.Config{
		Self: config.Self, Dialer: mock.dialer, Logger: config.Logger, IsCompressionDisabled: true,
	})
	session, err := trackerclient.NewSession(trackerclient.Config{
		Addresses: config.Trackers, Dialer: mock.dialer, Self: config.Self, Ledger: mock.ledger,
		StateDirectory: stateDirectory, Logger: config.Logger,
		GetStatus: func() fleetstatus.Report {
			return fleetstatus.Report{IsReady: true, Channels: []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}}
		},
		OnFleet: func(fleet *topology.Fleet) {
			mock.fleet.Store(fleet)
			mock.exchange.SetFleet(fleet)
		},
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Self.Address)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", config.Self.Address, err)
	}
	server := transport.NewServer(trusted, config.Logger)
	mock.exchange.Register(server)

	group, ctx := errgroup.WithContext(ctx)
	if config.Mode == ModeStall {
		public := listener
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return errors.Join(err, public.Close())
		}
		group.Go(func() error { return mock.runStallingProxy(ctx, public, listener.Addr().String()) })
	}
	if config.Mode == ModeReplay {
		server.HandleHTTP(mock.buildGossipHandler())
		group.Go(func() error { return mock.replayRecords(ctx) })
	} else {
		group.Go(func() error { return mock.claimReleases(ctx) })
	}
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return mock.exchange.Run(ctx) })
	group.Go(func() error { return session.Run(ctx) })
	return group.Wait()
}
