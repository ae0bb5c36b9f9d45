// Package agentstate decides what one server does to activate the releases of one channel.
//
// A driver calls Start, and then Machine.Decide after every change of the Inputs and after every event. It stores
// Machine.State before it performs the resulting Action, and passes the result to Machine.FinishAction. So the
// position of an activation is durable before the symlink changes, and only a revert goes to a lower one.
//
// No function performs I/O or reads a clock. A copy of a Machine is an independent snapshot.
package agentstate

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Release is the stored part of a record.Release. The zero value is no release.
type Release struct {
	Name           string          `json:"name"`
	ManifestDigest manifest.Digest `json:"manifest_digest"`
	DraftDigest    manifest.Digest `json:"draft_digest,omitzero"`
	Position       record.Position `json:"position"`
	IsRollback     bool            `json:"is_rollback,omitzero"`
	Variant        string          `json:"variant,omitzero"`
}

func newRelease(release *record.Release) Release {
	if release == nil {
		return Release{}
	}
	return Release{
		Name: release.Name, ManifestDigest: release.ManifestDigest, DraftDigest: release.DraftDigest, Position: release.Position, IsRollback: release.IsRollback, Variant: release.Variant,
	}
}

// GetID returns the result of record.Release.GetID.
func (r Release) GetID() manifest.Digest { return cmp.Or(r.DraftDigest, r.ManifestDigest) }

// isEquivalentTo reports whether a hook would receive the same values for both releases.
func (r Release) isEquivalentTo(other Release) bool {
	return r.hasNameAndIDOf(other) && r.Variant == other.Variant
}

func (r Release) hasNameAndIDOf(other Release) bool {
	return r.Name == other.Name && r.GetID() == other.GetID()
}

// Failure describes a failed activation. The zero value is none.
type Failure struct {
	ReleaseName     string          `json:"release_name"`
	ReleasePosition record.Position `json:"release_position"`
	// RecordPosition is the higher of ReleasePosition and State.CommandPosition at the time.
	RecordPosition record.Position `json:"record_position"`
	Cause          string          `json:"cause"`
	// Action is the one that has failed. It is empty for ActionLoad.
	Action ActionKind `json:"action,omitempty"`
	// RevertCause is set if the revert has failed too.
	RevertCause string `json:"revert_cause,omitempty"`
}

// ActionKind is one step of an activation. The values are stored.
type ActionKind string

// The values of ActionKind.
const (
	ActionNone ActionKind = ""
	// ActionDrain runs the pre-activation hook.
	ActionDrain ActionKind = "drain"
	// ActionSwitch points the symlink at the release.
	ActionSwitch ActionKind = "switch"
	// ActionLoad runs the activation hook, and then the health check until it passes.
	ActionLoad ActionKind = "load"
	// ActionDelegateDrain passes the drain to another channel of the server, since this one is removed, or has no release whose hook could end it.
	ActionDelegateDrain ActionKind = "delegate-drain"
	// ActionCancel interrupts the running action, which still ends with Machine.FinishAction.
	ActionCancel ActionKind = "cancel"
)

// Purpose is the reason for an Attempt. The values are stored.
type Purpose string

// The values of Purpose.
const (
	// PurposeActivate goes to the assigned release.
	PurposeActivate Purpose = "activate"
	// PurposeRepeat runs the hooks of State.Current again.
	PurposeRepeat Purpose = "repeat"
	// PurposeRevert goes to State.Fallback.
	PurposeRevert Purpose = "revert"
	// PurposeRelink restores a lost symlink. The hook is then pending.
	PurposeRelink Purpose = "relink"
	// PurposeUndrain runs the activation hook of State.Current, or else of the symlink's target, after a drain that no switch has followed.
	PurposeUndrain Purpose = "undrain"
)

// Attempt is a sequence of actions for one release. The zero value is none.
type Attempt struct {
	Purpose Purpose `json:"purpose"`
	Release Release `json:"release"`
	// Action is the running or the next one.
	Action     ActionKind `json:"action"`
	NeedsGrant bool       `json:"needs_grant,omitzero"`
	// SkipsHooks is set if the service is known to run the release already.
	SkipsHooks bool `json:"skips_hooks,omitzero"`
}

// State is the durable part of a Machine.
type State struct {
	// Current is the release of the last switch, and HookState the progress of its activation.
	Current   Release               `json:"current,omitzero"`
	HookState fleetstatus.HookState `json:"hook_state,omitempty"`
	// PreviousName is the result of getPreviousName for the last switch.
	PreviousName string  `json:"previous_name,omitempty"`
	Attempt      Attempt `json:"attempt,omitzero"`
	// LastGood is the last release whose activation has succeeded. After the loss of the State it has only a digest.
	LastGood     Release       `json:"last_good,omitzero"`
	HookDuration time.Duration `json:"hook_duration,omitzero"` // of LastGood
	// Fallback is the target of a revert, as the grant has named it. It is set from the start of an activation until its success.
	Fallback Release `json:"fallback,omitzero"`
	// Retained has the activated releases with distinct contents: Current, LastGood, and then the others, newest first. It is immutable.
	Retained []Release `json:"retained,omitempty"`

	// Failure is that of Current, or of a later release to which the server has not switched or from which it has reverted.
	Failure Failure `json:"failure,omitzero"`
	// CommandPosition is that of the last retry-hook or clear-halt that the server has applied.
	CommandPosition record.Position `json:"command_position,omitzero"`

	// SucceededPosition is the last rollout.Assignment.SucceededPosition that was not zero.
	SucceededPosition record.Position `json:"confirmed_plan_position,omitzero"`
	// IsDrained is set from the start of a pre-activation hook until the end of the next activation hook.
	IsDrained bool `json:"is_drained,omitzero"`
	// HasFailedUndrain is set from a failed hook or delegation that has cleared IsDrained, until a hook of any channel succeeds. It moves to a channel that adopts the drain.
	HasFailedUndrain bool `json:"has_failed_undrain,omitzero"`
	// InterruptionCount is the number of processes that have died during the hook of Current, since its last result.
	// The hook may have caused that, so its repetition yields to a pause and to a fix.
	InterruptionCount int `json:"interruption_count,omitzero"`
	// LinkedName is set without Current, once a record has named the release of the symlink.
	LinkedName string `json:"linked_name,omitempty"`
}

// IsBelowFailure reports whether the server has reverted from the release of Failure, or has not switched to it.
func (s *State) IsBelowFailure() bool {
	return s.Failure.ReleasePosition.Compare(s.Current.Position) > 0
}

func (s *State) hasSucceeded() bool {
	return s.Current != Release{} && (s.HookState == fleetstatus.HookNone || s.HookState == fleetstatus.HookSucceeded)
}

// getPreviousName returns the name of the release that a switch to target replaces. A switch to
// another position of Current continues an activation that has not succeeded, and so replaces the same one.
func (s *State) getPreviousName(target Release) string {
	if target.hasNameAndIDOf(s.Current) && !s.hasSucceeded() {
		return s.PreviousName
	}
	return s.Current.Name
}

func (s *State) newFailure(release Release, cause string) Failure {
	return Failure{ReleaseName: release.Name, ReleasePosition: release.Position, RecordPosition: getMaxPosition(release.Position, s.CommandPosition), Cause: cause}
}

// updateRetained moves Current and LastGood to the front of Retained, and limits its length to maxCount.
func (s *State) updateRetained(maxCount int) {
	candidates := append([]Release{s.Current, s.LastGood}, s.Retained...)
	s.Retained = nil
	for _, release := range candidates {
		isListed := slices.ContainsFunc(s.Retained, func(other Release) bool {
			return other.ManifestDigest == release.ManifestDigest || other.GetID() == release.GetID()
		})
		if release != (Release{}) && !isListed && len(s.Retained) < maxCount {
			s.Retained = append(s.Retained, release)
		}
	}
}

func getMaxPosition(positions ...record.Position) record.Position {
	return slices.MaxFunc(positions, record.Position.Compare)
}
