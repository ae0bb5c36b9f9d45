package fleetstatus

import (
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// LinkKind distinguishes the directions of a rack uplink from site links.
type LinkKind string

// The kinds of Link.
const (
	LinkRackIngress LinkKind = "rack_ingress" // From a site To one of its racks
	LinkRackEgress  LinkKind = "rack_egress"  // From a rack To its site
	LinkSite        LinkKind = "site"         // From a site To another site
)

// LinkID identifies one direction of a link.
type LinkID struct {
	Kind LinkKind `json:"kind"`
	From string   `json:"from"` // "site" or "site/rack"
	To   string   `json:"to"`
}

// NewIngressLinkID returns the uplink into rack of site or, if rack is empty, the link from fromSite to site.
func NewIngressLinkID(fromSite, site, rack string) LinkID {
	if rack == "" {
		return LinkID{Kind: LinkSite, From: fromSite, To: site}
	}
	return LinkID{Kind: LinkRackIngress, From: site, To: topology.Location{Site: site, Rack: rack}.String()}
}

// String returns "FROM → TO".
func (l LinkID) String() string { return l.From + " → " + l.To }

// Link is the traffic on one direction of a link, as counted by the receivers.
type Link struct {
	LinkID

	TotalBytes     int64   `json:"total_bytes"`   // since the tracker's data directory was created
	ReleaseBytes   int64   `json:"release_bytes"` // of the release of a Rollout
	Copies         float64 `json:"copies"`        // ReleaseBytes divided by the size of that release
	BytesPerSecond int64   `json:"bytes_per_second"`
	IsYielding     bool    `json:"is_yielding"` // transfers give way to other traffic
}

func (s *Snapshot) describeLinks(channel string, release *record.Release) []Link {
	releaseBytes, isYielding := map[LinkID]int64{}, map[LinkID]bool{}
	for _, link := range s.FindTraffic(channel, release).GetLinks() {
		releaseBytes[DecodeLinkID(link)] = link.GetWireBytes()
	}
	for _, node := range listPointers(s.Nodes) {
		for _, link := range node.Report.YieldingLinks {
			isYielding[link] = isYielding[link] || node.IsReachable
		}
	}
	links := make([]Link, len(s.Links))
	for index, link := range s.Links {
		id := DecodeLinkID(link)
		links[index] = Link{
			LinkID: id, TotalBytes: link.GetWireBytes(), BytesPerSecond: link.GetBytesPerSecond(), IsYielding: isYielding[id],
			ReleaseBytes: releaseBytes[id], Copies: computeFraction(releaseBytes[id], release.SizeBytes),
		}
	}
	return links
}
