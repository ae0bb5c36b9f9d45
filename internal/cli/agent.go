package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"rackswarm/internal/activation"
	"rackswarm/internal/agent"
	"rackswarm/internal/membership"
	"rackswarm/internal/record"
	"rackswarm/internal/swarm"
	"rackswarm/internal/topology"
	"rackswarm/internal/transport"
)

// peerFlags are common to the agent and the origin.
type peerFlags struct {
	dataDirectoryFlags
	credentialsFlags
	trackerFlags
	metricsFlags

	Listen    string   `default:"0.0.0.0:7071" help:"Address for peers." placeholder:"HOST:PORT"`
	Advertise string   `help:"Address given to peers. Default: the local address of the route to the tracker, with the listen port." placeholder:"HOST:PORT"`
	NodeName  string   `help:"Unique name of the node. Default: the host name." placeholder:"NAME"`
	Site      string   `help:"Site of the node." placeholder:"NAME" required:""`
	DSCP      int      `help:"Differentiated Services mark of every packet sent, 0 to 63; 8 (CS1) is the usual class for bulk traffic." name:"dscp" placeholder:"N"`
	ScrubRate byteSize `default:"4MB" help:"Bytes per second that the background scrub rehashes; 0 checks only file sizes and timestamps." placeholder:"SIZE"`

	// The two switches below exist for comparisons; docs/benchmarks.md has their results.
	Policy        swarm.Policy `default:"leases" enum:"leases,trees,random" help:"How pieces cross racks." hidden:""`
	NoCompression bool         `help:"Send and request only raw pieces." hidden:""`
}

// runNode completes config, which holds the settings of the role, and runs the node.
func (f *peerFlags) runNode(ctx context.Context, environment *environment, config agent.Config) error {
	if err := f.applyTo(&config); err != nil {
		return exitError{err, exitUsage}
	}
	var err error
	if config.Credentials, err = f.loadNodeCredentials(environment); err != nil {
		return err
	}
	config.Logger = environment.logger
	return agent.Run(ctx, config)
}

func (f *peerFlags) applyTo(config *agent.Config) (err error) {
	config.Self.Name, config.Self.Site, config.Self.Address = f.NodeName, f.Site, f.Advertise
	config.ListenAddress, config.MetricsAddress, config.TrackerAddresses, config.DataDirectory = f.Listen, f.MetricsListen, f.Tracker, f.DataDir
	config.DSCP, config.ScrubBytesPerSecond, config.Policy, config.IsCompressionDisabled = f.DSCP, int64(f.ScrubRate), f.Policy, f.NoCompression
	if f.NodeName == "" {
		if config.Self.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("default of --node-name: %w", err)
		}
	}
	if err := checkAddress(f.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	member := config.Self
	member.Address = cmp.Or(f.Advertise, f.Listen)
	if err := checkAddress(member.Address); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if member.Rack == "" && !member.IsOrigin {
		return errors.New("--rack is empty")
	}
	if err := checkRange("--dscp", f.DSCP, 0, transport.MaxDSCP); err != nil {
		return err
	}
	return membership.ValidateMember(member)
}

func checkRange(flag string, value, lowest, highest int) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s %d: expected %d to %d", flag, value, lowest, highest)
	}
	return nil
}

type agentCommand struct {
	peerFlags

	Rack             string   `help:"Rack of the server. Rack names are scoped to their site." placeholder:"NAME" required:""`
	ActivationHook   string   `help:"Shell command to run after each switch, with RACKSWARM_RELEASE_NAME and RACKSWARM_RELEASE_PATH in its environment." placeholder:"COMMAND"`
	HookTimeout      duration `default:"10m" help:"Time after which the activation hook is killed and counts as failed."`
	MaxReloadPercent int      `default:"25" help:"Share of the rack that may run its activation hook at once; at least one server."`
	MaxHookFailures  int      `default:"2" help:"Failed hooks in the rack that halt the activation of a release; 0 never halts."`
}

// Validate is called by kong after it has applied the flags.
func (c *agentCommand) Validate() error {
	if c.HookTimeout <= 0 {
		return fmt.Errorf("--hook-timeout %s: expected a positive duration", time.Duration(c.HookTimeout))
	}
	if err := checkRange("--max-reload-percent", c.MaxReloadPercent, 1, 100); err != nil {
		return err
	}
	return checkRange("--max-hook-failures", c.MaxHookFailures, 0, membership.MaxEntryCount)
}

func (c *agentCommand) Run(ctx context.Context, environment *environment) error {
	return c.runNode(ctx, environment, agent.Config{
		Self:             topology.Member{Location: topology.Location{Rack: c.Rack}},
		Hook:             activation.Hook{Command: c.ActivationHook, Timeout: time.Duration(c.HookTimeout)},
		MaxReloadPercent: c.MaxReloadPercent,
		MaxHookFailures:  c.MaxHookFailures,
	})
}

type originCommand struct {
	peerFlags

	Rack           string `help:"Rack of the origin. Without it, the origin is attached to the core of its site." placeholder:"NAME"`
	RetainReleases int    `default:"8" help:"Number of newest releases to keep for rollbacks."`
}

// Validate is called by kong after it has applied the flags.
func (c *originCommand) Validate() error {
	return checkRange("--retain-releases", c.RetainReleases, 1, record.MaxHistoryCount)
}

func (c *originCommand) Run(ctx context.Context, environment *environment) error {
	return c.runNode(ctx, environment, agent.Config{
		Self:                 topology.Member{Location: topology.Location{Rack: c.Rack}, IsOrigin: true},
		RetainedReleaseCount: c.RetainReleases,
	})
}
