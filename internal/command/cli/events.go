package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/events"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

type eventsCommand struct {
	operatorFlags

	Follow bool     `help:"Keep printing new events until interrupted; with --json, one event per line."`
	After  string   `help:"Start after the event with this ID." placeholder:"ID"`
	Since  duration `help:"Start with the events recorded within this time, such as 24h. Default: every retained event." placeholder:"DURATION"`
}

func (c *eventsCommand) Run(ctx context.Context, environment *environment) error {
	printEvent := func(event *events.Event) error {
		_, err := fmt.Fprintln(environment.stdout, event.FormatLine())
		return err
	}
	if c.Follow && c.JSON { // No result document may follow the events of an earlier run in one file, whatever fails.
		encoder := json.NewEncoder(environment.takeJSONOutput())
		printEvent = func(event *events.Event) error { return encoder.Encode(event) }
	}
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	reader := client.NewEventReader()
	batch, err := readRetainedEvents(ctx, environment, client, reader)
	for hasWarned := false; c.Follow && errors.Is(err, trackerclient.ErrUnreachable) && wakeup.Sleep(ctx, time.Second); hasWarned = true {
		if !hasWarned {
			environment.warnf("waiting for a tracker: %v", err)
		}
		batch, err = readRetainedEvents(ctx, environment, client, reader)
	}
	if err != nil {
		return err
	}
	if batch, err = c.skipEarlierEvents(batch); err != nil {
		return err
	}
	if c.Follow {
		return followEvents(ctx, environment, reader, batch, printEvent)
	}
	var text strings.Builder
	for _, event := range batch {
		text.WriteString(event.FormatLine() + "\n")
	}
	return environment.printResult(text.String(), map[string]any{"format_version": fleetstatus.FormatVersion, "events": append([]*events.Event{}, batch...)})
}

func readRetainedEvents(ctx context.Context, environment *environment, client *trackerclient.Client, reader *trackerclient.EventReader) ([]*events.Event, error) {
	head, err := client.GetHead(ctx) // It refuses the trackers of two fleets.
	if err != nil {
		return nil, err
	}
	if head.GroupProblem != "" {
		environment.warnf("the newest events may be missing: %s", head.GroupProblem)
	}
	return reader.ReadEvents(ctx)
}

// skipEarlierEvents applies --after and --since to the retained events.
func (c *eventsCommand) skipEarlierEvents(retained []*events.Event) ([]*events.Event, error) {
	if c.After != "" {
		index := slices.IndexFunc(retained, func(event *events.Event) bool { return event.ID == c.After })
		if index < 0 {
			return nil, fmt.Errorf("--after %q: no tracker that answered has this event; if it has expired, later ones may have too, so omit --after", c.After)
		}
		retained = retained[index+1:]
	}
	return slices.DeleteFunc(retained, func(event *events.Event) bool {
		return c.Since > 0 && time.Since(event.RecordedAt) > time.Duration(c.Since)
	}), nil
}

// followEvents prints batch, and then each further event of reader.
func followEvents(ctx context.Context, environment *environment, reader *trackerclient.EventReader, batch []*events.Event, printEvent func(*events.Event) error) (err error) {
	for err == nil {
		for _, event := range batch {
			if err := printEvent(event); err != nil {
				return err
			}
		}
		batch, err = reader.WaitForEvents(ctx, func(err error) { environment.warnf("waiting for a tracker: %v", err) })
	}
	return err
}
