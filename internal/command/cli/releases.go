package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

type releasesCommand struct {
	operatorFlags
	channelFlags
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
	snapshot, err := client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	if problem := snapshot.Group.Problem; problem != "" {
		fmt.Fprintf(environment.stderr, "Warning: the history may be stale: %s.\n", fleetstatus.EscapeText(problem))
	}
	history := snapshot.DescribeHistory(records, string(c.Channel))
	return environment.printResult(fleetstatus.FormatHistory(history), history)
}
