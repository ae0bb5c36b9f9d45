package cli

import (
	"context"
	"fmt"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/durable"
)

type trackersCommand struct {
	List    trackersListCommand    `cmd:"" default:"withargs" help:"List the members and their roles. This is the default."`
	Init    trackersInitCommand    `cmd:"" help:"Form the group of a new fleet from the listed trackers."`
	Add     trackersAddCommand     `cmd:"" help:"Add a running tracker to the group."`
	Remove  trackersRemoveCommand  `cmd:"" help:"Remove a member, which may be down."`
	Backup  trackersBackupCommand  `cmd:"" help:"Write the state of the group to a file, for a later recovery."`
	Recover trackersRecoverCommand `cmd:"" help:"Continue with the listed trackers that answer, and with one history."`
}

type trackersListCommand struct{ operatorFlags }

func (c *trackersListCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	snapshot, err := readHistorySnapshot(ctx, environment, client)
	if err != nil {
		return err
	}
	var text strings.Builder
	group := snapshot.DescribeGroup()
	for _, member := range group.Members {
		fmt.Fprintf(&text, "%-11s  %s\n", fleetstatus.EscapeText(member.Role), fleetstatus.EscapeText(member.Address))
	}
	for _, voter := range group.Voters {
		fmt.Fprintf(&text, "%-11s  %s (%s)\n", fleetstatus.EscapeText(voter.Role), fleetstatus.EscapeText(voter.Address), fleetstatus.EscapeText(voter.Name))
	}
	fmt.Fprintf(&text, "Group: %s.\n", fleetstatus.EscapeText(group.Describe()))
	fleetName := snapshot.State.GetFleetName()
	if fleetName != "" {
		fmt.Fprintf(&text, "Fleet: %s\n", fleetName)
	}
	return environment.printResult(text.String(), struct {
		fleetstatus.TrackerGroup

		FleetName string `json:"fleet_name"`
	}{group, fleetName})
}

// memberFlags are embedded by the commands that change one member.
type memberFlags struct {
	operatorFlags

	Address string `arg:"" help:"Address at which the other trackers reach the tracker." name:"host:port"`
}

// Validate is called by kong after it has applied the flags.
func (f *memberFlags) Validate() error { return checkAddress(f.Address) }

func (f *memberFlags) changeMembers(ctx context.Context, environment *environment,
	change func(*operator.Operator, context.Context, string) ([]string, error),
) error {
	operatorClient, err := f.newOperator(environment)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	addresses, err := change(operatorClient, ctx, f.Address)
	if err != nil {
		return err
	}
	return printMembers(environment, addresses)
}

func printMembers(environment *environment, addresses []string) error {
	text := fmt.Sprintf("The members are %s. Running nodes follow by themselves; list the members in the --tracker flags of commands and new nodes.\n", strings.Join(addresses, ", "))
	return environment.printResult(text, map[string]any{"addresses": addresses})
}

type trackersAddCommand struct{ memberFlags }

func (c *trackersAddCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeMembers(ctx, environment, (*operator.Operator).AddTracker)
}

type trackersRemoveCommand struct{ memberFlags }

func (c *trackersRemoveCommand) Run(ctx context.Context, environment *environment) error {
	return c.changeMembers(ctx, environment, (*operator.Operator).RemoveTracker)
}

type trackersBackupCommand struct {
	operatorFlags

	File string `arg:"" help:"File to write. It is replaced atomically."`
}

func (c *trackersBackupCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	backup, err := client.FetchBackup(ctx)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.File, backup.Encoded, 0o600); err != nil {
		return fmt.Errorf("write the backup: %w", err)
	}
	return environment.printResult(fmt.Sprintf("Wrote a backup of %s to %s.\n", backup.Newest.Describe(), c.File),
		map[string]any{"path": c.File, "position": backup.Newest.State.Position, "size_bytes": len(backup.Encoded)})
}
