package tracker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	controllerFileName = "controller.pb"
	// attemptFileName is the file in which versions before the controller kept activation attempts.
	attemptFileName = "attempts.pb"
	// haltMarkerPrefix begins the names in that file which stand for a halt, and for no server.
	haltMarkerPrefix = "tracker-halt/"
	// maxSaveDelay is the longest time for which a write of controllerFileName delays the assignments.
	maxSaveDelay = 2 * time.Second
)

func (c *controller) getAttemptFilePath() string {
	return filepath.Join(filepath.Dir(c.filePath), attemptFileName)
}

// encodeState is rollout.EncodeState, once for the file and all snapshots. The caller must not modify the result.
func (c *controller) encodeState(state rollout.State) *trackerpb.ControllerChange {
	encoded := c.encodedState.Load()
	if encoded == nil || encoded.GetVersion() != state.Version {
		encoded = rollout.EncodeState(state)
		c.encodedState.Store(encoded)
	}
	return encoded
}

// selectShownState returns the state for a snapshot: current, unless it has a success that neither the disk nor the servers have yet.
// A command would report that success, and a restart could then undo it.
func (t *Tracker) selectShownState(current rollout.State) rollout.State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch c := &t.controller; {
	case !c.hasUnsavedSuccess(current):
		c.shown = current
	case c.shown.Version < c.saved.Log.State.Version || c.shown.Version >= current.Version: // Otherwise the snapshots would go back.
		c.shown = c.saved.Log.State
	}
	return t.controller.shown
}

// hasUnsavedSuccess reports whether a rollout of current has succeeded since c.saved. It requires Tracker.mutex.
func (c *controller) hasUnsavedSuccess(current rollout.State) bool {
	if !c.saved.IsCurrent || current.Version <= c.saved.Log.State.Version {
		return false
	}
	for name, channel := range current.Channels {
		for _, after := range channel.Rollouts {
			before := c.saved.Log.State.Channels[name].FindRollout(after.Position)
			if after.Result == rollout.ResultSucceeded && (before == nil || before.Result != after.Result) {
				return true
			}
		}
	}
	return false
}

// loadControllerState must follow Tracker.loadState.
func (t *Tracker) loadControllerState() (rollout.State, error) {
	var file trackerpb.ControllerFile
	var attempts trackerpb.AttemptFile
	for path, target := range map[string]trackerpb.File{t.controller.filePath: &file, t.controller.getAttemptFilePath(): &attempts} {
		if err := trackerpb.ReadFile(path, target); errors.Is(err, trackerpb.ErrCorruptFile) {
			t.logger.Warn("state of the rollout controller is damaged; without that of another tracker, unfinished rollouts halt", "error", err)
		} else if err != nil {
			return rollout.State{}, err
		}
	}
	if file.GetState() != nil {
		return rollout.DecodeState(file.GetState()), nil
	}
	return t.migrateAttempts(&attempts), nil
}

// migrateAttempts returns the state that has the successes and the standing failures of file, and of the saved reports of version 1.
func (t *Tracker) migrateAttempts(file *trackerpb.AttemptFile) (state rollout.State) {
	fleet := t.ledger.GetNewest().GetState()
	for _, list := range file.GetAttemptLists() {
		position := record.DecodePosition(list.GetReleasePosition())
		unfinished := map[topology.Member]rollout.ImportedResult{}
		for _, attempt := range list.GetAttempts() {
			isCleared := record.DecodePosition(attempt.GetHaltClearedPosition()).Compare(fleet.GetChannel(list.GetChannel()).HaltClearedPosition) < 0
			if !isCleared && !strings.HasPrefix(attempt.GetNodeName(), haltMarkerPrefix) && slices.Contains([]trackerpb.Attempt_Outcome{trackerpb.Attempt_OUTCOME_STARTED, trackerpb.Attempt_OUTCOME_FAILED}, attempt.GetOutcome()) {
				server := topology.Member{Name: attempt.GetNodeName(), Location: topology.Location{Site: attempt.GetSite(), Rack: attempt.GetRack()}}
				unfinished[server] = t.classifyAttempt(attempt, list.GetChannel(), position)
			}
		}
		state = state.ImportRollout(fleet, list.GetChannel(), position, list.GetHasSucceeded(), unfinished)
	}
	for name, known := range t.nodes {
		details := known.lastReport.details
		if server, isMember := t.replica.FindMember(name); isMember && fleetstatus.HookState(details.GetV1HookState()) == fleetstatus.HookFailed {
			state = state.ImportRollout(fleet, record.DefaultChannel, record.DecodePosition(details.GetV1ActivePosition()), false, map[topology.Member]rollout.ImportedResult{server: rollout.ImportedFailure})
		}
	}
	// One pass derives the halts, and lists the servers without an attempt as absent.
	if newest := t.ledger.GetNewest(); state.Version > 0 || newest != nil && newest.PredatesVersion5 {
		state = rollout.Advance(state, rollout.Input{Fleet: fleet, Servers: t.listControlledServers(time.Now())})
		state.Version++
	}
	return state
}

// classifyAttempt tells a crash from an interrupted hook by the saved report of the server. Earlier
// versions ended a failure once the hook had succeeded, unless the server had crashed or was silent.
func (t *Tracker) classifyAttempt(attempt *trackerpb.Attempt, channelName string, position record.Position) rollout.ImportedResult {
	known := t.nodes[attempt.GetNodeName()]
	switch {
	case attempt.GetOutcome() != trackerpb.Attempt_OUTCOME_FAILED:
		return rollout.ImportedStart
	case known != nil && slices.ContainsFunc(known.lastReport.activations, func(activation activationReport) bool {
		return activation.name == channelName && activation.RunningPosition == position && activation.IsLoaded
	}):
		return rollout.ImportedCrash
	default:
		return rollout.ImportedFailure
	}
}

// runControllerSaver saves each state of the controller, and then publishes its assignments, until ctx is cancelled.
// It also publishes after a failed or hung write, since a new cluster takes every unreachable server for granted.
func (t *Tracker) runControllerSaver(ctx context.Context) {
	var savedVersion uint64
	var previousError error
	saveState := func(state rollout.State) {
		if state.Version == savedVersion {
			return
		}
		err := trackerpb.WriteFile(t.controller.filePath, &trackerpb.ControllerFile{FormatVersion: trackerpb.FileFormatVersion, State: t.controller.encodeState(state)})
		if err == nil && savedVersion == 0 {
			_ = os.Remove(t.controller.getAttemptFilePath())
			_ = os.Remove(t.controller.getAttemptFilePath() + ".reserve")
		}
		if err == nil {
			savedVersion = state.Version
		} else if previousError == nil {
			t.logger.Error("state of the rollout controller not saved", "error", err)
		}
		previousError = err
	}
	writes := boundedWrites{onLateEnd: t.controller.saveRequests.Notify}
	defer writes.running.Wait()
	for t.controller.saveRequests.Wait(ctx) {
		t.mutex.Lock()
		t.observation.notifyChange()
		t.mutex.Unlock()
		view := t.group.GetControllerView()
		t.saveAndObserveView(view, func() { writes.runWrite(func() { saveState(view.Log.State) }) }, t.events.ObserveController)
		startedAt := time.Now()
		t.publishAssignments(view)
		wakeup.Sleep(ctx, min(controllerIdleFactor*time.Since(startedAt), controllerInterval))
	}
}

// saveAndObserveView calls save if view is current. observe follows it if view has an unsaved success, which a restart
// could undo. Otherwise observe comes first, so that the events of view precede those of a command during save.
func (t *Tracker) saveAndObserveView(view consensus.ControllerView, save func(), observe func(consensus.ControllerView)) {
	t.mutex.Lock()
	hasUnsavedSuccess := t.controller.hasUnsavedSuccess(view.Log.State)
	t.mutex.Unlock()
	if !hasUnsavedSuccess {
		observe(view)
	}
	if view.IsCurrent {
		save()
	}
	if hasUnsavedSuccess {
		observe(view)
	}
}

// boundedWrites runs one write at a time, and waits for each for at most maxSaveDelay. Without that bound, a
// tracker with a hung disk would leave its servers with an assignment that the other members have since revoked.
type boundedWrites struct {
	onLateEnd func()
	running   sync.WaitGroup
	isBusy    atomic.Bool
}

// runWrite skips write while an earlier one is running. It calls onLateEnd at the end of a write that has outlasted the wait.
func (w *boundedWrites) runWrite(write func()) {
	if w.isBusy.Swap(true) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxSaveDelay)
	w.running.Go(func() {
		write()
		w.isBusy.Store(false)
		if cancel(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			w.onLateEnd()
		}
	})
	<-ctx.Done()
}
