package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

type releasesCommand struct {
	operatorFlags
}

func (c *releasesCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	records, err := client.ListRecords(ctx)
	if err != nil {
		return err
	}
	if head, err := client.GetHead(ctx); err == nil && head.CheckQuorum() != nil {
		fmt.Fprintf(environment.stderr, "Warning: %v.\n", head.CheckQuorum())
	}
	history := fleetstatus.NewHistory(records)
	return environment.printResult(fleetstatus.FormatHistory(history), history)
}
