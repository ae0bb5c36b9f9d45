package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/support/memorylimit"
)

type agentCommand struct {
	peerFlags
	ephemeralFlags

	Rack             string    `help:"Rack of the server. Rack names are scoped to their site. In POD/RACK, racks with one prefix share a bottleneck." placeholder:"NAME" required:""`
	Channel          []string  `default:"default" help:"Channel to subscribe to, or a pattern such as 'adapter-*', which also selects later channels; repeatable. Default: default." placeholder:"NAME"`
	Label            labelList `help:"Label of the server, such as gpu=h100, for selectors and variants; repeatable." placeholder:"KEY=VALUE"`
	RetainReleases   *int      `help:"Number of activated releases to keep in each channel, the active one included. The last one whose hook succeeded is always kept. Default: the previous one, and the others that the origins retain while they leave room for a new one." placeholder:"N"`
	ActivationHook   string    `help:"Shell command to run after each switch, with RACKSWARM_RELEASE_NAME, RACKSWARM_RELEASE_PATH, RACKSWARM_PREVIOUS_RELEASE_NAME and RACKSWARM_CHANNEL in its environment." placeholder:"COMMAND"`
	ChannelHook      []string  `help:"Replaces --activation-hook for one channel or pattern; repeatable. An empty COMMAND means no hook and no drain." placeholder:"CHANNEL=COMMAND" sep:"none"`
	HookTimeout      duration  `default:"10m" help:"Time after which a hook is killed and counts as failed. That of the activation hook includes the first successful health check."`
	MaxReloadPercent int       `default:"25" help:"Share of the rack that may be drained or run hooks at once, over all channels; at least one server."`
	MaxHookFailures  int       `default:"2" help:"Failed activations in a rack that halt a rollout there, and racks with one, at least two, that halt it everywhere; 0 never halts."`

	SharingThreshold byteSize `default:"0" help:"Amount of unchanged data from which a release shares it with the active one, and only the rest is reread before a switch. Damage to shared data reaches the rollback release. 0 shares no file, and rereads every release." placeholder:"SIZE"`

	RevertOnHookFailure bool `help:"If a hook fails, switch back to the fallback release, normally the last whose hook succeeded, and run the hook for it. The server still counts as failed."`

	PreActivationHook      string   `help:"Shell command that drains the service before each switch, with the environment of the activation hook. The activation hook must end the drain." placeholder:"COMMAND"`
	HealthCheck            string   `help:"Shell command that exits with 0 while the service is healthy, with the environment of the activation hook. It runs continuously, and an activation succeeds only once it has passed." placeholder:"COMMAND"`
	HealthInterval         duration `default:"5s" help:"Time between health checks."`
	HealthTimeout          duration `default:"10s" help:"Time after which a health check is killed and counts as failed."`
	HealthFailureThreshold int      `default:"3" help:"Consecutive failed health checks that make the server unhealthy."`

	BootIDFile string `default:"/proc/sys/kernel/random/boot_id" help:"File whose content changes with each boot. A change without a shutdown of the agent counts as a crash." name:"boot-id-file" placeholder:"FILE"`
}

const maxHealthFailureThreshold = 1000

func checkPositiveDuration(flag string, value duration) error {
	if value <= 0 {
		return fmt.Errorf("%s %s: expected a positive duration", flag, time.Duration(value))
	}
	return nil
}

// Validate is called by kong after it has applied the flags.
func (c *agentCommand) Validate() error {
	if err := cmp.Or(
		c.checkExpiry(), checkPositiveDuration("--hook-timeout", c.HookTimeout), checkPositiveDuration("--health-interval", c.HealthInterval),
		checkPositiveDuration("--health-timeout", c.HealthTimeout), checkRange("--health-failure-threshold", c.HealthFailureThreshold, 1, maxHealthFailureThreshold),
	); err != nil {
		return err
	}
	if _, _, err := c.buildChannelHooks(); err != nil {
		return err
	}
	if err := checkRetainedCount(c.RetainReleases); err != nil {
		return err
	}
	if err := checkRange("--max-reload-percent", c.MaxReloadPercent, 1, 100); err != nil {
		return err
	}
	return checkRange("--max-hook-failures", c.MaxHookFailures, 0, membership.MaxEntryCount)
}

// buildChannelHooks returns agent.Config.ChannelHooks and HookCommands.
func (c *agentCommand) buildChannelHooks() (hooks map[string]runner.Hook, commands map[string]string, err error) {
	hooks, commands = map[string]runner.Hook{}, map[string]string{}
	for _, channel := range c.Channel {
		channel = strings.TrimSpace(channel)
		if err := record.ValidateSubscription(channel); err != nil {
			return nil, nil, fmt.Errorf("--channel: %w", err)
		}
		hooks[channel] = runner.Hook{
			Command: strings.TrimSpace(c.ActivationHook), PreActivationCommand: strings.TrimSpace(c.PreActivationHook), Timeout: time.Duration(c.HookTimeout), RevertsOnFailure: c.RevertOnHookFailure,
			HealthCheck: runner.HealthCheck{
				Command: strings.TrimSpace(c.HealthCheck), Interval: time.Duration(c.HealthInterval), Timeout: time.Duration(c.HealthTimeout), FailureThreshold: c.HealthFailureThreshold,
			},
		}
	}
	if err := checkRange("number of --channel values", len(hooks), 1, record.MaxChannelCount); err != nil {
		return nil, nil, err
	}
	subscribed, hasCommand := slices.Sorted(maps.Keys(hooks)), strings.TrimSpace(c.ActivationHook) != ""
	for _, value := range c.ChannelHook {
		channel, command, hasSeparator := strings.Cut(value, "=")
		channel = strings.TrimSpace(channel)
		if !hasSeparator || record.ValidateSubscription(channel) != nil || !record.MatchesChannel(subscribed, channel) {
			return nil, nil, fmt.Errorf("--channel-hook %q: expected CHANNEL=COMMAND, where CHANNEL is one of %q, or matches one", value, subscribed)
		}
		if _, isReplaced := commands[channel]; isReplaced {
			return nil, nil, fmt.Errorf("--channel-hook is set twice for channel %q", channel)
		}
		commands[channel] = strings.TrimSpace(command)
		hasCommand = hasCommand || commands[channel] != ""
	}
	if strings.TrimSpace(c.PreActivationHook) != "" && !hasCommand {
		return nil, nil, errors.New("--pre-activation-hook requires --activation-hook or --channel-hook, which ends the drain")
	}
	return hooks, commands, nil
}

// agentHeapBudgetBytes leaves room for the program's code and the runtime's overshoot in an agent's 256 MiB.
const agentHeapBudgetBytes = 184 << 20

func (c *agentCommand) Run(ctx context.Context, environment *environment) error {
	if os.Getpid() == 1 {
		return runAsInit()
	}
	hooks, commands, err := c.buildChannelHooks()
	if err != nil {
		return err
	}
	go memorylimit.Run(ctx, agentHeapBudgetBytes)
	return c.runNode(ctx, environment, agent.Config{
		Self:                 topology.Member{Location: topology.Location{Rack: c.Rack}, Labels: c.Label.getLabels()},
		ChannelHooks:         hooks,
		HookCommands:         commands,
		ExpireAfter:          c.getExpireAfter(),
		RetainedReleaseCount: *cmp.Or(c.RetainReleases, new(0)),
		MaxReloadPercent:     c.MaxReloadPercent,
		BootIDPath:           c.BootIDFile,
		MaxHookFailures:      c.MaxHookFailures,
		SharingThreshold:     retention.SharingThreshold(c.SharingThreshold),
	})
}
