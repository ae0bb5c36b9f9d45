package cli

import (
	"context"
	"fmt"
)

type removeNodeCommand struct {
	operatorFlags

	NodeName string `arg:"" help:"Name of a server or origin that no longer reports." name:"name"`
}

func (c *removeNodeCommand) Run(ctx context.Context, environment *environment) error {
	operatorClient, err := c.newOperator(environment)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	if err := operatorClient.RemoveNode(ctx, c.NodeName); err != nil {
		return err
	}
	return environment.printResult(fmt.Sprintf("Removed node %q.\n", c.NodeName), map[string]any{"node_name": c.NodeName})
}
