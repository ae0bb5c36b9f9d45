package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

const (
	// staleSnapshotDelay separates the attempts of readCurrentSnapshot.
	staleSnapshotDelay = 200 * time.Millisecond
	// canaryConfirmationTimeout bounds confirmCanaries, and leaves a third of commandTimeout to the commit.
	canaryConfirmationTimeout = commandTimeout * 2 / 3
)

// rolloutCache keeps an observation of a channel's rollouts across the attempts of one command. With a silent
// tracker, a command that observed them again after each conflict would lose every race against other commands.
type rolloutCache struct {
	snapshot *fleetstatus.Snapshot
	// confirmed is the result of confirmCanaries for snapshot, or nil.
	confirmed *fleetstatus.Snapshot

	activePosition, selectedPosition record.Position // the latter is that of the staged release
}

// selectRollouts makes the cache that of the rollouts of channel, and reports whether the caller must renew snapshot.
func (c *rolloutCache) selectRollouts(channel record.Channel) (isStale bool) {
	activePosition, selectedPosition := cmp.Or(channel.Active, &record.Release{}).Position, cmp.Or(channel.Staged, &record.Release{}).SelectedPosition
	isStale = activePosition != c.activePosition || selectedPosition != c.selectedPosition
	c.activePosition, c.selectedPosition = activePosition, selectedPosition
	return isStale
}

// changeRollout is changeChannel for an edit that may replace the active release, or activate the staged one on more servers.
func (o *Operator) changeRollout(ctx context.Context, edit func(*channelEdit) error) (*record.Record, error) {
	var canaries, replacement rolloutCache
	return o.changeChannel(ctx, func(channel *channelEdit) error {
		channel.next.Channels[o.channel] = channel.Channel // with the rollback of a plan
		previous := channel.next.Clone()
		if err := edit(channel); err != nil {
			return err
		}
		if err := o.checkPromotion(ctx, previous, channel.Channel, &canaries); err != nil {
			return err
		}
		if err := o.recordReplacement(ctx, previous, channel, &replacement); err != nil {
			return err
		}
		channel.trimRetained()
		return nil
	})
}

// findWidenedRelease returns the release of previous that next permits on more servers, or nil.
func findWidenedRelease(previous, next record.Channel) *record.Release {
	switch isActivated := next.Active != nil && !next.Active.IsRollback; {
	case isActivated && isNamed(previous.Staged, next.Active.Name), len(next.Canaries) > len(previous.Canaries):
		return previous.Staged
	case isActivated && isNamed(previous.Active, next.Active.Name) && previous.Active.Position != next.Active.Position:
		return previous.Active
	default:
		return nil
	}
}

// checkPromotion applies checkFailures to the release that next activates on more servers than previous.
func (o *Operator) checkPromotion(ctx context.Context, previous record.State, next record.Channel, cache *rolloutCache) (err error) {
	release := findWidenedRelease(previous.GetChannel(o.channel), next)
	if release == nil {
		return nil
	}
	if cache.selectRollouts(previous.GetChannel(o.channel)) || cache.snapshot == nil {
		cache.confirmed = nil
		getSnapshot := func(ctx context.Context) (*fleetstatus.Snapshot, error) {
			return o.trackers.GetSufficientSnapshot(ctx, func(snapshot *fleetstatus.Snapshot) bool { return reachesEveryCanary(snapshot, o.channel) })
		}
		if cache.snapshot, err = readCurrentSnapshot(ctx, getSnapshot, release.SelectedPosition); err != nil {
			return fmt.Errorf("%w: cannot check the canaries of release %q: %w", ErrUnchanged, release.Name, err)
		}
	}
	// The trackers' snapshot may precede the record that this command changes.
	if err := checkFailures(cache.snapshot.WithState(previous), o.channel, release); err != nil {
		return err
	}
	if cache.confirmed == nil {
		if cache.confirmed, err = confirmCanaries(ctx, o.trackers, cache.snapshot.WithState(previous), o.channel); err != nil {
			return fmt.Errorf("%w: cannot check the canaries of release %q: %w", ErrUnchanged, release.Name, err)
		}
	}
	return checkFailures(cache.confirmed.WithState(previous), o.channel, release)
}

// confirmCanaries returns a snapshot in which each uncordoned canary that known reaches has reported since the call, or is
// unreachable. A tracker that was just cut off has yet to notice that, and lacks the failures since then.
func confirmCanaries(ctx context.Context, trackers snapshotWatcher, known *fleetstatus.Snapshot, channelName string) (*fleetstatus.Snapshot, error) {
	channel, isAwaited := known.State.GetChannel(channelName), map[string]bool{}
	for _, server := range known.ListServers(channelName) {
		if server.IsReachable && channel.Staged != nil && channel.SelectRelease(server.Member) == channel.Staged && !known.State.IsCordoned(server.Name) {
			isAwaited[server.Name] = true
		}
	}
	if len(isAwaited) == 0 {
		return known, nil
	}
	watchCtx, cancel := context.WithTimeout(ctx, canaryConfirmationTimeout)
	defer cancel()
	unconfirmedNames := slices.Sorted(maps.Keys(isAwaited))
	err := trackers.WatchSnapshots(watchCtx, trackerclient.WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		known, unconfirmedNames = snapshot, nil
		for _, server := range snapshot.ListServers(channelName) {
			if isAwaited[server.Name] && server.IsReachable && !server.IsConfirmed && !server.IsDuplicate {
				unconfirmedNames = append(unconfirmedNames, server.Name)
			}
		}
		return len(unconfirmedNames) == 0 && snapshot.HasLeader(), nil
	})
	if err != nil && ctx.Err() == nil && watchCtx.Err() != nil {
		return nil, fmt.Errorf("no current tracker has a new report of %s after %s; repeat the command",
			cmp.Or(fleetstatus.EscapeText(fleetstatus.JoinNames(unconfirmedNames, statusNameCount)), "the canaries"), canaryConfirmationTimeout)
	}
	return known, err
}

// checkFailures refuses to activate release on more servers while any failure stands against
// it. The error is ErrActivationFailed, unless a network fault or a running retry explains every one.
func checkFailures(snapshot *fleetstatus.Snapshot, channelName string, release *record.Release) error {
	channel, isCanary := snapshot.State.GetChannel(channelName), map[string]bool{}
	var failedNames, silentNames, retryingNames []string
	if isNamed(channel.Staged, release.Name) { // The controller may have yet to record what these report.
		for _, server := range snapshot.DescribeRollout(channelName, channel.Staged).Servers {
			isCanary[server.Name] = channel.SelectRelease(server.Source.Member) == channel.Staged
			if server.Phase == fleetstatus.PhaseFailed || server.Phase == fleetstatus.PhaseUnhealthy {
				failedNames = append(failedNames, server.Name)
			} else if server.IsUnreachableUnderObservation {
				silentNames = append(silentNames, server.Name)
			}
		}
	}
	silentNames = append(silentNames, snapshot.ListExpiredNames(channelName, release)...)
	for _, failure := range snapshot.ListFailures(channelName, release) {
		switch {
		case !failure.IsRetrying:
			failedNames = append(failedNames, failure.NodeName)
		case isCanary[failure.NodeName] || failure.Phase == rollout.PhaseGranted: // Any other retry begins only once the release is selected again.
			retryingNames = append(retryingNames, failure.NodeName)
		}
	}
	joinNames := func(names []string) string {
		return fleetstatus.EscapeText(fleetstatus.JoinNames(record.MergeNames(names), errorNameCount))
	}
	var cause error
	switch {
	case len(failedNames) > 0:
		cause = fmt.Errorf("%w on %s, by a hook, a health check or a crash; run rollback, publish a newer release, repair them and run retry-hook, or run cordon or clear-halt",
			ErrActivationFailed, joinNames(failedNames))
	case snapshot.LacksHistory(channelName, release):
		cause = errors.New(fleetstatus.ReasonLostHistory)
	case len(silentNames) > 0:
		cause = fmt.Errorf("the canaries %s went silent during or after their activation; repeat the command once a network fault has ended, or run rollback, cordon or clear-halt",
			joinNames(silentNames))
	case len(retryingNames) > 0:
		cause = fmt.Errorf("the retry on %s has not ended; repeat the command then", joinNames(retryingNames))
	default:
		return nil
	}
	return fmt.Errorf("cannot activate release %q on more servers: %w", release.Name, cause)
}

// readCurrentSnapshot repeats getSnapshot until its result covers position, and a tracker that can commit has contributed to it.
func readCurrentSnapshot(ctx context.Context, getSnapshot func(context.Context) (*fleetstatus.Snapshot, error), position record.Position) (*fleetstatus.Snapshot, error) {
	for deadline := time.Now().Add(trackerclient.RetryTimeout); ; {
		snapshot, err := getSnapshot(ctx)
		if err != nil || snapshot.Group.Problem == "" && snapshot.State.Position.Compare(position) >= 0 {
			return snapshot, err
		}
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, staleSnapshotDelay) {
			return nil, cmp.Or(ctx.Err(), errors.New("only trackers with a stale status have answered"))
		}
	}
}

// reachesEveryCanary is false if only another tracker may know the result of a canary.
func reachesEveryCanary(snapshot *fleetstatus.Snapshot, channelName string) bool {
	channel := snapshot.State.GetChannel(channelName)
	return !slices.ContainsFunc(snapshot.ListServers(channelName), func(server *fleetstatus.NodeStatus) bool {
		return !server.IsReachable && channel.SelectRelease(server.Member) == channel.Staged
	})
}
