package runner

import (
	"path/filepath"
	"slices"
	"strings"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// This file restores a history after the loss of the whole state directory. An operator also deletes that directory
// to move a server to another fleet, so the backup applies only once a record shows that the fleet is the same.

// getBackupPath returns a file beside the state directory.
func getBackupPath(historyPath string) string {
	name := strings.Replace(filepath.Base(historyPath), "activation", "history-backup", 1)
	return filepath.Join(filepath.Dir(filepath.Dir(historyPath)), name)
}

// loadBackup returns nil unless the server has a symlink, has lost its history, and has an intact backup.
func (a *Activator) loadBackup() *history {
	if !a.stored.isEmpty() || a.config.LinkedID == (manifest.Digest{}) {
		return nil
	}
	backup, err := readHistory(getBackupPath(a.historyPath), a.config.LinkedID)
	if err != nil || backup.isEmpty() {
		return nil
	}
	a.killInterruptedHook(&backup)
	return &backup
}

// restoreBackup precedes the first activation. If the backup is from another fleet than the record of
// state, it restores only the ID of the last good release, which the service may still run, and a name that state binds alike.
func (a *Activator) restoreBackup(state record.State) {
	backup := a.backup
	if a.backup = nil; backup.belongsTo(state, a.config.Channel) {
		a.config.Logger.Warn("lost activation history restored from its backup", "release", backup.State.Current.Name)
		a.startMachine(backup.State)
	} else if backup.State.Current.GetID() == a.config.LinkedID {
		restored := agentstate.State{LastGood: backup.State.LastGood}
		if backup.isCurrentBound(state, a.config.Channel) {
			restored.LinkedName = backup.State.Current.Name
		}
		a.startMachine(restored)
	}
}

// belongsTo reports whether state has a commit that h has activated; positions have a random part. It also accepts
// a history whose release state binds, and that precedes the active release, since that delays no activation.
func (h history) belongsTo(state record.State, channelName string) bool {
	channel, current := state.GetChannel(channelName), h.State.Current
	wasActivated := func(release record.Release) bool {
		return slices.ContainsFunc(h.State.Retained, func(activated agentstate.Release) bool { return activated.Position == release.Position })
	}
	if rollback := channel.GetPlanRollback(); rollback != nil && wasActivated(*rollback) || slices.ContainsFunc(channel.Recent, wasActivated) ||
		slices.ContainsFunc(channel.PastRollouts, func(past record.PastRollout) bool { return wasActivated(past.Release) }) {
		return true
	}
	return h.isCurrentBound(state, channelName) && channel.Active != nil &&
		channel.Active.Position.Compare(current.Position) > 0 && channel.Active.Position.Compare(h.State.Failure.ReleasePosition) > 0
}

// isCurrentBound reports whether state binds the name of the current release of h to its content. The binding of a release with
// variants has no digest of one, so its name suffices once state no longer describes that release.
func (h history) isCurrentBound(state record.State, channelName string) bool {
	current := h.State.Current
	binding, _ := state.Names.FindBinding(channelName, current.Name)
	if current.Variant == "" {
		return binding.HasDigest(current.ManifestDigest)
	}
	if known := state.GetChannel(channelName).FindCommittedRelease(current.Name); known != nil {
		variant := known.FindVariant(current.Variant)
		return variant != nil && variant.ManifestDigest == current.ManifestDigest
	}
	return binding.HasContent()
}
