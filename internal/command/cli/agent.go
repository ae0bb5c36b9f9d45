package cli

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/command/agent"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
)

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
