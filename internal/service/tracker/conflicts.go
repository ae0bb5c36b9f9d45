package tracker

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

const (
	// maxConflictCount keeps the envelopes of a trackerpb.Head within trackerpb.MaxMessageSize.
	maxConflictCount = 3
	// maxNamedNodeCount bounds the node names in one warning.
	maxNamedNodeCount = 5
)

// conflicts are the histories that conflict with a tracker's own.
type conflicts struct {
	own *record.Record
	// forks are the heads of other histories of this fleet, and strays those of other fleets.
	forks, strays []*record.Record
	// forkedNames and strayNames are the connected nodes that hold them.
	forkedNames, strayNames []string
	// isMinority is set if most servers hold one. The fleet is then theirs, so there are no strays.
	isMinority bool
}

func (t *Tracker) findConflicts() conflicts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := conflicts{own: t.ledger.GetNewest(), forks: t.ledger.ListForks()}
	isConflictingServer := map[string]bool{}
	for _, open := range t.listSessions() {
		if !t.classifyRecord(open).isConflict() {
			continue
		}
		if held := t.findRecord(open.storedPosition); found.own.HasFleetOf(held) {
			found.forks, found.forkedNames = append(found.forks, held), append(found.forkedNames, open.member.Name)
		} else {
			found.strays, found.strayNames = append(found.strays, held), append(found.strayNames, open.member.Name)
		}
		if known := t.nodes[open.member.Name]; !open.member.IsOrigin && (known == nil || known.owner == nil || known.owner == open) {
			isConflictingServer[open.member.Name] = true
		}
	}
	otherServerCount := 0
	for _, entry := range t.listEntries() {
		if !entry.GetIsRemoved() && !entry.GetIsOrigin() && !isConflictingServer[entry.GetName()] {
			otherServerCount++
		}
	}
	if found.isMinority = len(isConflictingServer) > otherServerCount; found.isMinority {
		found.forks, found.strays = slices.Concat(found.forks, found.strays), nil
		found.forkedNames, found.strayNames = slices.Concat(found.forkedNames, found.strayNames), nil
	}
	found.forks, found.strays = record.ListHeads(found.forks...), record.ListHeads(found.strays...)
	return found
}

// describeFork returns "" if the fleet has one history.
func (c conflicts) describeFork() (text string) {
	if len(c.forks) > 0 {
		text = record.NewForkError(c.own, c.forks[0]).Error()
	}
	if len(c.forkedNames) > 0 {
		text += "; until then no command reaches " + describeNames(c.forkedNames)
	}
	return text
}

func (c conflicts) listWarnings() (warnings []fleetstatus.Warning) {
	if len(c.forks) > 0 {
		warnings = append(warnings, fleetstatus.Warning{Kind: fleetstatus.WarningFork, Text: c.describeFork()})
	}
	if len(c.strays) > 0 {
		text := fmt.Sprintf("ignoring %s, whose history is that of another fleet with the same credentials and the trackers %q; "+
			"correct the node's --tracker flags, or empty its data directory", describeNames(c.strayNames), c.strays[0].State.Trackers.Addresses)
		warnings = append(warnings, fleetstatus.Warning{Kind: fleetstatus.WarningStrayNode, Text: text})
	}
	return warnings
}

// listWarnings must not be called with t.mutex held.
func (t *Tracker) listWarnings() []fleetstatus.Warning {
	warnings := t.findConflicts().listWarnings()
	if err := t.group.GetView().DiskError; errors.Is(err, durable.ErrWriteTimeout) {
		warnings = append(warnings, fleetstatus.Warning{Kind: fleetstatus.WarningDiskHung, Text: err.Error()})
	}
	return warnings
}

func describeNames(names []string) string {
	switch names = record.MergeNames(names); {
	case len(names) == 1:
		return fmt.Sprintf("node %q", names[0])
	case len(names) > maxNamedNodeCount:
		return fmt.Sprintf("nodes %q and %d more", names[:maxNamedNodeCount], len(names)-maxNamedNodeCount)
	default:
		return fmt.Sprintf("nodes %q", names)
	}
}

func listEnvelopes(heads []*record.Record) (envelopes [][]byte) {
	for _, head := range heads[:min(len(heads), maxConflictCount)] {
		envelopes = append(envelopes, head.Envelope)
	}
	return envelopes
}
