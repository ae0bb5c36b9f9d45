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
	// outageActivating is that of a server with a grant, a drain or a hook, in any channel.
	outageActivating
)

// rack is the capacity of the uncordoned servers with hooks at one location, over all channels.
type rack struct {
	servers map[string]*Server // one Server of each name
	outages map[string]outage  // by node name, without outageNone
	// isFull caches the refusals, since a pass only adds outages.
	isFull map[refusal]bool
}

type refusal struct {
	rollout  *Rollout
	isBroken bool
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
		return outageActivating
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
		return outageActivating
	}
}

// takeSlot reports whether the server of next may go out of service, and then counts it.
// The limit applies to the whole rack, and to the subscribers of the channel among it.
func (r *rack) takeSlot(next request) bool {
	own := r.outages[next.server.Name]
	if key := (refusal{next.rollout, own == outageBroken}); own != outageActivating {
		if r.isFull[key] = r.isFull[key] || !r.hasSlot(next, true) || !r.hasSlot(next, false); r.isFull[key] {
			return false
		}
	}
	r.outages[next.server.Name] = outageActivating
	return true
}

// hasSlot applies the limit of the whole rack, or else that of the channel. An absent server keeps its slot.
// But it leaves one to a release that it has not heard of, so that a dead server blocks no later rollback or fix.
func (r *rack) hasSlot(next request, isWholeRack bool) bool {
	servers := next.racks[next.server.Location]
	if isWholeRack && len(r.servers) > len(servers) {
		servers = slices.Collect(maps.Values(r.servers))
	}
	var counts [outageActivating + 1]int
	keepsSlots := getMaxFailureCount(servers) > 0
	for name, kind := range r.outages {
		hasOwnGrant := next.rollout.Entries[name].Phase == PhaseGranted
		switch {
		case !isWholeRack && !hasOwnGrant && next.byName[name] == nil:
		case kind == outageAbsent && keepsSlots && (hasOwnGrant || next.isDrainedForRelease(name)):
			counts[outageActivating]++
		case kind != outageBroken || r.outages[next.server.Name] != outageBroken:
			counts[kind]++
		}
	}
	slotCount := len(servers) * getMaxReloadPercent(servers) / 100
	return counts[outageActivating]+counts[outageBroken] < max(slotCount-counts[outageAbsent], 1)
}

// isDrainedForRelease reports whether the last report of the server was out of service on its way to the release of the rollout.
func (s *scope) isDrainedForRelease(nodeName string) bool {
	server := s.byName[nodeName]
	return server != nil && server.Report.IsOutOfService && server.Report.AssignedName == s.rollout.ReleaseName
}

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
