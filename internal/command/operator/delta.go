package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
)

const (
	// A release below minDeltaReleaseBytes crosses an uplink faster than a delta is planned.
	minDeltaReleaseBytes = 1 << 20

	// deltaCallTimeout bounds the calls to the origin for a plan or an estimate, besides the search by content.
	deltaCallTimeout = 20 * time.Second
)

// deltaPlan is the outcome of planDelta.
type deltaPlan struct {
	// Delta is zero if the release is sent plain, and reason then says why.
	record.Delta

	reason   string
	bases    []*delta.Candidate
	selector baseSelector
	planner  *delta.Planner
}

// startDeltaPlan sets getDeltaPlan and stopDeltaPlan.
func (p *publisher) startDeltaPlan(ctx context.Context) {
	source := delta.Source{Name: p.request.Name, Layout: p.source.Layout, Tables: p.source.Tables, ReadPiecePart: p.source.ReadSample}
	if p.baseRelease != nil {
		source.ParentDigest, source.Parent = p.baseRelease.ManifestDigest, p.inventory.Manifests[p.baseRelease.ManifestDigest]
	}
	plan := deltaPlan{planner: delta.NewPlanner(delta.Origin{Dialer: p.operator.dialer, Address: p.connector.address}, source)}
	ctx, cancel := context.WithCancel(ctx)
	var planning sync.WaitGroup
	planning.Go(func() { p.planDelta(ctx, &plan) })
	p.getDeltaPlan = func() deltaPlan {
		planning.Wait()
		return plan
	}
	p.stopDeltaPlan = func() {
		cancel()
		planning.Wait()
	}
}

// planDelta selects the bases by samples, and stores their maps at the origin. It selects none
// unless the samples show a gain, so a retrained model costs the fleet no reads of a base.
func (p *publisher) planDelta(ctx context.Context, plan *deltaPlan) {
	plan.selector = newBaseSelector(p.start, p.operator.channel, p.baseRelease, nil)
	if p.source.Layout.GetSizeBytes() < minDeltaReleaseBytes {
		return
	}
	var servers []*fleetstatus.NodeStatus
	if len(plan.selector.listRecordedReleases()) > 0 {
		servers = p.fetchServers(ctx)
	}
	plan.selector = newBaseSelector(p.start, p.operator.channel, p.baseRelease, servers)
	if p.source.ListedBytes < minDeltaReleaseBytes && len(servers) > 0 && plan.selector.countHolders(p.baseRelease.ManifestDigest) == len(servers) {
		return // Every server has all but a small fix.
	}
	candidates := plan.selector.listCandidates()
	if len(candidates) == 0 {
		plan.reason = "the servers hold no earlier release; " + stagingAdvice
		return
	}
	if !slices.ContainsFunc(candidates, p.mayBeUsefulBase) {
		plan.reason = "the earlier releases are too small to serve as a base; " + stagingAdvice
		return
	}
	planCtx, cancel := context.WithTimeout(ctx, deltaCallTimeout+plan.planner.GetSearchTimeout())
	defer cancel()
	compared := plan.planner.CompareCandidates(planCtx, candidates)
	bases := plan.selector.selectBases(compared)
	if len(bases) > 0 && p.reservation != nil {
		if err := plan.planner.StoreMaps(planCtx, bases); err != nil {
			bases[0].Err, bases = fmt.Errorf("store the delta maps: %w", err), nil
		}
	}
	plan.setBases(bases)
	if ctx.Err() == nil {
		p.explainCandidates(plan, compared)
	}
}

// mayBeUsefulBase reports whether a delta against the release with digest could save more time than its plan takes.
func (p *publisher) mayBeUsefulBase(digest manifest.Digest) bool {
	release := findManifest(p.start, digest)
	return release == nil || release.SizeBytes >= min(minDeltaReleaseBytes, p.source.Layout.GetSizeBytes()/2)
}

// fetchServers returns the servers of the channel, or nil if no tracker answers soon.
func (p *publisher) fetchServers(ctx context.Context) []*fleetstatus.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	snapshot, err := p.omitOtherServers(p.operator.trackers.GetSnapshot(ctx))
	if err != nil {
		return nil
	}
	return snapshot.ListServers(p.operator.channel)
}

func (d *deltaPlan) setBases(bases []*delta.Candidate) {
	var named []record.DeltaBase
	for _, base := range bases {
		named = append(named, base.DeltaBase)
	}
	d.bases, d.Delta = bases, record.NewDelta(named...)
}

const stagingAdvice = "to get a delta, publish a late checkpoint of the same training run with --stage first"

func describeUnrelatedWeights(baseNames ...string) string {
	return fmt.Sprintf("those bytes are not close to weights of %s in the same number format; %s", strings.Join(baseNames, " or "), stagingAdvice)
}

// explainCandidates reports each candidate that has failed, and sets the reason of a plan without bases.
func (p *publisher) explainCandidates(plan *deltaPlan, compared []*delta.Candidate) {
	var names, failures []string
	for _, candidate := range compared {
		name := plan.selector.formatName(candidate.BaseDigest)
		names = append(names, name)
		if candidate.Err != nil && (len(plan.bases) == 0 || plan.selector.isExpected(candidate.BaseDigest)) {
			failures = append(failures, name)
			p.operator.progress.printLinef("Sending no deltas against %s, since the origin at %s cannot use it as a base: %v", name, plan.planner.Origin.Address, candidate.Err)
		}
	}
	switch {
	case len(plan.bases) > 0:
	case len(failures) > 0:
		plan.reason = fmt.Sprintf("the origin at %s cannot use %s as a base; it must hold that release and have free space",
			plan.planner.Origin.Address, strings.Join(failures, " or "))
	default:
		plan.reason = describeUnrelatedWeights(names...)
	}
}

// restoreDeltaMaps gives the maps to the origin of the current connection, if that has replaced the
// one which stored them. Without them the release travels plain, so a failure is only reported.
func (p *publisher) restoreDeltaMaps(ctx context.Context) {
	plan := p.getDeltaPlan()
	if plan.planner.Origin.Address = p.connector.address; len(plan.bases) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	if err := plan.planner.StoreMaps(ctx, plan.bases); err != nil {
		p.operator.progress.printLinef("The origin at %s may send no deltas, since it cannot store their maps: %v", p.connector.address, err)
	}
}
