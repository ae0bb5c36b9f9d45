package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/record"
)

// activateCommand keeps its selector flags apart from the --site and --rack of a
// node, which the same environment or configuration file may set. An empty
// value is an error, and never selects every server.
type activateCommand struct {
	Name    releaseName `arg:"" help:"Name of the staged release."`
	Site    []string    `env:"RACKSWARM_ACTIVATE_SITE" help:"Activate only at this site. Repeatable." placeholder:"SITE" nonempty:"" scoped:"" sep:"none"`
	Rack    []string    `env:"RACKSWARM_ACTIVATE_RACK" help:"Activate only in this rack of each --site. Repeatable." placeholder:"RACK" nonempty:"" scoped:"" sep:"none"`
	Server  []string    `env:"RACKSWARM_ACTIVATE_SERVER" help:"Activate only on this server. Repeatable." placeholder:"NAME" nonempty:"" scoped:"" sep:"none"`
	Label   labelList   `env:"RACKSWARM_ACTIVATE_LABEL" help:"Activate only on servers with this label. If repeated, they need all." placeholder:"KEY=VALUE" nonempty:"" scoped:"" sep:"none"`
	Percent *int        `env:"RACKSWARM_ACTIVATE_PERCENT" help:"Activate only on about this share of the selected servers, 1 to 100." placeholder:"N" nonempty:"" scoped:"" single:""`

	SkipSteps bool `help:"End the running plan of the release, and activate it on every server." scoped:""`

	rehashFlags
	rolloutFlags
}

// rehashFlags are embedded by the commands that select a release.
type rehashFlags struct {
	SkipRehash bool `help:"Let servers trust a verification of the bytes that they already hold from the last 24 hours and since the mount, instead of reading them again."`
}

// Validate is called by kong after it has applied the flags.
func (c *activateCommand) Validate() error {
	switch {
	case slices.Contains(slices.Concat(c.Site, c.Rack, c.Server), ""):
		return errors.New("--site, --rack and --server must not be empty")
	case len(c.Rack) > 0 && len(c.Site) == 0:
		return errors.New("--rack requires --site, because rack names are scoped to their site")
	case len(c.Site) > 1 && len(c.Rack) > 1:
		return errors.New("--site and --rack are both repeated, which is ambiguous; run one command for each site")
	case c.Percent != nil && (*c.Percent < 1 || *c.Percent > 100):
		return fmt.Errorf("--percent %d is outside the range of 1 to 100", *c.Percent)
	case c.SkipSteps && len(c.listSelectors()) > 0:
		return errors.New("--skip-steps activates the release on every server, and takes no selector")
	default:
		return nil
	}
}

func (c *activateCommand) Run(ctx context.Context, environment *environment) error {
	selectors := c.listSelectors()
	return c.runRollout(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) (*operator.Rollout, error) {
		rollout, err := operatorClient.Activate(ctx, operator.ActivateRequest{Name: string(c.Name), Selectors: selectors, SkipsRehash: c.SkipRehash, SkipsSteps: c.SkipSteps})
		if err != nil {
			return nil, err
		}
		scope := "every server"
		if len(selectors) > 0 {
			scope = "the selected servers"
		}
		fmt.Fprintf(environment.stdout, "Activating release %s on %s.\n", c.Name, scope)
		return rollout, nil
	})
}

// listSelectors returns a selector for each combination of the flags' values, or
// none if the release is for every server.
func (c *activateCommand) listSelectors() []record.Selector {
	percent := 0
	if c.Percent != nil {
		percent = *c.Percent
	}
	var selectors []record.Selector
	for _, site := range getValuesOrWildcard(c.Site) {
		for _, rack := range getValuesOrWildcard(c.Rack) {
			for _, server := range getValuesOrWildcard(c.Server) {
				if selector := (record.Selector{Site: site, Rack: rack, Server: server, Labels: c.Label.getLabels(), Percent: percent}); selector != (record.Selector{}) {
					selectors = append(selectors, selector)
				}
			}
		}
	}
	return selectors
}

func getValuesOrWildcard(values []string) []string {
	if len(values) == 0 {
		return []string{""}
	}
	return values
}
