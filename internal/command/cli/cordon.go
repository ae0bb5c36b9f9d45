package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
)

// cordonFlags are common to cordon and uncordon.
type cordonFlags struct {
	Names []string  `arg:"" help:"Names of servers." name:"node" optional:"" sep:"none"`
	Label labelList `env:"RACKSWARM_CORDON_LABEL" help:"Select the servers that have this label now. If repeated, they need all." placeholder:"KEY=VALUE" nonempty:"" scoped:"" sep:"none"`

	operatorFlags
}

// Validate is called by kong after it has applied the flags.
func (f cordonFlags) Validate() error {
	if len(f.Names) == 0 && len(f.Label) == 0 {
		return errors.New(`expected "<node> ..." or --label`)
	}
	return nil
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
	names, err := operatorClient.SelectServerNames(ctx, f.Names, f.Label.getLabels())
	if err != nil {
		return err
	}
	if names, err = change(operatorClient, ctx, names); err != nil {
		return err
	}
	text := fmt.Sprintf("Cordoned servers: %s.\n", cmp.Or(fleetstatus.EscapeText(strings.Join(names, ", ")), "none"))
	return environment.printResult(text, map[string]any{"cordoned_servers": names})
}
