package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Plan is what a publication would do.
type Plan struct {
	Summary

	Channel string
	Release record.Release
	// Changes compares the release with the active one, called ComparedName, or with an empty tree
	// if there is none. Its lists are nil if the origin lacks the active release.
	Changes      chunking.Changes
	ComparedName string
	// RackBytesPerSecond is the rate last measured, or a lower cap. It is zero if
	// there is neither, and ExpectedTime is then unknown.
	RackBytesPerSecond int64
	ExpectedTime       time.Duration
	// Shortages lists the origin and the servers that lack space.
	Shortages []SpaceShortage
	// IsShared is set if the release reaches the --sharing-threshold of a server.
	IsShared bool

	// originDemands has an entry for each other origin that would download the release, whether or not that fits.
	originDemands []SpaceShortage
}

// SpaceShortage describes a node on which a release would not fit.
type SpaceShortage struct {
	Name        string `json:"name"`
	NeededBytes int64  `json:"needed_bytes"`
	FreeBytes   int64  `json:"free_bytes"`
}

// PlanPublication reads and checks the source as Publish does, and changes nothing.
func (o *Operator) PlanPublication(ctx context.Context, request PublishRequest) (plan *Plan, err error) {
	p := o.newPublisher(request)
	defer p.disconnectParts()
	err = p.runPublisher(ctx, func(ctx context.Context, _ context.CancelCauseFunc) (err error) {
		plan, err = p.planPublication(ctx)
		return err
	})
	return plan, err
}

func (p *publisher) planPublication(ctx context.Context) (*Plan, error) {
	o := p.operator
	err := p.findInputs(ctx, func(ctx context.Context) (*record.Record, error) {
		head, err := o.trackers.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		o.warnOfConflicts(head)
		return o.resolveRecord(ctx, head.Newest)
	})
	if err != nil {
		return nil, err
	}
	var plans []*Plan
	err = p.runParts(ctx, func(ctx context.Context, part *publisher) error {
		plan, err := part.planPart(ctx)
		plans = append(plans, plan)
		return err
	})
	if err == nil {
		err = p.checkVariantSources(ctx)
	}
	if err != nil {
		return nil, err
	}
	merged := p.mergePlans(plans)
	merged.Shortages = append(merged.Shortages, listOriginShortages(plans)...)
	return merged, nil
}

// planPart follows prepareSource.
func (p *publisher) planPart(ctx context.Context) (*Plan, error) {
	o, startTime := p.operator, time.Now()
	stopStatus := o.progress.showStatus(func() string { return p.describeProgress(startTime, true) })
	err := p.transfer.Reader.HashAll(ctx)
	stopStatus()
	if err != nil {
		return nil, err
	}
	hashTime := time.Since(startTime)
	if err := p.completeRelease(hashTime); err != nil {
		return nil, err
	}
	if p.parent == nil { // Otherwise checkVariantSources follows the last variant.
		if err := p.transfer.Reader.CheckUnchanged(ctx); err != nil {
			return nil, err
		}
	}
	snapshot, err := p.omitOtherServers(o.trackers.GetSnapshot(ctx))
	if err != nil {
		return nil, err
	}
	omitted, err := p.fetchOmittedManifests(ctx, func(manifest.Digest) bool { return true })
	if err != nil {
		return nil, err
	}
	plan := p.buildPlan(ctx, snapshot, hashTime, slices.AppendSeq(append(omitted, p.listEarlierManifests()...), maps.Values(p.inventory.Manifests)))
	plan.Channel = o.channel
	return plan, p.listChanges(ctx, plan)
}

// listChanges compares the release with each variant of the active one, unless the publisher has a variant of its own.
func (p *publisher) listChanges(ctx context.Context, plan *Plan) error {
	for index, active := range record.ListContents(p.start.GetChannel(p.operator.channel).Active) {
		compared := &manifest.Manifest{}
		if active != nil {
			plan.ComparedName, compared = active.Name, p.inventory.Manifests[active.ManifestDigest]
		}
		if compared == nil {
			p.operator.progress.warnf("the changed paths are unknown, since the origin at %s lacks the manifest of release %q", p.connector.address, plan.ComparedName)
			plan.Changes = chunking.Changes{}
			return nil
		}
		changes, err := p.source.CompareRelease(ctx, p.manifest, compared)
		if err != nil {
			return err
		}
		if index > 0 {
			changes = mergeChanges(plan.Changes, changes)
		}
		plan.Changes = changes
	}
	return nil
}

// CheckDeployable returns the error with which DeployStaged would refuse name, as neither staged nor active. It changes nothing.
func (o *Operator) CheckDeployable(ctx context.Context, name string) error {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return err
	}
	newest, err := o.resolveRecord(ctx, head.Newest)
	if err != nil {
		return err
	}
	if channel := o.readChannel(newest.GetState()); !channel.isTargetName(name) {
		return channel.deployStaged(name, false)
	}
	return nil
}

// estimateMissingShare returns the share of the new pieces that the slowest rack has yet to receive.
// It is below 1 if the release has pieces of one whose rollout is unfinished.
func (p *publisher) estimateMissingShare(servers []*fleetstatus.NodeStatus) float64 {
	held := p.listServerManifests()
	running := getTarget(p.start.GetChannel(p.operator.channel))
	if running == nil || p.inventory.Manifests[running.ManifestDigest] == nil {
		return 1
	}
	runningManifest, newBytes := p.inventory.Manifests[running.ManifestDigest], measureNewPieces(p.manifest, held)
	sharedBytes := newBytes - measureNewPieces(p.manifest, append(held, runningManifest))
	if sharedBytes == 0 {
		return 1
	}
	missingBytes := running.SizeBytes - measureSlowestRack(servers, p.operator.channel, running)
	receivedShare := max(1-float64(missingBytes)/float64(measureNewPieces(runningManifest, held)), 0)
	return 1 - receivedShare*float64(sharedBytes)/float64(newBytes)
}

// measureSlowestRack returns the verified bytes of release on the furthest server of the rack that is furthest behind.
func measureSlowestRack(servers []*fleetstatus.NodeStatus, channel string, release *record.Release) int64 {
	bytesByRack := map[topology.Location]int64{}
	for _, server := range servers {
		if report := server.Report.FindChannel(channel); server.IsReachable && report != nil {
			var verifiedBytes int64
			if index := slices.IndexFunc(report.Releases, func(local fleetstatus.ReleaseReport) bool { return local.ManifestDigest == release.ManifestDigest }); index >= 0 {
				verifiedBytes = min(report.Releases[index].VerifiedBytes, release.SizeBytes)
			}
			bytesByRack[server.Location] = max(bytesByRack[server.Location], verifiedBytes)
		}
	}
	if len(bytesByRack) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(bytesByRack)))
}

func (p *publisher) buildPlan(ctx context.Context, snapshot *fleetstatus.Snapshot, hashTime time.Duration, originManifests []*manifest.Manifest) *Plan {
	plan := &Plan{Release: p.release, Shortages: []SpaceShortage{}, Summary: Summary{
		FileCount: len(p.manifest.Files), Sizes: p.measureSizes(ctx), UploadBytes: measureNewPieces(p.manifest, originManifests),
	}}
	plan.Discarded = findDiscarded(p.start.GetChannel(p.operator.channel), &p.release)
	rates := []int64{snapshot.RackBytesPerSecond, p.start.Limits.RackIngressBitsPerSecond / 8}
	if rates = slices.DeleteFunc(rates, func(rate int64) bool { return rate == 0 }); len(rates) > 0 {
		plan.RackBytesPerSecond = slices.Min(rates)
		missingBytes := int64(float64(plan.Sizes.WireBytes) * p.estimateMissingShare(snapshot.ListServers(p.operator.channel)))
		// Reading, uploading and distributing overlap, so the slowest decides.
		plan.ExpectedTime = max(hashTime, computeTransferTime(missingBytes, plan.RackBytesPerSecond),
			computeTransferTime(plan.UploadBytes, p.request.MaxUploadBitsPerSecond/8))
	}

	if p.start.Limits.IsPaused {
		p.operator.progress.warnf(`transfers are paused, so the expected time starts with "rackswarm resume"`)
	}

	// The origin counts an evictable release as free space, but would keep the pieces that the new one reuses.
	reusedBytes := measureNewPieces(p.manifest, p.omitEvictable(originManifests)) - plan.UploadBytes
	if freeBytes := max(p.inventory.AvailableBytes-reusedBytes, 0); plan.UploadBytes > freeBytes {
		plan.Shortages = append(plan.Shortages, SpaceShortage{Name: p.connector.name, NeededBytes: plan.UploadBytes, FreeBytes: freeBytes})
	}
	plan.originDemands = p.listOtherOriginDemands(snapshot, originManifests)
	active := p.start.GetChannel(p.operator.channel).Active
	newFileBytes, unlinkableBytes := measureNewFiles(p.manifest, p.listServerManifests())
	exclusiveBytes := p.measureReplacedReleases()
	for _, server := range snapshot.ListServers(p.operator.channel) {
		neededBytes := p.release.SizeBytes
		if active != nil && server.Report.HoldsRelease(active.ManifestDigest) && sharesFiles(server, &p.release, p.release.SizeBytes-newFileBytes) {
			if neededBytes = newFileBytes; !server.Report.CanClone {
				neededBytes += unlinkableBytes
			}
		}
		plan.IsShared = plan.IsShared || server.Report.SharingThreshold.AllowsSharing(plan.Sizes.ReusedBytes)
		freeBytes := server.Report.FreeBytes
		if fitsAfterDiscard := p.release.SizeBytes <= freeBytes+p.measureDiscardedBytes(server, exclusiveBytes); fitsAfterDiscard {
			continue
		}
		if server.HasReport && !server.Report.HoldsRelease(p.release.ManifestDigest) && neededBytes > freeBytes {
			plan.Shortages = append(plan.Shortages, SpaceShortage{Name: server.Name, NeededBytes: neededBytes, FreeBytes: freeBytes})
		}
	}
	return plan
}

// sharesFiles reports whether server clones or links the unchanged files of release.
func sharesFiles(server *fleetstatus.NodeStatus, release *record.Release, reusedBytes int64) bool {
	return server.Report.CanClone || release.SkipsRehash && server.Report.SharingThreshold.IsEnabled() || server.Report.SharingThreshold.AllowsSharing(reusedBytes)
}

// omitEvictable returns the originManifests that stay on the origin: the pinned ones, and the retained ones that the command cannot delete.
func (p *publisher) omitEvictable(originManifests []*manifest.Manifest) []*manifest.Manifest {
	isKept, scope := map[manifest.Digest]bool{}, p.operator.credentials.GetIdentity().Channel
	for name, channel := range p.start.Channels {
		kept := channel.ListPinned()
		if isInScope := scope == "" || scope == name; !p.request.AllowsEviction || !isInScope {
			for _, release := range channel.ListRetained() {
				kept = append(kept, &release)
			}
		}
		for _, content := range record.ListContents(kept...) {
			isKept[content.ManifestDigest] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(originManifests), func(release *manifest.Manifest) bool { return !isKept[manifest.ComputeDigest(release.Marshal())] })
}

// measureReplacedReleases returns, by manifest digest, the releases that the publication
// unpins, with the size of their pieces that no other known release has.
func (p *publisher) measureReplacedReleases() map[manifest.Digest]int64 {
	channel, exclusiveBytes := p.start.GetChannel(p.operator.channel), map[manifest.Digest]int64{}
	for _, release := range []*record.Release{channel.Staged, channel.Active} {
		if release == nil || release == channel.Active && p.request.IsStaged || p.inventory.Manifests[release.ManifestDigest] == nil {
			continue
		}
		others := maps.Clone(p.inventory.Manifests)
		delete(others, release.ManifestDigest)
		exclusiveBytes[release.ManifestDigest] = measureNewPieces(p.inventory.Manifests[release.ManifestDigest], slices.Collect(maps.Values(others)))
	}
	return exclusiveBytes
}

// measureDiscardedBytes returns the least space that server gains from the releases of exclusiveBytes. Its report counts them as pinned.
func (p *publisher) measureDiscardedBytes(server *fleetstatus.NodeStatus, exclusiveBytes map[manifest.Digest]int64) (sizeBytes int64) {
	channel, report := p.start.GetChannel(p.operator.channel), server.Report.FindChannel(p.operator.channel)
	for _, release := range []*record.Release{channel.Staged, channel.Active} {
		if release == nil || report == nil || release == channel.Active && isSameRelease(release, channel.Staged) {
			continue
		}
		isStillPinned := slices.ContainsFunc(server.Report.Channels, func(other fleetstatus.ChannelReport) bool {
			return other.ActiveDigest == release.ManifestDigest || other.Name != report.Name && other.FindRelease(release.ManifestDigest) != nil
		})
		ownBytes, local := exclusiveBytes[release.ManifestDigest], report.FindRelease(release.ManifestDigest)
		if ownBytes == 0 || local == nil || isStillPinned {
			continue
		}
		if hasSucceeded := report.HookState == fleetstatus.HookSucceeded || report.HookState == fleetstatus.HookNone; !hasSucceeded && local.VerifiedBytes == release.SizeBytes &&
			release.Position.Compare(report.ActivePosition) < 0 {
			continue // It may be the last good release.
		}
		if !sharesFiles(server, release, release.SizeBytes-ownBytes) {
			ownBytes = release.SizeBytes
		}
		sizeBytes += max(0, local.VerifiedBytes-(release.SizeBytes-ownBytes))
	}
	return sizeBytes
}

// listOtherOriginDemands returns what the release, or the variant after the earlier ones, needs on each origin that would download it from the fleet.
func (p *publisher) listOtherOriginDemands(snapshot *fleetstatus.Snapshot, known []*manifest.Manifest) (demands []SpaceShortage) {
	for _, origin := range snapshot.DescribeFleet(p.operator.channel, time.Now()).Origins {
		if origin.Name == p.connector.name || !origin.Source.HasReport || origin.Source.Report.HoldsRelease(p.release.ManifestDigest) {
			continue
		}
		held := slices.DeleteFunc(slices.Clone(known), func(release *manifest.Manifest) bool {
			return !origin.Source.Report.HoldsRelease(manifest.ComputeDigest(release.Marshal()))
		})
		neededBytes := measureNewPieces(p.manifest, append(held, p.listEarlierManifests()...))
		demands = append(demands, SpaceShortage{Name: origin.Name, NeededBytes: neededBytes, FreeBytes: origin.FreeBytes})
	}
	return demands
}

// listOriginShortages returns the other origins on which the parts of one release do not fit together.
func listOriginShortages(plans []*Plan) (shortages []SpaceShortage) {
	for _, plan := range plans {
		for _, demand := range plan.originDemands {
			if index := slices.IndexFunc(shortages, func(total SpaceShortage) bool { return total.Name == demand.Name }); index >= 0 {
				shortages[index].NeededBytes += demand.NeededBytes
			} else {
				shortages = append(shortages, demand)
			}
		}
	}
	return slices.DeleteFunc(shortages, func(total SpaceShortage) bool { return total.NeededBytes <= total.FreeBytes })
}

// computeTransferTime returns zero if bytesPerSecond is zero, which means unlimited.
func computeTransferTime(sizeBytes, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(sizeBytes) / float64(bytesPerSecond) * float64(time.Second))
}
