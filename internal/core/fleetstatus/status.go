// Package fleetstatus describes the state of a fleet. Each node sends a Report,
// a tracker collects the reports into a Snapshot, and a Fleet relates a snapshot
// to one channel: it is the output of "rackswarm status --json", and the source
// of the text, the dashboard and the metrics.
//
// The package performs no I/O. Only the record is signed; the rest are hints.
package fleetstatus

import (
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

// Fleet is the status of one channel, with that of the whole fleet.
type Fleet struct {
	FormatVersion int `json:"format_version"`
	// RecordPosition is the position of the newest record; zero if there is none.
	RecordPosition record.Position `json:"record_position"`
	Channel        string          `json:"channel"`
	// TargetRelease is the staged release, or else the active release. Until
	// the first publication commits, it is the release being uploaded.
	TargetRelease    string `json:"target_release"`
	TargetSizeBytes  int64  `json:"target_size_bytes"`
	IsTargetStaged   bool   `json:"is_target_staged"`
	UploadingRelease string `json:"uploading_release"`
	IsPaused         bool   `json:"is_paused"`
	Limits           Limits `json:"limits"`
	Origins          []Node `json:"origins"`
	Servers          []Node `json:"servers"`
	Links            []Link `json:"links"`
	// Trackers lists the trackers whose views the document combines.
	Trackers []Tracker    `json:"trackers"`
	Group    TrackerGroup `json:"tracker_group"`
	// Only Snapshot.DescribeFleet sets the fields below.
	Channels []ChannelSummary `json:"channels"`
	Warnings []string         `json:"warnings"`
}

// Limits are the caps of the fleet, where 0 is unlimited, and the commands that set them.
type Limits struct {
	RackIngressBitsPerSecond int64   `json:"rack_ingress_bits_per_second"`
	RackEgressBitsPerSecond  int64   `json:"rack_egress_bits_per_second"`
	SiteLinkBitsPerSecond    int64   `json:"site_link_bits_per_second"`
	CapsChange               *Change `json:"caps_change,omitempty"`
	PauseChange              *Change `json:"pause_change,omitempty"`
}

// Tracker describes a tracker that answered.
type Tracker struct {
	Problem              string    `json:"problem"`       // why it cannot commit a record; empty if it can
	Address              string    `json:"address"`       // as dialed by the client
	DashboardURL         string    `json:"dashboard_url"` // on the tracker's host; empty if disabled
	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at"`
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
	// IsHalted reports that the node's rack has stopped activating a release of the channel.
	IsHalted bool `json:"is_halted"`

	// An unreachable node retains the values of its last report in these fields.
	Channels       []string        `json:"channels"` // subscribed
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
	FreeBytes              int64 `json:"free_bytes"`

	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`

	// isBlocked is set if the node itself gives a reason for its incomplete download.
	isBlocked bool
	// isActivating is set if the node should run the release, and has yet to switch or to finish its hook.
	isActivating bool
}

// GetLocation returns the site and rack of the node.
func (n *Node) GetLocation() topology.Location { return topology.Location{Site: n.Site, Rack: n.Rack} }

// GetMember returns the node as a member of the topology, for record.Selector.Matches.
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

// LinkID identifies one direction of a link.
type LinkID struct {
	Kind LinkKind `json:"kind"`
	From string   `json:"from"` // "site" or "site/rack"
	To   string   `json:"to"`
}

// NewIngressLinkID returns the uplink into rack of site or, if rack is empty, the link from fromSite to site.
func NewIngressLinkID(fromSite, site, rack string) LinkID {
	if rack == "" {
		return LinkID{Kind: LinkSite, From: fromSite, To: site}
	}
	return LinkID{Kind: LinkRackIngress, From: site, To: topology.Location{Site: site, Rack: rack}.String()}
}

// String returns "FROM → TO".
func (l LinkID) String() string { return l.From + " → " + l.To }

// Link is the traffic on one direction of a link, as counted by the receivers.
type Link struct {
	LinkID

	TotalBytes     int64   `json:"total_bytes"`   // since the tracker's data directory was created
	ReleaseBytes   int64   `json:"release_bytes"` // of the newest release of the channel
	Copies         float64 `json:"copies"`        // ReleaseBytes divided by the size of that release
	BytesPerSecond int64   `json:"bytes_per_second"`
}
