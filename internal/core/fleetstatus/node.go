package fleetstatus

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// State is what a node is doing, as operators see it.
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

// Phase is the progress of one node in one rollout. Every condition, wait and report derives from it.
type Phase int

// The phases. A node that has finished stays in PhaseHeld or PhaseActive while it is absent.
const (
	PhaseDownloading Phase = iota
	PhaseHeld              // it holds a release that it is not to run
	PhaseActivating        // it waits for a grant, or runs its hook
	PhaseActive            // it runs the release, or did before it became a canary of a later one
	PhaseHalted            // its rack has stopped activating the release
	PhaseFailed            // its activation has failed
	PhaseCleared           // its hook has failed, and clear-halt has followed
	PhaseUnavailable       // it is absent
	PhaseCordoned
	PhaseSkipped   // it is or was a canary of a later release, and has no result for this one other than a failed revert
	PhaseSilent    // it is absent, and the rollout waits for its result or its bake
	PhaseUnhealthy // it has activated the release, and its health check fails
)

// Node is the status of a server or an origin, relative to one release.
type Node struct {
	Name    string          `json:"name"`
	Site    string          `json:"site"`
	Rack    string          `json:"rack"`
	Address string          `json:"address"`
	State   State           `json:"state"`
	Reason  string          `json:"reason"` // why the node is not making progress, on any release of the channel
	Labels  topology.Labels `json:"labels"`
	// MeasuredSite and MeasuredRack are the location by which transfers are scheduled, if that is not Site and Rack.
	MeasuredSite string `json:"measured_site,omitempty"`
	MeasuredRack string `json:"measured_rack,omitempty"`
	// IsReady reports that the node is reachable and has caught up. A ready origin accepts publications.
	IsReady     bool `json:"is_ready"`
	IsScheduler bool `json:"is_scheduler"`
	// IsDuplicate marks a live node whose name belongs to another live node.
	IsDuplicate bool `json:"is_duplicate"`
	// IsHalted reports that the node's rack has stopped activating the release, or the one that the node is to run.
	IsHalted   bool `json:"is_halted"`
	IsCordoned bool `json:"is_cordoned"`

	// An unreachable node retains the values of its last report in these fields.
	Channels       []string        `json:"channels"` // subscribed
	ActiveRelease  string          `json:"active_release"`
	ActivePosition record.Position `json:"active_position"` // record.Release.Position of the last activation
	RecordPosition record.Position `json:"record_position"` // of the newest record that the node has acted on
	HookState      HookState       `json:"hook_state"`
	// IsReverted reports that the server has returned to ActiveRelease, after the hook of a later one failed.
	IsReverted bool `json:"is_reverted"`
	// Health is empty on a server without a health check.
	Health rollout.Health `json:"health"`
	// AssignedRelease is the release that the server is to run, and FallbackRelease the one to which it would revert.
	AssignedRelease string `json:"assigned_release"`
	FallbackRelease string `json:"fallback_release"`

	// Variant is the one of the release that Labels select, or empty.
	Variant         string `json:"variant"`
	VerifiedBytes   int64  `json:"verified_bytes"` // verified and durable bytes of the release
	TotalBytes      int64  `json:"total_bytes"`
	DownloadedBytes int64  `json:"downloaded_bytes"` // piece bytes received since the process started
	// UploadingVerifiedBytes is the progress on Fleet.UploadingRelease.
	UploadingVerifiedBytes int64 `json:"uploading_verified_bytes"`
	BytesPerSecond         int64 `json:"bytes_per_second"` // recent growth of the verified bytes
	FreeBytes              int64 `json:"free_bytes"`

	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`

	Source     *NodeStatus `json:"-"`
	Phase      Phase       `json:"-"`
	IsHeld     bool        `json:"-"` // the release is complete on the node
	IsSwitched bool        `json:"-"` // the release is the node's current one
	// HasFailed is set while a failure to activate the release counts towards a halt, also during a retry.
	HasFailed bool `json:"-"`
	// IsUnreachableUnderObservation is set if the server is unreachable, and the rollout waits for its return.
	IsUnreachableUnderObservation bool `json:"-"`
	// IsInLaterStep is set while the server waits for nothing but its step of the plan.
	IsInLaterStep bool `json:"-"`
	// Delay is the part of Reason that the node itself gives for this release.
	Delay string `json:"-"`
	// Explanation is Reason, or else the cause that the other fields show. It is empty unless the node needs attention.
	Explanation string `json:"-"`

	local *ChannelReport // never nil
	// waitReason is why the controller withholds the activation, or is empty.
	waitReason string
	// isSelected is set if the server is to run the release.
	isSelected bool
	// isDeferred is set while the node downloads another release of the channel first.
	isDeferred bool
	// awaitsVariant is set if the release is an upload, which lists only its variants so far, and the server selects none of those.
	awaitsVariant bool
}

// GetFraction returns the verified share of the release, from 0 to 1.
func (n *Node) GetFraction() float64 { return computeFraction(n.VerifiedBytes, n.TotalBytes) }

// DescribeNode relates source to release, which is nil or one of the releases of the channel called channelName.
func (s *Snapshot) DescribeNode(source *NodeStatus, channelName string, release *record.Release) *Node {
	return s.newControlledRelease(channelName, release).describeNode(source)
}

// DescribeSelectedReleases relates each of ListServers to the release that the record selects for it.
func (s *Snapshot) DescribeSelectedReleases(channelName string) (servers []*Node) {
	channel := s.newControlledRelease(channelName, nil)
	for _, source := range s.ListServers(channelName) {
		servers = append(servers, channel.describeSelectedRelease(source))
	}
	return servers
}

func (c *controlledRelease) describeSelectedRelease(source *NodeStatus) *Node {
	release := c.channel.SelectRelease(source.Member)
	if c.others[release] == nil {
		c.others[release] = c.snapshot.newControlledRelease(c.channelName, release)
	}
	return c.others[release].describeNode(source)
}

func (c *controlledRelease) describeNode(source *NodeStatus) *Node {
	s, report, channel, channelName, release := c.snapshot, &source.Report, c.channel, c.channelName, c.release
	local := report.FindChannel(channelName)
	if local == nil {
		local = &ChannelReport{Name: channelName}
	}
	node := &Node{
		Name: source.Name, Site: source.Site, Rack: source.Rack, Address: source.Address, Labels: source.Labels, State: StateIdle,
		MeasuredSite: source.Measured.Location.Site, MeasuredRack: source.Measured.Location.Rack,
		IsReady: report.IsReady, IsScheduler: report.IsScheduler, IsCordoned: s.State.IsCordoned(source.Name), Channels: []string{},
		ActiveRelease: resolveActiveName(local, channel.Recent), ActivePosition: local.ActivePosition, RecordPosition: report.RecordPosition, HookState: local.HookState,
		IsReverted: local.FailedPosition.Compare(local.ActivePosition) > 0, DownloadedBytes: report.DownloadedBytes, FreeBytes: report.FreeBytes,
		CertificateSerial: report.CertificateSerial, CertificateExpiresAt: report.CertificateExpiresAt, Source: source, local: local,
		Health: local.Health, AssignedRelease: local.AssignedRelease, FallbackRelease: local.FallbackRelease,
	}
	for index := range report.Channels {
		node.Channels = append(node.Channels, report.Channels[index].Name)
	}
	var otherReason string // of any release that the record names
	for _, other := range channel.ListReleases() {
		replica := local.sumReplicas(source.ResolveVariant(other))
		if !local.isDeferred(replica) {
			otherReason = cmp.Or(otherReason, replica.Reason)
		}
		if other != channel.Active && other != channel.Staged {
			node.UploadingVerifiedBytes = min(replica.VerifiedBytes, other.SizeBytes)
		}
	}
	if release != nil {
		content := source.ResolveVariant(release)
		node.describeDownload(content, FindRolledBackRelease(channel, release) != nil)
		if node.awaitsVariant = content.IsUnresolved() && !source.IsOrigin && GetRole(channel, release) == RoleUpload; node.awaitsVariant {
			node.State, node.Phase, node.Reason, node.Delay = StateDownloading, PhaseDownloading, "", ""
			node.TotalBytes, node.VerifiedBytes, node.BytesPerSecond, node.IsHeld = 0, 0, 0, false
		} else {
			node.describeVariant(content)
		}
		if !source.IsOrigin && (release == channel.Active || release == channel.SelectRelease(source.Member)) {
			c.describeActivation(node)
		} else if !source.IsOrigin {
			node.waitReason = c.describeOtherWait(node)
			otherReason = cmp.Or(node.waitReason, otherReason)
		}
	}
	// No other release hides the failure of the one that the server is to run, or of a former canary.
	selected := channel.SelectRelease(source.Member)
	hasFailed := local.FailedPosition != (record.Position{}) && (selected == nil || local.FailedPosition.Compare(selected.Position) >= 0)
	switch {
	case hasFailed && !c.isRetryRequested(node) || node.IsUnhealthy():
		node.State, node.Reason = StateFailed, mergeReasons(local.Reason, cmp.Or(node.Reason, otherReason))
	case !hasFailed && selected != nil && (local.FailedPosition != record.Position{} || local.HookState == HookFailed):
		// Nor does the release that is to replace a failed one. While that is withheld, nothing restores the service.
		node.Reason = mergeReasons(cmp.Or(node.Reason, otherReason), local.Reason)
		if local.HookState == HookFailed && (node.IsHalted || node.IsInLaterStep || s.State.Limits.IsReleasePaused(selected)) {
			node.State = StateFailed
		}
	default:
		node.Reason = cmp.Or(node.Reason, node.waitReason)
	}
	if node.IsReverted {
		node.HookState = HookFailed
	}
	node.Reason = joinReasons(report.Reason, cmp.Or(node.Reason, local.Reason, otherReason, s.describeFormerCanary(local, source.ResolveVariant(selected))))
	node.addWrongVariantReason()
	node.describeDrain()
	s.describeAvailability(node)
	return node
}

// resolveActiveName returns the name of the release that local runs. A server keeps reporting the name that
// it has activated, although a recovery may have given that name to another release of recent.
func resolveActiveName(local *ChannelReport, recent []record.Release) string {
	name := local.ActiveRelease
	for index := range recent {
		switch release := &recent[index]; {
		case release.ManifestDigest != local.ActiveDigest:
		case release.Name == local.ActiveRelease:
			return release.Name
		case release.Name == record.QualifyName(local.ActiveRelease, local.ActiveDigest):
			name = release.Name
		}
	}
	return name
}

func (n *Node) describeDownload(release *record.Release, isPlanRollback bool) {
	replica := n.local.sumReplicas(release)
	if isPlanRollback && n.local.FindRelease(release.ManifestDigest) == nil && n.Source.Report.holdsContents(release) {
		replica = ReleaseReport{State: StateStaged, VerifiedBytes: release.SizeBytes} // No record has told the node to open it.
	}
	n.State, n.Reason, n.Delay = replica.State, replica.Reason, joinReasons(n.Source.Report.Reason, replica.Reason)
	n.TotalBytes, n.VerifiedBytes = release.SizeBytes, min(replica.VerifiedBytes, release.SizeBytes)
	if n.IsHeld = replica.State == StateStaged; n.IsHeld {
		n.Phase = PhaseHeld
	}
	if replica.State != StateDownloading {
		return
	}
	n.BytesPerSecond, n.isDeferred = replica.BytesPerSecond, n.local.isDeferred(replica)
	if n.RecordPosition.Compare(release.Position) < 0 && !isPlanRollback {
		n.Reason = cmp.Or(n.Reason, "has not processed the newest record")
	}
}

// isLaterRelease reports whether the release at position follows release, and the snapshot's record covers it.
func (s *Snapshot) isLaterRelease(position record.Position, release *record.Release) bool {
	return position.Compare(release.Position) > 0 && position.Compare(s.State.Position) <= 0
}

// describeFormerCanary returns why the server of local will not switch to release, which may be nil.
// It returns "" unless the server runs a later release that the snapshot's record has dropped.
func (s *Snapshot) describeFormerCanary(local *ChannelReport, release *record.Release) string {
	if release == nil || local.HasSwitchedTo(release) || !s.isLaterRelease(local.ActivePosition, release) {
		return ""
	}
	return fmt.Sprintf("release %q was activated here after %q; only a rollback or a new release replaces it", local.ActiveRelease, release.Name)
}

// ReasonOtherVersion is the NodeStatus.UnreachableReason of a node that runs and connects, but is refused.
const ReasonOtherVersion = "it runs another version of rackswarm, and is refused; upgrade it"

// describeAvailability applies what the trackers and the operators know about node, whatever it reports.
func (s *Snapshot) describeAvailability(node *Node) {
	source := node.Source
	switch {
	case !source.IsReachable:
		node.State, node.Reason = StateUnreachable, source.UnreachableReason
		node.IsReady, node.IsScheduler, node.BytesPerSecond = false, false, 0
		if source.UnreachableReason == ReasonOtherVersion {
			node.State = StateFailed
		}
	case source.IsDuplicate:
		node.State, node.IsReady, node.IsDuplicate = StateFailed, false, true
		node.Reason = fmt.Sprintf("duplicate node name: the node at %s has it; set a unique --node-name", source.ConflictingAddress)
	case source.ConflictingAddress != "":
		node.Reason = cmp.Or(node.Reason, fmt.Sprintf("duplicate node name: the node at %s also uses it", source.ConflictingAddress))
	}
	if node.IsCordoned {
		node.Phase, node.HasFailed, node.Reason = PhaseCordoned, false, joinReasons("cordoned", node.Reason)
	} else if s.IsAbsent(source) && (node.Phase == PhaseDownloading || node.Phase == PhaseActivating) {
		node.Phase = PhaseUnavailable
	}
}

// joinReasons joins two reasons, either of which may be empty.
func joinReasons(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "; " + second
}

// mergeReasons is joinReasons, but omits a reason that the other contains.
func mergeReasons(first, second string) string {
	switch {
	case strings.Contains(first, second):
		return first
	case strings.Contains(second, first):
		return second
	default:
		return joinReasons(first, second)
	}
}
