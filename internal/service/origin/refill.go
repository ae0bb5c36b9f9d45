package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/wakeup"
)

// This file downloads the rollback releases that the origin lacks, one at a time, while it has nothing else to store.

const (
	// The delay between surveys doubles while the same releases are missing.
	minSurveyDelay = time.Second
	maxSurveyDelay = time.Minute
	// refillPollInterval is how often a running refill is checked for its end.
	refillPollInterval = 50 * time.Millisecond
	manifestTimeout    = time.Minute
)

var errNoSpace = errors.New("it does not fit without an eviction")

// refill is the download of one rollback release.
type refill struct {
	replica.Holding

	encodedManifest []byte
	// remainingCount releases that peers hold have yet to be tried, with this one.
	remainingCount int
}

func (r *refill) describeProgress() string {
	return fmt.Sprintf("refilling rollback release %q; %d to go", r.Name, r.remainingCount)
}

// runRefills returns when ctx ends.
func (o *Origin) runRefills(ctx context.Context) {
	var surveyTime time.Time
	var surveyedDigests []manifest.Digest
	for delay := minSurveyDelay; wakeup.Sleep(ctx, minSurveyDelay); {
		plan := o.plan.Load()
		if !plan.IsCaughtUp {
			continue
		}
		missing := slices.DeleteFunc(o.listMissingReleases(), func(release replica.Holding) bool { return !o.allowsRefillOf(plan.State, &release.Release) })
		if len(missing) == 0 {
			surveyedDigests = nil
			continue
		}
		var missingDigests []manifest.Digest
		for index := range missing {
			missingDigests = append(missingDigests, missing[index].ManifestDigest)
		}
		if !slices.Equal(missingDigests, surveyedDigests) {
			delay = minSurveyDelay
		} else if time.Since(surveyTime) < delay {
			continue
		}
		o.refillReleases(ctx, missing)
		surveyTime, surveyedDigests, delay = time.Now(), missingDigests, min(2*delay, maxSurveyDelay)
	}
}

// allowsRefill reports false during a pause, and during a publication, which may need the space and the link.
func allowsRefill(state record.State) bool {
	return !state.Limits.IsPaused && !slices.ContainsFunc(state.ListChannelNames(), func(name string) bool { return len(state.GetChannel(name).Publications) > 0 })
}

// allowsRefillOf is allowsRefill with two exceptions: the repair of a release that was complete,
// and during a publication a release that a server keeps only as a last copy.
func (o *Origin) allowsRefillOf(state record.State, release *record.Release) bool {
	if allowsRefill(state) || !state.Limits.IsPaused && o.replicas.IsDemanded(release.ManifestDigest) {
		return true
	}
	_, wasDeleted := o.deletedDigests.Load(release.ManifestDigest)
	return !wasDeleted && o.plan.Load().WasComplete(release)
}

// listMissingReleases returns the incomplete retained contents that no channel names, newest first.
func (o *Origin) listMissingReleases() []replica.Holding {
	plan, isSkipped := o.plan.Load(), map[manifest.Digest]bool{}
	for _, channel := range listChannels(plan.State) {
		for _, release := range channel.Releases {
			isSkipped[release.ManifestDigest] = true
		}
	}
	return slices.DeleteFunc(plan.ListRetained(), func(retained replica.Holding) bool {
		if !retained.IsLasting {
			return true
		}
		wasSkipped := isSkipped[retained.ManifestDigest]
		isSkipped[retained.ManifestDigest] = true
		return wasSkipped || o.isComplete(retained.ManifestDigest)
	})
}

func (o *Origin) isComplete(manifestDigest manifest.Digest) bool {
	view := o.engine.FindRelease(manifestDigest)
	return view != nil && view.GetProgress().IsDurable()
}

// refillReleases downloads those of missing that a peer holds.
func (o *Origin) refillReleases(ctx context.Context, missing []replica.Holding) {
	holderAddresses := map[manifest.Digest][]string{} // by ID, which names the swarm
	for _, holding := range slices.Concat(o.surveyPeers(ctx, true), o.surveyPeers(ctx, false)) {
		if holding.IsComplete {
			holderAddresses[holding.GetID()] = append(holderAddresses[holding.GetID()], holding.peer.Address)
		}
	}
	missing = slices.DeleteFunc(missing, func(release replica.Holding) bool { return holderAddresses[release.GetID()] == nil })
	defer o.setRefill(nil)
	for index, release := range missing {
		if ctx.Err() != nil || !o.allowsRefillOf(o.plan.Load().State, &release.Release) {
			return
		}
		started := &refill{Holding: release, remainingCount: len(missing) - index}
		if err := o.refillRelease(ctx, started, holderAddresses[release.GetID()][0]); err != nil {
			o.config.Logger.Debug("rollback release is not refilled", "release", release.Name, "channel", release.Channel, "error", err)
		}
	}
}

func (o *Origin) setRefill(started *refill) {
	if o.engine.refill.Swap(started) != started {
		o.replicas.Wake()
	}
}

// fetchManifest takes the manifest with manifestDigest from the holder at address. It fails with errNoSpace unless the release fits.
func (o *Origin) fetchManifest(ctx context.Context, address string, manifestDigest manifest.Digest) (encoded []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	if encoded, err = replica.FetchManifest(ctx, o.config.Dialer, address, manifestDigest); err != nil {
		return nil, err
	}
	parsed, err := manifest.Parse(encoded)
	if err != nil {
		return nil, err
	}
	if !o.engine.HasSpaceFor(parsed) {
		return nil, errNoSpace
	}
	return encoded, nil
}

// refillRelease takes the manifest from the holder at address, and returns once the download has ended or stalled.
func (o *Origin) refillRelease(ctx context.Context, started *refill, address string) (err error) {
	if started.encodedManifest, err = o.fetchManifest(ctx, address, started.ManifestDigest); err != nil {
		return err
	}
	o.setRefill(started)
	for wakeup.Sleep(ctx, refillPollInterval) && !o.isComplete(started.ManifestDigest) {
		plan := o.plan.Load()
		isRetained := func(retained replica.Holding) bool { return retained.GetID() == started.GetID() }
		if !o.allowsRefillOf(plan.State, &started.Release) || !slices.ContainsFunc(plan.ListRetained(), isRetained) {
			return errors.New("a command has ended the download")
		}
		if plan.GetStatus(started.GetID()).IsStalled() {
			return errors.New("the download has stalled")
		}
	}
	o.deletedDigests.Delete(started.ManifestDigest)
	return ctx.Err()
}
