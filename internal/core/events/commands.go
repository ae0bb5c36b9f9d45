package events

import (
	"fmt"
	"maps"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

func formatCommandSuffix(digestPrefix uint32) string { return fmt.Sprintf("%08x", digestPrefix) }

// ListNewCommands returns the events of the commands in history that x lacks, and that are above expiredPosition. history is in ascending order.
func (x *Index) ListNewCommands(history []*record.Record, expiredPosition record.Position) (commands []*Event) {
	byPrefix := make(map[uint32]*record.Record, len(history))
	for _, signed := range history {
		byPrefix[signed.GetDigestPrefix()] = signed
		id := formatCommandID(signed.State.Position, signed.GetDigestPrefix())
		if signed.IsProvisional() || x.ids[id] || signed.State.Position.Compare(expiredPosition) <= 0 {
			continue
		}
		previousPrefix, hasPrevious := signed.GetPreviousCommandPrefix()
		event := describeCommand(id, signed, byPrefix[previousPrefix])
		if suffix := formatCommandSuffix(previousPrefix); hasPrevious && byPrefix[previousPrefix] == nil && !x.commandSuffixes[suffix] {
			event.MissingCommand = suffix
		}
		commands = append(commands, event)
	}
	return commands
}

// newCommandEvent returns the event of signed. parent is nil if it is not known.
func (x *Index) newCommandEvent(signed, parent *record.Record) *Event {
	event := describeCommand(formatCommandID(signed.State.Position, signed.GetDigestPrefix()), signed, parent)
	if prefix, hasPrevious := signed.GetPreviousCommandPrefix(); hasPrevious && parent == nil && !x.commandSuffixes[formatCommandSuffix(prefix)] {
		event.MissingCommand = formatCommandSuffix(prefix)
	}
	return event
}

func formatCommandID(position record.Position, digestPrefix uint32) string {
	return position.String() + "-" + formatCommandSuffix(digestPrefix)
}

// describeCommand returns the event of signed. previous is the record of the preceding command, or nil if that is not stored.
func describeCommand(id string, signed, previous *record.Record) *Event {
	state := &signed.State
	release, detail := fleetstatus.DescribeCommand(state)
	event := &Event{
		ID: id, Type: TypeCommand, Position: state.Position, Channel: state.ActionChannel, Detail: detail, Action: state.Action,
		Signer: signed.Signer.GetDisplayName(), SignerRole: string(signed.Signer.Role), SignerSerial: signed.Signer.Serial,
		Operator: state.Operator, CreatedAt: state.CreatedAt, RevokedSerials: signed.ListNewRevocations(previous),
	}
	if release != nil {
		event.Release, event.ManifestDigest = release.Name, release.ManifestDigest.String()
	}
	switch plan := state.GetChannel(state.ActionChannel).GetPlan(); {
	case state.Action == record.ActionConfirm:
		event.Detail = "the command changed nothing"
	case state.Action == record.ActionRotateKey:
		event.Detail = fmt.Sprintf("key generation %d", signed.Signer.Generation)
	case state.Action == record.ActionRemoveNode:
		event.NodeNames, event.Detail = state.RemovedNames, ""
	case state.Action == record.ActionCordon && previous != nil:
		event.NodeNames, event.Detail = record.SubtractNames(state.CordonedNames, previous.State.CordonedNames), ""
	case state.Action == record.ActionUncordon && previous != nil:
		event.NodeNames, event.Detail = record.SubtractNames(previous.State.CordonedNames, state.CordonedNames), ""
	case state.Action == record.ActionDeploy && plan != nil:
		policy := new(fleetstatus.Snapshot).DescribePlan(state.ActionChannel, plan).DescribeFailurePolicy()
		event.Detail += fmt.Sprintf("; bake %s; tolerates %d failures or %d%%; %s", plan.BakeDuration, plan.MaxFailureCount, plan.MaxFailurePercent, policy)
	}
	return event
}

// AppendRolloutGap adds a TypeGap to commands, which no log has, if any of them concerns a release, or a rollout of x has no result.
func (x *Index) AppendRolloutGap(commands []*Event) []*Event {
	isUnfinished := func(summary rolloutSummary) bool { return summary.start != nil && summary.result == nil }
	concernsRelease := func(command *Event) bool {
		return command.Release != "" || command.Action == record.ActionRetryHook || command.Action == record.ActionClearHalt
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(x.rollouts)), isUnfinished) && !slices.ContainsFunc(commands, concernsRelease) {
		return commands
	}
	last := commands[len(commands)-1]
	return append(commands, &Event{
		ID: "gap-rollouts-" + last.ID, Type: TypeGap,
		Detail: fmt.Sprintf("the commands up to record %s were restored from signed records, which lack the events of their rollouts", last.Position),
	})
}
