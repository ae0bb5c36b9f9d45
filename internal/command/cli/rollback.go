package cli

import (
	"context"
	"errors"
	"fmt"

	"rackswarm/internal/command/operator"
)

type rollbackCommand struct {
	Name     releaseName `arg:"" help:"Name of an earlier release." optional:""`
	Previous bool        `env:"-" help:"Instead of a name, select the newest good release before the canaries' or the active one. After a rollback, change nothing." scoped:""`
	From     releaseName `env:"-" help:"Change nothing, and end as superseded, if a release after this one is active, staged or uploading." placeholder:"NAME" scoped:"" single:""`

	rehashFlags
	rolloutFlags
}

// Validate is called by kong after it has applied the flags.
func (c *rollbackCommand) Validate() error {
	if c.Previous == (c.Name != "") {
		return errors.New("expected either a release name or --previous")
	}
	if c.Previous && c.From != "" {
		return errors.New("--from requires a release name instead of --previous")
	}
	return nil
}

func (c *rollbackCommand) Run(ctx context.Context, environment *environment) error {
	return c.runRollout(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) (rollout *operator.Rollout, err error) {
		isChanged := true
		switch {
		case c.Previous:
			rollout, isChanged, err = operatorClient.RollBackToPrevious(ctx, c.SkipRehash)
		case c.From != "":
			rollout, isChanged, err = operatorClient.RollBackFrom(ctx, string(c.From), string(c.Name), c.SkipRehash)
		default:
			rollout, err = operatorClient.RollBack(ctx, string(c.Name), c.SkipRehash)
		}
		if err != nil {
			return nil, err
		}
		text := fmt.Sprintf("Rolled back to release %s.\n", rollout.Release.Name)
		if !isChanged {
			text = fmt.Sprintf("Already rolled back to release %s; to go back further, run rollback NAME.\n", rollout.Release.Name)
		}
		return rollout, environment.printResult(text, map[string]bool{"is_changed": isChanged})
	})
}
