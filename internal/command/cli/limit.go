package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"rackswarm/internal/format/record"
)

// limitCommand changes only the limits whose flags are set. The flags are scoped
// because --site-link means a link of the topology to a tracker.
type limitCommand struct {
	RackUplink  *bitRate `env:"RACKSWARM_LIMIT_RACK_UPLINK" help:"Cap on each rack uplink in each direction, such as 500Mbit, or unlimited." placeholder:"RATE" scoped:""`
	RackIngress *bitRate `env:"RACKSWARM_LIMIT_RACK_INGRESS" help:"Cap on the traffic into each rack. Overrides --rack-uplink." placeholder:"RATE" scoped:""`
	RackEgress  *bitRate `env:"RACKSWARM_LIMIT_RACK_EGRESS" help:"Cap on the traffic out of each rack. Overrides --rack-uplink." placeholder:"RATE" scoped:""`
	SiteLink    *bitRate `env:"RACKSWARM_LIMIT_SITE_LINK" help:"Cap on each site link in each direction." placeholder:"RATE" scoped:""`

	operatorFlags
}

// AfterApply is the kong hook that drops the rate of one direction if --rack-uplink has a source of higher precedence.
func (c *limitCommand) AfterApply(command *kong.Context) error {
	for name, rate := range map[string]**bitRate{"rack-ingress": &c.RackIngress, "rack-egress": &c.RackEgress} {
		if findFlagSource(command, "rack-uplink") > findFlagSource(command, name) {
			*rate = nil
		}
	}
	return nil
}

// A flagSource is where the value of a flag comes from. A higher one takes precedence.
type flagSource uint8

const (
	sourceFileOrDefault flagSource = iota
	sourceEnvironment
	sourceCommandLine
)

func findFlagSource(command *kong.Context, name string) flagSource {
	for _, path := range command.Path {
		if path.Flag != nil && path.Flag.Name == name && !path.Resolved {
			return sourceCommandLine
		}
	}
	for _, flag := range command.Flags() {
		if flag.Name == name && os.Getenv(flag.Envs[0]) != "" {
			return sourceEnvironment
		}
	}
	return sourceFileOrDefault
}

func (c *limitCommand) isReadOnly() bool {
	return cmp.Or(c.RackUplink, c.RackIngress, c.RackEgress, c.SiteLink) == nil
}

func (c *limitCommand) Run(ctx context.Context, environment *environment) error {
	if c.isReadOnly() {
		return c.changeLimits(ctx, environment, record.ActionLimit, nil)
	}
	return c.changeLimits(ctx, environment, record.ActionLimit, c.storeRates)
}

func (c *limitCommand) storeRates(limits *record.Limits) {
	cmp.Or(c.RackIngress, c.RackUplink).storeIfSet(&limits.RackIngressBitsPerSecond)
	cmp.Or(c.RackEgress, c.RackUplink).storeIfSet(&limits.RackEgressBitsPerSecond)
	c.SiteLink.storeIfSet(&limits.SiteLinkBitsPerSecond)
}

type pauseCommand struct{ operatorFlags }

func (c *pauseCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeLimits(ctx, environment, record.ActionPause, func(limits *record.Limits) { limits.IsPaused = true })
}

type resumeCommand struct{ operatorFlags }

func (c *resumeCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeLimits(ctx, environment, record.ActionResume, func(limits *record.Limits) { limits.IsPaused = false })
}

// changeLimits applies change, unless it is nil, and prints the fleet's limits.
func (f operatorFlags) changeLimits(ctx context.Context, environment *environment, action record.Action, change func(*record.Limits)) error {
	operatorClient, err := f.newOperator(environment)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	var limits record.Limits
	if change == nil {
		limits, err = operatorClient.GetLimits(ctx)
	} else {
		limits, err = operatorClient.ChangeLimits(ctx, action, change)
	}
	if err != nil {
		return err
	}
	transfers := "running"
	if limits.IsPaused {
		transfers = "paused"
	}
	text := fmt.Sprintf("Transfers:    %s\nRack ingress: %s\nRack egress:  %s\nSite link:    %s\n", transfers,
		bitRate(limits.RackIngressBitsPerSecond), bitRate(limits.RackEgressBitsPerSecond), bitRate(limits.SiteLinkBitsPerSecond))
	return environment.printResult(text, map[string]any{
		"is_paused": limits.IsPaused, "site_link_bits_per_second": limits.SiteLinkBitsPerSecond,
		"rack_ingress_bits_per_second": limits.RackIngressBitsPerSecond, "rack_egress_bits_per_second": limits.RackEgressBitsPerSecond,
	})
}
