package rolloutreport

import (
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/trackerpb"
)

// These are shares of the bytes that all servers of a rollout verify.
const (
	// Above maxUncountedShare in progress.UncountedBytes, the traffic is unknown.
	maxUncountedShare = 0.02
	// Above maxUnobservedShare in progress.UnobservedBytes, the rates and the limiting cause are too.
	maxUnobservedShare = 0.5
)

// countUnobservedProgress accounts for the bytes that the servers which are reachable again have verified meanwhile,
// and reports whether there are any. It must precede the other updates of a step.
func (p *progress) countUnobservedProgress(view *fleetstatus.Rollout, traffic *trackerpb.ReleaseTraffic) bool {
	var unobservedBytes, verifiedBytes int64
	for _, node := range view.Servers {
		if server := p.Servers[node.Name]; server != nil && node.Source.IsReachable && server.DownloadedAt.IsZero() {
			addedBytes := max(node.VerifiedBytes-server.VerifiedBytes, 0)
			if verifiedBytes += addedBytes; server.IsUnreachable || server.IsReopening {
				unobservedBytes, p.HasInterruptedDownload = unobservedBytes+addedBytes, true
			}
		}
	}
	countedBytes := traffic.GetServerDecodedBytes() - p.Traffic.ServerDecodedBytes
	p.UnobservedBytes += unobservedBytes
	// countedBytes is negative if a crash has reverted the tracker's counters to their last save.
	p.UncountedBytes += max(min(unobservedBytes, verifiedBytes-countedBytes), -countedBytes, 0)
	return unobservedBytes > 0
}

// estimateUncountedBytes returns the bytes that servers may have downloaded without a report. After an
// interrupted download, a shortfall of the counters within maxUncountedShare is no evidence of reuse.
func (p *progress) estimateUncountedBytes() int64 {
	if shortfall := p.VerifiedBytes - p.Traffic.ServerDecodedBytes; p.HasInterruptedDownload && float64(shortfall) <= maxUncountedShare*float64(p.VerifiedBytes) {
		return max(shortfall, 0)
	}
	return p.UncountedBytes
}

// clearUnknownFields removes from r what the tracker has not observed. Traffic that it has missed would count as
// reused bytes, and a backlog of reports as a peak. state is nil for a final report.
func (r *Report) clearUnknownFields(state *progress) {
	isCauseUnknown := r.IsIncomplete()
	if state != nil {
		totalBytes := float64(r.SizeBytes) * float64(r.ServerCount)
		isCauseUnknown = isCauseUnknown || float64(state.UnobservedBytes) > maxUnobservedShare*totalBytes
		r.IsTrafficUnknown = float64(state.UncountedBytes) > maxUncountedShare*totalBytes
	}
	if r.IsTrafficUnknown = r.IsTrafficUnknown || isCauseUnknown || r.UnobservedSeconds > 0; r.IsTrafficUnknown {
		r.Links, r.Bytes, r.Limit = []Link{}, nil, nil
	}
	causeSeconds := r.sumCauseSeconds()
	var secondHighest float64
	for cause, seconds := range causeSeconds {
		if cause != r.LimitedBy {
			secondHighest = max(secondHighest, seconds)
		}
	}
	if isCauseUnknown || secondHighest+r.UnobservedSeconds > causeSeconds[r.LimitedBy] && r.UnobservedSeconds > 0 {
		r.LimitedBy = ""
	}
}

func (r *Report) sumCauseSeconds() map[Cause]float64 {
	causeSeconds := map[Cause]float64{}
	for _, bottleneck := range r.Bottlenecks {
		causeSeconds[bottleneck.Cause] += bottleneck.Seconds
	}
	return causeSeconds
}
