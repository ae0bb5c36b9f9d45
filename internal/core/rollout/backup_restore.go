package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// restoreFailures adds the failures, the successes and the step that only the servers' copies have. It returns the backups of the highest
// epoch among those and Channel.FailureBackup, and so at least one. Unless the trackers have lost state, it changes nothing.
func (p *pass) restoreFailures() []*trackerpb.FailureBackup {
	own := p.FailureBackup.decode()
	backups, isDecoded := []*trackerpb.FailureBackup{own}, map[FailureBackup]bool{"": true, p.FailureBackup: true}
	for _, server := range p.servers {
		if isDecoded[server.Report.FailureBackup] {
			continue
		}
		isDecoded[server.Report.FailureBackup] = true
		switch reported := server.Report.FailureBackup.decode(); {
		case reported.GetEpoch() > backups[0].GetEpoch():
			backups = []*trackerpb.FailureBackup{reported}
		case reported.GetEpoch() == backups[0].GetEpoch() && !isBackupSuperseded(reported, own):
			backups = append(backups, reported)
		}
	}
	if backups[0].GetEpoch() > own.GetEpoch() { // What an outdated copy has restored stands only if these have it too.
		for _, rollout := range p.Rollouts {
			maps.DeleteFunc(rollout.Entries, func(_ string, entry Entry) bool { return entry.isRestored() })
		}
	}
	for _, backup := range backups {
		for _, encoded := range backup.GetRollouts() {
			if backup != own {
				p.restoreRollout(encoded, record.DecodePosition(backup.GetHaltClearedPosition()))
			}
		}
	}
	p.renameRollouts()
	return backups
}

// isRestored reports whether only a FailureBackup shows the failure of e.
func (e Entry) isRestored() bool {
	return e.Cause == restoredCause || e.IsRestoredSilence && e.Presence == PresenceLost && e.Cause == ""
}

// restoreRollout applies one rollout of a copy that knows the clear-halt at haltClearedPosition.
func (p *pass) restoreRollout(encoded *trackerpb.RolloutChange, haltClearedPosition record.Position) {
	rollout := p.FindRollout(record.DecodePosition(encoded.GetPosition()))
	if rollout == nil || !p.predatesCluster(rollout) { // A cluster has lost nothing of a rollout that it has started itself.
		if rollout = p.addReplacedRollout(encoded); rollout == nil {
			return
		}
	}
	hasSucceeded := Result(encoded.GetResult()) == ResultSucceeded
	if hasSucceeded {
		p.restoreSuccess(rollout, encoded)
	}
	// The epoch of a halt is below that of a success that follows it. So a success without the history has not ended this halt.
	isApplicable := hasSucceeded == (rollout.Result == ResultSucceeded) || !hasSucceeded && rollout.LacksHistory
	if isApplicable && haltClearedPosition.Compare(p.HaltClearedPosition) >= 0 {
		p.restoreEntries(rollout, encoded)
	}
}

func (p *pass) predatesCluster(rollout *Rollout) bool {
	return rollout.PredatesCluster || p.input.IsNewCluster
}

// addReplacedRollout returns the rollout for the failures of encoded if an earlier cluster has replaced its release, or nil.
// If that cluster has selected the release again, encoded is outdated.
func (p *pass) addReplacedRollout(encoded *trackerpb.RolloutChange) *Rollout {
	position, name := record.DecodePosition(encoded.GetPosition()), encoded.GetReleaseName()
	successors := slices.DeleteFunc(slices.Clone(p.Rollouts), func(other *Rollout) bool {
		return other.Position.Compare(position) <= 0 || !p.predatesCluster(other) || p.isUnobservedPromotion(other)
	})
	isLost := len(successors) > 0 || position.Compare(p.UnobservedPosition) <= 0
	if !isLost || name == "" || len(encoded.GetEntries()) == 0 || slices.ContainsFunc(successors, func(other *Rollout) bool { return other.ReleaseName == name }) {
		return nil
	}
	rollout := p.addRollout(position, name)
	rollout.PredatesCluster, rollout.InheritsFailures = true, rollout.InheritsFailures || encoded.GetInheritsFailures()
	rollout.HaltClearedPosition = record.DecodePosition(encoded.GetHaltClearedPosition())
	return rollout
}

// restoreSuccess ends no halt of a rollout whose state the trackers have kept, since encoded may be of a discarded history.
func (p *pass) restoreSuccess(rollout *Rollout, encoded *trackerpb.RolloutChange) {
	if !slices.ContainsFunc(append(listFallbacks(p.channel), p.channel.Active), func(release *record.Release) bool {
		return release != nil && (release.Position == rollout.Position || release.ContinuedPosition == rollout.Position)
	}) {
		return // The record shows no such success, so another history may have promoted the release.
	}
	successor := rollout // A recovery moves the halt with the release.
	if active := p.channel.Active; active != nil && active.ContinuedPosition == rollout.Position {
		successor = p.FindRollout(active.Position)
	}
	hasKeptHalt := func(rollout *Rollout) bool {
		return rollout.IsHalted() && rollout.Position.Compare(p.UnobservedPosition) > 0
	}
	if encoded.GetReleaseName() != rollout.ReleaseName || hasKeptHalt(rollout) || hasKeptHalt(successor) {
		return
	}
	rollout.ToleratedCount = max(rollout.ToleratedCount, int(encoded.GetToleratedCount()))
	if rollout.Result == ResultNone {
		p.markSucceeded(rollout, len(cmp.Or(findPlan(p.channel, rollout.Position), &record.Plan{}).Steps))
	}
	if successor != rollout { // before a report of this pass can fail it
		p.continueSuccess()
		p.restorePlan()
	}
}

func (p *pass) restoreEntries(rollout *Rollout, encoded *trackerpb.RolloutChange) {
	p.restoreReachedStep(rollout, int(encoded.GetStepIndex()))
	halted := cmp.Or(p.findUnobservedSuccess(rollout), rollout)
	hasOwnHalt := halted.keepsHalt(p.listFailures(p.fleet, p.name, halted)) || p.keepsMovedHalt(rollout)
	var halting []Failure
	for _, encodedEntry := range encoded.GetEntries() {
		name, entry := encodedEntry.GetNodeName(), decodeEntry(encodedEntry)
		isSilence, own := entry.Presence == PresenceLost && entry.Cause == "", rollout.Entries[name]
		if isSilence && own.Phase >= PhaseGranted && !own.isRestored() && p.predatesRecovery(rollout) {
			continue // Omitted members may have lost only their connection. These trackers observe the server themselves.
		}
		// After a success, only the mark halts the fleet for a canary.
		if entry.IsHalting && encoded.GetHaltingCount() > 0 || entry.IsCanary && halted.Result == ResultSucceeded && findPlan(p.channel, rollout.Position) == nil {
			halting = append(halting, Failure{NodeName: name})
		}
		if entry.IsHalting, entry.IsRestoredSilence = false, isSilence; !isSilence {
			if entry.Cause = restoredCause; entry.Phase == PhaseGranted && !entry.IsRetry {
				entry = revokeGrant(entry)
			}
		}
		if known := (Failure{Entry: p.getEffectiveEntry(rollout, name)}); !known.IsDefinite() && entry.Phase >= PhaseGranted && entry.Phase <= PhaseFailed {
			rollout.Entries[name] = entry
		}
	}
	if len(halting) > 0 && (!hasOwnHalt || p.outranksOwnHalt(halted, halting)) {
		p.markHalting(halted, halting)
	}
}

// outranksOwnHalt reports whether the plan of rollout has halted on a silence, and omitted members on the reported failures in halting, which still count.
// The partition before a recovery explains that silence, so its end must not end both halts.
func (p *pass) outranksOwnHalt(rollout *Rollout, halting []Failure) bool {
	failures := p.listFailures(p.fleet, p.name, rollout)
	isReported := func(marked Failure) bool {
		return slices.ContainsFunc(failures, func(failure Failure) bool {
			return failure.NodeName == marked.NodeName && failure.Cause != "" && !failure.IsRetrying
		})
	}
	return p.predatesRecovery(rollout) && findPlan(p.channel, rollout.Position) != nil && countFunc(halting, isReported) == len(halting) &&
		slices.ContainsFunc(failures, func(failure Failure) bool { return failure.IsHalting && failure.Cause == "" })
}

// restoreReachedStep advances the plan of rollout to stepIndex. An earlier cluster may have granted each unreachable server up to that step.
func (p *pass) restoreReachedStep(rollout *Rollout, stepIndex int) {
	plan := findPlan(p.channel, rollout.Position)
	if plan == nil || stepIndex <= rollout.StepIndex || stepIndex > len(plan.Steps) || rollout.IsHalted() {
		return
	}
	rollout.StepIndex, rollout.IsBaking = stepIndex, false
	for _, server := range p.servers {
		if !server.IsReachable && !server.hasPassed(rollout.Position) && rollout.Entries[server.Name].Phase <= PhaseAbsent && plan.FindStepIndex(server.Member) <= stepIndex {
			entry := p.newEntry(rollout, server)
			entry.Phase = PhaseUnknown
			rollout.Entries[server.Name] = entry
		}
	}
}
