package activation

import (
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// This file limits what a server concludes from a history that was restored from an operator's backup.

// markRestored returns h without the claims that only a current history supports. A hook
// that was unfinished in the backup may have succeeded since, so it is pending, and no failure.
// That applies once, so that a false sign of a restore at every start causes no crash loop.
func (h history) markRestored() history {
	h.CompletePosition, h.RestoredPosition = nil, h.getLatest().Position
	if latest := h.getLatest(); latest.HookState.IsUnfinished() && !latest.IsRestored {
		latest.HookState, latest.IsExemptFromHalt, latest.IsRestored = fleetstatus.HookPending, true, true
		return h.addEntry(latest)
	}
	return h
}

// GetCompletePosition returns the record position since which the history has missed no activation, or nil if none is known.
func (a *Activator) GetCompletePosition() *record.Position { return a.getHistory().CompletePosition }

// StoreCompletePosition sets a missing result of GetCompletePosition to caughtUpPosition, which is that of the
// newest record when the server caught up. It must not overlap Activate, Restore, Revert or RepeatHook.
func (a *Activator) StoreCompletePosition(caughtUpPosition record.Position) {
	if a.GetCompletePosition() != nil {
		return
	}
	a.mutex.Lock()
	a.history.CompletePosition = &caughtUpPosition
	a.mutex.Unlock()
	a.saveHistory()
}
