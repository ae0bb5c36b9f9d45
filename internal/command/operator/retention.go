package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

// This file changes the list of retained releases. No node deletes the last copy of one until a record omits it.

// DeleteRelease ends the retention of the content called name. isChanged is false if that had ended before.
func (o *Operator) DeleteRelease(ctx context.Context, name string) (isChanged bool, err error) {
	listStored := o.newStoredLister(ctx)
	_, err = o.changeChannel(ctx, func(channel *channelEdit) error {
		if err := channel.createRetainedList(listStored); err != nil {
			return err
		}
		binding, isBound := channel.next.Names.FindBinding(o.channel, name)
		index := slices.IndexFunc(channel.Retained, func(release record.Release) bool {
			return release.Name == name || binding.HasContent() && binding.HasDigest(release.ManifestDigest)
		})
		if isChanged = index >= 0; isChanged {
			return channel.deleteRetained([]record.Release{channel.Retained[index]})
		} else if !isBound {
			return fmt.Errorf("unknown release %q in channel %q", name, o.channel)
		}
		return nil
	})
	return isChanged, err
}

// deleteRetained removes releases from Retained, unless one is pinned.
func (c *channelEdit) deleteRetained(releases []record.Release) error {
	c.next.Action, c.next.DeletedNames = record.ActionDeleteRelease, nil
	for _, release := range releases {
		if c.IsPinned(&release) {
			return fmt.Errorf("cannot delete release %q: its files are those of the active or the staged release, of a canary or of the fallback of a plan; "+
				"publish or roll back to another release first", release.Name)
		}
		c.Retained = slices.DeleteFunc(c.Retained, func(other record.Release) bool { return other.ManifestDigest == release.ManifestDigest })
		c.next.DeletedNames = append(c.next.DeletedNames, release.Name)
	}
	return nil
}

// trimRetained follows a commit.
func (c *channelEdit) trimRetained() {
	if c.RetainedCount > 0 && c.next.Action != record.ActionConfirm {
		c.Retained = c.SelectRetained(c.RetainedCount)
	}
}

// prepareRetention returns what precedes the commit of p in its channel: it lists the releases of an earlier version, and applies the origins' --retain-releases.
func (p *publisher) prepareRetention(ctx context.Context) func(*channelEdit) {
	listStored := p.operator.newStoredLister(ctx)
	var warning sync.Once
	return func(channel *channelEdit) {
		if err := channel.createRetainedList(listStored); err != nil {
			warning.Do(func() {
				p.operator.progress.warnf("the origins delete no release of channel %q: %v", p.operator.channel, err)
			})
			return
		}
		channel.RetainedCount = p.selectRetainedCount(channel.Channel)
	}
}

// selectRetainedCount returns the highest --retain-releases of the origins. One that is unknown or absent stands for the number of channel.
func (p *publisher) selectRetainedCount(channel record.Channel) (count int) {
	if snapshot, err := cmp.Or(p.parent, p).getSnapshot(); err == nil {
		for _, origin := range listOrigins(snapshot) {
			count = max(count, cmp.Or(origin.Report.RetainedCount, channel.GetRetainedCount()))
		}
	}
	return cmp.Or(count, channel.GetRetainedCount())
}

func listOrigins(snapshot *fleetstatus.Snapshot) (origins []*fleetstatus.NodeStatus) {
	for index := range snapshot.Nodes {
		if node := &snapshot.Nodes[index]; node.IsOrigin && !node.IsDuplicate {
			origins = append(origins, node)
		}
	}
	return origins
}

// storedLister returns the releases that the origins store, in every channel.
type storedLister func(state record.State) ([]replica.Holding, error)

// createRetainedList sets Retained if record.Channel.LacksRetainedList holds. It omits nothing that a node keeps until then.
func (c *channelEdit) createRetainedList(listStored storedLister) error {
	if !c.LacksRetainedList() {
		return nil
	}
	holdings, err := listStored(*c.next)
	if err != nil {
		return err
	}
	releases := c.ListRetained()
	for _, holding := range holdings {
		release := holding.JoinVariants()
		// A node cannot sign, so only the name's signed binding vouches for its answer.
		isValid := holding.Channel == c.next.ActionChannel && holding.IsBoundIn(*c.next) && release.Position.Compare(c.next.Position) < 0
		if isValid && !c.IsRetained(release) {
			releases = append(releases, *release)
		}
	}
	c.Retained, c.RetainedCount = record.SortRetained(releases), c.GetRetainedCount()
	return nil
}

// newStoredLister returns a storedLister that asks the origins at its first call.
func (o *Operator) newStoredLister(ctx context.Context) storedLister {
	var once sync.Once
	var holdings []replica.Holding
	var err error
	return func(state record.State) ([]replica.Holding, error) {
		once.Do(func() { holdings, err = o.listStoredReleases(ctx, state) })
		return holdings, err
	}
}

// listStoredReleases fails if an origin does not answer, unless it reports only releases that state describes.
func (o *Operator) listStoredReleases(ctx context.Context, state record.State) (holdings []replica.Holding, _ error) {
	snapshot, err := o.fetchOptionalSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("no tracker has listed the origins: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	origins := listOrigins(snapshot)
	answers, problems := make([][]replica.Holding, len(origins)), make([]error, len(origins))
	isUnknown := func(digest manifest.Digest) bool { return findManifest(state, digest) == nil }
	var calls sync.WaitGroup
	for index, origin := range origins {
		calls.Go(func() {
			answer, err := replica.FetchHoldings(ctx, o.dialer, origin.Address, "")
			answers[index] = slices.DeleteFunc(answer, func(holding replica.Holding) bool { return !holding.IsComplete })
			isReported := origin.IsReachable && origin.Report.IsReady && !slices.ContainsFunc(origin.Report.HeldDigests, isUnknown)
			if err != nil && !isReported {
				problems[index] = fmt.Errorf("origin %q has not listed the releases that it kept before the upgrade; start it, or run remove-node: %w", origin.Name, err)
			}
		})
	}
	calls.Wait()
	return slices.Concat(answers...), errors.Join(problems...)
}
