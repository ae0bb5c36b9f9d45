package tracker

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/locality"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// The names of links come from the nodes, so their number and size are limited.
const (
	maxLinkCount    = 10_000
	maxLinkNameSize = 4 * membership.MaxFieldSize
)

// linkTable counts the bytes on each link.
type linkTable map[fleetstatus.LinkID]*linkCounter

type linkCounter struct {
	fleetstatus.TrafficCount

	rate         rateMeter
	backlogBytes int64 // the part of WireBytes that rate omits
}

// releaseCounters is the traffic of one release of the newest record.
type releaseCounters struct {
	channel, rolloutID string
	contentIDs         []uint64 // a commit changes the ID of a release whose content the record has already
	links              linkTable
	servers            fleetstatus.TrafficCount
}

// linkCounters attributes the bytes that nodes receive to links and to releases.
type linkCounters struct {
	totals    linkTable
	releases  []*releaseCounters
	sampledAt time.Time
	followed  *record.Record // from which releases is derived
}

// followRecord keeps counters for exactly the releases of newest, which may be nil.
func (l *linkCounters) followRecord(newest *record.Record) {
	if newest != nil && newest != l.followed {
		l.replaceReleases(newest)
	}
}

// replaceReleases is separate from followRecord because its large frame would grow the stack of every session.
func (l *linkCounters) replaceReleases(newest *record.Record) {
	previous := l.releases
	l.followed, l.releases = newest, nil
	for _, channel := range newest.State.ListChannelNames() {
		for _, release := range newest.State.GetChannel(channel).ListReleases() {
			counters := &releaseCounters{channel: channel, rolloutID: fleetstatus.GetRolloutID(release), links: linkTable{}}
			isSame := func(other *releaseCounters) bool {
				return other.channel == channel && other.rolloutID == counters.rolloutID
			}
			if index := slices.IndexFunc(previous, isSame); index >= 0 {
				counters = previous[index]
			}
			for _, content := range record.ListContents(release) {
				if id := content.GetID().GetContentID(); !slices.Contains(counters.contentIDs, id) {
					counters.contentIDs = append(counters.contentIDs, id)
				}
			}
			if !slices.Contains(l.releases, counters) {
				l.releases = append(l.releases, counters)
			}
		}
	}
}

// addTraffic counts the bytes that receiver reports. With isBacklog, they are no part of a rate.
func (l *linkCounters) addTraffic(receiver topology.Member, key fleetstatus.TrafficKey, count fleetstatus.TrafficCount, isBacklog bool) {
	if count.WireBytes <= 0 || count.DecodedBytes < 0 {
		return
	}
	links := listCrossedLinks(key.Source, locality.GetUplink(receiver))
	for _, link := range links {
		if l.totals.addBytes(link, count); isBacklog && l.totals[link] != nil {
			l.totals[link].backlogBytes += count.WireBytes
		}
	}
	for _, release := range l.releases {
		if !slices.Contains(release.contentIDs, key.ContentID) {
			continue
		}
		for _, link := range links {
			release.links.addBytes(link, count)
		}
		if !receiver.IsOrigin {
			release.servers.Add(count)
		}
	}
}

// listCrossedLinks counts two sites as directly linked, because the route is not known.
func listCrossedLinks(source, destination topology.Location) []fleetstatus.LinkID {
	if source == destination {
		return nil
	}
	links := make([]fleetstatus.LinkID, 0, 3)
	if !source.IsCore() {
		links = append(links, fleetstatus.LinkID{Kind: fleetstatus.LinkRackEgress, From: source.String(), To: source.Site})
	}
	// The site is empty for a peer that the receiver does not know yet.
	if source.Site != destination.Site && source.Site != "" {
		links = append(links, fleetstatus.LinkID{Kind: fleetstatus.LinkSite, From: source.Site, To: destination.Site})
	}
	if !destination.IsCore() {
		links = append(links, fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: destination.Site, To: destination.String()})
	}
	return links
}

func (l *linkCounters) sampleRates(now time.Time) {
	for _, counter := range l.totals {
		if now.Sub(l.sampledAt) > maxObservationGap {
			counter.rate = rateMeter{}
		}
		counter.rate.addSample(now, counter.WireBytes-counter.backlogBytes)
	}
	l.sampledAt = now
}

func (l *linkCounters) encode() (totals []*trackerpb.LinkCounter, releases []*trackerpb.ReleaseTraffic) {
	for _, release := range l.releases {
		releases = append(releases, &trackerpb.ReleaseTraffic{
			Channel: release.channel, RolloutId: release.rolloutID, ContentIds: slices.Clone(release.contentIDs), Links: release.links.encode(),
			ServerWireBytes: release.servers.WireBytes, ServerDecodedBytes: release.servers.DecodedBytes,
		})
	}
	return l.totals.encode(), releases
}

// decode restores the counters of file, and must precede the other methods.
func (l *linkCounters) decode(file *trackerpb.TrackerFile) {
	l.totals = decodeLinkTable(file.GetLinks())
	for _, release := range file.GetReleases() {
		l.releases = append(l.releases, &releaseCounters{
			channel: release.GetChannel(), rolloutID: release.GetRolloutId(), contentIDs: release.GetContentIds(), links: decodeLinkTable(release.GetLinks()),
			servers: fleetstatus.TrafficCount{WireBytes: release.GetServerWireBytes(), DecodedBytes: release.GetServerDecodedBytes()},
		})
	}
	if name := file.GetV1CountedRelease(); name != "" {
		counters := &releaseCounters{channel: record.DefaultChannel, rolloutID: name, links: linkTable{}}
		for _, link := range file.GetLinks() {
			counters.links.addBytes(fleetstatus.DecodeLinkID(link), fleetstatus.TrafficCount{WireBytes: link.GetV1ReleaseBytes()})
		}
		l.releases = append(l.releases, counters)
	}
}

func (t linkTable) addBytes(link fleetstatus.LinkID, count fleetstatus.TrafficCount) {
	counter := t[link]
	if counter == nil {
		if len(t) >= maxLinkCount || len(link.From)+len(link.To) > maxLinkNameSize {
			return
		}
		counter = &linkCounter{}
		t[link] = counter
	}
	counter.Add(count)
}

func (t linkTable) encode() []*trackerpb.LinkCounter {
	links := make([]*trackerpb.LinkCounter, 0, len(t))
	for link, counter := range t {
		links = append(links, &trackerpb.LinkCounter{
			Kind: string(link.Kind), From: link.From, To: link.To,
			WireBytes: counter.WireBytes, DecodedBytes: counter.DecodedBytes, BytesPerSecond: counter.rate.getRate(),
		})
	}
	slices.SortFunc(links, func(a, b *trackerpb.LinkCounter) int {
		return cmp.Or(cmp.Compare(a.GetKind(), b.GetKind()), cmp.Compare(a.GetFrom(), b.GetFrom()), cmp.Compare(a.GetTo(), b.GetTo()))
	})
	return links
}

func decodeLinkTable(links []*trackerpb.LinkCounter) linkTable {
	table := linkTable{}
	for _, link := range links {
		table.addBytes(fleetstatus.DecodeLinkID(link), fleetstatus.TrafficCount{WireBytes: link.GetWireBytes(), DecodedBytes: link.GetDecodedBytes()})
	}
	return table
}
