// Package fleetstatus defines the status document of a fleet, which is the
// output of "rackswarm status --json", and the summaries derived from it.
// It performs no I/O. Every value is a hint from a node: none is signed.
package fleetstatus

import (
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// FormatVersion is incremented when a field is removed or changes its meaning.
const FormatVersion = 1

// State is the progress of a node towards the target release.
type State string

// Only a tracker assigns StateUnreachable.
const (
	StateIdle        State = "idle"
	StateDownloading State = "downloading"
	StateVerifying   State = "verifying"
	StateStaged      State = "staged"
	StateActive      State = "active"
	StateFailed      State = "failed"
	StateUnreachable State = "unreachable"
)

// States lists every State in display order.
var States = []State{StateActive, StateStaged, StateVerifying, StateDownloading, StateIdle, StateFailed, StateUnreachable}

// HookState is the state of the activation hook for the active release.
type HookState string

// HookNone means that the server has no hook, or has not activated a release.
const (
	HookNone      HookState = ""
	HookPending   HookState = "pending"
	HookRunning   HookState = "running"
	HookSucceeded HookState = "succeeded"
	HookFailed    HookState = "failed"
)

// IsUnfinished reports whether the hook has yet to run or is running.
func (h HookState) IsUnfinished() bool { return h == HookPending || h == HookRunning }

// Fleet is the trackers' view of the fleet. A tracker returns it only after it
// has caught up, so Servers lists every known server.
type Fleet struct {
	FormatVersion int `json:"format_version"`
	// RecordPosition is the position of the newest record; zero if there is none.
	RecordPosition record.Position `json:"record_position"`
	// TargetRelease is the staged release, or else the active release. Until
	// the first publication commits, it is the release being uploaded.
	TargetRelease    string `json:"target_release"`
	TargetSizeBytes  int64  `json:"target_size_bytes"`
	IsTargetStaged   bool   `json:"is_target_staged"`
	UploadingRelease string `json:"uploading_release"`
	IsPaused         bool   `json:"is_paused"`
	Origins          []Node `json:"origins"`
	Servers          []Node `json:"servers"`
	Links            []Link `json:"links"`
	// Trackers lists the trackers whose views the document combines.
	Trackers []Tracker `json:"trackers"`
}

// Tracker describes a tracker that answered.
type Tracker struct {
	Address              string    `json:"address"`       // as dialed by the client
	DashboardURL         string    `json:"dashboard_url"` // on the tracker's host; empty if disabled
	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at"`
}

// SortNodes orders the origins and the servers by location, then name.
func (f *Fleet) SortNodes() {
	for _, nodes := range [][]Node{f.Origins, f.Servers} {
		slices.SortFunc(nodes, func(a, b Node) int { return compareNodes(&a, &b) })
	}
}

// Node is the status of a server or an origin.
type Node struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Rack    string `json:"rack"`
	Address string `json:"address"`
	State   State  `json:"state"`
	Reason  string `json:"reason"` // why the node is not making progress
	// IsReady reports that the node is reachable and has caught up. A ready origin accepts publications.
	IsReady     bool `json:"is_ready"`
	IsScheduler bool `json:"is_scheduler"`
	// IsDuplicate marks a live node whose name belongs to another live node.
	IsDuplicate bool `json:"is_duplicate"`

	// An unreachable node retains the values of its last report in these fields.
	ActiveRelease  string          `json:"active_release"`
	ActivePosition record.Position `json:"active_position"` // record.Release.Position of the last activation
	RecordPosition record.Position `json:"record_position"` // of the newest record that the node has acted on
	HookState      HookState       `json:"hook_state"`

	VerifiedBytes   int64 `json:"verified_bytes"` // verified and durable bytes of the target release
	TotalBytes      int64 `json:"total_bytes"`
	DownloadedBytes int64 `json:"downloaded_bytes"` // piece bytes received since the process started
	// UploadingVerifiedBytes is the progress on Fleet.UploadingRelease.
	UploadingVerifiedBytes int64 `json:"uploading_verified_bytes"`
	BytesPerSecond         int64 `json:"bytes_per_second"` // recent growth of the verified bytes

	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
}

// GetLocation returns the site and rack of the node.
func (n *Node) GetLocation() topology.Location { return topology.Location{Site: n.Site, Rack: n.Rack} }

// GetMember returns the node as a member of the topology, for record.State.SelectRelease.
func (n *Node) GetMember() topology.Member {
	return topology.Member{Location: n.GetLocation(), Name: n.Name, Address: n.Address}
}

// LinkKind distinguishes the directions of a rack uplink from site links.
type LinkKind string

// The kinds of Link.
const (
	LinkRackIngress LinkKind = "rack_ingress" // From a site To one of its racks
	LinkRackEgress  LinkKind = "rack_egress"  // From a rack To its site
	LinkSite        LinkKind = "site"         // From a site To another site
)

// Link is the traffic on one direction of a link, as counted by the receivers.
type Link struct {
	Kind           LinkKind `json:"kind"`
	From           string   `json:"from"` // "site" or "site/rack"
	To             string   `json:"to"`
	TotalBytes     int64    `json:"total_bytes"`   // since the tracker's data directory was created
	ReleaseBytes   int64    `json:"release_bytes"` // since the rollout of the newest release began
	Copies         float64  `json:"copies"`        // ReleaseBytes divided by the size of that release
	BytesPerSecond int64    `json:"bytes_per_second"`
}

// Report is what an agent or origin tells the trackers about itself. The session adds its certificate.
type Report struct {
	State       State
	Reason      string // truncated to MaxReasonSize on the wire
	IsReady     bool   // the node has caught up; an origin accepts publications
	IsScheduler bool

	// RecordPosition is the position of the record from which State and the
	// fields below were derived.
	RecordPosition record.Position
	// TargetRelease names the release that State and VerifiedBytes describe.
	// It names the uploading release only while the active and staged releases
	// are complete on the node.
	TargetRelease string
	VerifiedBytes int64

	ActiveRelease  string
	ActivePosition record.Position // record.Release.Position of the last activation
	HookState      HookState

	DownloadedBytes int64
	// ReceivedBytes counts the wire bytes received since the process started,
	// by the location of the sender. The caller must not modify it afterwards.
	ReceivedBytes map[topology.Location]int64
}

// MaxReasonSize is the size limit of Report.Reason, in bytes.
const MaxReasonSize = 1024
