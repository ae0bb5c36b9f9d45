package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
)

// observationTimeout bounds observeReplacement, which must leave most of commandTimeout to the commit.
const observationTimeout = 4 * time.Second

// observeReplacement returns how the rollout of the active release of previous ends, now that successor replaces it.
// The record keeps that, because no server reports it afterwards. Without an answer, the outcome is left to the trackers' reports.
func (o *Operator) observeReplacement(ctx context.Context, previous record.State, successor *record.Release) record.PastRollout {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	var reports []rolloutreport.Report
	var listing errgroup.Group
	listing.Go(func() (err error) {
		reports, err = o.trackers.ListReports(ctx, o.channel, "")
		return err
	})
	active := previous.GetChannel(o.channel).Active
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if errors.Join(err, listing.Wait()) != nil {
		return record.PastRollout{Release: *active}
	}
	snapshot.State = previous
	return snapshot.DescribeRollout(o.channel, active).DescribeReplacement(rolloutreport.NewOutcomeFinder(reports)(active), successor)
}

// addPastRollout puts past first in PastRollouts. At the limit it drops the oldest, unless that is the only good one.
func (c *channelEdit) addPastRollout(past record.PastRollout) {
	c.PastRollouts = slices.Insert(c.PastRollouts, 0, past)
	if last := len(c.PastRollouts) - 1; last == record.MaxPastRolloutCount {
		if slices.IndexFunc(c.PastRollouts, func(other record.PastRollout) bool { return other.IsGood }) == last {
			last--
		}
		if rollback := c.ReplacedRollback; rollback != nil && rollback.Position.Compare(c.PastRollouts[last].Release.Position) < 0 {
			c.ReplacedRollback = nil // No server could tell any more whether the dropped rollout has undone it.
		}
		c.PastRollouts = slices.Delete(c.PastRollouts, last, last+1)
	}
}
