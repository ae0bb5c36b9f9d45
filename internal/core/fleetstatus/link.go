package fleetstatus

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/locality"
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
	return LinkID{Kind: LinkRackIngress, From: site, To: topology.Location{Site: site, Rack: locality.GetRackName(topology.Location{Rack: rack})}.String()}
}

// String returns "FROM → TO".
func (l LinkID) String() string { return l.From + " → " + l.To }

// Link is the traffic on one direction of a link, as counted by the receivers.
type Link struct {
	LinkID

	TotalBytes     int64   `json:"total_bytes"`   // since the tracker's data directory was created
	ReleaseBytes   int64   `json:"release_bytes"` // of the release of a Rollout
	Copies         float64 `json:"copies"`        // ReleaseBytes divided by VariantSizeBytes, or else by the size of that release
	BytesPerSecond int64   `json:"bytes_per_second"`
	IsYielding     bool    `json:"is_yielding"` // transfers give way to other traffic
	// VariantSizeBytes is the size of the release's variants that the link's rack or receiving site needs, or 0.
	VariantSizeBytes int64 `json:"-"`
}

// getEndpoint returns the rack of an uplink, or the receiving site of a site link.
func (l LinkID) getEndpoint() string {
	if l.Kind == LinkRackEgress {
		return l.From
	}
	return l.To
}

// sumVariantSizes returns, by rack and by site, the size of the variants of release that the nodes there need. It is empty without variants.
func (s *Snapshot) sumVariantSizes(channel string, release *record.Release) map[string]int64 {
	sizes := map[string]int64{}
	if !release.HasVariants() {
		return sizes
	}
	for _, content := range record.ListContents(release) {
		isNeeded := map[string]bool{}
		for _, node := range listPointers(s.Nodes) {
			if (node.IsOrigin || node.IsSubscribed(channel)) && node.NeedsContent(content) {
				uplink := locality.GetUplink(node.Member)
				isNeeded[uplink.Site], isNeeded[uplink.String()] = true, true
			}
		}
		for location := range isNeeded {
			sizes[location] = min(sizes[location]+content.SizeBytes, release.SizeBytes)
		}
	}
	return sizes
}

// isDownloading reports whether the node is reachable, and lacks pieces of any release.
func (n *NodeStatus) isDownloading() bool {
	return n.IsReachable && slices.ContainsFunc(n.Report.Channels, func(channel ChannelReport) bool {
		return slices.ContainsFunc(channel.Releases, func(replica ReleaseReport) bool { return replica.State == StateDownloading })
	})
}

func (s *Snapshot) describeLinks(channel string, release *record.Release) []Link {
	releaseBytes, isYielding := map[LinkID]int64{}, map[LinkID]bool{}
	for _, link := range s.FindTraffic(channel, release).GetLinks() {
		releaseBytes[DecodeLinkID(link)] = link.GetWireBytes()
	}
	variantSizes, hasReceiver := s.sumVariantSizes(channel, release), map[topology.Location]bool{}
	for _, node := range listPointers(s.Nodes) {
		if node.isDownloading() {
			hasReceiver[locality.GetUplink(node.Member)] = true
		}
		for _, link := range node.Report.YieldingLinks {
			isYielding[link] = isYielding[link] || node.IsReachable
		}
	}
	isReceiving := map[string]bool{} // by rack and by site
	for location := range hasReceiver {
		isReceiving[location.Site], isReceiving[location.String()] = true, true
	}
	links := make([]Link, len(s.Links))
	for index, link := range s.Links {
		id := DecodeLinkID(link)
		variantSize := variantSizes[id.getEndpoint()]
		links[index] = Link{
			LinkID: id, TotalBytes: link.GetWireBytes(), IsYielding: isYielding[id],
			ReleaseBytes: releaseBytes[id], Copies: computeFraction(releaseBytes[id], cmp.Or(variantSize, release.SizeBytes)), VariantSizeBytes: variantSize,
		}
		// The tracker's rate is a mean over a window, and outlasts the transfer.
		if isReceiving[id.To] || id.Kind == LinkRackEgress && len(isReceiving) > 0 {
			links[index].BytesPerSecond = link.GetBytesPerSecond()
		}
	}
	return links
}
