package swarm

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// A guest is a short-lived node, such as a pull, that no member of the real fleet knows. Its own fleet
// lists other guests, which elect a scheduler and trade pieces as agents do, and some real nodes that hold
// the content. Those holders are listed as origins. They only answer Subscribe and serve pieces, so they
// cannot depend on a guest, and the guests' scheduler derives their reports from their Have messages.

// isHolder reports whether this node is a guest, and peer is not.
func (n *Node) isHolder(peer string) bool {
	if !n.IsGuest {
		return false
	}
	member, isListed := n.fleet.FindMember(peer)
	return peer != n.Self.Name && (!isListed || member.IsOrigin)
}

// sendToHolder drops all but a request for the holdings. It never ends a subscription, which the scheduler may share with the picker.
func (n *Node) sendToHolder(holder string, message *swarmpb.Message) {
	isSubscribe, needsSnapshot := message.GetSubscribe() != nil && !message.GetSubscribe().GetIsCancelled(), message.GetDirective().GetNeedsSnapshot()
	if needsSnapshot {
		n.reportingHolders = slices.DeleteFunc(n.reportingHolders, func(name string) bool { return name == holder })
	}
	if _, isListed := n.fleet.FindMember(holder); isListed && (isSubscribe || needsSnapshot) {
		n.actions = append(n.actions, SendMessage{Peer: holder, Message: &swarmpb.Message{Kind: &swarmpb.Message_Subscribe{Subscribe: &swarmpb.Subscribe{}}}})
	}
}

// forwardHolderHave passes the holdings of sender to this guest's scheduler, as those of a member that only serves.
func (n *Node) forwardHolderHave(sender string, have *swarmpb.Have) {
	if n.scheduler == nil || !n.isHolder(sender) {
		return
	}
	have = proto.CloneOf(have)
	for _, entry := range have.GetHoldings() {
		entry.IsDownloading, entry.BaseRank = false, 0
	}
	if !slices.Contains(n.reportingHolders, sender) {
		n.reportingHolders = append(n.reportingHolders, sender)
	}
	n.reportForHolder(sender, have)
}

// sendHolderHeartbeats keeps the holders responsive. The scheduler notices a failed one by its transfers, or by its connection.
func (n *Node) sendHolderHeartbeats() {
	for _, name := range n.reportingHolders {
		n.reportForHolder(name, nil)
	}
}

func (n *Node) reportForHolder(name string, have *swarmpb.Have) {
	if n.scheduler != nil {
		n.scheduler.HandleReport(n.now, name, &swarmpb.Report{Have: have, IntervalMs: scheduler.EncodeDuration(n.Tuning.IdleInterval)})
	}
}

// updateGuestScheduler spares a guest the timeouts of an election where its fleet shows the outcome: guests
// leave as soon as they have finished, and most are alone. A standby succeeds a scheduler that has left sooner still.
func (n *Node) updateGuestScheduler() {
	if !n.IsGuest || n.scheduler != nil {
		return
	}
	_, isSchedulerListed := n.fleet.FindMember(n.schedulerName)
	switch {
	case !slices.ContainsFunc(n.fleet.ListMembers(), func(member topology.Member) bool { return !member.IsOrigin && member.Name != n.Self.Name }):
		n.becomeLeader(false)
	case n.schedulerName != "" && !isSchedulerListed && n.standbyOrder == 0:
		n.followScheduler("")
	}
}
