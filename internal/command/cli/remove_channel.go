package cli

import (
	"context"
	"fmt"
)

type removeChannelCommand struct {
	Name channelName `arg:"" help:"Name of the channel."`

	operatorFlags
}

func (c *removeChannelCommand) Run(ctx context.Context, environment *environment) error {
	operatorClient, err := c.newChannelOperator(environment, c.Name)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	if err := operatorClient.RemoveChannel(ctx); err != nil {
		return err
	}
	return environment.printResult(fmt.Sprintf("Channel %s is removed.\n", c.Name), map[string]channelName{"channel": c.Name})
}
