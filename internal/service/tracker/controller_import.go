package tracker

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

const (
	// controllerFileName is the file in which versions before the durable log kept the state of the controller.
	controllerFileName = "controller.pb"
	// attemptFileName is the file in which versions before the controller kept activation attempts.
	attemptFileName = "attempts.pb"
	// haltMarkerPrefix begins the names in that file which stand for a halt, and for no server.
	haltMarkerPrefix = "tracker-halt/"
)

// loadControllerState must follow Tracker.loadState.
func (t *Tracker) loadControllerState() (rollout.State, error) {
	var file trackerpb.ControllerFile
	var attempts trackerpb.AttemptFile
	for name, target := range map[string]trackerpb.File{controllerFileName: &file, attemptFileName: &attempts} {
		if err := trackerpb.ReadFile(filepath.Join(filepath.Dir(t.filePath), name), target); errors.Is(err, trackerpb.ErrCorruptFile) {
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
