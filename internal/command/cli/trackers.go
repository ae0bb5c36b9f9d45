package cli

import (
	"context"
	"fmt"
	"strings"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

type trackersCommand struct {
	List    trackersListCommand    `cmd:"" default:"withargs" help:"List the members and their roles. This is the default."`
	Add     trackersAddCommand     `cmd:"" help:"Add a running tracker to the group."`
	Remove  trackersRemoveCommand  `cmd:"" help:"Remove a member, which may be down."`
	Recover trackersRecoverCommand `cmd:"" help:"Continue with the trackers that answer, when the others are lost for good."`
}

type trackersListCommand struct{ operatorFlags }

func (c *trackersListCommand) Run(ctx context.Context, environment *environment) error {
	client, err := c.newViewerClient(environment)
	if err != nil {
		return err
	}
	snapshot, err := client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, member := range snapshot.Group.Members {
		fmt.Fprintf(&text, "%-11s  %s\n", fleetstatus.EscapeText(member.Role), fleetstatus.EscapeText(member.Address))
	}
	fmt.Fprintf(&text, "Group: %s.\n", fleetstatus.EscapeText(snapshot.Group.Describe()))
	return environment.printResult(text.String(), snapshot.Group)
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
	commander, err := f.newOperator(environment)
	if err != nil {
		return err
	}
	defer commander.Close()
	addresses, err := change(commander, ctx, f.Address)
	if err != nil {
		return err
	}
	return printMembers(environment, addresses)
}

func printMembers(environment *environment, addresses []string) error {
	text := fmt.Sprintf("The members are %s. List them in the --tracker flags of every node and command.\n", strings.Join(addresses, ", "))
	if len(addresses) == 2 {
		text += "Commands need both. Add a third tracker to survive the loss of one.\n"
	}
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

type trackersRecoverCommand struct{ operatorFlags }

// recoveryResult holds the JSON fields of "trackers recover".
type recoveryResult struct {
	IsRecovered bool `json:"is_recovered"` // false if the group needed no recovery
	WasForked   bool `json:"was_forked"`
	// ParentPosition is that of the record from which the group continues.
	ParentPosition    record.Position `json:"parent_position"`
	AbsentServerCount int             `json:"absent_server_count"`
}

func (c *trackersRecoverCommand) Run(ctx context.Context, environment *environment) error {
	commander, err := c.newOperator(environment)
	if err != nil {
		return err
	}
	defer commander.Close()
	recovery, err := commander.RecoverGroup(ctx)
	if err != nil {
		return err
	}
	parent := recovery.Parent.GetState()
	result := recoveryResult{
		IsRecovered: recovery.Committed != nil, WasForked: recovery.WasForked, ParentPosition: parent.Position, AbsentServerCount: recovery.AbsentServerCount,
	}
	if !result.IsRecovered {
		return environment.printResult("The tracker group accepts commands, and needs no recovery.\n", result)
	}
	text := fmt.Sprintf("Recovered the tracker group from record %s.\n", parent.Position)
	if result.WasForked {
		text += "Of two histories, the one that fewer servers follow is discarded. Its servers keep their release until the next publish or rollback.\n"
	}
	if result.AbsentServerCount > 0 {
		text += fmt.Sprintf("A later record that only the %s hold is lost; check `rackswarm releases`, and repeat any command that is missing.\n",
			fleetstatus.FormatCount(result.AbsentServerCount, "unreachable server"))
	}
	if err := environment.printResult(text, result); err != nil {
		return err
	}
	return printMembers(environment, recovery.Committed.State.Trackers.Addresses)
}
