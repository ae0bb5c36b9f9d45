package cli

import (
	"context"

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
		environment.warnf("the history may be stale: %s", problem)
	}
	history := snapshot.DescribeHistory(records, string(c.Channel))
	return environment.printResult(fleetstatus.FormatHistory(history), history)
}
