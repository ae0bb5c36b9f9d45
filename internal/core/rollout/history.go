package rollout

import (
	"slices"

	"rackswarm/internal/format/record"
)

// The entries of a server are the only history of its activations that outlasts its disk.

// findLoadedPosition returns Assignment.LoadedPosition.
func (c Channel) findLoadedPosition(nodeName string) record.Position {
	for _, rollout := range slices.Backward(c.Rollouts) {
		if phase := rollout.Entries[nodeName].Phase; phase == PhaseObserved || phase == PhaseConfirmed {
			return rollout.Position
		}
	}
	return record.Position{}
}

// findUnobservedPosition returns Assignment.UnobservedPosition.
func (c Channel) findUnobservedPosition() (position record.Position) {
	lacksHistory := false
	for _, rollout := range c.Rollouts {
		if lacksHistory = lacksHistory || rollout.LacksHistory; lacksHistory && rollout.PredatesCluster {
			position = rollout.Position
		}
	}
	return position
}

// hasLostRelease reports whether the server has an empty disk, and last loaded release, as a canary at another position.
func (c Channel) hasLostRelease(nodeName string, report Report, release *record.Release) bool {
	if report.RunningName != "" {
		return false
	}
	loaded := c.FindRollout(c.findLoadedPosition(nodeName))
	return loaded != nil && loaded.ReleaseName == release.Name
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
