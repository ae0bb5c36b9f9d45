package swarm

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// originProbeShare is the share of probes that an origin relays. A firewall may admit no other node.
const originProbeShare = 0.25

// workingRelayShare is the share of probes that the last working relay gets. Most members may be unable to relay.
const workingRelayShare = 0.5

// A route carries the scheduling messages between this node and one peer. A scheduler that cannot
// reach a member or another site exchanges them through a member of its own site or an origin, the relay.
type route struct {
	relay   string    // "" for the direct connection
	heardAt time.Time // of the latest message on the direct connection
	retryAt time.Time // of the next attempt to use the direct connection
}

// isSchedulingMessage reports whether message may be relayed.
func isSchedulingMessage(message *swarmpb.Message) bool {
	return message.GetSubscribe() == nil && message.GetHave() == nil && message.GetRelayed() == nil
}

func (n *Node) sendMessage(receiver string, message *swarmpb.Message) {
	current := n.routes[receiver]
	if current.relay == "" || !isSchedulingMessage(message) {
		n.sendDirectly(receiver, message)
		return
	}
	n.sendRelayed(current.relay, &swarmpb.Relayed{Receiver: receiver, Message: message})
	if !n.now.Before(current.retryAt) {
		n.setRelay(receiver, current.relay)
		n.sendDirectly(receiver, &swarmpb.Message{Kind: &swarmpb.Message_Query{Query: &swarmpb.Query{}}})
	}
}

func (n *Node) sendDirectly(receiver string, message *swarmpb.Message) {
	switch {
	case receiver == n.Self.Name:
		n.loopback = append(n.loopback, message)
	case n.isHolder(receiver) && message.GetHave() == nil: // A subscriber is a guest, which the fleet may not list yet.
		n.sendToHolder(receiver, message)
	default:
		n.actions = append(n.actions, SendMessage{Peer: receiver, Message: message})
	}
}

func (n *Node) sendRelayed(peer string, relayed *swarmpb.Relayed) {
	n.sendDirectly(peer, &swarmpb.Message{Kind: &swarmpb.Message_Relayed{Relayed: relayed}})
}

func (n *Node) setRelay(peer, relay string) {
	n.routes[peer] = route{relay: relay, retryAt: n.now.Add(n.Tuning.IdleInterval)}
}

// probeRoutes sends message to a silent peer both directly and through a random member of this site or a random origin.
func (n *Node) probeRoutes(peer string, message *swarmpb.Message) {
	n.routes[peer] = route{heardAt: n.routes[peer].heardAt}
	n.sendDirectly(peer, message)
	isThirdNode := func(member topology.Member) bool { return member.Name != n.Self.Name && member.Name != peer }
	relay, hasRelay := n.chooseMember(func(member topology.Member) bool { return !member.IsOrigin && isThirdNode(member) }, n.fleet.ListSiteMembers(n.Self.Site))
	if origin, hasOrigin := n.chooseMember(isThirdNode, n.fleet.ListOrigins()); hasOrigin && (!hasRelay || n.Random.Float64() < originProbeShare) {
		relay = origin
	}
	if working, isPeer := n.findPeer(n.workingRelay); isPeer && n.workingRelay != peer && n.Random.Float64() < workingRelayShare {
		relay = working
	}
	if relay.Name != "" {
		n.sendRelayed(relay.Name, &swarmpb.Relayed{Receiver: peer, Message: message, IsProbe: true})
	}
}

func (n *Node) findPeer(name string) (topology.Member, bool) {
	member, isListed := n.fleet.FindMember(name)
	return member, isListed && name != n.Self.Name
}

// handleRelayed forwards a message of sender, or applies one that sender has forwarded.
func (n *Node) handleRelayed(sender string, relayed *swarmpb.Relayed) {
	if _, isPeer := n.findPeer(sender); !isPeer || !isSchedulingMessage(relayed.GetMessage()) {
		return
	}
	if receiver, isPeer := n.findPeer(relayed.GetReceiver()); isPeer {
		n.sendRelayed(receiver.Name, &swarmpb.Relayed{Sender: sender, Message: relayed.GetMessage(), IsProbe: relayed.GetIsProbe()})
		return
	}
	author, isPeer := n.findPeer(relayed.GetSender())
	current := n.routes[author.Name]
	if !isPeer || n.now.Sub(current.heardAt) < n.Tuning.SessionTimeout {
		return
	}
	n.workingRelay = sender
	// Keeping the relay keeps the messages in order.
	if current.relay == "" || relayed.GetIsProbe() {
		n.setRelay(author.Name, sender)
	}
	n.handleMessage(author.Name, relayed.GetMessage())
}

// useDirectRoute is called for each scheduling message on the direct connection from peer.
// Messages that are still at a relay will be dropped, so the two nodes exchange snapshots.
func (n *Node) useDirectRoute(peer string) {
	if _, isPeer := n.findPeer(peer); !isPeer {
		return
	}
	if n.routes[peer].relay != "" {
		if n.needsSnapshot = n.needsSnapshot || peer == n.schedulerName; n.scheduler != nil {
			n.scheduler.HandleDisconnect(n.now, peer)
		}
	}
	n.routes[peer] = route{heardAt: n.now}
}

// handleRouteDisconnect ends the scheduling sessions that used the connection to name.
func (n *Node) handleRouteDisconnect(name string) {
	var peers []string
	if n.routes[name].relay == "" {
		peers = append(peers, name)
	}
	for peer, current := range n.routes {
		if current.relay == name {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	for _, peer := range peers {
		delete(n.routes, peer)
		n.handleSchedulerDisconnect(peer)
	}
}

func (n *Node) dropUnlistedRoutes() {
	maps.DeleteFunc(n.routes, func(name string, _ route) bool {
		_, isPeer := n.findPeer(name)
		return !isPeer
	})
}
