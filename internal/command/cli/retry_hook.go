package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
)

type retryHookCommand struct {
	Names []string  `arg:"" help:"Names of servers. A cordoned or restored one needs its name. Default: every other server that has failed or is unhealthy." name:"node" optional:"" sep:"none"`
	Label labelList `env:"RACKSWARM_RETRY_HOOK_LABEL" help:"Select only servers with this label. If repeated, they need all." placeholder:"KEY=VALUE" nonempty:"" scoped:"" sep:"none"`

	rolloutFlags
}

// Validate is called by kong after it has applied the flags.
func (c *retryHookCommand) Validate() error {
	if slices.Contains(c.Names, "") {
		return errors.New("a server name is empty")
	}
	return nil
}

func (c *retryHookCommand) Run(ctx context.Context, environment *environment) error {
	return c.runRollout(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) (*operator.Rollout, error) {
		selectedNames, err := operatorClient.SelectSubscriberNames(ctx, c.Names, c.Label.getLabels())
		if err != nil {
			return nil, err
		}
		rollout, names, err := operatorClient.RetryHooks(ctx, selectedNames)
		if err != nil {
			return nil, err
		}
		text := fmt.Sprintf("Running the hook again on %s.\n", fleetstatus.EscapeText(strings.Join(names, ", ")))
		if len(names) == 0 {
			text = "No selected server reports a failed hook.\n"
		}
		return rollout, environment.printResult(text, map[string]any{"retried_servers": append([]string{}, names...)})
	})
}
