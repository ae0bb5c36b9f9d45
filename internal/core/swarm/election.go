package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	// splitTimeout is how long the first standby waits for two schedulers of its site to merge.
	splitTimeout = 10 * time.Second
	// splitTakeoverInterval spaces one node's takeovers for that reason, in case they do not help.
	splitTakeoverInterval = 5 * time.Minute
	// A successor's claim arrives within claimRoundTripCount round trips, or minClaimDelay if that is longer.
	claimRoundTripCount = 4
	minClaimDelay       = 100 * time.Millisecond
)

// comparePreference orders candidates for leadership: agents first, then by rank.
func comparePreference(a, b topology.Member) int {
	if a.IsOrigin != b.IsOrigin {
		if a.IsOrigin {
			return 1
		}
		return -1
	}
	return cmp.Compare(scheduler.ComputeRank(a.Name), scheduler.ComputeRank(b.Name))
}

// isInGroup reports whether member shares a scheduler with this node. Until
// the membership lists this node's rack, any member of its site may.
func (n *Node) isInGroup(member topology.Member) bool {
	return member.Site == n.Self.Site && (len(n.groupRacks) == 0 || slices.Contains(n.groupRacks, member.Location))
}

// updateLocation adopts this node's measured location. A scheduler's state is valid only in its site.
func (n *Node) updateLocation() {
	if self, isListed := n.fleet.FindMember(n.Self.Name); isListed {
		if self.Site != n.Self.Site {
			n.followScheduler("")
		}
		n.Self.Location = self.Location
	}
}

// updateGroup leaves a scheduler that a split has put into another group.
func (n *Node) updateGroup() {
	n.groupRacks = scheduler.ListGroupRacks(n.fleet, n.Self.Location, n.Tuning.MaxGroupRackCount)
	if leader, isListed := n.fleet.FindMember(n.schedulerName); isListed && n.scheduler == nil && !n.isInGroup(leader) {
		n.followScheduler("")
	}
}

// rankCandidacy finds this node's position among its group's candidates. With
// no scheduler known, it asks the neighbors for theirs.
func (n *Node) rankCandidacy() {
	n.candidacyRank = 0
	for _, location := range n.groupRacks {
		for _, member := range n.fleet.ListRackMembers(location) {
			if comparePreference(member, n.Self) < 0 {
				n.candidacyRank++
			}
		}
	}
	if _, isListed := n.fleet.FindMember(n.Self.Name); isListed && n.schedulerName == "" {
		if n.unansweredSince.IsZero() {
			n.unansweredSince = n.now
		}
		for _, r := range n.neighbors {
			n.sendMessage(r.name, &swarmpb.Message{Kind: &swarmpb.Message_Query{Query: &swarmpb.Query{}}})
		}
	}
}

func (n *Node) computeCandidacyDelay() time.Duration {
	return tuning.ScaleDuration(n.computeTimeout(), 1+math.Log2(float64(1+n.candidacyRank)))
}

// computeTakeoverTime returns when an unanswered report makes this node the leader.
// The first node to take over tells the rest, so the delays are staggered.
func (n *Node) computeTakeoverTime() time.Time {
	timeout, delay := n.computeTimeout(), n.computeCandidacyDelay()
	switch {
	case n.schedulerName == "":
	case n.standbyOrder == 0:
		delay += n.Tuning.ElectionTimeout
	case n.isDisconnected:
		// Every standby has seen the same reset, so the claim of an earlier one needs only a connection setup.
		// The running leases last longer than that, even if an earlier standby has failed too.
		delay = time.Duration(n.standbyOrder-1) * min(max(minClaimDelay, claimRoundTripCount*n.peakDelay), timeout)
	default:
		delay = time.Duration(n.standbyOrder) * timeout
	}
	return n.unansweredSince.Add(delay)
}

func (n *Node) isSchedulerResponsive(now time.Time) bool {
	return n.schedulerName != "" && !n.isDisconnected &&
		(n.unansweredSince.IsZero() || now.Sub(n.unansweredSince) < 2*n.computeTimeout())
}

func (n *Node) checkElection() {
	switch {
	case n.unansweredSince.IsZero() || n.now.Before(n.computeTakeoverTime()):
	case n.scheduler == nil:
		// Any member but a standby may have timed out because it is slow itself.
		n.becomeLeader(n.standbyOrder > 0)
	default:
		// A scheduler that is missing from its own membership does not answer itself.
		n.unansweredSince = time.Time{}
	}
}

// becomeLeader starts a scheduler. The claim of a successor overrides a scheduler that others still hear.
func (n *Node) becomeLeader(isSuccessor bool) {
	config := scheduler.Config{Self: n.Self, Fleet: n.fleet, Limits: n.limits, LimitsPosition: n.limitsPosition, Tuning: n.Tuning}
	if isSuccessor {
		config.Predecessor = n.schedulerName
	}
	n.followScheduler(n.Self.Name)
	n.scheduler = scheduler.New(n.now, config)
}

// followScheduler reports to name from now on, and stops this node's own scheduler.
func (n *Node) followScheduler(name string) {
	n.scheduler, n.schedulerName, n.capsIgnoredSince = nil, name, time.Time{}
	n.heardAt, n.unansweredSince, n.isDisconnected = time.Time{}, time.Time{}, false
	n.standbyOrder, n.results, n.needsSnapshot, n.splitSince = 0, nil, true, n.now
	n.reportInterval, n.reportAt = n.Tuning.IdleInterval, n.now
}

func (n *Node) handleDirective(sender string, directive *swarmpb.Directive) {
	claimant, _ := n.fleet.FindMember(sender)
	if !n.isInGroup(claimant) {
		return
	}
	if sender != n.schedulerName {
		if sender == n.Self.Name || !n.shouldFollow(claimant, directive) {
			if n.scheduler != nil {
				n.scheduler.AnnounceLeadership(sender)
			} else {
				n.observeSecondScheduler()
			}
			return
		}
		n.followScheduler(sender)
	}
	n.applyDirective(directive)
	n.checkSchedulerVersion(directive)
	if directive.GetShouldTakeOver() && n.scheduler == nil {
		n.becomeLeader(true)
	}
}

// checkSchedulerVersion makes an agent take over from a scheduler that ignores its caps. That one
// runs an earlier version, which accepts no new record, and would keep its old caps for the whole site.
func (n *Node) checkSchedulerVersion(directive *swarmpb.Directive) {
	hasReportedCaps := n.limitsPosition != record.Position{} && !n.hasUnreportedCaps && !n.needsSnapshot
	switch {
	case directive.GetHasMemberCaps() || !hasReportedCaps || n.Self.IsOrigin || n.scheduler != nil:
		n.capsIgnoredSince = time.Time{}
	case n.capsIgnoredSince.IsZero():
		n.capsIgnoredSince = n.now
	case n.now.Sub(n.capsIgnoredSince) > n.Tuning.ElectionTimeout+n.computeCandidacyDelay():
		n.becomeLeader(true)
	}
}

// observeSecondScheduler makes a standby take over if its scheduler fails to merge with another one that
// the standby hears. A scheduler that is cut from the trackers does not know the members that joined since.
func (n *Node) observeSecondScheduler() {
	if n.now.Sub(n.splitSeenAt) > n.Tuning.IdleInterval {
		n.splitSince = n.now
	}
	if n.splitSeenAt = n.now; n.now.Sub(n.reportedAt) > n.Tuning.ElectionTimeout {
		n.requestReport() // a scheduler that has yielded answers with a redirect
	}
	isDue := n.standbyOrder > 0 && n.now.Sub(n.splitSince) > time.Duration(n.standbyOrder)*splitTimeout
	if isDue && n.now.Sub(n.splitTakeoverAt) > splitTakeoverInterval {
		n.splitTakeoverAt = n.now
		n.becomeLeader(true)
	}
}

// shouldFollow decides between the current scheduler and claimant. Of two
// schedulers, the one with far more followers stays, or else the preferred one.
func (n *Node) shouldFollow(claimant topology.Member, directive *swarmpb.Directive) bool {
	if n.schedulerName == "" || directive.GetPredecessor() == n.schedulerName {
		return true
	}
	if n.scheduler == nil {
		return !n.isSchedulerResponsive(n.now)
	}
	if !directive.GetNeedsSnapshot() || claimant.Name == n.scheduler.GetPredecessor() {
		return false
	}
	theirCount, ownCount := int(directive.GetFollowerCount()), n.scheduler.CountFollowers()
	return theirCount > 2*ownCount || (ownCount <= 2*theirCount && comparePreference(claimant, n.Self) < 0)
}

func (n *Node) sendRedirect(receiver string) {
	if n.isSchedulerResponsive(n.now) && receiver != n.Self.Name {
		n.sendMessage(receiver, &swarmpb.Message{Kind: &swarmpb.Message_Redirect{Redirect: &swarmpb.Redirect{Scheduler: n.schedulerName}}})
	}
}

func (n *Node) handleRedirect(sender, name string) {
	named, _ := n.fleet.FindMember(name)
	switch {
	case !n.isInGroup(named):
		if n.scheduler != nil {
			n.scheduler.HandleRedirect(n.now, sender, name)
		}
	case name != n.Self.Name && (n.schedulerName == "" || n.schedulerName == sender):
		n.followScheduler(name)
	}
}

func (n *Node) handleSchedulerDisconnect(name string) {
	if n.scheduler != nil {
		n.scheduler.HandleDisconnect(n.now, name)
	} else if name == n.schedulerName {
		n.isDisconnected, n.needsSnapshot, n.results = true, true, nil
		n.heardAt, n.reportAt = time.Time{}, n.now.Add(n.Tuning.RetryInterval)
		if n.unansweredSince.IsZero() {
			n.unansweredSince = n.now
		}
	}
}
