package rollout

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// MaxFailureBackupSize limits a FailureBackup, in bytes. It holds about 70 failures.
	MaxFailureBackupSize = 4 << 10
	// A FailureBackup has maxReplacedFailureCount failures for each of the last maxReplacedReleaseCount failed releases that a command
	// has replaced. One suffices to refuse the release, and every report repeats them indefinitely.
	maxReplacedFailureCount, maxReplacedReleaseCount = 4, 8
	// minIntactEpoch is the first epoch of trackers that have started the active rollout themselves. Emptied trackers count from 0
	// until they receive a copy, so what they decide meanwhile supersedes none.
	minIntactEpoch = 1 << 32
	// minPartialEpoch replaces it while the channel still permits a release whose rollout LacksHistory, since a copy may halt that.
	minPartialEpoch = 1 << 31
	// restoredCause replaces the Entry.Cause that a FailureBackup omits.
	restoredCause = "failed before the trackers lost their state"
)

// FailureBackup is an encoded trackerpb.FailureBackup: the definite failures behind the halts of one channel and of its staged, rolled-back and replaced releases,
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

// predatesSuccess reports whether b is a copy without the success of the rollout at position.
func (b FailureBackup) predatesSuccess(position record.Position) bool {
	return b != "" && Result(findBackupRollout(b.decode(), position).GetResult()) != ResultSucceeded
}

// isBackupSuperseded reports whether own has a later epoch than other, or its epoch, its step, and all of its successes and failures.
func isBackupSuperseded(other, own *trackerpb.FailureBackup) bool {
	if own.GetEpoch() != other.GetEpoch() {
		return own.GetEpoch() > other.GetEpoch()
	}
	for _, rollout := range other.GetRollouts() {
		known := findBackupRollout(own, record.DecodePosition(rollout.GetPosition()))
		if known == nil || known.GetStepIndex() < rollout.GetStepIndex() || known.GetResult() != rollout.GetResult() {
			return false
		}
		for _, entry := range rollout.GetEntries() {
			if !slices.ContainsFunc(known.GetEntries(), func(candidate *trackerpb.RolloutEntry) bool { return candidate.GetNodeName() == entry.GetNodeName() }) {
				return false
			}
		}
	}
	return true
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
		if p.needsFailureBackup(rollout) {
			p.backUpFailures(next, rollout, math.MaxInt)
		} else if rollout.Result == ResultNone && rollout.StepIndex > 0 && findPlan(p.channel, rollout.Position) != nil {
			p.backUpFailures(next, rollout, 0)
		}
	}
	p.backUpReplacedReleases(next)
	if slices.ContainsFunc(previous, func(backup *trackerpb.FailureBackup) bool { return !isBackupSuperseded(backup, next) }) {
		next.Epoch++
	}
	if len(next.GetRollouts()) > 0 {
		next.Epoch = max(next.GetEpoch(), p.getMinEpoch())
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(next) // Its strings come from valid messages.
	p.FailureBackup = FailureBackup(encoded)
}

// getMinEpoch ranks the backup by how much of the history of the permitted releases the trackers have observed.
func (p *pass) getMinEpoch() uint64 {
	switch active := p.channel.Active; {
	case active == nil || active.Position.Compare(p.UnobservedPosition) <= 0:
		return 0
	case slices.ContainsFunc(listReleases(p.channel), func(release *record.Release) bool { return p.FindRollout(release.Position).LacksHistory }):
		return minPartialEpoch
	default:
		return minIntactEpoch
	}
}

// backUpSuccess adds the success of rollout to backup, unless nothing could halt it, as in a fleet without hooks. One that previous has stays.
func (p *pass) backUpSuccess(backup *trackerpb.FailureBackup, rollout *Rollout, previous []*trackerpb.FailureBackup) {
	if rollout.Result != ResultSucceeded || p.isTrusted(rollout) {
		return
	}
	hasRollout := func(earlier *trackerpb.FailureBackup) bool {
		return findBackupRollout(earlier, rollout.Position) != nil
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
	return rollout.Result == ResultNone && (rollout.HasHalt() || isStaged) || rollout.Result == ResultRolledBack && p.isSignedAsActive(rollout) ||
		rollout.Result == ResultSucceeded && rollout.LacksHistory && rollout.HasHalt()
}

// backUpReplacedReleases adds the failures that prevent the selection of earlier releases. The last rollout of each inherits them all.
func (p *pass) backUpReplacedReleases(backup *trackerpb.FailureBackup) {
	isVisited, maxCount := map[string]bool{}, len(backup.GetRollouts())+maxReplacedReleaseCount
	for _, rollout := range slices.Backward(p.Rollouts) {
		isActive := p.channel.Active != nil && p.channel.Active.Position == rollout.Position
		if !isVisited[rollout.ReleaseName] && !isActive && rollout.Result != ResultSucceeded && !p.needsFailureBackup(rollout) && len(backup.GetRollouts()) < maxCount {
			p.backUpFailures(backup, rollout, maxReplacedFailureCount)
		}
		isVisited[rollout.ReleaseName] = true
	}
}

// backUpFailures adds the step of the plan of rollout to backup, and up to maxCount of its definite failures, within MaxFailureBackupSize.
func (p *pass) backUpFailures(backup *trackerpb.FailureBackup, rollout *Rollout, maxCount int) {
	const maxOverhead = 96 // of the positions, the length prefixes and a larger epoch
	encoded := &trackerpb.RolloutChange{
		Position: record.EncodeOptionalPosition(rollout.Position), ReleaseName: rollout.ReleaseName, InheritsFailures: rollout.InheritsFailures,
		HaltClearedPosition: record.EncodeOptionalPosition(rollout.HaltClearedPosition), HaltingCount: uint32(rollout.HaltingCount),
	}
	failures := slices.DeleteFunc(p.listFailures(p.fleet, p.name, rollout), func(failure Failure) bool { return !failure.IsDefinite() })
	halting := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool { return !failure.IsHalting })
	for _, failure := range append(halting, slices.DeleteFunc(failures, func(failure Failure) bool { return failure.IsHalting })...) {
		entry := encodeEntry(failure.NodeName, failure.Entry)
		if entry.IsRestoredSilence = false; failure.Cause != "" {
			entry.Cause = "-"
		}
		if len(encoded.GetEntries()) == maxCount || proto.Size(backup)+proto.Size(encoded)+proto.Size(entry)+maxOverhead > MaxFailureBackupSize {
			break
		}
		encoded.Entries = append(encoded.Entries, entry)
	}
	if len(encoded.GetEntries()) == 0 {
		encoded = &trackerpb.RolloutChange{Position: encoded.GetPosition()}
	}
	if rollout.Result != ResultSucceeded && (findPlan(p.channel, rollout.Position) != nil || p.isSignedAsActive(rollout)) {
		encoded.StepIndex = uint32(rollout.StepIndex)
	}
	if len(encoded.GetEntries()) == 0 && encoded.GetStepIndex() == 0 {
		return
	}
	backup.HaltClearedPosition = record.EncodeOptionalPosition(p.HaltClearedPosition)
	if success := findBackupRollout(backup, rollout.Position); success != nil {
		proto.Merge(success, encoded)
	} else {
		backup.Rollouts = append(backup.Rollouts, encoded)
	}
}

// findBackupRollout returns the rollout of backup at position, or nil.
func findBackupRollout(backup *trackerpb.FailureBackup, position record.Position) *trackerpb.RolloutChange {
	for _, encoded := range backup.GetRollouts() {
		if record.DecodePosition(encoded.GetPosition()) == position {
			return encoded
		}
	}
	return nil
}
