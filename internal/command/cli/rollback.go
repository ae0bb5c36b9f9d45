package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/command/operator"
)

type rollbackCommand struct {
	Name releaseName `arg:"" help:"Name of an earlier release."`

	rehashFlags
	rolloutFlags
}

func (c *rollbackCommand) Run(ctx context.Context, environment *environment) error {
	return c.runRollout(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) (*operator.Rollout, error) {
		rollout, err := operatorClient.RollBack(ctx, string(c.Name), c.SkipRehash)
		if err == nil {
			fmt.Fprintf(environment.stdout, "Rolled back to release %s.\n", c.Name)
		}
		return rollout, err
	})
}
