package runner

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// legacyEntry is one activation in formats 1 to 3.
type legacyEntry struct {
	agentstate.Release

	HookState    fleetstatus.HookState `json:"hook_state"`
	HookRunID    string                `json:"hook_run_id"`
	HookDuration time.Duration         `json:"hook_duration"`
}

// legacyFile has the fields of formats 1 to 3.
type legacyFile struct {
	// Activations are newest first. Next was written before its switch.
	Activations []legacyEntry      `json:"activations"`
	Next        legacyEntry        `json:"next"`
	LastGood    legacyEntry        `json:"last_good"`
	Failure     agentstate.Failure `json:"failure"`
	GapPosition *record.Position   `json:"gap_position"`
	// Format 2 has LastGoodDigest instead of LastGood.
	LastGoodDigest manifest.Digest `json:"last_good_digest"`
	// Format 1 has only these two. It wrote Latest before its switch.
	Latest   legacyEntry `json:"latest"`
	Previous legacyEntry `json:"previous"`
}

// migrateHistory converts a file of formats 1 to 3. linkedID identifies the target of the symlink.
func migrateHistory(encoded []byte, linkedID manifest.Digest) (history, error) {
	var file legacyFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return history{}, err
	}
	if file.Next.GetID() != linkedID {
		file.Next = legacyEntry{}
	}
	if file.Latest.GetID() != linkedID && file.Previous.GetID() == linkedID {
		file.Latest = legacyEntry{}
	}
	entries := slices.DeleteFunc(append([]legacyEntry{file.Latest, file.Previous, file.Next}, file.Activations...), func(entry legacyEntry) bool { return entry == legacyEntry{} })
	if len(entries) == 0 {
		return history{GapPosition: file.GapPosition}, nil
	}
	latest, lastGood := entries[0], file.findLastGood(entries)
	state := agentstate.State{
		Current: latest.Release, HookState: latest.HookState, LastGood: lastGood.Release, HookDuration: lastGood.HookDuration,
	}
	for _, entry := range entries {
		state.Retained = append(state.Retained, entry.Release)
	}
	if lastGood.Name != "" && lastGood.Name != latest.Name {
		state.Fallback = lastGood.Release
	}
	if latest.HookState == fleetstatus.HookFailed || file.Failure.ReleasePosition.Compare(latest.Position) > 0 {
		state.Failure = cmp.Or(file.Failure, agentstate.Failure{
			ReleaseName: latest.Name, ReleasePosition: latest.Position, RecordPosition: latest.Position, Cause: "an earlier version stored no cause",
		})
	}
	migrated := history{State: state, GapPosition: file.GapPosition}
	if latest.HookState.IsUnfinished() {
		migrated.HookRunID = latest.HookRunID
	}
	return migrated, nil
}

func (f *legacyFile) findLastGood(entries []legacyEntry) legacyEntry {
	index := slices.IndexFunc(entries, func(entry legacyEntry) bool {
		return entry.HookState == fleetstatus.HookSucceeded || entry.HookState == fleetstatus.HookNone
	})
	if index == 0 || index > 0 && f.LastGood == (legacyEntry{}) {
		return entries[index]
	}
	return cmp.Or(f.LastGood, legacyEntry{Release: agentstate.Release{ManifestDigest: f.LastGoodDigest}})
}

// migrateFailedUndrain returns stored.State. It assumes that a failed hook of a version without HasFailedUndrain has left the server drained.
func (a *Activator) migrateFailedUndrain(stored history) agentstate.State {
	if stored.State.HookState == fleetstatus.HookFailed && !stored.IsUndrainKnown && a.config.Hook.PreActivationCommand != "" {
		stored.State.HasFailedUndrain = true
	}
	return stored.State
}
