package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// Plan is what a publication would do.
type Plan struct {
	Summary

	Release record.Release
	// RackBytesPerSecond is the rate last measured, or a lower cap. It is zero if
	// there is neither, and ExpectedTime is then unknown.
	RackBytesPerSecond int64
	ExpectedTime       time.Duration
	// Shortages lists the origin and the servers that lack space.
	Shortages []SpaceShortage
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
	defer p.connector.disconnect()
	err = p.runPublisher(ctx, func(ctx context.Context, _ context.CancelCauseFunc) (err error) {
		plan, err = p.planPublication(ctx)
		return err
	})
	return plan, err
}

func (p *publisher) planPublication(ctx context.Context) (*Plan, error) {
	o := p.operator
	err := p.prepareSource(ctx, func(ctx context.Context) (*record.Record, error) {
		head, err := o.trackers.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		return head.Newest, nil
	})
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	stopStatus := o.progress.showStatus(func() string { return p.describeProgress(startTime, true) })
	err = p.transfer.Reader.HashAll(ctx)
	stopStatus()
	if err != nil {
		return nil, err
	}
	hashTime := time.Since(startTime)
	if err := p.completeRelease(hashTime); err != nil {
		return nil, err
	}
	if err := p.transfer.Reader.CheckUnchanged(ctx); err != nil {
		return nil, err
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return p.buildPlan(ctx, snapshot, hashTime), nil
}

func (p *publisher) buildPlan(ctx context.Context, snapshot *fleetstatus.Snapshot, hashTime time.Duration) *Plan {
	plan := &Plan{Release: p.release, Shortages: []SpaceShortage{}, Summary: Summary{
		FileCount: len(p.manifest.Files), Sizes: p.measureSizes(ctx), UploadBytes: measureNewPieces(p.manifest, slices.Collect(maps.Values(p.inventory.Manifests))),
	}}
	if channel := p.start.GetChannel(p.operator.channel); !isSameRelease(&p.release, channel.Staged) && !isSameRelease(&p.release, channel.Active) {
		plan.Discarded = channel.Staged
	}
	rates := []int64{snapshot.RackBytesPerSecond, p.start.Limits.RackIngressBitsPerSecond / 8}
	if rates = slices.DeleteFunc(rates, func(rate int64) bool { return rate == 0 }); len(rates) > 0 {
		plan.RackBytesPerSecond = slices.Min(rates)
		// Reading, uploading and distributing overlap, so the slowest decides.
		plan.ExpectedTime = max(hashTime, computeTransferTime(plan.Sizes.WireBytes, plan.RackBytesPerSecond),
			computeTransferTime(plan.UploadBytes, p.request.MaxUploadBitsPerSecond/8))
	}

	if plan.UploadBytes > p.inventory.AvailableBytes {
		plan.Shortages = append(plan.Shortages, SpaceShortage{Name: p.connector.name, NeededBytes: plan.UploadBytes, FreeBytes: p.inventory.AvailableBytes})
	}
	active, newFileBytes := p.start.GetChannel(p.operator.channel).Active, measureNewFiles(p.manifest, p.listServerManifests())
	for _, server := range snapshot.ListServers(p.operator.channel) {
		neededBytes := p.release.SizeBytes
		if active != nil && server.Report.HoldsRelease(active.ManifestDigest) {
			neededBytes = newFileBytes
		}
		if server.HasReport && !server.Report.HoldsRelease(p.release.ManifestDigest) && neededBytes > server.Report.FreeBytes {
			plan.Shortages = append(plan.Shortages, SpaceShortage{Name: server.Name, NeededBytes: neededBytes, FreeBytes: server.Report.FreeBytes})
		}
	}
	return plan
}

// computeTransferTime returns zero if bytesPerSecond is zero, which means unlimited.
func computeTransferTime(sizeBytes, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(sizeBytes) / float64(bytesPerSecond) * float64(time.Second))
}
