package locality

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

// maxPairFlowCount bounds the flows from one site to another. Those of several racks fill a link that is faster than one uplink.
const maxPairFlowCount = 4

// A siteLoad is the sites between which a load can run.
type siteLoad struct {
	names []string
	// racks holds the probers of each rack of each site.
	racks map[string][][]*node
	// pings are between all sites, and inside each with several racks, as the control for the queues of its uplinks.
	pings []link
}

func newSiteLoad(racks []*rack) *siteLoad {
	load := &siteLoad{racks: map[string][][]*node{}}
	for _, siblings := range groupBy(racks, func(current *rack) string { return current.Site }) {
		name := siblings[0].Site
		load.racks[name] = listProberSets(siblings)
		for _, other := range load.names {
			load.pings = append(load.pings, link{load.getPinger(other), load.getPinger(name)})
		}
		if load.names = append(load.names, name); len(siblings) > 1 {
			load.pings = append(load.pings, load.getControl(name))
		}
	}
	return load
}

func (l *siteLoad) getPinger(site string) *node { return getPinger(l.racks[site][0]) }

func (l *siteLoad) getControl(site string) link {
	return link{l.getPinger(site), getPinger(l.racks[site][1%len(l.racks[site])])}
}

// listFlows returns up to flowCount flows between distinct racks, starting with those at offset.
func (l *siteLoad) listFlows(from, to string, offset, flowCount int) (flows []link) {
	senders, receivers := l.racks[from], l.racks[to]
	for index := range min(flowCount, maxPairFlowCount) {
		flows = append(flows, link{senders[(offset+index)%len(senders)][0], receivers[(offset+index)%len(receivers)][0]})
	}
	return flows
}

// getDelay returns the delay between the sites a and b, or 0 unless it far exceeds that of their uplinks.
func (l *siteLoad) getDelay(delays queueDelays, a, b string) time.Duration {
	if l.racks[a] == nil || l.racks[b] == nil {
		return 0
	}
	delay := delays.getDelay(l.getPinger(a), l.getPinger(b))
	for _, site := range []string{a, b} {
		if control, isMeasured := delays[l.getControl(site)]; !isMeasured || delay < 2*max(control, minQueueDelay) {
			return 0
		}
	}
	return delay
}

// hasTransit reports whether accepts is true of the delays between the ends of siteLink: the whole, and its two parts through some other site.
func (l *siteLoad) hasTransit(delays queueDelays, siteLink topology.SiteLink, accepts func(whole, longer, shorter time.Duration) bool) bool {
	return slices.ContainsFunc(l.names, func(transit string) bool {
		first, second := l.getDelay(delays, siteLink.A, transit), l.getDelay(delays, transit, siteLink.B)
		return min(first, second) > 0 && accepts(l.getDelay(delays, siteLink.A, siteLink.B), max(first, second), min(first, second))
	})
}

// dropLinksByQueueDelay removes those of links whose paths cross the others. While every site sends to every other, each full link
// adds its queue to a path, and that suggests the real links. Queues vary too much to prove them, so then only those carry a load.
func (p *planner) dropLinksByQueueDelay(links []topology.SiteLink, racks []*rack) []topology.SiteLink {
	loaded := selectLoadedRacks(racks)
	load, key := newSiteLoad(loaded), computeRackKey("links", loaded)
	if siteCount := len(load.names); siteCount < 3 || maxPairFlowCount*siteCount*siteCount > MaxPingCount {
		return links
	}
	var flows []link
	for index, name := range load.names {
		for offset := 1; offset < len(load.names); offset++ {
			flows = append(flows, load.listFlows(name, load.names[(index+offset)%len(load.names)], offset, max(len(load.racks[name])-1, 1))...)
		}
	}
	isSum := func(whole, longer, shorter time.Duration) bool { return (whole - longer - shorter).Abs() < shorter/2 }
	hasSum := func(delays queueDelays) bool {
		return slices.ContainsFunc(links, func(siteLink topology.SiteLink) bool { return load.hasTransit(delays, siteLink, isSum) })
	}
	delays := p.measureUnderLoad(key, flows, load.pings, hasSum)
	if p.isAwaiting || !hasSum(delays) {
		return links
	}

	var suspects []topology.SiteLink
	flows = nil
	for _, siteLink := range links {
		if load.hasTransit(delays, siteLink, func(whole, longer, _ time.Duration) bool { return whole > longer }) {
			suspects = append(suspects, siteLink)
		} else if load.racks[siteLink.A] != nil && load.racks[siteLink.B] != nil {
			flows = append(flows, load.listFlows(siteLink.A, siteLink.B, 0, len(load.racks[siteLink.A]))...)
		}
	}
	hasQueue := func(delays queueDelays, siteLink topology.SiteLink) bool {
		return slices.Contains(suspects, siteLink) && load.getDelay(delays, siteLink.A, siteLink.B) > 0
	}
	delays = p.measureUnderLoad(computeKey(fmt.Sprint(key, suspects), nil), flows, load.pings, func(delays queueDelays) bool {
		return slices.ContainsFunc(suspects, func(siteLink topology.SiteLink) bool { return hasQueue(delays, siteLink) })
	})
	return slices.DeleteFunc(links, func(siteLink topology.SiteLink) bool { return hasQueue(delays, siteLink) })
}
