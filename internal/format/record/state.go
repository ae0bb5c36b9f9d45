package record

import (
	"crypto/sha256"
	"encoding/binary"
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

// State is the whole desired state of a fleet.
type State struct {
	FleetID   string
	Position  Position
	Action    Action
	Operator  string    // who ran the command
	CreatedAt time.Time // informational, in milliseconds

	// Active is the release on which every server converges.
	Active *Release
	// Staged is durable at the origin, and activated only where Canaries match.
	Staged   *Release
	Canaries []Selector
	// Uploading is provisional: servers may download it but never activate it.
	Uploading *Release
	// Recent holds up to MaxRecentCount releases, so that a rollback by name
	// needs neither the origin nor a tracker's history.
	Recent []Release

	Limits Limits
	// RevocationList is a DER X.509 list that the fleet authority signed. Each
	// record carries its predecessor's list forward.
	RevocationList []byte
}

// SelectRelease returns the release that member should have active, or nil.
func (s State) SelectRelease(member topology.Member) *Release {
	if s.Staged != nil && slices.ContainsFunc(s.Canaries, func(canary Selector) bool { return canary.Matches(member) }) {
		return s.Staged
	}
	return s.Active
}

// Clone returns a copy that shares no memory with s, from which to derive the next state.
func (s State) Clone() State {
	s.Active, s.Staged, s.Uploading = cloneRelease(s.Active), cloneRelease(s.Staged), cloneRelease(s.Uploading)
	s.Canaries = slices.Clone(s.Canaries)
	s.Recent = slices.Clone(s.Recent)
	s.RevocationList = slices.Clone(s.RevocationList)
	return s
}

func cloneRelease(release *Release) *Release {
	if release == nil {
		return nil
	}
	return new(*release)
}
