package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/trackerclient"
)

// resumptionTimeout is how long RecoverGroup lets the group resume by itself.
const resumptionTimeout = 5 * time.Second

// survey is every tracker that the operator's and the nodes' --tracker flags lead to.
type survey struct {
	answered, silent []*trackerclient.SurveyedTracker
	newest           *record.Record // of all that answered
}

func (o *Operator) surveyTrackers(ctx context.Context, trackers *trackerclient.Client) (*survey, error) {
	result := &survey{}
	for _, tracker := range trackers.SurveyTrackers(ctx) {
		if tracker.Err != nil {
			result.silent = append(result.silent, tracker)
		} else {
			result.answered, result.newest = append(result.answered, tracker), record.SelectNewer(result.newest, tracker.Head.Newest)
		}
	}
	if len(result.answered) == 0 {
		return nil, result.explainSilence()
	}
	return result, nil
}

func (s *survey) explainSilence() error {
	var causes []error
	for _, tracker := range s.silent {
		causes = append(causes, tracker.Err)
	}
	return errors.Join(causes...)
}

// selectAddresses returns one address for each of trackers, in ascending order. It
// prefers an address that other hosts can dial, and then one that is a member's already.
func (s *survey) selectAddresses(trackers []*trackerclient.SurveyedTracker) []string {
	members := s.newest.GetState().Trackers.Addresses
	rankAddress := func(address string) (rank int) {
		if trackerpb.IsLoopbackAddress(address) {
			rank += 2
		}
		if !slices.Contains(members, address) {
			rank++
		}
		return rank
	}
	var addresses []string
	for _, tracker := range trackers {
		addresses = append(addresses, slices.MinFunc(tracker.Addresses, func(a, b string) int { return rankAddress(a) - rankAddress(b) }))
	}
	slices.Sort(addresses)
	return addresses
}

func newTrackerGroup(addresses []string) record.TrackerGroup {
	return record.TrackerGroup{ID: 1 + rand.Uint64N(math.MaxUint64), Addresses: addresses}
}

// formGroup returns once the fleet has a tracker group. Its members are all the
// trackers that the survey finds, so that no command can form a second one from the rest.
func (o *Operator) formGroup(ctx context.Context, deadline time.Time) error {
	found, err := o.surveyTrackers(ctx, o.trackers)
	if err != nil || found.newest.GetState().Trackers.ID != 0 {
		return err
	}
	addresses := found.selectAddresses(slices.Concat(found.answered, found.silent))
	// Without a server, only a silent tracker could tell a new fleet from one that has lost the other disks.
	requiredCount := len(addresses)
	if slices.ContainsFunc(found.answered, func(tracker *trackerclient.SurveyedTracker) bool { return tracker.Head.ServerCount > 0 }) {
		requiredCount = len(addresses)/2 + 1
	} else if err := o.checkFleetIsNew(); err != nil {
		return err
	}
	if len(found.answered) < requiredCount {
		return fmt.Errorf("the --tracker flags of this command and of the nodes name %d trackers, of which %d must answer; "+
			"if the others do not exist, run `rackswarm trackers recover`: %w", len(addresses), requiredCount, found.explainSilence())
	}
	parent, child, err := o.signGroup(ctx, found, found.newest, func(next *record.State) error {
		next.Action, next.Trackers = record.ActionFormGroup, newTrackerGroup(addresses)
		return nil
	})
	if err != nil {
		return err
	}
	receipt, err := trackerclient.NewClient(addresses, o.dialer).SubmitRecord(ctx, parent, child, time.Until(deadline))
	if err == nil && receipt.IsCommitted {
		o.progress.printLinef("Formed the tracker group: %s.", strings.Join(addresses, ", "))
	}
	return err
}

// signGroup is signChange for a record that starts a group. If parent predates the
// table of names, it binds those in the history of the trackers.
func (o *Operator) signGroup(ctx context.Context, found *survey, parent *record.Record, change stateChange) (_, child *record.Record, err error) {
	var history []*record.Record
	if parent != nil && parent.State.Trackers.ID == 0 {
		if history, err = trackerclient.NewClient(found.selectAddresses(found.answered), o.dialer).ListRecords(ctx); err != nil {
			return nil, nil, err
		}
	}
	child, err = o.signChange(parent, func(next *record.State) error {
		for _, stored := range slices.Backward(append(history, parent)) {
			for _, release := range stored.GetState().GetChannel(record.DefaultChannel).Recent {
				next.Names = next.Names.Bind(record.DefaultChannel, release)
			}
		}
		return change(next)
	})
	return parent, child, err
}

// Recovery is the result of RecoverGroup.
type Recovery struct {
	// Committed starts the new epoch. It is nil if the group needed no recovery.
	Committed *record.Record
	// Parent is the record from which it continues; it is nil in a new fleet.
	Parent *record.Record
	// WasForked is set if the recovery has discarded another history.
	WasForked bool
	// AbsentServerCount servers were unreachable, and may hold a higher one.
	AbsentServerCount int
}

// RecoverGroup makes the trackers that answer the group of a new epoch, which continues
// from the highest record that they and their nodes hold. It leaves a working group as it is.
func (o *Operator) RecoverGroup(ctx context.Context) (*Recovery, error) {
	for {
		resumptionContext, cancel := context.WithTimeout(ctx, resumptionTimeout)
		head, headError := o.trackers.GetWritableHead(resumptionContext, trackerclient.HeadOptions{IsConfirmed: true})
		cancel()
		found, err := o.surveyTrackers(ctx, o.trackers)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
		if headError == nil && head.HasGroup() && !found.needsRecovery() {
			return &Recovery{Parent: found.newest}, nil
		}
		if recovery, err := o.startEpoch(ctx, found); !errors.Is(err, errConflict) {
			return recovery, err
		}
	}
}

// needsRecovery reports a fault that a group with a majority cannot repair.
func (s *survey) needsRecovery() bool {
	members := s.newest.GetState().Trackers.Addresses
	return slices.ContainsFunc(s.answered, func(tracker *trackerclient.SurveyedTracker) bool {
		isMember := slices.ContainsFunc(tracker.Addresses, func(address string) bool { return slices.Contains(members, address) })
		hasBetterAddress := isMember && !slices.Contains(members, s.selectAddresses([]*trackerclient.SurveyedTracker{tracker})[0])
		return tracker.Competitor != nil || hasBetterAddress
	})
}

// selectParent returns the highest record that may be committed. Of two histories, it
// selects the one that more servers follow, however many records the other has.
func (s *survey) selectParent() *record.Record {
	isForked := slices.ContainsFunc(s.answered, func(tracker *trackerclient.SurveyedTracker) bool { return tracker.Competitor != nil })
	var parent *record.Record
	parentServerCount := 0
	considerRecord := func(candidate *record.Record, serverCount int) {
		if !isForked {
			serverCount = 0
		}
		if candidate != nil && cmp.Or(serverCount-parentServerCount, record.ComparePositions(candidate, parent)) > 0 {
			parent, parentServerCount = candidate, serverCount
		}
	}
	for _, tracker := range s.answered {
		considerRecord(cmp.Or(tracker.Pending, tracker.Head.Newest), tracker.NewestServerCount)
		considerRecord(tracker.Competitor, tracker.CompetitorServerCount)
	}
	return parent
}

func (o *Operator) startEpoch(ctx context.Context, found *survey) (*Recovery, error) {
	recovery, addresses := &Recovery{Parent: found.selectParent(), AbsentServerCount: math.MaxInt}, found.selectAddresses(found.answered)
	for _, tracker := range found.answered {
		recovery.WasForked = recovery.WasForked || tracker.Competitor != nil
		recovery.AbsentServerCount = min(recovery.AbsentServerCount, tracker.Head.ServerCount-tracker.Head.ReachableServerCount)
	}
	parent, child, err := o.signGroup(ctx, found, recovery.Parent, func(next *record.State) error {
		next.Position.Epoch, next.Position.Sequence = next.Position.Epoch+1, 1
		next.Action, next.Trackers = record.ActionRecoverGroup, newTrackerGroup(addresses)
		return nil
	})
	if err != nil {
		return nil, err
	}
	recovery.Committed, err = o.commitRecord(ctx, trackerclient.NewClient(addresses, o.dialer), parent, child, time.Now().Add(commandTimeout))
	if err != nil && !errors.Is(err, errConflict) {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return recovery, err
}
