package rollout

import (
	"maps"
	"slices"

	"rackswarm/internal/format/topology"
)

// outage is why a server counts as out of service. A later value takes precedence.
type outage uint8

const (
	outageNone outage = iota
	// outageBroken is that of a failed or unhealthy server with another release to activate. It takes the next slot.
	outageBroken
	// outageAbsent is that of an absent server with a grant, or whose last report was out of service.
	outageAbsent
	// outageDrained is that of a server that reports a drain or a hook, in any channel.
	outageDrained
	// outageGranted is that of a present server with a grant, in any channel.
	outageGranted
)

// rack is the capacity of the uncordoned servers with hooks at one location, over all channels.
type rack struct {
	passes  []*pass            // of the channels with hooks in the rack
	servers map[string]*Server // one Server of each name
	outages map[string]outage  // by node name, without outageNone
	// isFull caches the refusals, since a pass only adds outages.
	isFull map[refusal]bool
}

type refusal struct {
	rollout *Rollout
	group   *pass
	own     outage
}

// measureCapacity returns each rack that has a server with hooks, or a grant.
func measureCapacity(passes []*pass) map[topology.Location]*rack {
	racks := map[topology.Location]*rack{}
	getRack := func(location topology.Location) *rack {
		if racks[location] == nil {
			racks[location] = &rack{servers: map[string]*Server{}, outages: map[string]outage{}, isFull: map[refusal]bool{}}
		}
		return racks[location]
	}
	for _, p := range passes {
		addOutage := func(name string, location topology.Location, kind outage) {
			if kind != outageNone && !p.fleet.IsCordoned(name) {
				getRack(location).outages[name] = max(getRack(location).outages[name], kind)
			}
		}
		for location, servers := range p.racks {
			getRack(location).passes = append(getRack(location).passes, p)
			for _, server := range servers {
				getRack(location).servers[server.Name] = server
				addOutage(server.Name, location, p.classifyReport(server))
			}
		}
		for _, rollout := range p.Rollouts {
			for name, entry := range rollout.Entries {
				addOutage(name, entry.Location, classifyEntry(p.byName[name], entry))
			}
		}
	}
	return racks
}

func (p *pass) classifyReport(server *Server) outage {
	switch {
	case server.isAbsent() && server.Report.IsOutOfService && !p.isAccountedFor(server.Name):
		return outageAbsent
	case server.isAbsent():
		return outageNone
	case server.Report.IsOutOfService:
		return outageDrained
	case server.isBroken() && SelectRelease(p.fleet, p.name, server.Member, server.Report, Assignment{BlockedPositions: p.listBlockedPositions(p.channel, server.Member, server.Report)}) != nil:
		return outageBroken
	default:
		return outageNone
	}
}

// isAccountedFor reports whether the last entry of the server is a failure, or one that clear-halt has accepted.
func (p *pass) isAccountedFor(nodeName string) bool {
	for _, rollout := range slices.Backward(p.Rollouts) {
		if entry, hasEntry := rollout.Entries[nodeName]; hasEntry {
			return entry.Cause != "" || entry.Phase == PhaseExcused
		}
	}
	return false
}

// classifyEntry accepts a nil server, which has expired.
func classifyEntry(server *Server, entry Entry) outage {
	switch {
	case entry.Phase != PhaseGranted, entry.IsExempt, server != nil && !server.mayHaveHooks():
		return outageNone
	case server == nil, server.isAbsent():
		return outageAbsent
	default:
		return outageGranted
	}
}

// takeSlot reports whether the server of next may go out of service, and then counts it. A drain concerns every
// channel of the server, so the limit applies to the whole rack, and to the subscribers of each of those among it.
func (r *rack) takeSlot(next request) bool {
	name := next.server.Name
	if r.outages[name] == outageDrained || next.server.Report.IsOutOfService {
		return r.canContinueOutage(next)
	}
	lacksSlot := func(group *pass) bool {
		if group != nil && !group.hasSubscriberWithHooks(name) {
			return false
		}
		key := refusal{next.rollout, group, r.outages[name]}
		r.isFull[key] = r.isFull[key] || !r.hasSlot(next, group)
		return r.isFull[key]
	}
	if lacksSlot(nil) || slices.ContainsFunc(r.passes, lacksSlot) {
		return false
	}
	r.outages[name] = outageGranted
	return true
}

func (p *pass) hasSubscriberWithHooks(nodeName string) bool {
	server := p.byName[nodeName]
	return server != nil && server.mayHaveHooks()
}

// canContinueOutage reports whether a server that is out of service already may have the grant of next. It waits
// only for the grants of that rollout, since servers that have exceeded a limit would otherwise wait for each other.
func (r *rack) canContinueOutage(next request) bool {
	servers := next.racks[next.server.Location]
	grantCount := countFunc(servers, func(server *Server) bool {
		return r.outages[server.Name] >= outageDrained && !server.isAbsent() && next.rollout.Entries[server.Name].Phase == PhaseGranted
	})
	return grantCount < max(countSlots(servers), 1)
}

// hasSlot applies the limit of the subscribers of group, or that of the whole rack if group is nil. A grant
// in another channel does not exempt the server, since that may be a rollback with the slot of an absent server.
func (r *rack) hasSlot(next request, group *pass) bool {
	servers := slices.Collect(maps.Values(r.servers))
	if group != nil {
		servers = group.racks[next.server.Location]
	}
	var counts [outageGranted + 1]int
	keepsSlots := getMaxFailureCount(servers) > 0
	for name, kind := range r.outages {
		switch {
		case name == next.server.Name, group != nil && group.byName[name] == nil && !group.hasRunningOutage(name):
		case kind == outageAbsent && keepsSlots && r.holdsLastSlot(name, next):
			counts[outageGranted]++
		case kind != outageBroken || r.outages[next.server.Name] != outageBroken:
			counts[kind]++
		}
	}
	return counts[outageGranted]+counts[outageDrained]+counts[outageBroken] < max(countSlots(servers)-counts[outageAbsent], 1)
}

// holdsLastSlot reports whether an absent server withholds even the last slot from next. It leaves that to a later
// release of its channel and to any rollback, which a dead server would otherwise block.
func (r *rack) holdsLastSlot(nodeName string, next request) bool {
	isRollback := next.release != nil && next.release.IsRollback
	return next.hasOutageIn(next.rollout, nodeName) || !isRollback && slices.ContainsFunc(r.passes, func(other *pass) bool {
		return other != next.pass && other.hasRunningOutage(nodeName)
	})
}

// hasRunningOutage is hasOutageIn for any unfinished rollout of the active or the staged release.
func (p *pass) hasRunningOutage(nodeName string) bool {
	return slices.ContainsFunc(p.Rollouts, func(rollout *Rollout) bool { return p.isRunning(rollout) && p.hasOutageIn(rollout, nodeName) })
}

// hasOutageIn reports whether the server has a grant in rollout, or was last out of service on its way to that release.
func (p *pass) hasOutageIn(rollout *Rollout, nodeName string) bool {
	server := p.byName[nodeName]
	isDrained := server != nil && server.Report.IsOutOfService && server.Report.AssignedName == rollout.ReleaseName
	return isDrained || rollout.Entries[nodeName].Phase == PhaseGranted
}

// countSlots may return 0, although one server may always be out of service.
func countSlots(servers []*Server) int { return len(servers) * getMaxReloadPercent(servers) / 100 }

// getMaxReloadPercent returns the lowest value that any of servers has reported.
func getMaxReloadPercent(servers []*Server) int {
	percent := 100
	for _, server := range servers {
		if server.Report.HasHooks() {
			percent = min(percent, server.Report.MaxReloadPercent)
		}
	}
	return percent
}
