package scheduler

import (
	"slices"
	"time"
)

// importHoldTime is how long a site still counts as importing after its transfers and their charges have ended.
const importHoldTime = time.Second

// A directedLink is one direction of a site link.
type directedLink struct{ from, to string }

// sharesLinkCaps reports whether the imports of several groups can cross one capped link.
func (s *Scheduler) sharesLinkCaps() bool {
	return s.caps.SiteLinkBitsPerSecond > 0 && (len(s.Fleet.ListSiteLinks()) > 0 || s.groupName != s.Self.Site)
}

// listImportSources returns the groups of other sites from which this one is importing, if the others need to know.
func (s *Scheduler) listImportSources() (names []string) {
	for _, site := range s.remoteGroups {
		if s.sharesLinkCaps() && site.siteName != s.Self.Site && (site.link.transferCount > 0 || s.now.Sub(site.link.pacedUntil) < importHoldTime) {
			names = append(names, site.name)
		}
	}
	return names
}

// listImporters returns the groups that say that they are importing from this one.
func (s *Scheduler) listImporters() (names []string) {
	for _, site := range s.remoteGroups {
		if slices.Contains(site.importSources, s.groupName) {
			names = append(names, site.name)
		}
	}
	return names
}

// divideLinkCaps gives this site an equal share of the cap of each link that its imports cross.
func (s *Scheduler) divideLinkCaps() {
	importerCounts := map[directedLink]int{}
	for _, site := range s.remoteGroups {
		var sources []string
		for _, exporter := range s.remoteGroups {
			if slices.Contains(site.importSources, exporter.name) || slices.Contains(exporter.importers, site.name) {
				sources = append(sources, exporter.siteName)
			}
		}
		for link := range s.collectRouteLinks(site.siteName, sources...) {
			importerCounts[link]++
		}
	}
	for _, site := range s.remoteGroups {
		site.link.otherImporterCount, site.routeCaps = 0, nil
		// The order of routeCaps has no effect: a transfer is charged to all, and waits for all.
		for link := range s.collectRouteLinks(s.Self.Site, site.siteName) {
			site.link.otherImporterCount = max(site.link.otherImporterCount, importerCounts[link])
			if s.linkCaps[link] == nil {
				s.linkCaps[link] = new(s.newWindow(MaxWindow, 1))
			}
			site.routeCaps = append(site.routeCaps, s.linkCaps[link])
		}
	}
	for link, w := range s.linkCaps {
		w.otherImporterCount = importerCounts[link]
	}
}

// collectRouteLinks returns the capped links on all shortest routes from sources to destination.
func (s *Scheduler) collectRouteLinks(destination string, sources ...string) map[directedLink]bool {
	if !s.sharesLinkCaps() || len(sources) == 0 {
		return nil
	}
	hopCounts, nextHops := map[string]int{destination: 0}, map[string][]string{}
	for queue := []string{destination}; len(queue) > 0; queue = queue[1:] {
		for _, name := range s.listLinkedSites(queue[0]) {
			if _, isReached := hopCounts[name]; !isReached {
				hopCounts[name], queue = hopCounts[queue[0]]+1, append(queue, name)
			}
			if hopCounts[name] == hopCounts[queue[0]]+1 {
				nextHops[name] = append(nextHops[name], queue[0])
			}
		}
	}
	links := map[directedLink]bool{}
	for queue := slices.Clone(sources); len(queue) > 0; queue = queue[1:] {
		for _, name := range nextHops[queue[0]] {
			if link := (directedLink{queue[0], name}); !links[link] {
				links[link], queue = true, append(queue, name)
			}
		}
	}
	return links
}
