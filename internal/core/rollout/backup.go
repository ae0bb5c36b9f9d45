package rollout

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// MaxFailureBackupSize limits a FailureBackup, in bytes. It holds about 70 failures.
	MaxFailureBackupSize = 4 << 10
	// restoredCause replaces the Entry.Cause that a FailureBackup omits.
	restoredCause = "failed before the trackers lost their state"
)

// FailureBackup is an encoded trackerpb.FailureBackup: the definite failures behind the halts of one channel and of its staged or rolled-back release,
// the step of its plan, and the successes of its active release and its fallback.
// Every server stores and reports a copy, so that a halt outlasts the disks of the trackers and of the failed servers.
//
// Within one epoch, these are only added. The removal of one starts the next epoch, so no earlier copy restores it.
type FailureBackup string

// decode returns an empty message if b is invalid.
func (b FailureBackup) decode() *trackerpb.FailureBackup {
	var decoded trackerpb.FailureBackup
	if len(b) > MaxFailureBackupSize || proto.Unmarshal([]byte(b), &decoded) != nil {
		return &trackerpb.FailureBackup{}
	}
	return &decoded
}

// supersedes reports whether other has nothing that a controller with b lacks.
func (b FailureBackup) supersedes(other FailureBackup) bool {
	return other == "" || other == b || isBackupSuperseded(other.decode(), b.decode())
}

// isBackupSuperseded reports whether own has a later epoch than other, or its epoch, its step, and all of its successes and failures.
func isBackupSuperseded(other, own *trackerpb.FailureBackup) bool {
	if own.GetEpoch() != other.GetEpoch() {
		return own.GetEpoch() > other.GetEpoch()
	}
	for _, rollout := range other.GetRollouts() {
		index := slices.IndexFunc(own.GetRollouts(), func(known *trackerpb.RolloutChange) bool {
			return proto.Equal(known.GetPosition(), rollout.GetPosition())
		})
		if index < 0 || own.GetRollouts()[index].GetStepIndex() < rollout.GetStepIndex() || own.GetRollouts()[index].GetResult() != rollout.GetResult() {
			return false
		}
		for _, entry := range rollout.GetEntries() {
			if !slices.ContainsFunc(own.GetRollouts()[index].GetEntries(), func(known *trackerpb.RolloutEntry) bool { return known.GetNodeName() == entry.GetNodeName() }) {
				return false
			}
		}
	}
	return true
}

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
			maps.DeleteFunc(rollout.Entries, func(_ string, entry Entry) bool { return entry.Cause == restoredCause })
		}
	}
	for _, backup := range backups {
		for _, encoded := range backup.GetRollouts() {
			switch rollout := p.FindRollout(record.DecodePosition(encoded.GetPosition())); {
			case backup == own, rollout == nil:
			case !rollout.PredatesCluster && !p.input.IsNewCluster: // A cluster has lost nothing of a rollout that it has started itself.
			case Result(encoded.GetResult()) == ResultSucceeded:
				p.restoreSuccess(rollout, encoded)
			case rollout.Result != ResultSucceeded && record.DecodePosition(backup.GetHaltClearedPosition()).Compare(p.HaltClearedPosition) >= 0:
				p.restoreEntries(rollout, encoded)
			}
		}
	}
	return backups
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
	hasOwnHalt := rollout.keepsHalt(p.listFailures(p.fleet, p.name, rollout))
	var halting []Failure
	for _, encodedEntry := range encoded.GetEntries() {
		name, entry := encodedEntry.GetNodeName(), decodeEntry(encodedEntry)
		if entry.IsHalting {
			halting, entry.IsHalting = append(halting, Failure{NodeName: name}), false
		}
		if entry.Presence != PresenceLost || entry.Cause != "" {
			if entry.Cause = restoredCause; entry.Phase == PhaseGranted && !entry.IsRetry {
				entry = revokeGrant(entry)
			}
		}
		if known := (Failure{Entry: p.getEffectiveEntry(rollout, name)}); !known.IsDefinite() && entry.Phase >= PhaseGranted && entry.Phase <= PhaseFailed {
			rollout.Entries[name] = entry
		}
	}
	if !hasOwnHalt && encoded.GetHaltingCount() > 0 {
		p.markHalting(rollout, halting)
	}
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

// updateFailureBackup derives Channel.FailureBackup. previous is the result of restoreFailures.
func (p *pass) updateFailureBackup(previous []*trackerpb.FailureBackup) {
	next := &trackerpb.FailureBackup{Epoch: previous[0].GetEpoch()}
	for _, release := range []*record.Release{p.channel.Active, GetFallback(p.channel)} {
		if release != nil {
			p.backUpSuccess(next, p.FindRollout(release.Position), previous)
		}
	}
	for _, rollout := range slices.Backward(p.Rollouts) {
		if p.needsFailureBackup(rollout) || rollout.Result == ResultNone && rollout.StepIndex > 0 && findPlan(p.channel, rollout.Position) != nil {
			p.backUpFailures(next, rollout)
		}
	}
	if slices.ContainsFunc(previous, func(backup *trackerpb.FailureBackup) bool { return !isBackupSuperseded(backup, next) }) {
		next.Epoch++
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(next) // Its strings come from valid messages.
	p.FailureBackup = FailureBackup(encoded)
}

// backUpSuccess adds the success of rollout to backup, unless nothing could halt it, as in a fleet without hooks. One that previous has stays.
func (p *pass) backUpSuccess(backup *trackerpb.FailureBackup, rollout *Rollout, previous []*trackerpb.FailureBackup) {
	if rollout.Result != ResultSucceeded || p.isTrusted(rollout) {
		return
	}
	hasRollout := func(earlier *trackerpb.FailureBackup) bool {
		return slices.ContainsFunc(earlier.GetRollouts(), func(encoded *trackerpb.RolloutChange) bool {
			return record.DecodePosition(encoded.GetPosition()) == rollout.Position
		})
	}
	if len(rollout.Entries) > 0 || slices.ContainsFunc(previous, hasRollout) {
		backup.Rollouts = append(backup.Rollouts, &trackerpb.RolloutChange{
			Position: record.EncodeOptionalPosition(rollout.Position), ReleaseName: rollout.ReleaseName, Result: uint32(rollout.Result), ToleratedCount: uint32(rollout.ToleratedCount),
		})
	}
}

// needsFailureBackup reports whether the failures of rollout halt it, or prevent the promotion of its staged or rolled-back release.
func (p *pass) needsFailureBackup(rollout *Rollout) bool {
	isStaged := p.channel.Staged != nil && p.channel.Staged.Position == rollout.Position
	return rollout.Result == ResultNone && (rollout.HasHalt() || isStaged) || rollout.Result == ResultRolledBack && p.isSignedAsActive(rollout)
}

// backUpFailures adds the step of rollout to backup, and if needsFailureBackup its definite failures, up to MaxFailureBackupSize.
func (p *pass) backUpFailures(backup *trackerpb.FailureBackup, rollout *Rollout) {
	const maxOverhead = 96 // of the positions, the length prefixes and a larger epoch
	encoded := &trackerpb.RolloutChange{Position: record.EncodeOptionalPosition(rollout.Position), StepIndex: uint32(rollout.StepIndex), HaltingCount: uint32(rollout.HaltingCount)}
	failures := p.listFailures(p.fleet, p.name, rollout)
	isHalting := func(failure Failure) bool { return failure.IsHalting }
	halting := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool { return !isHalting(failure) })
	for _, failure := range append(halting, slices.DeleteFunc(failures, isHalting)...) {
		if !failure.IsDefinite() || !p.needsFailureBackup(rollout) {
			continue
		}
		entry := encodeEntry(failure.NodeName, failure.Entry)
		if failure.Cause != "" {
			entry.Cause = "-"
		}
		if proto.Size(backup)+proto.Size(encoded)+proto.Size(entry)+maxOverhead > MaxFailureBackupSize {
			break
		}
		encoded.Entries = append(encoded.Entries, entry)
	}
	if len(encoded.GetEntries()) > 0 || rollout.StepIndex > 0 {
		backup.HaltClearedPosition, backup.Rollouts = record.EncodeOptionalPosition(p.HaltClearedPosition), append(backup.Rollouts, encoded)
	}
}
