package fleetstatus

import (
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// ConditionKind classifies the state of a rollout.
type ConditionKind string

// The kinds of Condition.
const (
	ConditionHalted      ConditionKind = "halted"
	ConditionFailed      ConditionKind = "failed"
	ConditionStalled     ConditionKind = "stalled"
	ConditionPaused      ConditionKind = "paused"
	ConditionActivating  ConditionKind = "activating"
	ConditionDownloading ConditionKind = "downloading"
	ConditionUploading   ConditionKind = "uploading"
	ConditionCanary      ConditionKind = "canary"
	ConditionStaged      ConditionKind = "staged"
	ConditionActive      ConditionKind = "active"
	ConditionIdle        ConditionKind = "idle"
)

// conditionKinds is ordered from the most urgent kind to the least.
var conditionKinds = []ConditionKind{
	ConditionHalted, ConditionFailed, ConditionStalled, ConditionPaused, ConditionActivating, ConditionDownloading,
	ConditionUploading, ConditionCanary, ConditionStaged, ConditionActive, ConditionIdle,
}

// Condition is the one fact about a rollout that an operator needs first.
type Condition struct {
	Kind   ConditionKind `json:"kind"`
	Detail string        `json:"detail"`
}

// String returns "KIND: DETAIL".
func (c Condition) String() string { return string(c.Kind) + ": " + c.Detail }

// SwitchFailurePrefix starts the ChannelReport.Reason of a server whose switch has failed, and is being repeated.
const SwitchFailurePrefix = "cannot switch: "

// findFault returns the zero Condition unless the rollout needs an operator.
func (r *Rollout) findFault() Condition {
	halted := r.listReachable(func(server *Node) bool {
		return server.IsHalted && (server.Phase == PhaseHalted || server.Phase == PhaseActivating)
	})
	// A reachable server stays broken after clear-halt, and one with an invalid manifest never completes its download.
	failed := r.ListServers(func(server *Node) bool {
		isBroken := server.Phase == PhaseCleared || server.Phase == PhaseDownloading && !server.awaitsVariant && server.cannotDownload(r.Release)
		hasRevertFailed := server.Phase == PhaseSkipped && server.IsSwitched
		return slices.Contains([]Phase{PhaseFailed, PhaseUnhealthy}, server.Phase) || hasRevertFailed || server.IsDuplicate ||
			server.Source.UnreachableReason == ReasonOtherVersion || server.Source.IsReachable && isBroken
	})
	blocked := r.listReachable(func(server *Node) bool {
		return r.IsBlocked(server) ||
			server.Phase == PhaseActivating && strings.HasPrefix(server.local.Reason, SwitchFailurePrefix)
	})
	expiredNames := r.controlled.snapshot.ListExpiredNames(r.controlled.channelName, r.Release)
	switch unfinishedCount := r.PhaseCounts[PhaseDownloading] + r.PhaseCounts[PhaseActivating]; {
	case len(r.Servers) == 0:
		return Condition{ConditionIdle, "no server subscribes to the channel"}
	case r.LacksHistory():
		return Condition{ConditionHalted, r.controlled.describeHalt(rollout.HaltFailed, topology.Location{})}
	case len(halted) > 0:
		return Condition{ConditionHalted, r.describeReasons(halted)}
	case len(failed) > 0:
		return Condition{ConditionFailed, r.describeReasons(failed)}
	case len(r.ListBlockingFailures()) > 0: // of servers that have left, or are no canaries any more
		return Condition{ConditionFailed, "the release has failed on " + JoinNames(ListFailureNames(r.ListBlockingFailures()), maxNameCount) + "; run rollback, retry-hook or clear-halt"}
	case r.PhaseCounts[PhaseSilent] > 0:
		silent := r.ListServers(func(server *Node) bool { return server.Phase == PhaseSilent })
		return Condition{ConditionStalled, r.describeReasons(silent) + "; wait for their return, or run cordon or clear-halt"}
	case len(expiredNames) > 0:
		return Condition{ConditionStalled, JoinNames(expiredNames, maxNameCount) + " went silent during the rollout, and have expired; wait for their return, or run clear-halt"}
	case r.controlled.awaitsFirstLoad():
		return Condition{ConditionStalled, reasonDepartures}
	case r.StateCounts[StateUnreachable] == len(r.Servers) && slices.ContainsFunc(r.Servers, func(server *Node) bool { return !server.IsCordoned }):
		return Condition{ConditionStalled, "no server is reachable"}
	case r.IsPaused && unfinishedCount > 0:
		return Condition{ConditionPaused, r.formatShare(unfinishedCount) + " are waiting for `rackswarm resume`"}
	case len(blocked) > 0 && r.BytesPerSecond == 0 && !r.isWaitingForPublisher():
		return Condition{ConditionStalled, r.describeReasons(blocked)}
	case r.controlled.snapshot.explainStoppedController() != "" && r.IsControlled() && r.PhaseCounts[PhaseDownloading] == 0 && (unfinishedCount > 0 || r.Plan != nil):
		return Condition{ConditionStalled, r.controlled.snapshot.explainStoppedController()}
	case r.Plan != nil && r.Plan.LacksServers:
		return Condition{ConditionStalled, r.Plan.describeShortage()}
	default:
		return Condition{}
	}
}

// isWaitingForPublisher reports whether every downloading server has as much of an unfinished upload as the origins.
func (r *Rollout) isWaitingForPublisher() bool {
	uploadedBytes := int64(-1)
	for _, origin := range r.Origins {
		if origin.Source.IsReachable {
			uploadedBytes = max(uploadedBytes, origin.VerifiedBytes)
		}
	}
	return r.Role == RoleUpload && r.BytesPerSecond == 0 && uploadedBytes >= 0 &&
		!slices.ContainsFunc(r.Servers, func(server *Node) bool {
			return server.Phase == PhaseDownloading && !server.awaitsVariant && server.VerifiedBytes < uploadedBytes
		})
}

func (r *Rollout) classifyProgress(canaries []record.Selector) (condition Condition) {
	held := "complete on " + r.formatShare(len(r.listReachable(func(server *Node) bool { return server.IsHeld })))
	active := r.selectActiveVerb() + " on " + r.formatShare(len(r.listReachable(func(server *Node) bool {
		return server.IsSwitched && (server.Phase == PhaseActive || server.IsCordoned && server.hasLoadedRelease() && !server.IsUnhealthy())
	})))
	switch {
	case r.isWaitingForPublisher():
		condition = Condition{ConditionUploading, "servers are waiting for the publisher"}
	case r.Role == RoleUpload:
		condition = Condition{ConditionUploading, "servers are downloading while the publication is in progress"}
	case r.PhaseCounts[PhaseDownloading] > 0:
		condition = Condition{ConditionDownloading, held}
	case r.Plan != nil:
		condition = Condition{ConditionActivating, active + "; " + r.Plan.DescribeProgress()}
	case r.PhaseCounts[PhaseActivating] > 0:
		condition = Condition{ConditionActivating, active}
	case r.Role == RoleStaged && len(canaries) > 0:
		condition = Condition{ConditionCanary, active + " (" + describeSelectors(canaries) + ")"}
	case r.Role == RoleStaged:
		condition = Condition{ConditionStaged, held}
	default:
		condition = Condition{ConditionActive, active}
	}
	if count := r.StateCounts[StateUnreachable]; count > 0 {
		condition.Detail += fmt.Sprintf("; %d unreachable", count)
	}
	if count := r.PhaseCounts[PhaseCordoned]; count > 0 {
		condition.Detail += fmt.Sprintf("; %d cordoned", count)
	}
	condition.Detail = joinReasons(condition.Detail, r.DescribeYielding())
	return condition
}

// selectActiveVerb returns "healthy" if every server that has switched has a health check. Otherwise only the activation is known.
func (r *Rollout) selectActiveVerb() string {
	switched := r.listReachable(func(server *Node) bool { return server.IsSwitched })
	if len(switched) == 0 || slices.ContainsFunc(switched, func(server *Node) bool { return server.Health == rollout.HealthNone }) {
		return "activated"
	}
	return "healthy"
}

func (r *Rollout) listUnhealthy() []*Node {
	return r.ListServers(func(server *Node) bool { return server.IsSwitched && server.IsUnhealthy() && !server.IsCordoned })
}

func (r *Rollout) formatShare(count int) string {
	return fmt.Sprintf("%d of %s", count, FormatCount(len(r.Servers), "server"))
}

// describeReasons returns the number of servers, of which there is at least one, and their most frequent reason.
func (r *Rollout) describeReasons(servers []*Node) string {
	groups := GroupByReason(servers)
	largest := slices.MaxFunc(groups, func(a, b []*Node) int { return len(a) - len(b) })
	reason := largest[0].Explanation
	switch server := largest[0]; {
	case server.Source.IsReachable:
	case server.hasLoadedRelease():
		reason = "went silent during or just after the activation; " + reason
	default:
		reason = "did not finish the activation; " + reason
	}
	if len(groups) > 1 {
		return fmt.Sprintf("%s, for %d reasons; on %d: %s", r.formatShare(len(servers)), len(groups), len(largest), reason)
	}
	return fmt.Sprintf("%s: %s", r.formatShare(len(servers)), reason)
}

// GroupByReason returns the nodes of each state and explanation, in the order of their first occurrence.
func GroupByReason(nodes []*Node) (groups [][]*Node) {
	indexes := map[string]int{}
	for _, node := range nodes {
		key := node.GetReasonKey()
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], node)
	}
	return groups
}

// GetReasonKey is equal for nodes whose explanations differ only in their counts and
// times. The numbers of a failure are exit codes and statuses, which tell causes apart.
func (n *Node) GetReasonKey() string {
	if n.State == StateFailed {
		return n.Explanation
	}
	return string(n.State) + " " + RemoveDigits(n.Explanation)
}
