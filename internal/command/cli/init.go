package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"rackswarm/internal/format/credentials"
)

type initCommand struct {
	Directory string `arg:"" help:"Directory in which to write operator/ and node/." name:"dir"`
}

func (c *initCommand) Run(_ context.Context, environment *environment) error {
	if err := credentials.Init(c.Directory); err != nil {
		return err
	}
	operatorDirectory := filepath.Join(c.Directory, credentials.OperatorDirectory)
	operator, err := credentials.Load(operatorDirectory)
	if err != nil {
		return err
	}
	fmt.Fprintf(environment.stdout, "Created fleet %s.\n", operator.GetFleetID())
	fmt.Fprintf(environment.stdout, "Keep %s secret and back it up: it signs releases and issues certificates.\n", operatorDirectory)
	fmt.Fprintf(environment.stdout, "Copy %s to every tracker, origin and agent: it can read releases but not publish.\n",
		filepath.Join(c.Directory, credentials.NodeDirectory))
	return nil
}
