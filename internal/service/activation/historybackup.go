package activation

import (
	"path/filepath"
	"slices"
	"strings"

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

// Backup is the copy of a history from outside the state directory.
type Backup struct{ history history }

// LoadBackup returns nil unless the server has a symlink, has lost its history, and has an intact backup.
func (a *Activator) LoadBackup() *Backup {
	if len(a.getHistory().Activations) > 0 || a.config.ActiveDigest == (manifest.Digest{}) {
		return nil
	}
	stored, err := readHistory(getBackupPath(a.historyPath), a.config.ActiveDigest)
	if err != nil || len(stored.Activations) == 0 {
		return nil
	}
	if latest := stored.getLatest(); latest.HookState.IsUnfinished() {
		_ = killHookProcesses(a.computeHookID(latest)) // As in Open, the hook runs again anyway.
	}
	return &Backup{stored}
}

// RestoreBackup precedes the first activation. If state, which is that of a record,
// is from another fleet than backup, it restores only the ID of the last good release.
func (a *Activator) RestoreBackup(backup *Backup, state record.State) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	stored, latest := backup.history, backup.history.getLatest()
	switch {
	case stored.belongsTo(state, a.config.Channel):
		a.config.Logger.Warn("lost activation history restored from its backup", "release", latest.Name)
		a.history = stored.markRestored() // an operator's backup may omit the state directory
		a.resumeHook(a.history.getLatest())
		a.hasHookCrashed = latest.HookState.IsUnfinished()
	case latest.getID() == a.linkedDigest && stored.LastGood != entry{}:
		a.history.LastGood = entry{ManifestDigest: stored.LastGood.getID()}
	}
}

// belongsTo reports whether state has a commit that h has activated; positions have a random part. It also accepts
// a history whose release state binds, and that precedes the active release, since that delays no activation.
func (h history) belongsTo(state record.State, channelName string) bool {
	channel, latest := state.GetChannel(channelName), h.getLatest()
	wasActivated := func(release record.Release) bool {
		return release.Position == latest.Position || h.findResult(release.Position).ReleasePosition == release.Position
	}
	if slices.ContainsFunc(channel.Recent, wasActivated) || slices.ContainsFunc(channel.PastRollouts, func(past record.PastRollout) bool { return wasActivated(past.Release) }) {
		return true
	}
	binding, _ := state.Names.FindBinding(channelName, latest.Name)
	return binding.HasDigest(latest.ManifestDigest) && channel.Active != nil && Status{Position: latest.Position, Failure: h.Failure}.IsPending(channel.Active)
}
