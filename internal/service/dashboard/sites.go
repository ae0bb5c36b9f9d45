package dashboard

import (
	"cmp"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

// section is a box of cards on the overview: the racks of a site or, in a large fleet, the sites or the lagging racks.
type section struct {
	Title, Note string
	Cards       []card
}

// card shows a rack, or a site if CellClasses is empty.
type card struct {
	*fleetstatus.Group

	Title, URL      string
	IsSlowest       bool
	Ingress, Egress fleetstatus.Link
	// CellClasses has the classes of one square for each server.
	CellClasses []string
}

// listSections shows the racks of every site or, if there are too many, only of the one that the query names.
func listSections(base *page) (sections []section) {
	rollout, links := base.Rollout, map[fleetstatus.LinkID]fleetstatus.Link{}
	for _, link := range rollout.Links {
		links[link.LinkID] = link
	}
	sites, hasManyRacks := section{Title: "All sites", Note: "select one for its racks and links"}, rollout.HasManyRacks()
	for _, site := range rollout.Children {
		sites.Cards = append(sites.Cards, card{Group: site, Title: site.Site, URL: base.BuildURL(overviewPath, "site", site.Site) + "#sites"})
		if hasManyRacks && site.Site != base.query.Get("site") {
			continue
		}
		racks := section{Title: site.Site, Note: fleetstatus.FormatPercentage(site.GetFraction())}
		for _, rack := range site.Children {
			racks.Cards = append(racks.Cards, newRackCard(base, rack, cmp.Or(rack.Rack, "core"), links))
		}
		sections = append(sections, racks)
	}
	if !hasManyRacks {
		return sections
	}
	lagging := section{Title: "Lagging racks"}
	for _, rack := range rollout.ListLaggingRacks() {
		lagging.Cards = append(lagging.Cards, newRackCard(base, rack, rack.String(), links))
	}
	if lagging.Note = fmt.Sprintf("%d of %d racks", len(lagging.Cards), len(rollout.ListRacks())); len(lagging.Cards) > 0 && len(sections) == 0 {
		sections = append(sections, lagging)
	}
	return append(sections, sites)
}

func newRackCard(base *page, rack *fleetstatus.Group, title string, links map[fleetstatus.LinkID]fleetstatus.Link) card {
	result := card{
		Group: rack, Title: title, URL: base.BuildURL(serversPath, "rack", rack.String()), IsSlowest: rack == base.Rollout.SlowestRack,
		Ingress: links[fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: rack.Site, To: rack.String()}],
		Egress:  links[fleetstatus.LinkID{Kind: fleetstatus.LinkRackEgress, From: rack.String(), To: rack.Site}],
	}
	for _, server := range rack.Servers {
		classes := fmt.Sprintf("%s decile-%d", server.State, int(server.GetFraction()*10))
		if server.Reason != "" {
			classes += " blocked"
		}
		result.CellClasses = append(result.CellClasses, classes)
	}
	return result
}
