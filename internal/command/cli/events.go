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
	After  *string  `help:"Start after the event with this ID." placeholder:"ID"`
	Since  duration `help:"Start with the events recorded within this time, such as 24h. Default: every retained event." placeholder:"DURATION"`

	isPrinted map[string]bool // the result of readPrintedIDs
}

// followsEvents reports whether args, which the parser has refused with parseErr, select a stream of events. That has no result document.
func (r *rootCommand) followsEvents(args []string, parseErr error) bool {
	return slices.Contains(args, "events") && r.isFlagEnabled("follow", args, parseErr)
}

func (c *eventsCommand) Run(ctx context.Context, environment *environment) error {
	output := environment.stdout
	printEvent := func(event *events.Event) error {
		_, err := fmt.Fprintln(lineWriter{output}, event.FormatLine())
		return err
	}
	if c.Follow && c.JSON { // No result document may follow the events of an earlier run in one file, whatever fails.
		output = environment.takeJSONOutput()
		encoder := json.NewEncoder(lineWriter{output})
		printEvent = func(event *events.Event) error {
			if c.hasPrinted(event.ID) {
				return nil
			}
			return encoder.Encode(event)
		}
		if c.getAfter() != "" {
			var err error
			if c.isPrinted, err = readPrintedIDs(output); err != nil {
				environment.warnf("cannot read the output file, so the command fails if a recovery has lost the event of --after: %v", err)
			}
		}
	}
	// A failed command substitution is empty. Only an empty output cannot have the retained events already.
	if _, size, isFile := statRegularFile(output); c.After != nil && *c.After == "" && (!isFile || size > 0) {
		return errors.New("--after is empty, expected the ID of an event; if the last line of the audit file is incomplete, remove it")
	}
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	reader := client.NewEventReader()
	batch, err := c.readRetainedEvents(ctx, environment, client, reader)
	if err != nil {
		return err
	}
	startTime := c.findStartTime(batch)
	if batch, err = c.skipEarlierEvents(batch); err != nil {
		return err
	}
	if c.Follow {
		return followEvents(ctx, environment, reader, batch, startTime, printEvent)
	}
	var text strings.Builder
	for _, event := range batch {
		text.WriteString(event.FormatLine() + "\n")
	}
	return environment.printResult(text.String(), map[string]any{"format_version": fleetstatus.FormatVersion, "events": append([]*events.Event{}, batch...)})
}

// readRetainedEvents returns the first events of reader. With --follow, it waits while no tracker answers, and
// while those that do lack the event of --after and have no working group.
func (c *eventsCommand) readRetainedEvents(ctx context.Context, environment *environment, client *trackerclient.Client, reader *trackerclient.EventReader,
) (retained []*events.Event, err error) {
	for hasWarned := false; ; hasWarned = true {
		head, err := client.GetHead(ctx) // It refuses the trackers of two fleets.
		if err == nil {
			var batch []*events.Event
			batch, err = reader.ReadEvents(ctx)
			retained = append(retained, batch...)
		}
		if err == nil && head.GroupProblem != "" {
			if c.Follow && c.getAfter() != "" && c.findAfter(retained) < 0 {
				err = fmt.Errorf("the trackers with event %q may be %w: %s", *c.After, trackerclient.ErrUnreachable, head.GroupProblem)
			} else {
				environment.warnf("the newest events may be missing: %s", head.GroupProblem)
			}
		}
		if !c.Follow || !errors.Is(err, trackerclient.ErrUnreachable) {
			return retained, err
		}
		if !hasWarned {
			environment.warnf("waiting for a tracker: %v", err)
		}
		if !wakeup.Sleep(ctx, time.Second) {
			return nil, err
		}
	}
}

func (c *eventsCommand) findAfter(retained []*events.Event) (index int) {
	return slices.IndexFunc(retained, func(event *events.Event) bool { return event.ID == c.getAfter() })
}

// findResumeIndex is findAfter, but if the trackers have lost that event of the output file, it returns the last other one of that file.
func (c *eventsCommand) findResumeIndex(retained []*events.Event) (index int) {
	if index = c.findAfter(retained); index >= 0 || !c.hasPrinted(c.getAfter()) {
		return index
	}
	for index, event := range slices.Backward(retained) {
		if c.isPrinted[event.ID] {
			return index
		}
	}
	return -1
}

func (c *eventsCommand) hasPrinted(id string) bool { return c.isPrinted[events.GetSubject(id)] }

// getAfter returns "" without --after.
func (c *eventsCommand) getAfter() string {
	if c.After == nil {
		return ""
	}
	return *c.After
}

// skipEarlierEvents applies --after and --since to the retained events.
func (c *eventsCommand) skipEarlierEvents(retained []*events.Event) ([]*events.Event, error) {
	if c.getAfter() != "" {
		index := c.findResumeIndex(retained)
		if index < 0 {
			return nil, fmt.Errorf("--after %q: no tracker that answered has this event; if it has expired, or a recovery has lost it, later ones may be missing too, so omit --after", *c.After)
		}
		retained = retained[index+1:]
	}
	return slices.DeleteFunc(retained, func(event *events.Event) bool {
		return c.Since > 0 && time.Since(event.RecordedAt) > time.Duration(c.Since)
	}), nil
}

// findStartTime returns the time before which --after and --since also exclude the events that a returning tracker adds to retained.
// For --after, those are only the expired ones. The follower may never have seen another that the answering trackers lack.
func (c *eventsCommand) findStartTime(retained []*events.Event) (startTime time.Time) {
	if c.Since > 0 && len(retained) > 0 { // No new event precedes the last one, even if the trackers' clocks are behind.
		startTime = slices.MinFunc([]time.Time{time.Now().Add(-time.Duration(c.Since)), retained[len(retained)-1].RecordedAt}, time.Time.Compare)
	}
	isRetained := map[string]bool{"": true}
	for _, event := range retained[:c.findResumeIndex(retained)+1] {
		if isRetained[event.ID] = true; !isRetained[event.PreviousID] && event.RecordedAt.After(startTime) {
			startTime = event.RecordedAt
		}
	}
	return startTime
}

// followEvents prints batch, and then each further event of reader that was not recorded before startTime.
func followEvents(ctx context.Context, environment *environment, reader *trackerclient.EventReader, batch []*events.Event, startTime time.Time, printEvent func(*events.Event) error,
) (err error) {
	for err == nil {
		for _, event := range batch {
			if err := printEvent(event); err != nil {
				return err
			}
		}
		batch, err = reader.WaitForEvents(ctx, func(err error) { environment.warnf("waiting for a tracker: %v", err) })
		batch = slices.DeleteFunc(batch, func(event *events.Event) bool { return event.RecordedAt.Before(startTime) })
	}
	return err
}
