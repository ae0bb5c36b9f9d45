package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/tracker"
)

// A tracker's default GOMAXPROCS grows with the fleet, for its bursts of handshakes. In a small
// fleet, it would spend most of its CPU on waking further threads (journal/tracker.md).
const (
	minTrackerThreadCount = 2
	nodesPerTrackerThread = 2000
)

// trackerGCPercent is a tracker's default GOGC. Each collection scans the stacks of all sessions (journal/tracker-scale.md).
const trackerGCPercent = 200

type trackerCommand struct {
	dataDirectoryFlags
	credentialsFlags
	fleetFlags
	metricsFlags
	webhookFlags

	Listen          string   `default:"0.0.0.0:7070" help:"Address for nodes and operator commands." placeholder:"HOST:PORT"`
	SiteLink        []string `help:"Direct link between two sites. Repeatable. Without any, every pair of sites is linked." placeholder:"A:B"`
	DashboardListen string   `default:"auto" help:"Address of the read-only web dashboard, which has no authentication; 'off' disables it. 'auto' is 127.0.0.1:7090 or, with another port in --listen, a free loopback port that stays the same across restarts." placeholder:"HOST:PORT"`
}

func (c *trackerCommand) Run(ctx context.Context, environment *environment) error {
	config := tracker.ServiceConfig{
		ListenAddress: c.Listen, MetricsAddress: c.MetricsListen, DataDirectory: c.DataDir, FleetName: string(c.Fleet), Logger: environment.logger,
	}
	if !strings.EqualFold(c.DashboardListen, "off") {
		config.DashboardAddress = strings.ToLower(c.DashboardListen)
	}
	for _, text := range c.SiteLink {
		link, err := topology.ParseSiteLink(text)
		if err != nil {
			return exitError{err, exitUsage}
		}
		config.SiteLinks = append(config.SiteLinks, link)
	}
	var err error
	if config.Webhook, err = c.loadWebhook(); err != nil {
		return exitError{err, exitUsage}
	}
	if config.Credentials, err = c.loadNodeCredentials(); err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		maxThreadCount := runtime.GOMAXPROCS(0)
		config.OnNodeCount = func(nodeCount int) {
			runtime.GOMAXPROCS(min(maxThreadCount, minTrackerThreadCount+nodeCount/nodesPerTrackerThread))
		}
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(trackerGCPercent)
	}
	return tracker.RunService(ctx, config)
}
