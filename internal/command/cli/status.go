package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/terminal"
)

// pipedWatchInterval is the shortest time between two outputs of --watch to a pipe or file.
const pipedWatchInterval = time.Second

type statusCommand struct {
	operatorFlags

	Watch bool `help:"Print updates until interrupted; with --json, one document per line."`
	All   bool `help:"List every server and every straggler."`
}

func (c *statusCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	if c.Watch && c.JSON {
		return client.WatchStatus(ctx, c.newWatchHandler(environment.takeJSONOutput()))
	}
	if c.Watch {
		return client.WatchStatus(ctx, c.newWatchHandler(environment.stdout))
	}
	fleet, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return environment.printResult(fleetstatus.FormatStatus(fleet, c.buildTextOptions(terminal.IsTerminal(environment.stdout))), fleet)
}

func (c *statusCommand) buildTextOptions(isTerminal bool) fleetstatus.TextOptions {
	return fleetstatus.TextOptions{Now: time.Now(), HasProgressBars: isTerminal, ListsAllServers: c.All}
}

// formatScreen omits the racks where they would push the stragglers off a screen of height rows.
func (c *statusCommand) formatScreen(fleet *fleetstatus.Fleet, height int) string {
	options := c.buildTextOptions(true)
	options.OmitsRacks = strings.Count(fleetstatus.FormatStatus(fleet, options), "\n") >= height
	return terminal.FormatScreen(fleetstatus.FormatStatus(fleet, options), height)
}

// newWatchHandler redraws a terminal, and appends plain text or JSON lines to anything else.
func (c *statusCommand) newWatchHandler(stdout io.Writer) func(*fleetstatus.Fleet) (bool, error) {
	var previousText string
	var writtenAt time.Time
	return func(fleet *fleetstatus.Fleet) (isDone bool, err error) {
		height := terminal.GetHeight(stdout)
		switch {
		case height > 0 && !c.JSON:
			_, err = io.WriteString(stdout, c.formatScreen(fleet, height))
		case time.Since(writtenAt) < pipedWatchInterval:
		case c.JSON:
			writtenAt, err = time.Now(), json.NewEncoder(stdout).Encode(fleet)
		default:
			if text := fleetstatus.FormatStatus(fleet, c.buildTextOptions(false)); text != previousText {
				writtenAt, previousText = time.Now(), text
				_, err = fmt.Fprintf(stdout, "--- %s\n%s\n", fleetstatus.FormatTime(writtenAt), text)
			}
		}
		return false, err
	}
}
