package cli

import (
	"context"
	"os"
	"runtime"
	"strings"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/tracker"
)

// trackerThreadCount is a tracker's default GOMAXPROCS. Its work is small, and
// with more threads it spends most of its CPU on waking them (journal/tracker.md).
const trackerThreadCount = 2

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
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), trackerThreadCount))
	}
	return tracker.RunService(ctx, config)
}
