package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	// holderTimeout is how long a rollback waits for the report of a node that has just stored the release.
	holderTimeout      = time.Second
	holderPollInterval = 250 * time.Millisecond
)

// RollBack makes the earlier release called name active again, and supersedes every
// running publication. It needs no origin, but some node that holds the release.
func (o *Operator) RollBack(ctx context.Context, name string, skipsRehash bool) (*Rollout, error) {
	// The first snapshot is read while the trackers are asked for the newest record.
	var prefetch sync.WaitGroup
	defer prefetch.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	getSnapshot := sync.OnceValues(func() (*fleetstatus.Snapshot, error) { return o.trackers.GetFirstSnapshot(ctx) })
	prefetch.Go(func() { _, _ = getSnapshot() })

	var heldRelease *record.Release
	isLapsed := o.newLapseCheck(ctx)
	committed, err := o.changeChannel(ctx, func(channel *channelEdit) error {
		release, err := o.findReleaseIn(ctx, channel.Channel, name)
		if err != nil {
			return err
		}
		if !isSameRelease(release, channel.Active) && !isSameRelease(release, channel.Staged) && !isSameRelease(release, heldRelease) {
			if err := o.checkHeld(ctx, getSnapshot, release); err != nil {
				return err
			}
			heldRelease = release
		}
		channel.isLapsed = isLapsed
		return channel.rollBackTo(*release, skipsRehash)
	})
	if err != nil {
		return nil, err
	}
	return newRollout(committed.State, o.channel, name, nil), nil
}

// checkHeld returns an error unless the last report of an origin or of a server of the channel,
// reachable or not, has release. Other servers would not serve it.
func (o *Operator) checkHeld(ctx context.Context, getFirstSnapshot func() (*fleetstatus.Snapshot, error), release *record.Release) error {
	isServing := func(node *fleetstatus.NodeStatus) bool { return node.IsOrigin || node.IsSubscribed(o.channel) }
	snapshot, err := getFirstSnapshot()
	for deadline := time.Now().Add(holderTimeout); err == nil && !slices.ContainsFunc(snapshot.ListHolders(release.ManifestDigest), isServing); {
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, holderPollInterval) {
			return fmt.Errorf("cannot roll back to release %q: no node is known to hold it among the origins and the servers of channel %q; "+
				"`rackswarm releases` lists those that are held, and publish --stage distributes this one again", release.Name, o.channel)
		}
		snapshot, err = o.trackers.GetSnapshot(ctx)
	}
	return err
}

// findRelease returns the committed release called name.
func (o *Operator) findRelease(ctx context.Context, name string) (*record.Release, error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	return o.findReleaseIn(ctx, head.Newest.GetState().GetChannel(o.channel), name)
}

// findReleaseIn searches channel, then the trackers' history, and then the origins, which may retain a release for longer.
func (o *Operator) findReleaseIn(ctx context.Context, channel record.Channel, name string) (*record.Release, error) {
	if release := findRecent(channel, name); release != nil {
		return new(*release), nil
	}
	if len(channel.Recent) == 0 {
		return nil, fmt.Errorf("unknown release %q: no release has been published in channel %q", name, o.channel)
	}
	history, err := o.trackers.ListRecords(ctx)
	if err != nil {
		return nil, err
	}
	for _, stored := range slices.Backward(history) {
		if release := findRecent(stored.State.GetChannel(o.channel), name); release != nil {
			return release, nil
		}
	}
	if release := o.findRetainedRelease(ctx, name); release != nil {
		return release, nil
	}
	var names []string
	for _, release := range channel.Recent {
		names = append(names, fmt.Sprintf("%q", release.Name))
	}
	return nil, fmt.Errorf("unknown release %q: the recent releases are %s", name, strings.Join(names, ", "))
}

// findRetainedRelease returns the release called name from the first origin that retains it, or nil. An origin
// cannot sign, so its answer counts only if the signed name binding has the release's manifest digest.
func (o *Operator) findRetainedRelease(ctx context.Context, name string) *record.Release {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil
	}
	binding, isBound := head.Newest.GetState().Names.FindBinding(o.channel, name)
	if !isBound {
		return nil
	}
	for _, origin := range head.Origins {
		client, err := o.dialOrigin(ctx, origin.Address)
		if err != nil {
			continue
		}
		release, _ := client.FindRelease(ctx, o.channel, name) // Another origin may answer.
		client.Close()
		if isNamed(release, name) && binding.HasDigest(release.ManifestDigest) {
			return release
		}
	}
	return nil
}
