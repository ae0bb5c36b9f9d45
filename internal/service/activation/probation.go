package activation

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// A canary stores a marker for probationDuration after its successful hook. A process that
// finds it knows that its predecessor crashed in that time, even if no rack peer saw that.

// probationMarker is the content of the file.
type probationMarker struct {
	ReleasePosition     record.Position `json:"release_position"`
	HaltClearedPosition record.Position `json:"halt_cleared_position"`
}

// probation is the state of the marker that this process has stored.
type probation struct {
	mutex  sync.Mutex
	timer  *time.Timer // nil if there is none
	marker probationMarker
}

func (a *Activator) getProbationPath() string {
	return filepath.Join(a.config.StateDirectory, "probation-"+a.config.Channel+".json")
}

// loadProbationMarker precedes every other use of a. The marker of a backup shows no crash.
func (a *Activator) loadProbationMarker() {
	if a.config.IsRestored {
		a.removeProbationMarker()
	} else if encoded, err := os.ReadFile(a.getProbationPath()); err == nil && json.Unmarshal(encoded, &a.crashedProbation) != nil {
		a.crashedProbation = probationMarker{}
	}
}

// startProbation stores the marker if the release at position, whose hook has succeeded, is staged.
func (a *Activator) startProbation(position record.Position) {
	channel := a.config.Group.getState().GetChannel(a.config.Channel)
	if channel.Staged == nil || channel.Staged.Position != position {
		return
	}
	a.probation.mutex.Lock()
	defer a.probation.mutex.Unlock()
	if a.probation.timer != nil {
		a.probation.timer.Stop()
	}
	a.probation.timer = time.AfterFunc(probationDuration, a.EndProbation)
	a.storeProbationMarker(position)
}

// UpdateProbation rewrites the marker of this process after a clear-halt, which excuses no later crash.
func (a *Activator) UpdateProbation() {
	a.probation.mutex.Lock()
	defer a.probation.mutex.Unlock()
	if a.probation.timer != nil && a.probation.marker.HaltClearedPosition != a.config.Group.getState().GetChannel(a.config.Channel).HaltClearedPosition {
		a.storeProbationMarker(a.probation.marker.ReleasePosition)
	}
}

// storeProbationMarker requires a.probation.mutex.
func (a *Activator) storeProbationMarker(position record.Position) {
	a.probation.marker = probationMarker{ReleasePosition: position, HaltClearedPosition: a.config.Group.getState().GetChannel(a.config.Channel).HaltClearedPosition}
	encoded, err := json.Marshal(a.probation.marker)
	if err == nil {
		err = durable.WriteFile(a.getProbationPath(), encoded, 0o600)
	}
	if err != nil {
		a.config.Logger.Warn("probation marker not saved", "error", err)
	}
}

// EndProbation removes the marker that this process has stored. An agent calls it before a clean exit.
func (a *Activator) EndProbation() {
	a.probation.mutex.Lock()
	defer a.probation.mutex.Unlock()
	if a.probation.timer != nil {
		a.probation.timer.Stop()
		a.probation.timer = nil
		a.removeProbationMarker()
	}
}

func (a *Activator) removeProbationMarker() {
	err := os.Remove(a.getProbationPath())
	if err == nil {
		err = durable.SyncDirectory(a.config.StateDirectory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.config.Logger.Warn("probation marker not removed", "error", err)
	}
}

// HasCrashedOnProbation returns the field of fleetstatus.ChannelReport with that name.
func (a *Activator) HasCrashedOnProbation(channel record.Channel) bool {
	marker := a.crashedProbation
	return channel.Staged != nil && channel.Staged.Position == marker.ReleasePosition && channel.HaltClearedPosition.Compare(marker.HaltClearedPosition) <= 0 &&
		a.FindResult(marker.ReleasePosition).HookState == fleetstatus.HookSucceeded
}
