package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/terminal"
)

// pipedWatchInterval is the shortest time between two outputs of --watch to a pipe or file.
const pipedWatchInterval = time.Second

type statusCommand struct {
	operatorFlags

	NodeName string `arg:"" help:"Show only this server or origin, with its releases, health and hook output." name:"node" optional:""`

	Channel channelName `help:"Show only this channel and its servers. Default: every channel and server." placeholder:"NAME" single:""`
	Watch   bool        `help:"Print updates until interrupted; with --json, one document per line."`
	All     bool        `help:"List every rack, server and straggler."`
}

// Validate is called by kong after it has applied the flags.
func (c *statusCommand) Validate() error {
	if c.NodeName != "" && c.Watch {
		return errors.New("--watch shows the whole fleet, and takes no node name")
	}
	return nil
}

func (c *statusCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	if c.Watch {
		output := environment.stdout
		if c.JSON {
			output = environment.takeJSONOutput()
		}
		return client.WatchSnapshots(ctx, trackerclient.WatchOptions{}, c.newWatchHandler(output))
	}
	snapshot, err := client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	if c.NodeName != "" {
		return c.printNode(environment, snapshot)
	}
	fleet := snapshot.DescribeFleet(string(c.Channel), time.Now())
	environment.warnings = append(environment.warnings, fleet.Warnings...) // the text shows them itself
	text := fleetstatus.FormatStatus(snapshot, string(c.Channel), c.buildTextOptions(terminal.IsTerminal(environment.stdout)))
	return environment.printResult(text, fleet)
}

func (c *statusCommand) buildTextOptions(isTerminal bool) fleetstatus.TextOptions {
	return fleetstatus.TextOptions{Now: time.Now(), HasProgressBars: isTerminal, ListsAllServers: c.All}
}

// formatScreen omits the racks where they would push the stragglers off a screen of height rows.
func (c *statusCommand) formatScreen(snapshot *fleetstatus.Snapshot, height int) string {
	options := c.buildTextOptions(true)
	options.OmitsRacks = strings.Count(fleetstatus.FormatStatus(snapshot, string(c.Channel), options), "\n") >= height
	return terminal.FormatScreen(fleetstatus.FormatStatus(snapshot, string(c.Channel), options), height)
}

// newWatchHandler redraws a terminal, and appends plain text or JSON lines to anything else.
func (c *statusCommand) newWatchHandler(stdout io.Writer) func(*fleetstatus.Snapshot) (bool, error) {
	var previousText string
	var writtenAt time.Time
	return func(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
		height := terminal.GetHeight(stdout)
		switch {
		case height > 0 && !c.JSON:
			_, err = io.WriteString(stdout, c.formatScreen(snapshot, height))
		case time.Since(writtenAt) < pipedWatchInterval:
		case c.JSON:
			writtenAt, err = time.Now(), json.NewEncoder(stdout).Encode(snapshot.DescribeFleet(string(c.Channel), time.Now()))
		default:
			if text := fleetstatus.FormatStatus(snapshot, string(c.Channel), c.buildTextOptions(false)); text != previousText {
				writtenAt, previousText = time.Now(), text
				_, err = fmt.Fprintf(stdout, "--- %s\n%s\n", fleetstatus.FormatTime(writtenAt), text)
			}
		}
		return false, err
	}
}
