package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/topology"
)

// NodeDetail is the output of "rackswarm status NODE --json".
type NodeDetail struct {
	FormatVersion     int             `json:"format_version"`
	Name              string          `json:"name"`
	Site              string          `json:"site"`
	Rack              string          `json:"rack"`
	Address           string          `json:"address"`
	Labels            topology.Labels `json:"labels"`
	IsOrigin          bool            `json:"is_origin"`
	IsReachable       bool            `json:"is_reachable"`
	IsCordoned        bool            `json:"is_cordoned"`
	FreeBytes         int64           `json:"free_bytes"`
	CertificateSerial string          `json:"certificate_serial"`
	// Channels of an unreachable node have the values of its last report, except for the state and the reason.
	Channels []NodeChannel `json:"channels"`
}

// NodeChannel is the status of one node in one channel. Its fields are as in Node, relative to TargetRelease.
type NodeChannel struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// StateSeconds is the time since State, HookState or Health last changed. It is nil if the node does not report that.
	StateSeconds *float64 `json:"state_seconds"`
	Reason       string   `json:"reason"`
	// TargetRelease is the one that the record selects for the server, or the staged one while only that is incomplete.
	TargetRelease   string         `json:"target_release"`
	Variant         string         `json:"variant"`
	VerifiedBytes   int64          `json:"verified_bytes"`
	TotalBytes      int64          `json:"total_bytes"`
	BytesPerSecond  int64          `json:"bytes_per_second"`
	ActiveRelease   string         `json:"active_release"`
	AssignedRelease string         `json:"assigned_release"`
	FallbackRelease string         `json:"fallback_release"`
	Health          rollout.Health `json:"health"`
	HookState       HookState      `json:"hook_state"`
	HookOutput      string         `json:"hook_output"`
}

// DescribeNodeDetail describes the node called nodeName in the channel called channelName, or in each of its channels if that is empty.
func (s *Snapshot) DescribeNodeDetail(nodeName, channelName string, now time.Time) (*NodeDetail, error) {
	index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Name == nodeName && !node.IsDuplicate })
	switch {
	case index < 0 && slices.Contains(s.RemovedNames, nodeName):
		return nil, fmt.Errorf("node %q has been removed from the fleet", nodeName)
	case index < 0:
		return nil, fmt.Errorf("no node has the name %q; status --all lists the names", nodeName)
	case channelName != "" && s.Nodes[index].Report.FindChannel(channelName) == nil:
		return nil, fmt.Errorf("node %q does not subscribe to channel %q", nodeName, channelName)
	}
	source := &s.Nodes[index]
	detail := &NodeDetail{
		FormatVersion: FormatVersion, Name: source.Name, Site: source.Site, Rack: source.Rack, Address: source.Address, IsOrigin: source.IsOrigin,
		IsReachable: source.IsReachable, IsCordoned: s.State.IsCordoned(nodeName), FreeBytes: source.Report.FreeBytes,
		CertificateSerial: source.Report.CertificateSerial, Labels: source.Labels, Channels: []NodeChannel{},
	}
	for _, local := range listPointers(source.Report.Channels) {
		if channelName == "" || local.Name == channelName {
			detail.Channels = append(detail.Channels, s.describeNodeChannel(source, local, now))
		}
	}
	return detail, nil
}

func (s *Snapshot) describeNodeChannel(source *NodeStatus, local *ChannelReport, now time.Time) NodeChannel {
	channel := s.State.GetChannel(local.Name)
	target := cmp.Or(channel.SelectRelease(source.Member), channel.Staged, channel.GetNewestUpload())
	node := s.DescribeNode(source, local.Name, target)
	if channel.Staged != nil && (node.Phase == PhaseActive || node.Phase == PhaseHeld) {
		if staged := s.DescribeNode(source, local.Name, channel.Staged); !staged.IsHeld {
			target, node = channel.Staged, staged
		}
	}
	described := NodeChannel{
		Name: local.Name, State: node.State, Reason: node.Reason, TargetRelease: getReleaseName(target), Variant: node.Variant,
		VerifiedBytes: node.VerifiedBytes, TotalBytes: node.TotalBytes, BytesPerSecond: node.BytesPerSecond,
		ActiveRelease: node.ActiveRelease, AssignedRelease: node.AssignedRelease, FallbackRelease: node.FallbackRelease,
		Health: node.Health, HookState: node.HookState, HookOutput: local.HookOutput,
	}
	since := local.StateSince
	switch {
	case !source.IsReachable:
		since = now.Add(-source.SilentTime)
	case target != nil && !local.IsActivating && node.State == local.sumReplicas(source.ResolveVariant(target)).State:
		since = local.sumReplicas(source.ResolveVariant(target)).StateSince
	}
	if !since.IsZero() {
		described.StateSeconds = new(max(now.Sub(since), 0).Round(time.Millisecond).Seconds())
	}
	return described
}

// maxDetailedChannelCount limits the channels in the text of one node.
const maxDetailedChannelCount = 64

// FormatNodeDetail returns the output of "rackswarm status NODE".
func FormatNodeDetail(detail *NodeDetail) string {
	role := "Server"
	if detail.IsOrigin {
		role = "Origin"
	}
	rows := [][]string{
		{role, fmt.Sprintf("%s in %s, at %s", detail.Name, strings.TrimSuffix(detail.Site+"/"+detail.Rack, "/"), detail.Address)},
		{"Free space", FormatSize(detail.FreeBytes)},
		{"Certificate", cmp.Or(detail.CertificateSerial, "-")},
	}
	if detail.Labels != "" {
		rows = slices.Insert(rows, 1, []string{"Labels", string(detail.Labels)})
	}
	channels := listPointers(detail.Channels)
	if len(channels) > maxDetailedChannelCount {
		return FormatTable(append(rows, []string{"Channels", fmt.Sprintf("%d; --channel describes one, and --json all", len(channels))}))
	}
	for _, channel := range channels {
		rows = append(append(rows, nil), channel.formatRows(detail.IsOrigin)...)
	}
	return FormatTable(rows)
}

// formatRows omits the empty values.
func (c *NodeChannel) formatRows(isOrigin bool) [][]string {
	state, target := string(c.State), c.TargetRelease
	if c.State == StateActive && c.HookState.IsUnfinished() {
		state = "activating"
	} else if c.State == StateStaged && isOrigin {
		state = "stored"
	}
	if c.StateSeconds != nil {
		state += " for " + (time.Duration(*c.StateSeconds) * time.Second).String()
	}
	if target != "" {
		target += fmt.Sprintf(", %s of %s verified", FormatSize(c.VerifiedBytes), FormatSize(c.TotalBytes))
	}
	if c.BytesPerSecond > 0 {
		target += ", at " + FormatRate(c.BytesPerSecond)
	}
	rows := [][]string{
		{"Channel", c.Name}, {"State", state}, {"Reason", c.Reason}, {"Target", target}, {"Variant", c.Variant}, {"Active", c.ActiveRelease},
		{"Assigned", c.AssignedRelease}, {"Fallback", c.FallbackRelease}, {"Health", string(c.Health)}, {"Hook", string(c.HookState)},
	}
	label := "Hook output"
	for line := range strings.Lines(strings.TrimSpace(c.HookOutput)) {
		rows, label = append(rows, []string{label, strings.TrimRight(line, "\r\n")}), ""
	}
	return slices.DeleteFunc(rows, func(row []string) bool { return row[1] == "" })
}
