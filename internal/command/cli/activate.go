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
// node, which the same environment or configuration file may set. They are
// pointers so that an empty value is an error, and never selects every server.
type activateCommand struct {
	Name    releaseName `arg:"" help:"Name of the staged release."`
	Site    *string     `env:"RACKSWARM_ACTIVATE_SITE" help:"Activate only at this site." placeholder:"SITE" scoped:""`
	Rack    *string     `env:"RACKSWARM_ACTIVATE_RACK" help:"Activate only in this rack of --site." placeholder:"RACK" scoped:""`
	Server  []string    `env:"RACKSWARM_ACTIVATE_SERVER" help:"Activate only on this server. Repeatable." placeholder:"NAME" scoped:"" sep:"none"`
	Percent *int        `env:"RACKSWARM_ACTIVATE_PERCENT" help:"Activate only on about this share of the selected servers, 1 to 100." placeholder:"N" scoped:""`

	rolloutFlags
}

// Validate is called by kong after it has applied the flags.
func (c *activateCommand) Validate() error {
	switch {
	case c.Site != nil && *c.Site == "", c.Rack != nil && *c.Rack == "", slices.Contains(c.Server, ""):
		return errors.New("--site, --rack and --server must not be empty")
	case c.Rack != nil && c.Site == nil:
		return errors.New("--rack requires --site, because rack names are scoped to their site")
	case c.Percent != nil && (*c.Percent < 1 || *c.Percent > 100):
		return fmt.Errorf("--percent %d is outside the range of 1 to 100", *c.Percent)
	default:
		return nil
	}
}

func (c *activateCommand) Run(ctx context.Context, environment *environment) error {
	selectors := c.listSelectors()
	return c.runRollout(ctx, environment, func(ctx context.Context, commander *operator.Operator) (*operator.Rollout, error) {
		rollout, err := commander.Activate(ctx, string(c.Name), selectors)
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

// listSelectors returns no selector if the release is for every server.
func (c *activateCommand) listSelectors() []record.Selector {
	selector := record.Selector{Site: getOrZero(c.Site), Rack: getOrZero(c.Rack), Percent: getOrZero(c.Percent)}
	var selectors []record.Selector
	for _, server := range c.Server {
		selector.Server = server
		selectors = append(selectors, selector)
	}
	if len(selectors) == 0 && selector != (record.Selector{}) {
		selectors = append(selectors, selector)
	}
	return selectors
}

func getOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
