package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// The entries of a server and Channel.LoadedPositions are the only history of its activations that outlasts its disk.

// minRemovedHistoryCount limits the names in Channel.LoadedPositions that have left the fleet, unless that has more servers.
const minRemovedHistoryCount = 1000

func (e Entry) hasLoaded() bool { return e.Phase == PhaseObserved || e.Phase == PhaseConfirmed }

// findLoadedPosition returns Assignment.LoadedPosition.
func (c Channel) findLoadedPosition(nodeName string) record.Position {
	return slices.MaxFunc([]record.Position{c.LoadedPositions[nodeName], c.findLoadedEntryPosition(nodeName)}, record.Position.Compare)
}

func (c Channel) findLoadedEntryPosition(nodeName string) record.Position {
	for _, rollout := range slices.Backward(c.Rollouts) {
		if rollout.Entries[nodeName].hasLoaded() {
			return rollout.Position
		}
	}
	return record.Position{}
}

func (c Channel) hasLoadedPosition(position record.Position) bool {
	return slices.Contains(slices.Collect(maps.Values(c.LoadedPositions)), position)
}

// updateLoadedPositions keeps each success that an entry of previous shows, whatever has replaced that entry. Only a revert lowers a position.
func (p *pass) updateLoadedPositions(previous Channel) {
	positions := map[string]record.Position{}
	maps.Copy(positions, previous.LoadedPositions)
	for _, rollout := range previous.Rollouts {
		next := p.FindRollout(rollout.Position)
		for name, entry := range rollout.Entries {
			if entry.hasLoaded() && !next.GetEntry(name).hasLoaded() && rollout.Position.Compare(positions[name]) > 0 {
				positions[name] = rollout.Position
			}
		}
	}
	var removedNames []string
	for name, position := range positions {
		server := p.byName[name]
		if server != nil && server.IsReachable && server.hasRevertedFrom(position) {
			position = server.Report.RunningPosition
		}
		if positions[name] = position; position.Compare(p.findLoadedEntryPosition(name)) <= 0 {
			delete(positions, name)
		} else if server == nil {
			removedNames = append(removedNames, name)
		}
	}
	if excessCount := len(removedNames) - max(minRemovedHistoryCount, len(p.servers)); excessCount > 0 {
		slices.SortFunc(removedNames, func(a, b string) int { return cmp.Or(positions[a].Compare(positions[b]), cmp.Compare(a, b)) })
		for _, name := range removedNames[:excessCount] {
			delete(positions, name)
		}
	}
	if p.LoadedPositions = nil; len(positions) > 0 {
		p.LoadedPositions = positions
	}
}

// hasLostRelease reports whether the server has an empty disk, and last loaded release, as a canary at another position
// after which no other release has become active.
func (c Channel) hasLostRelease(channel record.Channel, nodeName string, report Report, release *record.Release) bool {
	if report.RunningName != "" {
		return false
	}
	loaded := c.FindRollout(c.findLoadedPosition(nodeName))
	return loaded != nil && loaded.ReleaseName == release.Name && !isReplaced(channel, loaded)
}

// isReplaced reports whether another release has become active above loaded.Position.
func isReplaced(channel record.Channel, loaded *Rollout) bool {
	releases := []*record.Release{channel.Active, channel.ReplacedRollback}
	for _, past := range channel.PastRollouts {
		releases = append(releases, &past.Release)
	}
	return slices.ContainsFunc(releases, func(other *record.Release) bool {
		return other != nil && other.Name != loaded.ReleaseName && other.Position.Compare(loaded.Position) > 0
	})
}

// addHooklessCanaries gives an entry to each server that has activated the release of a running plan before that, and without a grant.
func (p *pass) addHooklessCanaries() {
	if p.channel.GetPlan() == nil || !p.isOpen(p.FindRollout(p.channel.Active.Position)) {
		return
	}
	for _, server := range p.servers {
		report, active := server.Report, p.channel.Active
		isCanary := report.RunningName == active.Name && !report.hasWrongVariant() && report.RunningPosition.Compare(active.Position) < 0
		if isCanary && !report.HasHooks() && p.FindRollout(report.RunningPosition).GetEntry(server.Name).Phase == 0 {
			p.addRollout(report.RunningPosition, report.RunningName).Entries[server.Name] = Entry{Phase: PhaseConfirmed, Location: server.Location}
		}
	}
}
