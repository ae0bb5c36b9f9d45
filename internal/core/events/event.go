// Package events derives the audit log of a fleet from its signed records and the states of its rollout controller.
//
// An Event.ID depends only on what has happened, and on a recovery between a rollout's start and that event. No function performs I/O or reads a clock. docs/events.md describes the events.
package events

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// Type is the kind of an Event.
type Type string

// The values of Type are part of the command-line contract.
const (
	TypeCommand           Type = "command"
	TypeRolloutStarted    Type = "rollout_started"
	TypeStepStarted       Type = "step_started"
	TypeServerFailed      Type = "server_failed"
	TypeRolloutHalted     Type = "rollout_halted"
	TypeRolloutResumed    Type = "rollout_resumed"
	TypeRolloutSucceeded  Type = "rollout_succeeded"
	TypeRolloutRolledBack Type = "rollout_rolled_back"
	TypeRolloutSuperseded Type = "rollout_superseded"
	TypeGap               Type = "gap"
)

// Event is one entry of the audit log. It is immutable once it is in an Index.
type Event struct {
	ID   string `json:"id"`
	Type Type   `json:"type"`
	// RecordedAt is by the clock of the recording tracker, but always after that of the event with PreviousID.
	RecordedAt time.Time `json:"recorded_at"`
	// PreviousID is that of the newest event that the recording tracker had.
	PreviousID string `json:"previous_id,omitempty"`
	// Position is that of the command's record, or of the rollout's release.
	Position  record.Position `json:"position,omitzero"`
	Channel   string          `json:"channel,omitempty"`
	Release   string          `json:"release,omitempty"`
	Detail    string          `json:"detail,omitempty"`
	NodeNames []string        `json:"node_names,omitempty"`

	// Only TypeCommand has these.
	Action         record.Action `json:"action,omitempty"`
	Signer         string        `json:"signer,omitempty"`
	SignerRole     string        `json:"signer_role,omitempty"`
	SignerSerial   string        `json:"signer_serial,omitempty"`
	Operator       string        `json:"operator,omitempty"`  // as stated by the command
	CreatedAt      time.Time     `json:"created_at,omitzero"` // by the signer's clock
	ManifestDigest string        `json:"manifest_digest,omitempty"`
	RevokedSerials []string      `json:"revoked_serials,omitempty"`
	// MissingCommand is the suffix of the ID of the preceding command, if the recording tracker lacked that.
	MissingCommand string `json:"missing_command,omitempty"`

	// Only the events of a rollout have these. StepNumber counts from 1.
	StepNumber        int    `json:"step_number,omitempty"`
	ControllerVersion uint64 `json:"controller_version,omitempty"`
}

// recoverySeparator precedes the part of an ID that names a recovery; see Log.RecordRollouts.
const recoverySeparator = "_"

// GetSubject returns the part of id that two events share if a recovery has lost one, and has recorded the other in its place.
func GetSubject(id string) string {
	subject, _, _ := strings.Cut(id, recoverySeparator)
	return subject
}

// CompareEvents orders events by RecordedAt, and then by ID.
func CompareEvents(a, b *Event) int {
	return cmp.Or(a.RecordedAt.Compare(b.RecordedAt), cmp.Compare(a.ID, b.ID))
}

// FormatLine returns e as one line of text, without a line break.
func (e *Event) FormatLine() string {
	parts := []string{strings.TrimSuffix(e.Channel+"/"+e.Release, "/"), strings.Join(e.NodeNames, ", "), e.Detail}
	if len(e.RevokedSerials) > 0 {
		parts = append(parts, "revoked serials: "+strings.Join(e.RevokedSerials, ", "))
	}
	if e.Type == TypeCommand {
		parts = append(parts, fmt.Sprintf("signed by %s as %q", e.Signer, e.Operator))
	}
	text := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "; ")
	instant, kind := fleetstatus.FormatTime(cmp.Or(e.CreatedAt, e.RecordedAt)), cmp.Or(string(e.Action), string(e.Type))
	return fleetstatus.EscapeText(fmt.Sprintf("%s  %-22s  %-19s  %s", instant, e.ID, kind, text))
}
