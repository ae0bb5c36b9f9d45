package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

type trackersRecoverCommand struct {
	rotationFlags

	Backup    string   `env:"-" help:"File of trackers backup. The group continues its history, with any later record that a node has." placeholder:"FILE" scoped:""`
	Release   []string `env:"-" help:"Continue the history in which this release is active, and roll back to it the servers that run a discarded one. Repeatable." placeholder:"[CHANNEL=]NAME" scoped:"" sep:"none"`
	RotateKey bool     `env:"-" help:"Also replace the signing key, as rotate-key does, if the fleet's current key is lost." scoped:""`
}

// recoveryResult holds the JSON fields of "trackers recover".
type recoveryResult struct {
	IsRecovered bool `json:"is_recovered"` // false if the group needed no recovery
	WasForked   bool `json:"was_forked"`
	// ParentPosition is that of the last record of the selected history.
	ParentPosition    record.Position   `json:"parent_position"`
	AbsentServerCount int               `json:"absent_server_count"`
	ActiveReleases    map[string]string `json:"active_releases"` // by channel
	// KeptDiscardedReleases is as in operator.Recovery.
	KeptDiscardedReleases map[string]string `json:"kept_discarded_releases,omitempty"`
	// Histories is empty unless there were several.
	Histories []operator.History `json:"histories"`
}

func (c *trackersRecoverCommand) Run(ctx context.Context, environment *environment) (err error) {
	var backup []byte
	if c.Backup != "" {
		if backup, err = os.ReadFile(c.Backup); err != nil {
			return fmt.Errorf("%w: --backup: %w", operator.ErrUnchanged, err)
		}
	}
	var recovery *operator.Recovery
	recoverGroup := func(operatorClient *operator.Operator, rotation *operator.KeyRotation) (err error) {
		recovery, err = operatorClient.RecoverGroup(ctx, operator.RecoveryOptions{
			Releases: c.Release, EncodedBackup: backup, Rotation: rotation,
			LoadAuthority: func() (*credentials.Authority, error) {
				return credentials.LoadAuthority(c.Credentials, c.AuthorityKey)
			},
		})
		if refusal, isSelectionError := errors.AsType[*operator.SelectionError](err); isSelectionError {
			return errors.Join(err, environment.printResult(formatHistories("History", refusal.Histories), map[string]any{"histories": refusal.Histories}))
		}
		return err
	}
	if c.RotateKey {
		if err := c.runRotation(ctx, environment, recoverGroup); err != nil {
			return err
		}
	}
	operatorClient, err := c.newOperator(environment) // It has the key of any rotation.
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	if !c.RotateKey {
		if err := recoverGroup(operatorClient, nil); err != nil {
			return err
		}
	}
	if recovery.IsRecovered {
		err = operatorClient.RecallDiscardedReleases(ctx, recovery, c.Release)
	}
	return errors.Join(printRecovery(environment, recovery, operatorClient.ApplyPlanRollbacks(ctx, recovery.Committed.State)), err)
}

func printRecovery(environment *environment, recovery *operator.Recovery, state record.State) error {
	result := recoveryResult{
		IsRecovered: recovery.IsRecovered, WasForked: len(recovery.Histories) > 0, Histories: append([]operator.History{}, recovery.Histories...),
		ParentPosition: recovery.Selected.State.Position, AbsentServerCount: recovery.AbsentServerCount, ActiveReleases: map[string]string{},
		KeptDiscardedReleases: recovery.KeptDiscardedReleases,
	}
	for name, channel := range state.Channels {
		if channel.Active != nil {
			result.ActiveReleases[name] = channel.Active.Name
		}
	}
	if !result.IsRecovered {
		return environment.printResult("The tracker group accepts commands, and needs no recovery.\n", result)
	}
	if err := environment.printResult(describeRecovery(recovery, state), result); err != nil {
		return err
	}
	return printMembers(environment, state.Trackers.Addresses)
}

func describeRecovery(recovery *operator.Recovery, state record.State) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Recovered the tracker group from %s.\n", recovery.Selected.Describe())
	text.WriteString(formatHistories("Discarded history", recovery.Histories))
	for _, name := range state.ListChannelNames() {
		if active := state.Channels[name].Active; active != nil {
			fmt.Fprintf(&text, "Release %q is active in channel %s.\n", active.Name, name)
		}
		if staged := state.Channels[name].Staged; staged != nil {
			fmt.Fprintf(&text, "Release %q is staged in channel %s.\n", staged.Name, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(recovery.KeptDiscardedReleases)) {
		fmt.Fprintf(&text, "Servers that run the discarded release %q in channel %s keep it until a rollback or a new release.\n", recovery.KeptDiscardedReleases[name], name)
	}
	if state.Limits.IsPaused {
		text.WriteString("Distribution is paused until `rackswarm resume`.\n")
	}
	if len(recovery.Histories) > 0 {
		fmt.Fprintf(&text, "The caps are: rack ingress %s, rack egress %s, site link %s.\n",
			bitRate(state.Limits.RackIngressBitsPerSecond), bitRate(state.Limits.RackEgressBitsPerSecond), bitRate(state.Limits.SiteLinkBitsPerSecond))
	}
	if len(state.CordonedNames) > 0 {
		fmt.Fprintf(&text, "Cordoned servers: %s.\n", strings.Join(state.CordonedNames, ", "))
	}
	if recovery.AbsentServerCount > 0 {
		fmt.Fprintf(&text, "If a later record is on the %s, `rackswarm status` will report two histories; then repeat this command.\n",
			fleetstatus.FormatCount(recovery.AbsentServerCount, "unreachable server"))
	}
	return text.String()
}

// formatHistories describes those of histories that are not selected, each after label.
func formatHistories(label string, histories []operator.History) string {
	var text strings.Builder
	for _, history := range histories {
		if history.IsSelected {
			continue
		}
		fmt.Fprintf(&text, "%s up to record %s, of fleet %s with the trackers %s:\n", label, history.Position, history.FleetName, strings.Join(history.TrackerAddresses, ", "))
		if history.HasReplacedKey {
			text.WriteString("  Another history has replaced its signing key.\n")
		}
		for _, channel := range slices.Sorted(maps.Keys(history.ActiveReleases)) {
			fmt.Fprintf(&text, "  Active in channel %s: %q\n", channel, history.ActiveReleases[channel])
		}
		for _, command := range history.Commands {
			fmt.Fprintf(&text, "  %-8s %s  %s", command.Position, command.CreatedAt.Format(time.RFC3339), command.Action)
			if command.Release != "" {
				fmt.Fprintf(&text, " %q", command.Release)
			}
			if command.Channel != "" {
				fmt.Fprintf(&text, " in channel %s", command.Channel)
			}
			fmt.Fprintf(&text, ", by %q\n", command.Operator)
		}
		if history.UnlistedCommandCount > 0 {
			fmt.Fprintf(&text, "  The trackers lack the records of %s.\n", fleetstatus.FormatCount(history.UnlistedCommandCount, "further command"))
		}
	}
	return text.String()
}
