package tracker

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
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

type linkKey struct {
	kind     fleetstatus.LinkKind
	from, to string
}

type linkCounter struct {
	totalBytes, releaseBytes int64
	rate                     rateMeter
}

// linkCounters attributes the bytes that nodes receive to the links that they crossed.
type linkCounters struct {
	counters    map[linkKey]*linkCounter
	release     string // the name of the release that releaseBytes refers to
	releaseSize int64
}

// addTraffic counts bytes sent from source to destination. Traffic between two
// sites counts as one direct link, because the route is not known.
func (l *linkCounters) addTraffic(source, destination topology.Location, byteCount int64) {
	if source == destination || byteCount <= 0 {
		return
	}
	if !source.IsCore() {
		l.addBytes(linkKey{fleetstatus.LinkRackEgress, source.String(), source.Site}, byteCount, byteCount)
	}
	if source.Site != destination.Site {
		l.addBytes(linkKey{fleetstatus.LinkSite, source.Site, destination.Site}, byteCount, byteCount)
	}
	if !destination.IsCore() {
		l.addBytes(linkKey{fleetstatus.LinkRackIngress, destination.Site, destination.String()}, byteCount, byteCount)
	}
}

func (l *linkCounters) addBytes(key linkKey, totalBytes, releaseBytes int64) {
	if l.counters == nil {
		l.counters = map[linkKey]*linkCounter{}
	}
	if l.counters[key] == nil {
		if len(l.counters) >= maxLinkCount || len(key.from)+len(key.to) > maxLinkNameSize {
			return
		}
		l.counters[key] = &linkCounter{}
	}
	l.counters[key].totalBytes += totalBytes
	l.counters[key].releaseBytes += releaseBytes
}

// selectRelease restarts the per-release counts when state distributes another release.
func (l *linkCounters) selectRelease(state *record.State) {
	release := cmp.Or(state.GetChannel(record.DefaultChannel).Uploading, state.GetChannel(record.DefaultChannel).Staged, state.GetChannel(record.DefaultChannel).Active)
	if release == nil {
		return
	}
	if release.Name != l.release {
		for _, counter := range l.counters {
			counter.releaseBytes = 0
		}
	}
	l.release, l.releaseSize = release.Name, release.SizeBytes
}

func (l *linkCounters) sampleRates(now time.Time) {
	for _, counter := range l.counters {
		counter.rate.addSample(now, counter.totalBytes)
	}
}

func (l *linkCounters) listLinks() []fleetstatus.Link {
	links := make([]fleetstatus.Link, 0, len(l.counters))
	for key, counter := range l.counters {
		link := fleetstatus.Link{
			Kind: key.kind, From: key.from, To: key.to,
			TotalBytes: counter.totalBytes, ReleaseBytes: counter.releaseBytes, BytesPerSecond: counter.rate.getRate(),
		}
		if l.releaseSize > 0 {
			link.Copies = float64(counter.releaseBytes) / float64(l.releaseSize)
		}
		links = append(links, link)
	}
	slices.SortFunc(links, func(a, b fleetstatus.Link) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return links
}

func (l *linkCounters) encode(file *trackerpb.TrackerFile) {
	file.CountedRelease = l.release
	for key, counter := range l.counters {
		file.Links = append(file.Links, &trackerpb.LinkCounter{
			Kind: string(key.kind), From: key.from, To: key.to, TotalBytes: counter.totalBytes, ReleaseBytes: counter.releaseBytes,
		})
	}
}

func (l *linkCounters) decode(file *trackerpb.TrackerFile) {
	l.release = file.GetCountedRelease()
	for _, link := range file.GetLinks() {
		l.addBytes(linkKey{fleetstatus.LinkKind(link.GetKind()), link.GetFrom(), link.GetTo()}, link.GetTotalBytes(), link.GetReleaseBytes())
	}
}
