package tracker

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/dashboard"
	"rackswarm/internal/service/eventlog"
	"rackswarm/internal/service/monitoring"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

// ServiceConfig describes a tracker process.
type ServiceConfig struct {
	ListenAddress    string
	DashboardAddress string // empty disables the dashboard
	MetricsAddress   string // empty disables the monitoring endpoints
	DataDirectory    string
	FleetName        string // as in record.Ledger.PinFleet
	Credentials      *credentials.Credentials
	SiteLinks        []topology.SiteLink
	Webhook          *eventlog.Webhook // may be nil
	OnNodeCount      func(int)         // as in Config
	Logger           *slog.Logger
}

// RunService runs a tracker with its listeners until ctx is cancelled.
func RunService(ctx context.Context, config ServiceConfig) error {
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	ledgerDirectory := filepath.Join(config.DataDirectory, "records")
	ledger, err := record.OpenLedger(ledgerDirectory, config.Credentials)
	if err != nil {
		return err
	}
	if err := ledger.PinFleet(config.FleetName); err != nil {
		return err
	}
	identities, err := durable.ReadPathIdentities(lock.Path(), ledgerDirectory)
	if err != nil {
		return err
	}
	listener, err := transport.Listen(ctx, config.ListenAddress, transport.Options{})
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()

	var dashboardListener net.Listener
	var dashboardURL string
	if config.DashboardAddress != "" {
		if dashboardListener, err = dashboard.Listen(ctx, config.DashboardAddress, listener.Addr(), config.DataDirectory, config.Logger); err != nil {
			return fmt.Errorf("--dashboard-listen: %w", err)
		}
		defer dashboardListener.Close()
		dashboardURL = "http://" + dashboardListener.Addr().String() + "/"
	}
	tracker, err := New(Config{
		StateDirectory: config.DataDirectory, Credentials: config.Credentials, Ledger: ledger,
		DashboardURL: dashboardURL, SiteLinks: config.SiteLinks, Webhook: config.Webhook, OnNodeCount: config.OnNodeCount, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	monitor, err := monitoring.Listen(ctx, monitoring.Config{
		Address: config.MetricsAddress, Collectors: tracker.ListCollectors(), Credentials: config.Credentials,
		CheckReadiness: tracker.checkHealth, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	server := transport.NewServer(config.Credentials, config.Logger)
	tracker.Register(server)

	stopRequests := ctx.Done()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return tracker.Run(ctx) })
	group.Go(func() error { tracker.runFormationProbes(ctx); return nil })
	group.Go(func() error { return watchDirectory(ctx, identities) })
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return monitor.Run(ctx) })
	if dashboardListener != nil {
		group.Go(func() error { return monitoring.ServeHTTP(ctx, dashboardListener, dashboard.NewHandler(tracker)) })
	}
	config.Logger.Info("tracker started", "address", listener.Addr().String(), "dashboard_url", dashboardURL)
	monitoring.NotifyStarted(config.Logger)
	select {
	case <-stopRequests:
		tracker.group.HandOver(ctx)
		cancel()
	case <-ctx.Done():
	}
	return group.Wait()
}

// watchDirectory fails once the data directory is lost. The process has voted on the strength
// of that directory, so only a new one may continue.
func watchDirectory(ctx context.Context, identities durable.PathIdentities) error {
	for wakeup.Sleep(ctx, saveInterval) {
		if err := identities.CheckUnchanged(); err != nil {
			return err
		}
	}
	return nil
}

// lockDirectory creates directory and takes the lock that agents and origins also take.
func lockDirectory(directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("data directory %s is in use by another process", directory)
	}
	return lock, nil
}
