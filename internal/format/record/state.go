package record

import (
	"maps"
	"slices"
	"time"
)

// Action names the command that produced a record. It is informational: nodes
// act on the rest of the state.
type Action string

// The actions that concern the whole fleet.
const (
	ActionLimit     Action = "limit"
	ActionPause     Action = "pause"
	ActionResume    Action = "resume"
	ActionRotateKey Action = "rotate-key"
	ActionRevoke    Action = "revoke"
	ActionCordon    Action = "cordon"
	ActionUncordon  Action = "uncordon"
	// ActionRemoveNode only states State.RemovedNames. The trackers remove those nodes afterwards.
	ActionRemoveNode Action = "remove-node"
	// ActionConfirm changes nothing. Its record takes the position that any earlier command of unknown outcome was signed for.
	ActionConfirm Action = "confirm"

	ActionFormGroup     Action = "form-group"
	ActionRecoverGroup  Action = "recover-group"
	ActionAddTracker    Action = "add-tracker"
	ActionRemoveTracker Action = "remove-tracker"
)

// Limits are fleet-wide bandwidth caps. A zero rate is unlimited.
type Limits struct {
	IsPaused                 bool
	RackIngressBitsPerSecond int64
	RackEgressBitsPerSecond  int64
	SiteLinkBitsPerSecond    int64
}

// IsReleasePaused reports whether a pause stops the download and the activation of release.
func (l Limits) IsReleasePaused(release *Release) bool { return l.IsPaused && !release.IsRollback }

// TrackerGroup is the set of trackers that orders records. It is zero in a version 1 record.
type TrackerGroup struct {
	// ID is random, and changes only when the group is formed or recovered.
	ID        uint64
	Addresses []string // HOST:PORT, in ascending order
}

// State is the whole desired state of a fleet.
type State struct {
	FleetID string // the fingerprint of the authority
	// FleetName is empty before version 5. Read it with GetFleetName.
	FleetName string
	Position  Position
	// ParentDigest is zero in the first record of a fleet, and in a version 1 record.
	ParentDigest Digest
	// Lineage is empty in the first record of a fleet, and before version 3.
	Lineage       Lineage
	Action        Action
	ActionChannel string    // the channel that Action concerns; empty if it concerns the fleet
	Operator      string    // who ran the command
	CreatedAt     time.Time // informational, in milliseconds
	// RemovedNames are the nodes of ActionRemoveNode, and DeletedNames the releases of ActionDeleteRelease.
	// They are informational, and no other action encodes them.
	RemovedNames, DeletedNames []string

	Channels map[string]Channel // by name
	Names    NameTable
	Limits   Limits
	Trackers TrackerGroup
	// CordonedNames are the servers that activate only rollbacks, distinct and in ascending order.
	CordonedNames []string
	// These have no effect; see type Voters.
	Voters, PreviousVoters Voters
	VotersPosition         Position
	// SettingsPosition is that of the last record that changed Limits or CordonedNames. In version 4 it is Position, and earlier zero.
	SettingsPosition Position
	// SelectedHistoryID is that of the history that the last recovery has selected among several, or zero.
	SelectedHistoryID HistoryID
	// RecoveryApproval is the authority's signature of the last recovery, if that needed one. It is immutable.
	RecoveryApproval []byte
	// IsRecoveryAccepted is set once a command has found that half of the servers have stored the last recovery.
	IsRecoveryAccepted bool
	// RevocationList is a concatenation of DER X.509 lists that the fleet authority
	// signed. Each record carries its predecessor's forward.
	RevocationList []byte
}

// GetChannel returns the state of the channel called name, which is zero until a command uses it.
func (s State) GetChannel(name string) Channel { return s.Channels[name] }

// ListChannelNames returns the keys of Channels in ascending order.
func (s State) ListChannelNames() []string { return slices.Sorted(maps.Keys(s.Channels)) }

// HasSettingsOf reports whether s and other have equal limits and cordons.
func (s State) HasSettingsOf(other State) bool {
	return s.Limits == other.Limits && slices.Equal(s.CordonedNames, other.CordonedNames)
}

// Clone returns a copy that shares no mutable memory with s, from which to derive the
// next state. Its Channels map is never nil.
func (s State) Clone() State {
	channels := make(map[string]Channel, len(s.Channels))
	for name, channel := range s.Channels {
		channels[name] = channel.clone()
	}
	s.Channels, s.Names, s.RevocationList = channels, slices.Clone(s.Names), slices.Clone(s.RevocationList)
	s.RemovedNames, s.DeletedNames = slices.Clone(s.RemovedNames), slices.Clone(s.DeletedNames)
	s.Trackers.Addresses, s.CordonedNames = slices.Clone(s.Trackers.Addresses), slices.Clone(s.CordonedNames)
	return s
}
