package cli

import (
	"context"
	"fmt"
	"io"

	"rackswarm/internal/core/fleetstatus"
)

type releasesCommand struct {
	operatorFlags

	JSON bool `help:"Print a JSON document."`
}

func (c *releasesCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newTrackerClient(environment)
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
	if c.JSON {
		return writeIndentedJSON(environment.stdout, history)
	}
	_, err = io.WriteString(environment.stdout, fleetstatus.FormatHistory(history))
	return err
}
