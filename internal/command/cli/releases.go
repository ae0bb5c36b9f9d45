package cli

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

// snapshotRetryDelay follows a snapshot that precedes the confirmed record.
const snapshotRetryDelay = 200 * time.Millisecond

type releasesCommand struct {
	List   releasesListCommand   `cmd:"" default:"withargs" help:"Show who published, activated or rolled back what, and when. This is the default." readonly:""`
	Delete releasesDeleteCommand `cmd:"" help:"End the retention of a release, so that the origins delete it."`
}

type releasesDeleteCommand struct {
	Name releaseName `arg:"" help:"Name of the release."`

	operatorFlags
	channelFlags
}

func (c *releasesDeleteCommand) Run(ctx context.Context, environment *environment) error {
	operatorClient, err := c.newChannelOperator(environment, c.Channel)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	isChanged, err := operatorClient.DeleteRelease(ctx, string(c.Name))
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Release %s is no longer retained.\n", fleetstatus.EscapeText(string(c.Name)))
	return environment.printResult(text, map[string]any{"release": c.Name, "channel": c.Channel, "is_changed": isChanged})
}

type releasesListCommand struct {
	operatorFlags
	channelFlags

	Name releaseName `arg:"" help:"Also show the rollback target of this release, and whether it has been replaced." optional:""`
}

func (c *releasesListCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	var confirmedHead *trackerclient.Head
	if c.Name != "" {
		confirmedHead, _ = client.GetConfirmedHead(ctx) // A read needs no majority.
	}
	if confirmedHead != nil && !confirmedHead.HasGroup() {
		confirmedHead = c.confirmNewFleet(ctx, environment, client, confirmedHead)
	}
	records, areRecordsConfirmed, err := listConfirmedRecords(ctx, client.ListAllRecords, confirmedHead)
	if err != nil {
		return err
	}
	if position, hasGap := record.FindGap(records); hasGap {
		environment.warnf("the list is incomplete: the trackers lack commands before record %s, whose effects the newest record has", position)
	}
	snapshot, err := readHistorySnapshot(ctx, environment, client)
	for deadline := time.Now().Add(trackerclient.RetryTimeout); err == nil && confirmedHead != nil && !includesHead(snapshot, confirmedHead) &&
		time.Now().Before(deadline) && wakeup.Sleep(ctx, snapshotRetryDelay); {
		snapshot, err = client.GetSnapshot(ctx)
	}
	if err != nil {
		return err
	}
	if problem := snapshot.Group.Problem; problem != "" {
		environment.warnf("the history may be stale: %s", problem)
	}
	reports, err := client.ListReports(ctx, string(c.Channel), "")
	if err != nil {
		return err
	}
	findOutcome := rolloutreport.NewOutcomeFinder(reports)
	history := snapshot.DescribeHistory(records, string(c.Channel), findOutcome)
	text := fleetstatus.FormatHistory(history)
	if c.Name != "" {
		history.Deployment = snapshot.DescribeDeployment(records, string(c.Channel), string(c.Name), findOutcome)
		if history.Deployment.IsConfirmed = areRecordsConfirmed && includesHead(snapshot, confirmedHead); !history.Deployment.IsConfirmed {
			environment.warnf("no majority of the trackers has confirmed the state of release %q", c.Name)
		}
		text += "\n" + history.Deployment.String() + "\n"
	}
	return environment.printResult(text, history)
}

// listConfirmedRecords repeats listRecords for up to trackerclient.RetryTimeout, until its result reaches head, which may be nil.
func listConfirmedRecords(ctx context.Context, listRecords func(context.Context) ([]*record.Record, error), head *trackerclient.Head,
) (records []*record.Record, isConfirmed bool, err error) {
	for deadline := time.Now().Add(trackerclient.RetryTimeout); ; {
		if records, err = listRecords(ctx); err != nil || head == nil {
			return records, false, err
		}
		isConfirmed = !head.HasGroup() || len(records) > 0 && record.ComparePositions(records[len(records)-1], head.Newest) >= 0
		if isConfirmed || time.Now().After(deadline) || !wakeup.Sleep(ctx, snapshotRetryDelay) {
			return records, isConfirmed, nil
		}
	}
}

// includesHead reports whether snapshot has every record of head. A tracker without a group confirms only a new fleet.
func includesHead(snapshot *fleetstatus.Snapshot, head *trackerclient.Head) bool {
	if !head.HasGroup() {
		return snapshot.Group.Problem == "" || len(snapshot.State.Trackers.Addresses) == 0
	}
	return snapshot.State.Position.Compare(head.Newest.State.Position) >= 0
}

// readHistorySnapshot returns a snapshot, and warns if part of the fleet has another history.
func readHistorySnapshot(ctx context.Context, environment *environment, client *trackerclient.Client) (*fleetstatus.Snapshot, error) {
	snapshot, err := client.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	for _, warning := range snapshot.ListWarnings(time.Now()) {
		if warning.Kind == fleetstatus.WarningFork || warning.Kind == fleetstatus.WarningStrayNode {
			environment.warnf("%s", warning.Text)
		}
	}
	return snapshot, nil
}
