package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
)

// cordonFlags are common to cordon and uncordon.
type cordonFlags struct {
	Names []string `arg:"" help:"Names of servers." name:"node" sep:"none"`

	operatorFlags
}

type cordonCommand struct{ cordonFlags }

func (c *cordonCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeCordons(ctx, environment, (*operator.Operator).Cordon)
}

type uncordonCommand struct{ cordonFlags }

func (c *uncordonCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeCordons(ctx, environment, (*operator.Operator).Uncordon)
}

func (f cordonFlags) changeCordons(ctx context.Context, environment *environment, change func(*operator.Operator, context.Context, []string) ([]string, error)) error {
	operatorClient, err := f.newOperator(environment)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	names, err := change(operatorClient, ctx, f.Names)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Cordoned servers: %s.\n", cmp.Or(fleetstatus.EscapeText(strings.Join(names, ", ")), "none"))
	return environment.printResult(text, map[string]any{"cordoned_servers": names})
}
