package simulator

import (
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/scenario"
)

// trackerFailoverDuration is how long the loss of one of N trackers withholds updates from every Nth server.
// That is pessimistic, since a real node has a session with every tracker.
const trackerFailoverDuration = 5 * time.Second

// excludeJoiningServers keeps the servers of the join steps out of the first membership.
func (s *simulation) excludeJoiningServers() {
	for _, step := range s.Steps {
		if step.IsJoin {
			for _, machine := range s.selectServers(step) {
				machine.isUnlisted = true
			}
		}
	}
}

func (s *simulation) buildMembership(siteLinks []topology.SiteLink) {
	var members []topology.Member
	for _, machine := range s.servers {
		if !machine.isUnlisted {
			members = append(members, machine.Member)
		}
	}
	s.fleet = topology.NewFleet(members, siteLinks)
}

// joinServers adds servers to the membership, and starts them.
func (s *simulation) joinServers(servers []*server) {
	for _, machine := range servers {
		machine.isUnlisted = false
	}
	s.buildMembership(s.fleet.ListSiteLinks())
	s.broadcastUpdate(func(machine *server) { machine.handleEvent(swarm.FleetChanged{Fleet: s.fleet}) })
	for _, machine := range servers {
		machine.start()
	}
}

// killTrackers starts a failover if step names a tracker.
func (s *simulation) killTrackers(step scenario.Step) {
	if step.Action == "kill" && slices.ContainsFunc(step.Nodes, func(name string) bool { return strings.HasPrefix(name, "tracker-") }) {
		s.failoverEndsAt = s.now + trackerFailoverDuration
	}
}

// broadcastUpdate calls applyUpdate in each running process, once the trackers have reached it.
func (s *simulation) broadcastUpdate(applyUpdate func(*server)) {
	for index, machine := range s.servers {
		delay := time.Duration(s.random.Int64N(int64(maxRecordDelay)))
		if index%s.Fleet.Trackers == 0 {
			delay += max(s.failoverEndsAt-s.now, 0)
		}
		machine.runAfter(delay, func() { machine.execute(func() { applyUpdate(machine) }) })
	}
}

func (s *simulation) broadcastRecord() { s.broadcastUpdate((*server).applyRecord) }
