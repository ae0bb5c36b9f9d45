package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/wakeup"
)

// This file decides when an origin that has started can replace the others.

// maxBacklogDelay limits the time between two searches for a backlog.
const maxBacklogDelay = 10 * time.Second

var errBacklogUnknown = errors.New("comparing the stored releases with those of the other nodes")

// CheckBacklog returns nil once the origin has held, since its start, every retained release that another node holds
// and that fits. It never blocks. A later publication does not change the result, since it would do so on every origin.
func (o *Origin) CheckBacklog() error { return *o.backlog.Load() }

// waitForBacklog updates the result of CheckBacklog until that is nil, or ctx ends.
func (o *Origin) waitForBacklog(ctx context.Context) {
	for !o.plan.Load().IsCaughtUp {
		if !wakeup.Sleep(ctx, refillPollInterval) {
			return
		}
	}
	for delay := minSurveyDelay; ; delay = min(2*delay, maxBacklogDelay) {
		awaitedDigest, err := o.findBacklog(ctx)
		if ctx.Err() != nil {
			return
		}
		if o.backlog.Store(&err); err == nil {
			return
		}
		for deadline := time.Now().Add(delay); time.Now().Before(deadline) && !o.isComplete(awaitedDigest) && wakeup.Sleep(ctx, refillPollInterval); {
			continue
		}
	}
}

// findBacklog returns the manifest digest of a release for which CheckBacklog waits, with the reason.
func (o *Origin) findBacklog(ctx context.Context) (awaitedDigest manifest.Digest, err error) {
	if running := o.engine.refill.Load(); running != nil && !o.isComplete(running.ManifestDigest) {
		return running.ManifestDigest, errors.New(running.describeProgress())
	}
	plan := o.plan.Load()
	missing := slices.DeleteFunc(plan.ListRetained(), func(retained replica.Holding) bool {
		return !retained.IsLasting || o.isComplete(retained.ManifestDigest)
	})
	if len(missing) == 0 {
		return manifest.Digest{}, nil
	}
	holdings, failures := o.surveyPeersWithErrors(ctx, true)
	serverHoldings, serverFailures := o.surveyPeersWithErrors(ctx, false)
	holdings = append(holdings, serverHoldings...)
	// A large fleet always has a server that is down, so only one that is starting, or has last reported the release, delays readiness.
	startingIndex := slices.IndexFunc(serverFailures, func(err error) bool { return strings.Contains(err.Error(), replica.ErrStarting.Error()) })
	for _, release := range missing {
		index := slices.IndexFunc(holdings, func(holding peerHolding) bool {
			return holding.IsComplete && holding.ManifestDigest == release.ManifestDigest
		})
		uncheckedIndex := slices.IndexFunc(holdings, func(holding peerHolding) bool {
			return holding.IsUnchecked && holding.ManifestDigest == release.ManifestDigest
		})
		switch description := fmt.Sprintf("release %q of channel %q is missing", release.Name, release.Channel); {
		case index < 0 && len(failures) > 0:
			return release.ManifestDigest, fmt.Errorf("%s, and another origin may hold it: %w; start that origin, or run remove-node", description, failures[0])
		case index < 0 && startingIndex >= 0:
			return release.ManifestDigest, fmt.Errorf("%s, and a server may hold it: %w", description, serverFailures[startingIndex])
		case index < 0 && uncheckedIndex >= 0:
			return release.ManifestDigest, fmt.Errorf("%s, and node %q has yet to check its copy", description, holdings[uncheckedIndex].peer.Name)
		case index < 0 && len(serverFailures) > 0 && !o.isComplete(release.ManifestDigest):
			if err := o.checkSilentHolders(ctx, holdings, &release); err != nil {
				return release.ManifestDigest, fmt.Errorf("%s, and a server may hold it: %w", description, err)
			}
		case index < 0, o.isComplete(release.ManifestDigest):
		case plan.GetStatus(release.GetID()).Pieces == nil && o.lacksSpace(ctx, holdings[index]):
		case !o.allowsRefillOf(plan.State, &release.Release):
			return release.ManifestDigest, fmt.Errorf("%s, and a pause or a publication may delay its download", description)
		default:
			return release.ManifestDigest, fmt.Errorf("%s, which node %q holds", description, holdings[index].peer.Name)
		}
	}
	return manifest.Digest{}, nil
}

// checkSilentHolders fails if a server has none of holdings, and its last report has release.
func (o *Origin) checkSilentHolders(ctx context.Context, holdings []peerHolding, release *replica.Holding) error {
	ctx, cancel := context.WithTimeout(ctx, maxBacklogDelay)
	defer cancel()
	nodeNames, err := o.config.ListHolders(ctx, release.Channel, release.ManifestDigest)
	if err != nil {
		return fmt.Errorf("no tracker has listed the holders: %w", err)
	}
	for _, name := range nodeNames {
		if !slices.ContainsFunc(holdings, func(holding peerHolding) bool { return holding.peer.Name == name }) {
			return fmt.Errorf("node %q has last reported it; start that server, or run remove-node", name)
		}
	}
	return nil
}

func (o *Origin) lacksSpace(ctx context.Context, holding peerHolding) bool {
	_, err := o.fetchManifest(ctx, holding.peer.Address, holding.ManifestDigest)
	return errors.Is(err, errNoSpace)
}
