package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// firstAnswerTimeout is how long a watch waits for a tracker that has neither
// answered nor failed. The others may know only part of the fleet.
const firstAnswerTimeout = time.Second

// GetSnapshot returns the merged snapshots of the trackers. No node of it is confirmed.
func (c *Client) GetSnapshot(ctx context.Context) (*fleetstatus.Snapshot, error) {
	return c.GetSufficientSnapshot(ctx, func(*fleetstatus.Snapshot) bool { return true })
}

// GetSufficientSnapshot is GetSnapshot, but waits longer for the other trackers until one tracker's snapshot satisfies isSufficient.
func (c *Client) GetSufficientSnapshot(ctx context.Context, isSufficient func(*fleetstatus.Snapshot) bool) (*fleetstatus.Snapshot, error) {
	revokedCount := c.dialer.GetCredentials().CountRevokedSerials()
	selectGracePeriod := func(snapshot fleetstatus.AgedSnapshot) time.Duration {
		if group := snapshot.State.Trackers; !isSufficient(snapshot.Snapshot) || group.ID != 0 && c.listsOutsider(group) && !c.areOutsidersChecked.Load() {
			return outsiderTimeout
		}
		return c.selectSnapshotGracePeriod(snapshot)
	}
	var isSilentByAddress sync.Map
	snapshots, err := callTrackersWithGrace(ctx, c.addresses, selectGracePeriod, func(ctx context.Context, address string) (fleetstatus.AgedSnapshot, error) {
		snapshot, err := c.readSnapshot(ctx, address)
		isSilentByAddress.LoadOrStore(address, err != nil && ctx.Err() != nil)
		if err == nil {
			isSilentByAddress.Store(address, false)
		}
		return fleetstatus.AgedSnapshot{Snapshot: snapshot}, err
	})
	c.hasAwaitedOutsiders.Store(true)
	for index, snapshot := range snapshots {
		for _, other := range snapshots[:index] {
			err = cmp.Or(err, checkSnapshotsOfSameFleet(other.Snapshot, snapshot.Snapshot))
		}
	}
	if err != nil {
		return nil, err
	}
	if c.dialer.GetCredentials().CountRevokedSerials() > revokedCount { // A revoked tracker may be among those that answered.
		return c.GetSufficientSnapshot(ctx, isSufficient)
	}
	merged, err := c.history.mergeSnapshots(snapshots, fleetstatus.AgedSnapshot{})
	if err != nil || len(merged.State.Trackers.Addresses) == 0 {
		return merged, err
	}
	silentAddresses := slices.DeleteFunc(slices.Clone(c.addresses), func(address string) bool {
		isSilent, _ := isSilentByAddress.Load(address)
		return isSilent != true
	})
	if err := c.checkSilentOutsiders(ctx, merged.State.Trackers, silentAddresses); err != nil {
		return nil, err
	}
	return merged, nil
}

// selectSnapshotGracePeriod is longer after a stale snapshot, if a tracker that can commit has answered an earlier call.
func (c *Client) selectSnapshotGracePeriod(snapshot fleetstatus.AgedSnapshot) time.Duration {
	return c.selectReadGracePeriod(snapshot.State, snapshot.Group.Problem)
}

// selectReadGracePeriod is selectSnapshotGracePeriod for any answer of a tracker with state and groupProblem.
func (c *Client) selectReadGracePeriod(state record.State, groupProblem string) time.Duration {
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	if head := c.history.selected; head != nil && (groupProblem != "" || state.Position.Compare(head.State.Position) < 0) {
		return outsiderTimeout
	}
	return c.selectGracePeriod(state)
}

func (c *Client) readSnapshot(ctx context.Context, address string) (first *fleetstatus.Snapshot, err error) {
	err = c.readStatusStream(ctx, address, trackerpb.PathStatus, func(snapshot *fleetstatus.Snapshot) bool {
		first = snapshot
		c.isStaleByAddress.Store(address, snapshot.Group.Problem != "" && len(snapshot.State.Trackers.Addresses) > 0)
		return false
	})
	return first, err
}

// GetStatus returns the status document of every server, relative to the default channel.
func (c *Client) GetStatus(ctx context.Context) (*fleetstatus.Fleet, error) {
	snapshot, err := c.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.DescribeFleet("", time.Now()), nil
}

// WatchOptions select the behavior of WatchSnapshots.
type WatchOptions struct {
	// OnOutage, if set, is called in place of failing each time that no tracker has answered for RetryTimeout.
	OnOutage func(error)
}

// WatchSnapshots passes a merged snapshot to handle every one to two seconds, and in a
// small fleet soon after a node changes its state, until handle returns true or an error.
// Every node is asked to confirm its report. The watch also follows the members
// of the tracker group that the client was not given, survives tracker
// restarts, and fails if no tracker answers for RetryTimeout.
func (c *Client) WatchSnapshots(ctx context.Context, options WatchOptions, handle func(*fleetstatus.Snapshot) (isDone bool, err error)) error {
	revokedCount, isStarted := c.dialer.GetCredentials().CountRevokedSerials(), false
	err := c.watchTrackers(ctx, options, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		// If the first snapshots brought revocations, one of them may be a revoked tracker's.
		if isStarted = isStarted || c.dialer.GetCredentials().CountRevokedSerials() == revokedCount; !isStarted {
			return true, nil
		}
		return handle(snapshot)
	}, func(ctx context.Context, address string, yield func(*fleetstatus.Snapshot) bool) error {
		return c.readStatusStream(ctx, address, trackerpb.PathStatus+"?"+trackerpb.ConfirmParameter, yield)
	})
	if err == nil && !isStarted {
		return c.WatchSnapshots(ctx, options, handle)
	}
	return err
}

// streamReader passes the snapshots of the tracker at address to yield until either fails.
type streamReader func(ctx context.Context, address string, yield func(*fleetstatus.Snapshot) bool) error

// trackerView is the last event on the status stream of one tracker: a snapshot or a failure.
type trackerView struct {
	address  string
	snapshot *fleetstatus.Snapshot
	err      error
	at       time.Time // of the event, or of the start of the stream if there was none
}

// watch is the state of one call of watchTrackers.
type watch struct {
	history  *historySelection
	views    []trackerView
	merged   *fleetstatus.Snapshot
	mergedAt time.Time
}

func (c *Client) watchTrackers(ctx context.Context, options WatchOptions, handle func(*fleetstatus.Snapshot) (bool, error), read streamReader) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := watch{history: &c.history}
	events := make(chan trackerView)
	addTrackers := func(addresses []string) {
		for _, address := range addresses {
			if state.findView(address) == nil {
				state.views = append(state.views, trackerView{address: address, at: time.Now()})
				streams.Go(func() { followTracker(ctx, address, read, events) })
			}
		}
	}
	addTrackers(c.addresses)

	outage := time.NewTimer(RetryTimeout)
	defer outage.Stop()
	var answerTimeout <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-outage.C:
			if options.OnOutage == nil {
				return state.describeOutage()
			}
			options.OnOutage(state.describeOutage())
			outage.Reset(RetryTimeout)
			continue
		case <-answerTimeout:
		case event := <-events:
			if err := state.updateView(event); err != nil {
				return err
			}
			if event.snapshot != nil && c.history.checkTracker(event.address) == nil || transport.HasStatus(event.err, http.StatusServiceUnavailable) {
				outage.Reset(RetryTimeout)
			}
			if event.snapshot != nil {
				addTrackers(event.snapshot.State.Trackers.Addresses)
			} else if answerTimeout == nil {
				continue
			}
		}
		answerTimeout = nil
		if delay := state.computeAnswerDelay(time.Now()); delay > 0 {
			answerTimeout = time.After(delay)
		} else if snapshot := state.mergeViews(time.Now()); snapshot != nil {
			if isDone, err := handle(snapshot); isDone || err != nil {
				return err
			}
		}
	}
}

func (w *watch) findView(address string) *trackerView {
	if index := slices.IndexFunc(w.views, func(view trackerView) bool { return view.address == address }); index >= 0 {
		return &w.views[index]
	}
	return nil
}

// updateView stores event, and returns an error if the watch cannot continue.
func (w *watch) updateView(event trackerView) error {
	*w.findView(event.address) = event
	for _, view := range w.views {
		if err := checkSnapshotsOfSameFleet(view.snapshot, event.snapshot); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(w.views, func(view trackerView) bool { return !isPermanent(view.err) }) {
		return fmt.Errorf("tracker %s: %w", event.address, event.err)
	}
	return nil
}

// computeAnswerDelay returns how much longer to wait for the first event of every tracker.
func (w *watch) computeAnswerDelay(now time.Time) (delay time.Duration) {
	for _, view := range w.views {
		if view.snapshot == nil && view.err == nil {
			delay = max(delay, firstAnswerTimeout-now.Sub(view.at))
		}
	}
	return delay
}

// mergeViews returns nil if no tracker of the selected history has a working stream.
func (w *watch) mergeViews(now time.Time) *fleetstatus.Snapshot {
	var current []fleetstatus.AgedSnapshot
	for _, view := range w.views {
		if view.snapshot != nil {
			current = append(current, fleetstatus.AgedSnapshot{Snapshot: view.snapshot, Age: now.Sub(view.at)})
		}
	}
	merged, _ := w.history.mergeSnapshots(current, fleetstatus.AgedSnapshot{Snapshot: w.merged, Age: now.Sub(w.mergedAt)}) // describeOutage reports a fork
	if merged != nil {
		w.merged, w.mergedAt = merged, now
	}
	return merged
}

func (w *watch) describeOutage() error {
	failures := make([]error, len(w.views))
	for index, view := range w.views {
		failures[index] = fmt.Errorf("tracker %s is %w after %s: %w", view.address, ErrUnreachable, RetryTimeout, cmp.Or(view.err, w.history.checkTracker(view.address), errNoSnapshot))
	}
	return errors.Join(failures...)
}

// followTracker sends the snapshots and failures of one tracker until ctx is cancelled.
func followTracker(ctx context.Context, address string, read streamReader, events chan<- trackerView) {
	sendEvent := func(snapshot *fleetstatus.Snapshot, err error) bool {
		select {
		case events <- trackerView{address: address, snapshot: snapshot, err: err, at: time.Now()}:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for {
		err := read(ctx, address, func(snapshot *fleetstatus.Snapshot) bool { return sendEvent(snapshot, nil) })
		if ctx.Err() != nil || !sendEvent(nil, err) || !wakeup.Sleep(ctx, retryDelay) {
			return
		}
	}
}
