package swarm

import (
	"cmp"
	"math"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// How long a report may go unanswered before its sender takes the scheduler
// duty. The first node to take it tells the rest, so the delays are staggered.
const (
	// standbyTimeout applies to the first standby, unless the connection broke.
	standbyTimeout = 350 * time.Millisecond
	// standbyStagger is added for each earlier standby.
	standbyStagger = 350 * time.Millisecond
	// memberTimeout applies to the most preferred member that is not a standby.
	memberTimeout = 2 * time.Second
	// startupTimeout replaces it while no scheduler is known.
	startupTimeout = 500 * time.Millisecond
	// rankStagger is added for each doubling of the number of preferred members.
	rankStagger = 400 * time.Millisecond

	// redialDelay is how long a node waits before it reports after a disconnect.
	redialDelay = 250 * time.Millisecond
)

// comparePreference orders candidates for the duty: agents first, then by rank.
func comparePreference(a, b topology.Member) int {
	if a.IsOrigin != b.IsOrigin {
		if a.IsOrigin {
			return 1
		}
		return -1
	}
	return cmp.Compare(scheduler.ComputeRank(a.Name), scheduler.ComputeRank(b.Name))
}

// rankCandidacy finds this node's position among its site's candidates. With
// no scheduler known, it asks the neighbours for theirs.
func (n *Node) rankCandidacy() {
	n.candidacyRank = 0
	for _, location := range n.fleet.ListRacks(n.Self.Site) {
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
		for _, mate := range n.neighbors {
			n.send(mate.name, &swarmpb.Message{Kind: &swarmpb.Message_Query{Query: &swarmpb.Query{}}})
		}
	}
}

func (n *Node) computeTakeoverTime() time.Time {
	var delay time.Duration
	switch stagger := time.Duration(math.Log2(float64(1+n.candidacyRank)) * float64(rankStagger)); {
	case n.schedulerName == "":
		delay = startupTimeout + stagger
	case n.standbyOrder == 0:
		delay = memberTimeout + stagger
	case n.isDisconnected:
		delay = time.Duration(n.standbyOrder-1) * standbyStagger
	default:
		delay = standbyTimeout + time.Duration(n.standbyOrder-1)*standbyStagger
	}
	return n.unansweredSince.Add(delay)
}

func (n *Node) isSchedulerResponsive(now time.Time) bool {
	return n.schedulerName != "" && !n.isDisconnected &&
		(n.unansweredSince.IsZero() || now.Sub(n.unansweredSince) < standbyTimeout+standbyStagger)
}

func (n *Node) checkElection() {
	switch {
	case n.unansweredSince.IsZero() || n.now.Before(n.computeTakeoverTime()):
	case n.scheduler == nil:
		n.takeDuty()
	default:
		// A scheduler that is missing from its own membership does not answer itself.
		n.unansweredSince = time.Time{}
	}
}

func (n *Node) takeDuty() {
	config := scheduler.Config{Self: n.Self, Fleet: n.fleet, Limits: n.limits, Send: n.send}
	// Only a standby's claim overrides a scheduler that others still hear. Any
	// other member may have timed out because it is slow itself.
	if n.standbyOrder > 0 {
		config.Predecessor = n.schedulerName
	}
	n.follow(n.Self.Name)
	n.scheduler = scheduler.New(n.now, config)
}

// follow reports to name from now on, and gives up the duty if it held it.
func (n *Node) follow(name string) {
	n.scheduler, n.schedulerName = nil, name
	n.heardAt, n.unansweredSince, n.isDisconnected = time.Time{}, time.Time{}, false
	n.standbyOrder, n.roundTrip, n.results = 0, 0, nil
	n.reportInterval, n.reportAt = scheduler.IdleReportInterval, n.now
	n.forScheduler.needsSnapshot = true
}

func (n *Node) handleDirective(sender string, directive *swarmpb.Directive) {
	claimant, _ := n.fleet.FindMember(sender)
	if claimant.Site != n.Self.Site {
		return
	}
	if sender != n.schedulerName {
		if sender == n.Self.Name || !n.shouldFollow(claimant, directive) {
			if n.scheduler != nil {
				n.scheduler.Announce(sender)
			}
			return
		}
		n.follow(sender)
	}
	n.obeyDirective(directive)
	if directive.GetIsHandover() && n.scheduler == nil {
		n.takeDuty()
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
		n.send(receiver, &swarmpb.Message{Kind: &swarmpb.Message_Redirect{Redirect: &swarmpb.Redirect{Scheduler: n.schedulerName}}})
	}
}

func (n *Node) handleRedirect(sender, name string) {
	named, _ := n.fleet.FindMember(name)
	switch {
	case named.Site != n.Self.Site:
		if n.scheduler != nil {
			n.scheduler.HandleRedirect(n.now, sender, name)
		}
	case name != n.Self.Name && (n.schedulerName == "" || n.schedulerName == sender):
		n.follow(name)
	}
}

func (n *Node) handleSchedulerDisconnect(name string) {
	if n.scheduler != nil {
		n.scheduler.HandleDisconnect(n.now, name)
	} else if name == n.schedulerName {
		n.isDisconnected, n.forScheduler.needsSnapshot, n.results = true, true, nil
		n.heardAt, n.reportAt = time.Time{}, n.now.Add(redialDelay)
		if n.unansweredSince.IsZero() {
			n.unansweredSince = n.now
		}
	}
}
