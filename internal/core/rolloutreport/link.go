package rolloutreport

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/trackerpb"
)

// peakWindow is long enough for the nodes' report intervals not to inflate a peak.
const peakWindow = 10 * time.Second

// checkpointInterval is the shortest step by which peakWindow slides.
const checkpointInterval = peakWindow / 20

// linkProgress is the traffic of a rollout on one link so far.
type linkProgress struct {
	fleetstatus.LinkID

	WireBytes          int64   `json:"wire_bytes"`
	DecodedBytes       int64   `json:"decoded_bytes"`
	VariantSizeBytes   int64   `json:"variant_size_bytes,omitempty"` // that of fleetstatus.Link
	CheckpointBytes    []int64 `json:"checkpoint_bytes"`             // WireBytes at each of trafficProgress.CheckpointTimes
	PeakBytesPerSecond int64   `json:"peak_bytes_per_second"`
}

// trafficProgress is the traffic of a rollout so far.
type trafficProgress struct {
	Links              []linkProgress `json:"links"`
	ServerWireBytes    int64          `json:"server_wire_bytes"`
	ServerDecodedBytes int64          `json:"server_decoded_bytes"`
	// BestRates is the result of Recorder.listBestRates at the start.
	BestRates map[string]int64 `json:"best_rates,omitempty"`
	// DownloadTime is the time in which any server was downloading, outside pauses.
	DownloadTime time.Duration `json:"download_time"`
	// CheckpointTimes are the values of DownloadTime that cover the last peakWindow.
	CheckpointTimes []time.Duration `json:"checkpoint_times"`
}

// update replaces the counts by those of traffic, which took downloadTime more. described supplies the size of a copy on each link.
func (p *trafficProgress) update(traffic *trackerpb.ReleaseTraffic, described []fleetstatus.Link, downloadTime time.Duration) {
	previous, variantSizes := map[fleetstatus.LinkID]linkProgress{}, map[fleetstatus.LinkID]int64{}
	for _, link := range described {
		variantSizes[link.LinkID] = link.VariantSizeBytes
	}
	for _, link := range p.Links {
		previous[link.LinkID] = link
	}
	p.DownloadTime += downloadTime
	p.Links, p.ServerWireBytes, p.ServerDecodedBytes = nil, traffic.GetServerWireBytes(), traffic.GetServerDecodedBytes()
	for len(p.CheckpointTimes) > 1 && p.DownloadTime-p.CheckpointTimes[1] >= peakWindow {
		p.CheckpointTimes = p.CheckpointTimes[1:]
	}
	keptCount := len(p.CheckpointTimes)
	if keptCount == 0 || p.DownloadTime-p.CheckpointTimes[keptCount-1] >= checkpointInterval {
		p.CheckpointTimes = append(p.CheckpointTimes, p.DownloadTime)
	}
	for _, counted := range traffic.GetLinks() {
		id := fleetstatus.DecodeLinkID(counted)
		link := previous[id]
		link.LinkID, link.WireBytes, link.DecodedBytes, link.VariantSizeBytes = id, counted.GetWireBytes(), counted.GetDecodedBytes(), variantSizes[id]
		// The count of a new link is 0 at the earlier checkpoints.
		padded := slices.Concat(make([]int64, keptCount), link.CheckpointBytes, []int64{link.WireBytes})
		link.CheckpointBytes = padded[len(link.CheckpointBytes):][:len(p.CheckpointTimes)]
		if window := p.DownloadTime - p.CheckpointTimes[0]; window >= peakWindow {
			link.PeakBytesPerSecond = max(link.PeakBytesPerSecond, computeRate(link.WireBytes-link.CheckpointBytes[0], window))
		}
		p.Links = append(p.Links, link)
	}
}

func computeRate(byteCount int64, duration time.Duration) int64 {
	return int64(computeRatio(float64(byteCount), duration.Seconds()))
}

// computeRatio returns 0 unless divisor is positive.
func computeRatio(dividend, divisor float64) float64 {
	if divisor <= 0 {
		return 0
	}
	return dividend / divisor
}

// buildLinks returns the maxLinkCount links with the most bytes, by kind and name.
func (p *trafficProgress) buildLinks(sizeBytes int64) []Link {
	links := make([]Link, len(p.Links))
	for index, link := range p.Links {
		mean := computeRate(link.WireBytes, p.DownloadTime)
		peak := max(link.PeakBytesPerSecond, mean)
		links[index] = Link{
			LinkID: link.LinkID, Bytes: link.WireBytes, Copies: computeRatio(float64(link.WireBytes), float64(cmp.Or(link.VariantSizeBytes, sizeBytes))),
			MeanBytesPerSecond: mean, PeakBytesPerSecond: peak, Utilization: computeRatio(float64(mean), float64(peak)),
		}
	}
	slices.SortFunc(links, func(a, b Link) int { return cmp.Compare(b.Bytes, a.Bytes) })
	links = links[:min(len(links), maxLinkCount)]
	kinds := []fleetstatus.LinkKind{fleetstatus.LinkRackIngress, fleetstatus.LinkRackEgress, fleetstatus.LinkSite}
	slices.SortFunc(links, func(a, b Link) int {
		return cmp.Or(cmp.Compare(slices.Index(kinds, a.Kind), slices.Index(kinds, b.Kind)), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return links
}

// buildBytes divides the mean of verifiedBytes over serverCount servers. uncountedBytes of them may be missing from the counters, and so are not known to be reused.
// Pieces may travel undecoded inside a rack, so the saving of the encoding is that on the uplinks.
func (p *trafficProgress) buildBytes(verifiedBytes, uncountedBytes int64, serverCount int) Bytes {
	verifiedBytes /= int64(max(serverCount, 1))
	fetchedBytes := min((p.ServerDecodedBytes+uncountedBytes)/int64(max(serverCount, 1)), verifiedBytes)
	var ingress fleetstatus.TrafficCount
	for _, link := range p.Links {
		if link.Kind == fleetstatus.LinkRackIngress {
			ingress.Add(fleetstatus.TrafficCount{WireBytes: link.WireBytes, DecodedBytes: link.DecodedBytes})
		}
	}
	ingress = cmp.Or(ingress, fleetstatus.TrafficCount{WireBytes: p.ServerWireBytes, DecodedBytes: p.ServerDecodedBytes})
	transferredBytes := int64(float64(fetchedBytes) * min(computeRatio(float64(ingress.WireBytes), float64(ingress.DecodedBytes)), 1))
	return Bytes{
		TransferredBytes: transferredBytes, SavedBytes: verifiedBytes - transferredBytes,
		ReusedBytes: verifiedBytes - fetchedBytes, EncodingSavedBytes: fetchedBytes - transferredBytes,
	}
}

// fillSample sets the byte counts of sample.
func (p *trafficProgress) fillSample(sample *Sample) {
	var rackCount int64
	for _, link := range p.Links {
		switch link.Kind {
		case fleetstatus.LinkRackIngress:
			sample.RackIngressBytes, rackCount = sample.RackIngressBytes+link.WireBytes, rackCount+1
		case fleetstatus.LinkSite:
			sample.SiteLinkBytes = max(sample.SiteLinkBytes, link.WireBytes)
		case fleetstatus.LinkRackEgress:
		}
	}
	sample.RackIngressBytes /= max(rackCount, 1)
}
