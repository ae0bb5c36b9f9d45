package record

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
)

// Action names the command that produced a record. It is informational: nodes
// act on the rest of the state.
type Action string

// The actions of operator commands.
const (
	ActionReserve   Action = "reserve"
	ActionWithdraw  Action = "withdraw"
	ActionUpload    Action = "upload"
	ActionStage     Action = "stage"
	ActionPublish   Action = "publish"
	ActionActivate  Action = "activate"
	ActionRollback  Action = "rollback"
	ActionLimit     Action = "limit"
	ActionPause     Action = "pause"
	ActionResume    Action = "resume"
	ActionRotateKey Action = "rotate-key"
	ActionRevoke    Action = "revoke"
	ActionClearHalt Action = "clear-halt"

	ActionFormGroup     Action = "form-group"
	ActionRecoverGroup  Action = "recover-group"
	ActionAddTracker    Action = "add-tracker"
	ActionRemoveTracker Action = "remove-tracker"
)

// Release names the content of a manifest.
type Release struct {
	Name           string
	ManifestDigest manifest.Digest
	ManifestSize   int64
	SizeBytes      int64
	PieceSize      int
	// Position is that of the record that committed the release; a rollback
	// assigns a new one. A server switches only to a release whose Position is
	// above that of its last activation.
	Position Position
	// IsRollback is set if the record at Position is a rollback.
	IsRollback bool
	// IsDraft is set if ManifestDigest and ManifestSize name a draft, which only Channel.Uploading may do.
	IsDraft bool
	Delta   Delta
}

// Delta names the map from the ranges of a release to those of a base release. It is zero if there is none.
type Delta struct {
	BaseDigest manifest.Digest // of the base's manifest
	MapDigest  manifest.Digest
	MapSize    int64
}

// Selector matches the servers that satisfy every field that is not zero.
type Selector struct {
	Site    string
	Rack    string
	Server  string
	Percent int // 1 to 100, by a hash of the server's name, so a larger share includes a smaller one
}

// Matches reports whether the selector includes member.
func (s Selector) Matches(member topology.Member) bool {
	return (s.Site == "" || s.Site == member.Site) &&
		(s.Rack == "" || s.Rack == member.Rack) &&
		(s.Server == "" || s.Server == member.Name) &&
		(s.Percent == 0 || computePercentile(member.Name) < s.Percent)
}

// computePercentile maps serverName uniformly to 0..99.
func computePercentile(serverName string) int {
	digest := sha256.Sum256([]byte(serverName))
	return int(binary.BigEndian.Uint64(digest[:]) % 100)
}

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
	FleetID  string
	Position Position
	// ParentDigest is zero in the first record of a fleet, and in a version 1 record.
	ParentDigest  Digest
	Action        Action
	ActionChannel string    // the channel that Action concerns; empty if it concerns the fleet
	Operator      string    // who ran the command
	CreatedAt     time.Time // informational, in milliseconds

	Channels map[string]Channel // by name
	Names    NameTable
	Limits   Limits
	Trackers TrackerGroup
	// RevocationList is a DER X.509 list that the fleet authority signed. Each
	// record carries its predecessor's list forward.
	RevocationList []byte
}

// GetChannel returns the state of the channel called name, which is zero until a command uses it.
func (s State) GetChannel(name string) Channel { return s.Channels[name] }

// ListChannelNames returns the keys of Channels in ascending order.
func (s State) ListChannelNames() []string { return slices.Sorted(maps.Keys(s.Channels)) }

// Clone returns a copy that shares no memory with s, from which to derive the
// next state. Its Channels map is never nil.
func (s State) Clone() State {
	channels := make(map[string]Channel, len(s.Channels))
	for name, channel := range s.Channels {
		channels[name] = channel.clone()
	}
	s.Channels, s.Names, s.RevocationList = channels, slices.Clone(s.Names), slices.Clone(s.RevocationList)
	s.Trackers.Addresses = slices.Clone(s.Trackers.Addresses)
	return s
}
