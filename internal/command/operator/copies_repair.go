package operator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/wakeup"
)

// repairStallTimeout is how long no node may download, before a failed repair ends the command. The servers may have every piece between them.
const repairStallTimeout = 10 * time.Second

// WatchRepair returns an error once no node holds the release, and the origin's copy cannot be uploaded again. Otherwise it returns nil when ctx ends.
func (p *Publication) WatchRepair(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range p.parts {
		group.Go(func() error {
			return addVariantName(part.publisher.variantName, watchRepair(ctx, part.rollout, part.publisher.getRepairError, part.publisher.operator.trackers.GetSnapshot))
		})
	}
	return group.Wait()
}

func watchRepair(ctx context.Context, rollout *Rollout, getRepairError func() error, getSnapshot func(context.Context) (*fleetstatus.Snapshot, error)) error {
	var previousBytes int64
	for progressTime := time.Now(); wakeup.Sleep(ctx, repairInterval); {
		repairErr := getRepairError()
		if repairErr == nil {
			continue
		}
		snapshot, err := getSnapshot(ctx)
		if err != nil || len(snapshot.ListChannelHolders(rollout.Channel, rollout.Release.ManifestDigest)) > 0 {
			continue
		}
		if verifiedBytes := sumVerifiedBytes(snapshot, rollout); verifiedBytes != previousBytes {
			previousBytes, progressTime = verifiedBytes, time.Now()
		} else if time.Since(progressTime) >= repairStallTimeout {
			return repairErr
		}
	}
	return nil
}

func sumVerifiedBytes(snapshot *fleetstatus.Snapshot, rollout *Rollout) (verifiedBytes int64) {
	for index := range snapshot.Nodes {
		if channel := snapshot.Nodes[index].Report.FindChannel(rollout.Channel); channel != nil {
			if release := channel.FindRelease(rollout.Release.ManifestDigest); release != nil {
				verifiedBytes += release.VerifiedBytes
			}
		}
	}
	return verifiedBytes
}
