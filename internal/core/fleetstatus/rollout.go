package fleetstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
)

// Rollout relates the subscribers of a channel to its newest release. Unlike the
// target release of a Fleet, that can be one whose upload is in progress.
type Rollout struct {
	ChannelSummary

	Release *record.Release // nil if the channel has none
	Fleet   *Fleet          // with Release as its target
	Summary *Summary
}

// ChannelSummary is the state of a channel in a few fields.
type ChannelSummary struct {
	Name             string    `json:"name"`
	ActiveRelease    string    `json:"active_release"`
	StagedRelease    string    `json:"staged_release"`
	UploadingRelease string    `json:"uploading_release"`
	Condition        Condition `json:"condition"`
	LastChange       *Change   `json:"last_change,omitempty"`
	ServerCount      int       `json:"server_count"`
	// StateCounts are relative to the newest of the three releases.
	StateCounts map[State]int `json:"state_counts"`
}

// ConditionKind classifies the state of a channel.
type ConditionKind string

// The kinds of Condition, from the most urgent to the least.
const (
	ConditionHalted      ConditionKind = "halted"
	ConditionFailed      ConditionKind = "failed"
	ConditionStalled     ConditionKind = "stalled"
	ConditionPaused      ConditionKind = "paused"
	ConditionUploading   ConditionKind = "uploading"
	ConditionDownloading ConditionKind = "downloading"
	ConditionActivating  ConditionKind = "activating"
	ConditionCanary      ConditionKind = "canary"
	ConditionStaged      ConditionKind = "staged"
	ConditionActive      ConditionKind = "active"
	ConditionIdle        ConditionKind = "idle"
)

// Condition is the one fact about a channel that an operator needs first.
type Condition struct {
	Kind   ConditionKind `json:"kind"`
	Detail string        `json:"detail"`
}

// String returns "KIND: DETAIL".
func (c Condition) String() string { return string(c.Kind) + ": " + c.Detail }

// DescribeRollout returns the progress of the newest release of channel.
func (s *Snapshot) DescribeRollout(channel string) *Rollout {
	state := s.GetChannel(channel)
	return s.DescribeRelease(state, state.GetNewestRelease())
}

// DescribeRelease returns the progress of release, which is one of the releases of channel or nil.
func (s *Snapshot) DescribeRelease(channel *Channel, release *record.Release) *Rollout {
	rollout := &Rollout{Release: release, Fleet: s.describeNodes(channel, release, false)}
	rollout.Summary = Summarize(rollout.Fleet)
	rollout.ChannelSummary = ChannelSummary{
		Name: channel.Name, ActiveRelease: getReleaseName(channel.Active), StagedRelease: getReleaseName(channel.Staged), UploadingRelease: getReleaseName(channel.Uploading),
		LastChange: s.FindChannelChange(channel.Name), ServerCount: len(rollout.Fleet.Servers), StateCounts: rollout.Summary.StateCounts,
	}
	rollout.Condition = cmp.Or(rollout.findFault(), rollout.describeProgress(channel))
	return rollout
}

// DescribeTarget returns the release with its size and conditions, such as "v42 (60 GB, staged)".
func (r *Rollout) DescribeTarget() string {
	if r.Release == nil {
		return "none published"
	}
	notes := []string{FormatSize(r.Release.SizeBytes)}
	if r.Fleet.IsTargetStaged {
		notes = append(notes, "staged")
	}
	if r.Fleet.IsPaused {
		notes = append(notes, "paused")
	}
	if r.Release.Name == r.UploadingRelease {
		notes = append(notes, "upload not committed")
	}
	return fmt.Sprintf("%s (%s)", r.Release.Name, strings.Join(notes, ", "))
}

// findFault returns the zero Condition unless the rollout needs an operator.
func (r *Rollout) findFault() Condition {
	halted := r.listReachable(func(server *Node) bool { return server.IsHalted })
	// The failed hook of a server that is about to switch belongs to the release that it leaves.
	failed := r.listReachable(func(server *Node) bool {
		return server.State == StateFailed || server.HookState == HookFailed && !server.isActivating
	})
	downloading := r.listReachable(func(server *Node) bool { return server.State == StateDownloading })
	unfinished := r.listReachable(func(server *Node) bool { return server.State == StateDownloading || server.isActivating })
	blocked := r.listReachable(func(server *Node) bool { return server.isBlocked })
	isStopped := len(blocked) > 0 && !slices.ContainsFunc(downloading, func(server *Node) bool { return server.BytesPerSecond > 0 })
	// The failure of an earlier release is not the state of the one that is replacing it.
	isReplacing := len(downloading) > 0 && !slices.ContainsFunc(failed, func(server *Node) bool { return server.State == StateFailed })
	switch {
	case r.Release == nil || r.ServerCount == 0:
		return Condition{}
	case r.StateCounts[StateUnreachable] == r.ServerCount:
		return Condition{ConditionStalled, "no server is reachable"}
	case len(halted) > 0 && !isReplacing:
		return Condition{ConditionHalted, r.describeReasons(halted)}
	case len(failed) > 0 && !isReplacing:
		return Condition{ConditionFailed, r.describeReasons(failed)}
	case r.Fleet.IsPaused && !r.Release.IsRollback && len(unfinished) > 0:
		return Condition{ConditionPaused, r.formatShare(len(unfinished)) + " are waiting for `rackswarm resume`"}
	case isStopped:
		return Condition{ConditionStalled, r.describeReasons(blocked)}
	default:
		return Condition{}
	}
}

func (r *Rollout) describeProgress(channel *Channel) Condition {
	if r.Release == nil {
		return Condition{ConditionIdle, "no release has been published"}
	}
	if r.ServerCount == 0 {
		return Condition{ConditionIdle, "no server subscribes to the channel"}
	}
	countServers := func(isMatch func(*Node) bool) int { return len(r.listReachable(isMatch)) }
	heldCount := countServers(func(server *Node) bool {
		return server.State == StateActive || server.State == StateStaged || server.isActivating
	})
	activeCount := countServers(func(server *Node) bool { return server.State == StateActive && !server.isActivating })
	held, active := "complete on "+r.formatShare(heldCount), "running on "+r.formatShare(activeCount)
	var condition Condition
	switch {
	case r.Release == channel.Uploading:
		condition = Condition{ConditionUploading, "servers are downloading while the publication is in progress"}
	case heldCount+r.StateCounts[StateUnreachable] < r.ServerCount:
		condition = Condition{ConditionDownloading, held}
	case countServers(func(server *Node) bool { return server.isActivating }) > 0:
		condition = Condition{ConditionActivating, active}
	case r.Release == channel.Staged && len(channel.Canaries) > 0:
		condition = Condition{ConditionCanary, active + " (" + describeCanaries(channel.Canaries) + ")"}
	case r.Release == channel.Staged:
		condition = Condition{ConditionStaged, held}
	default:
		condition = Condition{ConditionActive, active}
	}
	if count := r.StateCounts[StateUnreachable]; count > 0 {
		condition.Detail += fmt.Sprintf("; %d unreachable", count)
	}
	return condition
}

func (r *Rollout) listReachable(isMatch func(*Node) bool) []*Node {
	var servers []*Node
	for _, server := range r.Summary.Servers {
		if server.State != StateUnreachable && isMatch(server) {
			servers = append(servers, server)
		}
	}
	return servers
}

func (r *Rollout) formatShare(count int) string {
	return fmt.Sprintf("%d of %s", count, FormatCount(r.ServerCount, "server"))
}

// describeReasons returns the number of servers, of which there is at least one, and their most frequent reason.
func (r *Rollout) describeReasons(servers []*Node) string {
	reasons := make([]string, len(servers))
	for index, server := range servers {
		reasons[index] = cmp.Or(server.Reason, "no reason reported")
	}
	ranked, _ := rankByFrequency(reasons)
	return fmt.Sprintf("%s: %s", r.formatShare(len(servers)), ranked[0])
}

// rankByFrequency returns the distinct texts, the most frequent first, and their counts.
func rankByFrequency(texts []string) (ranked []string, counts map[string]int) {
	counts = map[string]int{}
	for _, text := range texts {
		counts[text]++
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }), counts
}
