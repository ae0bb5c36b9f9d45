package rollout

import (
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

// addPinnedRollouts sets pinnedReleases.
func (p *pass) addPinnedRollouts() {
	p.pinnedReleases = map[record.Position]*record.Release{}
	for _, server := range p.servers {
		if release := findPinnedRequest(p.channel, server.Report); release != nil && server.isReporting() {
			p.pinnedReleases[release.Position] = release
			p.startRollout(release)
		}
	}
}

// isPinnedRequestBlocked reports whether release, a result of findPinnedRequest, is halted, has failed on the server, or precedes a release that it has loaded.
func (c Channel) isPinnedRequestBlocked(channel record.Channel, release *record.Release, member topology.Member, report Report) bool {
	hasLoadedLater := c.findLoadedPosition(channel, member.Name, record.Position{}).Compare(release.Position) > 0
	return hasLoadedLater || c.FindBlock(channel, release, member, report) != BlockNone
}

// mayFinishPinnedRelease reports whether server may activate its Report.AwaitedPosition before the active release.
func (p *pass) mayFinishPinnedRelease(server *Server) bool {
	release := findPinnedRequest(p.channel, server.Report)
	return release != nil && p.permitsRelease(server, p.channel.Active) && !p.isPinnedRequestBlocked(p.channel, release, server.Member, server.Report)
}
