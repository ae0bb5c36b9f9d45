package fleetstatus

import (
	"cmp"
	"fmt"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// DescribeFleet returns the whole status document of channel. If channel is
// empty it describes the default channel, and lists the other servers as idle.
func (s *Snapshot) DescribeFleet(channel string, now time.Time) *Fleet {
	state := s.GetChannel(cmp.Or(channel, record.DefaultChannel))
	fleet := s.describeNodes(state, state.GetTarget(), channel == "")
	for _, name := range s.ListChannelNames() {
		fleet.Channels = append(fleet.Channels, s.DescribeRollout(name).ChannelSummary)
	}
	fleet.Warnings = s.ListWarnings(now)
	return fleet
}

// DescribeChannel returns the origins and the subscribers of channel, relative to its target release.
func (s *Snapshot) DescribeChannel(channel string) *Fleet {
	state := s.GetChannel(channel)
	return s.describeNodes(state, state.GetTarget(), false)
}

func (s *Snapshot) describeNodes(channel *Channel, target *record.Release, listsAllServers bool) *Fleet {
	limits := s.State.Limits
	fleet := &Fleet{
		FormatVersion: FormatVersion, RecordPosition: s.State.Position, Channel: channel.Name,
		IsTargetStaged: target != nil && target == channel.Staged, IsPaused: limits.IsPaused,
		Limits: Limits{
			RackIngressBitsPerSecond: limits.RackIngressBitsPerSecond, RackEgressBitsPerSecond: limits.RackEgressBitsPerSecond,
			SiteLinkBitsPerSecond: limits.SiteLinkBitsPerSecond, CapsChange: s.findChange(subjectCaps), PauseChange: s.findChange(subjectPause),
		},
		Origins: []Node{}, Servers: make([]Node, 0, len(s.Nodes)), Links: s.describeLinks(channel), Trackers: s.Trackers, Group: s.Group,
	}
	if target != nil {
		fleet.TargetRelease, fleet.TargetSizeBytes = target.Name, target.SizeBytes
	}
	if channel.Uploading != nil {
		fleet.UploadingRelease = channel.Uploading.Name
	}
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case node.IsOrigin:
			fleet.Origins = append(fleet.Origins, s.DescribeNode(node, channel, target))
		case node.IsSubscribed(channel.Name):
			fleet.Servers = append(fleet.Servers, s.DescribeNode(node, channel, target))
		case listsAllServers:
			fleet.Servers = append(fleet.Servers, s.DescribeNode(node, channel, nil))
		}
	}
	return fleet
}

func (s *Snapshot) describeLinks(channel *Channel) []Link {
	release := cmp.Or(channel.GetNewestRelease(), &record.Release{})
	releaseBytes := map[LinkID]int64{}
	for _, link := range s.FindTraffic(channel.Name, release).Links {
		releaseBytes[link.LinkID] = link.WireBytes
	}
	links := make([]Link, len(s.Links))
	for index, link := range s.Links {
		links[index] = Link{
			LinkID: link.LinkID, TotalBytes: link.WireBytes, BytesPerSecond: link.BytesPerSecond,
			ReleaseBytes: releaseBytes[link.LinkID], Copies: computeFraction(releaseBytes[link.LinkID], release.SizeBytes),
		}
	}
	return links
}

// DescribeNode relates node to release, which is one of the releases of channel or nil.
func (s *Snapshot) DescribeNode(node *NodeStatus, channel *Channel, release *record.Release) Node {
	described := node.Report.DescribeRelease(node.Member, channel, release)
	if described.State == StateDownloading && described.VerifiedBytes == 0 && node.Report.RecordPosition.Compare(s.State.Position) < 0 {
		described.Reason = cmp.Or(described.Reason, "has not processed the newest record")
	}
	switch {
	case !node.IsReachable:
		described.State, described.Reason = StateUnreachable, node.UnreachableReason
		described.IsReady, described.IsScheduler, described.BytesPerSecond = false, false, 0
	case node.IsDuplicate:
		described.State, described.IsReady, described.IsDuplicate = StateFailed, false, true
		described.Reason = fmt.Sprintf("duplicate node name: the node at %s has it; set a unique --node-name", node.ConflictingAddress)
	case node.ConflictingAddress != "":
		described.Reason = cmp.Or(described.Reason, fmt.Sprintf("duplicate node name: the node at %s also uses it", node.ConflictingAddress))
	}
	return described
}

// DescribeRelease returns the state of member, which made the report, relative
// to release. release is one of the releases of channel, or nil.
func (r *Report) DescribeRelease(member topology.Member, channel *Channel, release *record.Release) Node {
	local := cmp.Or(r.FindChannel(channel.Name), &ChannelReport{})
	node := Node{
		Name: member.Name, Site: member.Site, Rack: member.Rack, Address: member.Address, State: StateIdle,
		IsReady: r.IsReady, IsScheduler: r.IsScheduler, Channels: make([]string, len(r.Channels)),
		ActiveRelease: local.ActiveRelease, ActivePosition: local.ActivePosition, RecordPosition: r.RecordPosition, HookState: local.HookState,
		DownloadedBytes: r.DownloadedBytes, FreeBytes: r.FreeBytes,
		CertificateSerial: r.CertificateSerial, CertificateExpiresAt: r.CertificateExpiresAt,
	}
	for index := range r.Channels {
		node.Channels[index] = r.Channels[index].Name
	}
	var otherReason string // of another release of the channel
	for _, other := range local.Releases {
		node.IsHalted, otherReason = node.IsHalted || other.IsHalted, cmp.Or(otherReason, other.Reason)
		if channel.Uploading != nil && other.ManifestDigest == channel.Uploading.ManifestDigest {
			node.UploadingVerifiedBytes = min(other.VerifiedBytes, channel.Uploading.SizeBytes)
		}
	}
	if release != nil {
		replica := cmp.Or(local.FindRelease(release.ManifestDigest), &ReleaseReport{State: StateDownloading})
		node.State, node.Reason = replica.State, replica.Reason
		node.TotalBytes, node.VerifiedBytes = release.SizeBytes, min(replica.VerifiedBytes, release.SizeBytes)
		switch {
		case replica.State == StateDownloading:
			node.BytesPerSecond, node.isBlocked = replica.BytesPerSecond, replica.Reason != "" || r.Reason != ""
		case replica.State == StateStaged && !member.IsOrigin && channel.SelectRelease(member) == release:
			describeActivation(&node, local, release)
		}
	}
	node.Reason = joinReasons(r.Reason, cmp.Or(node.Reason, local.Reason, otherReason))
	return node
}

// joinReasons joins two reasons, either of which may be empty.
func joinReasons(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "; " + second
}

// describeActivation completes node, which holds release and should run it.
func describeActivation(node *Node, local *ChannelReport, release *record.Release) {
	switch isSwitched := local.HasSwitchedTo(release); {
	case isSwitched && local.HookState == HookFailed:
		node.State = StateFailed
	case isSwitched:
		node.State, node.isActivating = StateActive, local.HookState.IsUnfinished()
	case local.ActivePosition.Compare(release.Position) >= 0:
		node.Reason = fmt.Sprintf("release %q was activated here after %q; only a rollback or a new release replaces it", local.ActiveRelease, release.Name)
	default:
		if node.isActivating = true; local.Reason == "" && node.IsReady {
			node.State = StateVerifying // the switch begins with a check of the files
		}
	}
}
