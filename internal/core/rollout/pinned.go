package rollout

import (
	"slices"

	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// A server may finish a release that a later one has replaced: see package supersession. The rollout of that release
// keeps its slots, failures and halts for as long as a server requests a grant in it.

// findPinnedRequest returns the name and position of the replaced release for which report requests a grant, if channel permits that, or nil.
func findPinnedRequest(channel record.Channel, report Report) *record.Release {
	position := report.AwaitedPosition
	isPending := position.Compare(report.RunningPosition) > 0 && position.Compare(report.FailedPosition) > 0
	if report.PinnedName == "" || !isPending || !supersession.IsPermitted(channel, position) || position == channel.Active.Position {
		return nil
	}
	return &record.Release{Name: report.PinnedName, Position: position}
}

// addPinnedRollouts sets pinnedRollouts.
func (p *pass) addPinnedRollouts() {
	p.pinnedRollouts = map[*Rollout]bool{}
	for _, server := range p.servers {
		if release := findPinnedRequest(p.channel, server.Report); release != nil && server.IsReachable {
			rollout := p.addRollout(release.Position, release.Name)
			rollout.InheritsFailures, p.pinnedRollouts[rollout] = true, true
		}
	}
}

// isPinnedRequestBlocked reports whether release, a result of findPinnedRequest, is halted, has failed on the server, or precedes a release that it has loaded.
func (c Channel) isPinnedRequestBlocked(channel record.Channel, release *record.Release, member topology.Member, report Report) bool {
	return c.hasLoadedAfter(member.Name, release.Position) || c.FindBlock(channel, release, member, report) != BlockNone
}

// mayFinishPinnedRelease reports whether server, to which selectRelease assigns assigned, may activate its Report.AwaitedPosition first.
func (p *pass) mayFinishPinnedRelease(server *Server, assigned *record.Release) bool {
	release := findPinnedRequest(p.channel, server.Report)
	return release != nil && assigned.Position == p.channel.Active.Position && !p.isPinnedRequestBlocked(p.channel, release, server.Member, server.Report)
}

// listServersInGrantOrder puts the servers with the oldest releases first while any has a pinned one. In a fixed order,
// the first servers of a rack would take every slot for release after release.
func (p *pass) listServersInGrantOrder() []*Server {
	if !slices.ContainsFunc(p.servers, func(server *Server) bool { return server.Report.PinnedName != "" }) {
		return p.servers
	}
	return slices.SortedStableFunc(slices.Values(p.servers), func(a, b *Server) int { return a.Report.RunningPosition.Compare(b.Report.RunningPosition) })
}
