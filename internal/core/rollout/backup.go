package rollout

import (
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

// FailureBackup is an encoded trackerpb.FailureBackup: the definite failures behind the halts of one channel. Every server
// stores and reports a copy, so that a halt outlasts the disks of the trackers and of the failed servers.
//
// Within one epoch, failures are only added. The end of any starts the next epoch, so no earlier copy restores it.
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

// isBackupSuperseded reports whether own has a later epoch than other, or its epoch and all of its failures.
func isBackupSuperseded(other, own *trackerpb.FailureBackup) bool {
	if own.GetEpoch() != other.GetEpoch() {
		return own.GetEpoch() > other.GetEpoch()
	}
	type failureKey struct {
		position record.Position
		nodeName string
	}
	isMissing := map[failureKey]bool{}
	for _, backup := range []*trackerpb.FailureBackup{other, own} {
		for _, rollout := range backup.GetRollouts() {
			for _, entry := range rollout.GetEntries() {
				if key := (failureKey{record.DecodePosition(rollout.GetPosition()), entry.GetNodeName()}); backup == own {
					delete(isMissing, key)
				} else {
					isMissing[key] = true
				}
			}
		}
	}
	return len(isMissing) == 0
}

// restoreFailures adds the failures that only the servers' copies have. It returns the backups of the highest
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
	for _, backup := range backups {
		if backup != own && record.DecodePosition(backup.GetHaltClearedPosition()).Compare(p.HaltClearedPosition) >= 0 {
			for _, encoded := range backup.GetRollouts() {
				p.restoreEntries(encoded)
			}
		}
	}
	return backups
}

func (p *pass) restoreEntries(encoded *trackerpb.RolloutChange) {
	rollout := p.FindRollout(record.DecodePosition(encoded.GetPosition()))
	if rollout == nil || rollout.Result != ResultNone {
		return
	}
	for _, encodedEntry := range encoded.GetEntries() {
		name, entry := encodedEntry.GetNodeName(), decodeEntry(encodedEntry)
		if entry.Presence != PresenceLost || entry.Cause != "" {
			if entry.Cause = restoredCause; entry.Phase == PhaseGranted {
				entry = revokeGrant(entry)
			}
		}
		if known := (Failure{Entry: p.getEffectiveEntry(rollout, name)}); !known.IsDefinite() && entry.Phase >= PhaseGranted && entry.Phase <= PhaseFailed {
			rollout.Entries[name] = entry
		}
	}
}

// updateFailureBackup derives Channel.FailureBackup. previous is the result of restoreFailures.
func (p *pass) updateFailureBackup(previous []*trackerpb.FailureBackup) {
	next := &trackerpb.FailureBackup{Epoch: previous[0].GetEpoch()}
	for _, rollout := range slices.Backward(p.Rollouts) {
		if rollout.Result == ResultNone && rollout.HasHalt() {
			p.backUpFailures(next, rollout)
		}
	}
	if slices.ContainsFunc(previous, func(backup *trackerpb.FailureBackup) bool { return !isBackupSuperseded(backup, next) }) {
		next.Epoch++
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(next) // Its strings come from valid messages.
	p.FailureBackup = FailureBackup(encoded)
}

// backUpFailures adds the definite failures of rollout to backup, up to MaxFailureBackupSize.
func (p *pass) backUpFailures(backup *trackerpb.FailureBackup, rollout *Rollout) {
	const maxOverhead = 96 // of the positions, the length prefixes and a larger epoch
	encoded := &trackerpb.RolloutChange{Position: record.EncodeOptionalPosition(rollout.Position)}
	for _, failure := range p.listFailures(p.fleet, p.name, rollout) {
		if !failure.IsDefinite() {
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
	if len(encoded.GetEntries()) > 0 {
		backup.HaltClearedPosition, backup.Rollouts = record.EncodeOptionalPosition(p.HaltClearedPosition), append(backup.Rollouts, encoded)
	}
}
