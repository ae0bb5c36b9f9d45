package tracker

import (
	"bytes"
	"os"
	"path/filepath"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/eventlog"
	"rackswarm/internal/service/trackergroup"
)

// mountFileName is the file in which the last version without a log named the mount on which its disk was current.
const mountFileName = "mount"

// importFiles returns the state of a tracker of a version without a log, or nil if that had no group. It must follow Tracker.loadState.
func (t *Tracker) importFiles() (*trackergroup.Import, error) {
	directory := filepath.Dir(t.filePath)
	state, err := t.loadImportedState(directory)
	if err != nil {
		return nil, err
	}
	isRestored := t.ledger.DetectRestore()
	if controller := &state.Controller.State; state.Head != nil && (controller.Version == 0 || isRestored) {
		*controller = controller.MarkIncomplete()
		controller.Version = 0 // The state of any other member supersedes it.
	}
	if !state.Head.HasGroup() {
		t.ungroupedState = state
		return nil, nil
	}
	mountID, _ := os.ReadFile(filepath.Join(directory, mountFileName)) // An unreadable file matches no mount.
	return &trackergroup.Import{
		State: state, IsIntact: bytes.Equal(mountID, storage.IdentifyMount(directory)) && !t.ledger.IsUnconfirmed() && !isRestored,
		RemoveFiles: func() {
			for _, name := range []string{controllerFileName, attemptFileName, eventlog.ImportedFileName, mountFileName, "ballot.pb", "probe"} {
				_ = os.Remove(filepath.Join(directory, name)) // Nothing reads a remaining file while the log exists.
				_ = os.Remove(filepath.Join(directory, name+".reserve"))
			}
		},
	}, nil
}

func (t *Tracker) loadImportedState(directory string) (state *consensus.State, err error) {
	if state = consensus.NewState(); t.ledger.GetNewest() == nil {
		return state, nil
	}
	state.Head = t.ledger.GetNewest()
	if state.Controller.State, err = t.loadControllerState(); err != nil {
		return nil, err
	}
	if state.Events, err = eventlog.ImportLog(directory, t.logger); err != nil {
		return nil, err
	}
	state.Events.RestoreCommands(t.listCommandExcerpts(), time.Now())
	return state, state.Members.MergeTable(&t.replica.Table)
}

// listCommandExcerpts returns what the audit log needs of each command in the ledger, in ascending order.
func (t *Tracker) listCommandExcerpts() (excerpts []*record.Record) {
	for _, entry := range t.ledger.ListEntries() {
		if !entry.IsProvisional {
			excerpts = append(excerpts, entry.Load().BuildExcerpt(entry.ActionChannel))
		}
	}
	return excerpts
}

// getControllerState returns the committed state, or the imported one of a fleet without a group.
func (t *Tracker) getControllerState() rollout.State {
	if t.ungroupedState != nil && !t.ledger.GetNewest().HasGroup() {
		return t.ungroupedState.Controller.State
	}
	return t.group.GetControllerView().Log.State
}
