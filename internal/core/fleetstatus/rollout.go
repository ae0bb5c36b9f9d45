package fleetstatus

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	// stragglerLag is the share of the release by which a straggler trails the median server.
	stragglerLag = 0.10
	// slowRackLag is the share of the release by which a slow rack trails the fastest one.
	slowRackLag = 0.03
)

// Role is the part that a release has in its channel.
type Role string

// The roles. Only a committed release is active or staged.
const (
	RoleActive Role = "active"
	RoleStaged Role = "staged"
	RoleUpload Role = "upload"
)

// GetRole returns the role of release, which is one of the releases of channel.
func GetRole(channel record.Channel, release *record.Release) Role {
	switch release {
	case channel.Active:
		return RoleActive
	case channel.Staged:
		return RoleStaged
	default:
		return RoleUpload
	}
}

// Outcome is how a rollout has ended, if it has.
type Outcome string

// A rollout has OutcomeSuperseded or OutcomeRolledBack only after its release has left the record.
const (
	OutcomeInProgress Outcome = "in_progress"
	OutcomeStaged     Outcome = "staged"
	OutcomeSucceeded  Outcome = "succeeded"
	OutcomeFailed     Outcome = "activation_failed"
	OutcomeSuperseded Outcome = "superseded"
	OutcomeRolledBack Outcome = "rolled_back"
	OutcomeUnknown    Outcome = "unknown"
)

// SelectOutcome returns the outcome of a rollout from the number of its servers in each phase.
// That is OutcomeInProgress while any server has work, even after a failure, or has skipped the release, and while fewer than half are done.
func SelectOutcome(role Role, counts map[Phase]int) Outcome {
	switch doneCount := counts[PhaseHeld] + counts[PhaseActive]; {
	case role == RoleUpload, counts[PhaseDownloading] > 0, counts[PhaseActivating] > 0 && counts[PhaseHalted] == 0:
		return OutcomeInProgress
	case hasFailures(counts), counts[PhaseCleared] > doneCount:
		return OutcomeFailed
	case doneCount == 0, counts[PhaseSkipped]+counts[PhaseSilent]+counts[PhaseUnhealthy] > 0, doneCount < counts[PhaseCleared]+counts[PhaseUnavailable]:
		return OutcomeInProgress
	case role == RoleStaged:
		return OutcomeStaged
	default:
		return OutcomeSucceeded
	}
}

func hasFailures(counts map[Phase]int) bool {
	return counts[PhaseHalted]+counts[PhaseFailed] > 0
}

// Rollout relates the origins and the subscribers of a channel to one of its releases.
type Rollout struct {
	Group // of all subscribers

	ReleaseName string    `json:"release"`
	Role        Role      `json:"role"`
	Condition   Condition `json:"condition"`
	LastChange  *Change   `json:"last_change,omitempty"`
	// Plan is nil unless the release has a plan that has not succeeded.
	Plan *Plan `json:"plan,omitempty"`
	// UnhealthyCount counts the reachable, uncordoned servers that run the release, and whose health check fails.
	UnhealthyCount int `json:"unhealthy_count"`

	Release    *record.Release `json:"-"` // nil if the channel has none
	Outcome    Outcome         `json:"-"`
	IsPaused   bool            `json:"-"`
	Origins    []*Node         `json:"-"`
	Links      []Link          `json:"-"`
	Stragglers []*Node         `json:"-"` // the nodes with an Explanation: failed first, then unreachable, then by progress
	// SlowestRack is nil unless one rack is noticeably behind another.
	SlowestRack *Group `json:"-"`

	controlled         *controlledRelease
	repeatsGoodRollout bool // it is a rollback to a release whose last rollout was good
}

// GetRolloutID identifies a rollout among those of its channel. It stays the same
// from the upload of a release to its activation, and is new for each rollback.
func GetRolloutID(release *record.Release) string {
	if release.IsRollback {
		return release.Name + "\n" + release.Position.String() // no name contains a line break
	}
	return release.Name
}

// DescribeRollout returns the progress of release, which is nil or one of the releases of the channel called channelName.
func (s *Snapshot) DescribeRollout(channelName string, release *record.Release) *Rollout {
	channel, controlled := s.State.GetChannel(channelName), s.newControlledRelease(channelName, release)
	rollout := &Rollout{
		Release: release, Role: GetRole(channel, release), Links: s.describeLinks(channelName, cmp.Or(release, &record.Release{})),
		Condition: Condition{ConditionIdle, "no release has been published"}, controlled: controlled,
	}
	var servers []*Node
	for _, source := range listPointers(s.Nodes) {
		if source.IsOrigin {
			rollout.Origins = append(rollout.Origins, controlled.describeNode(source))
		} else if source.IsSubscribed(channelName) {
			servers = append(servers, controlled.describeNode(source))
		}
	}
	rollout.Group = *newGroup(topology.Location{}, servers, getSiteKey, getRackKey)
	rollout.findStragglers()
	rollout.findSlowestRack()
	if release != nil {
		rollout.ReleaseName, rollout.IsPaused = release.Name, s.State.Limits.IsReleasePaused(release)
		rollout.LastChange = s.findChange(getRolloutSubject(channelName, release))
		if index := slices.IndexFunc(channel.PastRollouts, func(past record.PastRollout) bool { return past.Release.Name == release.Name }); index >= 0 {
			rollout.repeatsGoodRollout = release.IsRollback && channel.PastRollouts[index].IsGood
		}
		if controlled.plan != nil {
			rollout.Plan = s.DescribePlan(channelName, controlled.plan)
		}
		rollout.UnhealthyCount = len(rollout.listUnhealthy())
		rollout.Outcome = rollout.selectOutcome()
		rollout.Condition = cmp.Or(rollout.findFault(), rollout.classifyProgress(channel.Canaries))
	}
	if rollout.IsPaused || rollout.PhaseCounts[PhaseHalted] > 0 || rollout.Plan != nil && rollout.PhaseCounts[PhaseDownloading] == 0 {
		rollout.TimeRemaining = 0
	}
	return rollout
}

// DescribeYielding names the links on which the rollout's transfers give way to other traffic, or returns "".
func (r *Rollout) DescribeYielding() string {
	var names []string
	for _, link := range r.Links {
		if link.IsYielding {
			names = append(names, link.String())
		}
	}
	if len(names) == 0 || r.PhaseCounts[PhaseDownloading] == 0 {
		return ""
	}
	return "yielding to other traffic on " + JoinNames(names, maxNameCount)
}

// findSlowestRack compares racks by their median reachable server, so that one dead or slow server does not decide.
func (r *Rollout) findSlowestRack() {
	racks := r.ListRacks()
	medians, highestBytes := make([]*Node, len(racks)), int64(0)
	for index, rack := range racks {
		medians[index] = findMedianServer(rack.listReachable(func(*Node) bool { return true }))
		highestBytes = max(highestBytes, medians[index].VerifiedBytes)
	}
	highestLag := 0.0
	for index, median := range medians {
		if lag := median.computeLag(highestBytes); lag >= slowRackLag && lag > highestLag {
			r.SlowestRack, highestLag = racks[index], lag
		}
	}
}

// computeLag returns the share of its release by which n trails verifiedBytes. It compares bytes, since a larger variant does not make a server slower.
func (n *Node) computeLag(verifiedBytes int64) float64 {
	return computeFraction(max(min(verifiedBytes, n.TotalBytes)-n.VerifiedBytes, 0), n.TotalBytes)
}

func (r *Rollout) findStragglers() {
	median := findMedianServer(r.Servers)
	for _, node := range slices.Concat(r.Origins, r.Servers) {
		switch lag := node.computeLag(median.VerifiedBytes); {
		case node.IsCordoned, node.awaitsVariant && node.Reason == "", node.IsInLaterStep && node.State == StateStaged && node.Source.Report.Reason == "":
			continue
		case node.Reason != "":
			node.Explanation = node.Reason
		case node.State == StateFailed || node.State == StateUnreachable:
			node.Explanation = "no reason reported"
		case node.State == StateDownloading && (lag > stragglerLag || median.GetFraction() == 1 && lag > 0):
			node.Explanation = FormatPercentage(lag) + " behind the median server"
		default:
			continue
		}
		r.Stragglers = append(r.Stragglers, node)
	}
	severityOrder := []State{StateUnreachable, StateFailed}
	slices.SortStableFunc(r.Stragglers, func(a, b *Node) int {
		return cmp.Or(slices.Index(severityOrder, b.State)-slices.Index(severityOrder, a.State), cmp.Compare(a.VerifiedBytes, b.VerifiedBytes))
	})
}

// findMedianServer returns the median of servers by VerifiedBytes, or an empty node without any.
func findMedianServer(servers []*Node) *Node {
	if len(servers) == 0 {
		return &Node{}
	}
	return slices.SortedFunc(slices.Values(servers), func(a, b *Node) int { return cmp.Compare(a.VerifiedBytes, b.VerifiedBytes) })[len(servers)/2]
}
