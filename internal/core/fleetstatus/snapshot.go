package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// AbsenceTimeout is how long an unreachable node must have been silent to count
// as absent. It exceeds the time that a live node takes to reconnect to a tracker.
const AbsenceTimeout = 5 * time.Second

// Snapshot is what one or more trackers know about the fleet at one moment: the
// newest record, and the last report of each node. It is immutable.
type Snapshot struct {

	// State omits the lapsed publications, and has the rollbacks that Controller has started. It is zero if the fleet has no record.
	State record.State
	// Controller is the newest state that any of Trackers has.
	Controller   rollout.State
	Nodes        []NodeStatus // ordered by location, then name
	RemovedNames []string
	// ExpiredNames are those of RemovedNames that were ephemeral and silent, and so may still run.
	ExpiredNames []string
	Links        []*trackerpb.LinkCounter // of all channels
	Releases     []*trackerpb.ReleaseTraffic
	Changes      []Change
	SiteLinks    []topology.SiteLink // as declared to the tracker
	// RackBytesPerSecond is the rate at which the slowest rack received in the
	// last rollout that measured one, or 0.
	RackBytesPerSecond int64
	// Trackers are those whose knowledge the snapshot combines.
	Trackers []Tracker
	Group    TrackerGroup
	// Uptime is the longest time that one of Trackers has run without a pause.
	Uptime time.Duration

	lapsedPositions []record.Position // of the publications that State omits
}

// NodeStatus is the last report of one process, with the tracker's knowledge of its age.
type NodeStatus struct {
	topology.Member

	Report Report
	// HasReport is false for a node that the trackers know only from its peers. Report then names only its channels.
	HasReport         bool
	IsReachable       bool
	UnreachableReason string
	// HasNeverReported is set if it has not reported since the tracker started, so that SilentTime is a lower bound.
	HasNeverReported bool
	// HasDeparted is set from a clean shutdown until the node returns. IsEphemeral is set for a node
	// that a clean shutdown, or silence, removes from the fleet.
	HasDeparted, IsEphemeral bool
	// SilentTime is the time since the last report, or since the start of the tracker.
	SilentTime time.Duration
	// IsConfirmed reports that the node made Report after the watch began.
	IsConfirmed bool
	// ConflictingAddress is that of another live node with this name. IsDuplicate
	// is set if the name belongs to that node.
	ConflictingAddress string
	IsDuplicate        bool
}

// IsSubscribed reports whether the node subscribes to channel. A node whose channels
// are not known may subscribe to any, so that no wait overlooks it.
func (n *NodeStatus) IsSubscribed(channel string) bool {
	return len(n.Report.Channels)+len(n.Report.ChannelPatterns) == 0 || record.MatchesChannel(n.Report.ChannelPatterns, channel) || n.Report.FindChannel(channel) != nil
}

// IsAbsent reports whether node is unreachable for longer than a reconnection
// explains. Silence counts only while a tracker was listening.
func (s *Snapshot) IsAbsent(node *NodeStatus) bool {
	return !node.IsReachable && min(node.SilentTime, s.Uptime) >= AbsenceTimeout
}

// ListServers returns the agents that subscribe to channel.
func (s *Snapshot) ListServers(channel string) []*NodeStatus {
	return slices.DeleteFunc(listPointers(s.Nodes), func(node *NodeStatus) bool { return node.IsOrigin || !node.IsSubscribed(channel) })
}

// DescribeChannelMismatch returns "" unless servers subscribe to other channels and
// none to channel, which usually means that --channel is missing or mistyped.
func (s *Snapshot) DescribeChannelMismatch(channel string) string {
	if len(s.ListServers(channel)) > 0 {
		return ""
	}
	subscribed := slices.DeleteFunc(s.ListChannelNames(), func(name string) bool { return len(s.ListServers(name)) == 0 })
	if len(subscribed) == 0 {
		return ""
	}
	if len(subscribed) > maxListedCount {
		return fmt.Sprintf("no server subscribes to channel %q; --channel selects one of %d others, such as %q", channel, len(subscribed), subscribed[:maxListedCount])
	}
	return fmt.Sprintf("no server subscribes to channel %q; --channel selects one of %q", channel, subscribed)
}

// FindTraffic returns the traffic of release in channel, or nil if there was none.
func (s *Snapshot) FindTraffic(channel string, release *record.Release) *trackerpb.ReleaseTraffic {
	for _, traffic := range s.Releases {
		if traffic.GetChannel() == channel && traffic.GetRolloutId() == GetRolloutID(release) {
			return traffic
		}
	}
	return nil
}

// DecodeSnapshot converts the snapshot of one tracker. state is the verified content of its envelope.
func DecodeSnapshot(encoded *trackerpb.Snapshot, state record.State, trackerAddress string) *Snapshot {
	snapshot := &Snapshot{
		RemovedNames: encoded.GetRemovedNames(), ExpiredNames: encoded.GetExpiredNames(), Links: encoded.GetLinks(), Releases: encoded.GetReleases(),
		RackBytesPerSecond: encoded.GetRackBytesPerSecond(), Uptime: time.Duration(encoded.GetUptimeMilliseconds()) * time.Millisecond,
		Controller: rollout.DecodeState(encoded.GetController()),
		SiteLinks:  encoded.GetTopology().ToSiteLinks(),
		Nodes:      make([]NodeStatus, len(encoded.GetNodes())),
		Group:      decodeGroup(encoded.GetGroup()),
		Trackers: []Tracker{{
			Problem: encoded.GetGroup().GetProblem(), Warnings: decodeWarnings(encoded.GetWarnings()),
			Address: trackerAddress, MemberAddress: encoded.GetMemberAddress(), DashboardURL: encoded.GetDashboardUrl(),
			CertificateSerial: encoded.GetCertificateSerial(), CertificateExpiresAt: decodeExpiry(encoded.GetCertificateExpiryUnixSeconds()),
		}},
	}
	for _, position := range encoded.GetLapsedPublications() {
		snapshot.lapsedPositions = append(snapshot.lapsedPositions, record.DecodePosition(position))
	}
	snapshot.State = snapshot.Controller.ApplyRollbacks(state.OmitPublications(snapshot.lapsedPositions))
	for index, node := range encoded.GetNodes() {
		snapshot.Nodes[index] = NodeStatus{
			Member: node.GetMember().ToTopologyMember(), Report: decodeReport(node, &state), HasReport: node.GetDetails() != nil,
			IsReachable: node.GetUnreachableReason() == "", UnreachableReason: node.GetUnreachableReason(),
			SilentTime: time.Duration(node.GetSilentMilliseconds()) * time.Millisecond, IsConfirmed: node.GetIsConfirmed(),
			ConflictingAddress: node.GetConflictingAddress(), IsDuplicate: node.GetIsDuplicate(),
			HasNeverReported: node.GetHasNeverReported(),
			HasDeparted:      node.GetMember().GetHasDeparted() && node.GetUnreachableReason() != "", IsEphemeral: node.GetMember().IsEphemeral(),
		}
	}
	snapshot.sortNodes()
	for _, change := range encoded.GetChanges() {
		snapshot.Changes = append(snapshot.Changes, Change{
			Subject: change.GetSubject(), Action: record.Action(change.GetAction()), Operator: change.GetOperator(),
			CreatedAt: time.UnixMilli(change.GetCreatedAtUnixMilliseconds()).UTC(),
		})
	}
	return snapshot
}

// DecodeLinkID returns the link that counter describes.
func DecodeLinkID(counter *trackerpb.LinkCounter) LinkID {
	return LinkID{Kind: LinkKind(counter.GetKind()), From: counter.GetFrom(), To: counter.GetTo()}
}

func (s *Snapshot) sortNodes() {
	compareNodes := func(a, b *NodeStatus) int {
		return cmp.Or(a.Compare(b.Location), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	}
	// Sorting pointers avoids moving the large elements repeatedly.
	pointers := listPointers(s.Nodes)
	if slices.IsSortedFunc(pointers, compareNodes) {
		return
	}
	slices.SortFunc(pointers, compareNodes)
	s.Nodes = make([]NodeStatus, len(pointers))
	for index, node := range pointers {
		s.Nodes[index] = *node
	}
}
