package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
)

const (
	// A source below minDeltaSourceBytes crosses an uplink faster than a delta is planned.
	minDeltaSourceBytes = 1 << 20
	// Smaller files are not matched, so that a release of many files has a small map.
	minDeltaFileBytes = 16 << 10

	// The trial that decides on deltas delays the announcement, so its samples are few and short.
	trialSampleCount = 24
	trialSampleSize  = 4 << 10

	// matchTimeout bounds a request to the origin, without which the release is sent plain.
	matchTimeout = 10 * time.Second
)

// deltaPlan is the outcome of planDelta. Its zero value sends a release plain.
type deltaPlan struct {
	record.Delta

	baseName string
	// originAddress is that of the origin which holds the base.
	originAddress string
}

// selectDeltaBase returns the release that most reachable servers of the channel run, or else
// its active release. While a tenth of them still lack that release but hold its own base,
// that base is returned, so that a fix does not slow an unfinished rollout.
func selectDeltaBase(channelName string, channel record.Channel, servers []*fleetstatus.NodeStatus) *record.Release {
	countServers := func(isMatch func(*fleetstatus.Report) bool) (count int) {
		for _, server := range servers {
			if server.IsReachable && isMatch(&server.Report) {
				count++
			}
		}
		return count
	}
	selected, maxCount := channel.Active, 0
	for index, release := range channel.Recent {
		count := countServers(func(report *fleetstatus.Report) bool {
			running := report.FindChannel(channelName)
			return running != nil && running.ActiveDigest == release.ManifestDigest
		})
		if count > maxCount {
			selected, maxCount = &channel.Recent[index], count
		}
	}
	if selected == nil {
		return nil
	}
	countHolders := func(release *record.Release) int {
		return countServers(func(report *fleetstatus.Report) bool { return report.HoldsRelease(release.ManifestDigest) })
	}
	index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.ManifestDigest == selected.Delta.BaseDigest })
	if index >= 0 && 10*countHolders(selected) < 9*countHolders(&channel.Recent[index]) {
		return &channel.Recent[index]
	}
	return selected
}

// startDeltaPlan sets getDeltaPlan and stopDeltaPlan.
func (p *publisher) startDeltaPlan(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var plan deltaPlan
	var planning sync.WaitGroup
	originAddress := p.connector.address
	planning.Go(func() { plan = p.planDelta(ctx, originAddress) })
	p.getDeltaPlan = func() deltaPlan {
		planning.Wait()
		return plan
	}
	p.stopDeltaPlan = func() {
		cancel()
		planning.Wait()
	}
}

// planDelta selects a base, and has the origin at originAddress build the map. It returns no
// delta unless samples show a gain, so a retrained model costs the fleet no reads of its base.
func (p *publisher) planDelta(ctx context.Context, originAddress string) deltaPlan {
	channel := p.start.GetChannel(p.operator.channel)
	if channel.Active == nil || p.source.ListedBytes < minDeltaSourceBytes {
		return deltaPlan{}
	}
	var servers []*fleetstatus.NodeStatus
	snapshotCtx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	if snapshot, err := p.operator.trackers.GetSnapshot(snapshotCtx); err == nil {
		servers = snapshot.ListServers(p.operator.channel)
	}
	base := selectDeltaBase(p.operator.channel, channel, servers)
	plan := deltaPlan{Delta: record.Delta{BaseDigest: base.ManifestDigest}, baseName: base.Name, originAddress: originAddress}
	samples := p.readSamples(ctx, p.listSourcePieces(), trialSampleCount, trialSampleSize)
	match, err := p.requestMatch(ctx, plan, samples, p.reservation != nil)
	if err != nil && ctx.Err() == nil {
		p.operator.progress.printLinef("Sending no deltas, since the origin at %s cannot use %q as the base: %v", originAddress, base.Name, err)
	}
	if !slices.ContainsFunc(match.DeltaSizes, func(size int) bool { return size > 0 }) {
		return deltaPlan{}
	}
	plan.Delta = match.Delta
	return plan
}

func (p *publisher) requestMatch(ctx context.Context, plan deltaPlan, samples []delta.Sample, isMapStored bool) (delta.Match, error) {
	tables := slices.Clone(p.source.Tables)
	for index, table := range tables {
		if table.Size < minDeltaFileBytes {
			tables[index] = layout.Table{}
		}
	}
	samples = slices.Clone(samples)
	for index, sample := range samples {
		if tables[sample.FileIndex].Size == 0 {
			samples[index] = delta.Sample{}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, matchTimeout)
	defer cancel()
	return delta.RequestMatch(ctx, p.operator.dialer, plan.originAddress, delta.MatchRequest{
		BaseDigest: plan.BaseDigest, Tables: tables, Samples: samples, IsMapStored: isMapStored,
	})
}
