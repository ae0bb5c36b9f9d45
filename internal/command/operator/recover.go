package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// resumptionTimeout is how long RecoverGroup lets the group resume by itself.
const resumptionTimeout = 5 * time.Second

// errNoRecord refuses a command that may only continue a history.
var errNoRecord = fmt.Errorf("%w: the trackers have no record to continue from; first start the fleet's servers and origins "+
	"with these trackers in their --tracker flags, or, in a new fleet, run any other command that changes it", ErrUnchanged)

// RecoveryOptions are the operator's decisions in a recovery.
type RecoveryOptions struct {
	// HistoryID is the History.ID of the history that continues, or empty.
	HistoryID string
	// Releases are of the form [CHANNEL=]NAME. Each becomes active on every server of its channel.
	// Without HistoryID, they also select the history in which they are active.
	Releases []string
	// MergesStrays adds the histories of connected nodes of other fleets to the choice.
	MergesStrays bool
	// LoadAuthority is called only if the recovery needs the authority's approval.
	LoadAuthority func() (*credentials.Authority, error)
	// Rotation, if not nil, makes the recovery rotate the key. The Operator must then come from NewAuthorityOperator.
	Rotation *KeyRotation

	// newest is the trackers' newest committed record, whose members may differ from those of a pending parent. It may be nil.
	newest *record.Record
	// voters are those of the new epoch.
	voters record.Voters
	// records are those of all histories, if there are several.
	records []*record.Record
	// evidence is empty unless a plan may have rolled back, or there are Releases.
	evidence planEvidence
	// hasEmptiedMember is set if a member that stays in the group has an empty or restored disk.
	hasEmptiedMember bool
}

// Recovery is the result of RecoverGroup.
type Recovery struct {
	// Committed has the action record.ActionRecoverGroup, unless the group needed no recovery.
	Committed *record.Record
	// Selected is the head of the history that it continues.
	Selected *record.Record
	// Histories is empty unless there were several.
	Histories []History
	// AbsentServerCount servers were unreachable, and may hold another.
	AbsentServerCount int
}

// RecoverGroup makes the listed trackers that answer the group of a new epoch, which continues one of the
// histories that they and their nodes hold, and discards the others. It leaves a working group with one history as it is.
func (o *Operator) RecoverGroup(ctx context.Context, options RecoveryOptions) (*Recovery, error) {
	for {
		if recovery, err := o.tryRecovery(ctx, options); !errors.Is(err, errConflict) {
			return recovery, err
		}
	}
}

func (o *Operator) tryRecovery(ctx context.Context, options RecoveryOptions) (*Recovery, error) {
	_, headError := o.readHead(ctx, time.Now().Add(resumptionTimeout), trackerclient.HeadOptions{IsConfirmed: true, NeedsGroup: true})
	found, err := discoverTrackers(ctx, o.trackers)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	if found.newest == nil {
		return nil, cmp.Or(found.adoptAbandonedHistory(ctx, options.HistoryID), errConflict)
	}
	heads, err := found.listHeads(ctx, options.MergesStrays)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	recovery := &Recovery{Selected: heads[0]}
	if headError == nil && len(heads) == 1 && !found.hasBetterAddress() && options.Rotation == nil {
		evidence := found.readPlanEvidence(ctx, heads, false)
		recovery.Committed, err = o.issueRecord(ctx, func(next *record.State) error {
			return errors.Join(keepState(next), checkSelectionInEffect(evidence.applyRollbacks(heads)[0], options))
		})
		if err == nil {
			recovery.Committed = evidence.applyRollbacks([]*record.Record{recovery.Committed})[0]
		}
		return recovery, err
	}
	recovery.AbsentServerCount = math.MaxInt
	for _, tracker := range found.answered {
		recovery.AbsentServerCount = min(recovery.AbsentServerCount, tracker.Head.ServerCount-tracker.Head.ReachableServerCount)
	}
	heads = found.addPending(heads)
	options.evidence = found.readPlanEvidence(ctx, heads, len(options.Releases) > 0)
	heads = options.evidence.applyRollbacks(heads)
	if len(heads) > 1 {
		options.records = o.trackers.ListRecordsOfAllHistories(ctx, found.answered)
	}
	if recovery.Selected, recovery.Histories, err = resolveSelection(heads, options.evidence, options); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	prepared, err := o.prepareRecovery(ctx, found, recovery.Selected, heads, options)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	recovery.Committed, err = o.commitRecord(ctx, prepared, time.Now().Add(commandTimeout))
	if options.Rotation != nil {
		err = options.Rotation.storeKey(recovery.Committed, err)
	}
	return recovery, err
}

// resolveSelection returns the fields of a Recovery that depend on the operator's choice among heads.
func resolveSelection(heads []*record.Record, evidence planEvidence, options RecoveryOptions) (*record.Record, []History, error) {
	if len(heads) == 1 {
		return heads[0], nil, checkSelectionInEffect(heads[0], options)
	}
	selected, err := selectHistory(heads, options)
	if err = cmp.Or(err, evidence.checkReleaseChoices(heads, selected, options.Releases)); err != nil {
		return nil, nil, err
	}
	histories := describeHistories(heads, selected, options.records)
	for index, head := range heads {
		histories[index].PossibleRollbacks = evidence.listPossibleRollbacks(head)
	}
	if selected == nil {
		return nil, nil, &SelectionError{Histories: histories}
	}
	return selected, histories, nil
}

// replaceState gives next, the state of a child of another head, the desired state of selected.
func (o *Operator) replaceState(ctx context.Context, next *record.State, selected *record.Record) error {
	state := selected.State.Clone()
	state.Position, state.ParentDigest, state.FleetName = next.Position, next.ParentDigest, state.GetFleetName()
	*next = state
	return o.upgradeState(ctx, selected, next)
}

func (o *Operator) prepareRecovery(ctx context.Context, found *trackerDiscovery, selected *record.Record, heads []*record.Record, options RecoveryOptions,
) (*submission, error) {
	if unlisted := found.listUnlistedMembers(); len(unlisted) > 0 {
		return nil, fmt.Errorf("the group's member %s is running; list it in --tracker too, or stop it", strings.Join(unlisted, ", "))
	}
	addresses := found.selectAddresses(slices.DeleteFunc(slices.Clone(found.answered), func(tracker *trackerclient.DiscoveredTracker) bool { return tracker.HasDiskError })...)
	if len(addresses) == 0 {
		return nil, fmt.Errorf("every tracker that answers has a disk error: %s", found.answered[0].Head.GroupProblem)
	}
	if err := found.checkConnections(ctx, addresses, addresses); err != nil {
		return nil, fmt.Errorf("%w; list only trackers that reach each other", err)
	}
	options.newest, options.voters = found.newest, slices.MaxFunc(found.answered, func(a, b *trackerclient.DiscoveredTracker) int {
		return cmp.Or(a.Head.ReachableServerCount-b.Head.ReachableServerCount, len(a.Head.Voters.WitnessNames)-len(b.Head.Voters.WitnessNames))
	}).Head.Voters
	options.hasEmptiedMember = slices.ContainsFunc(found.answered, func(tracker *trackerclient.DiscoveredTracker) bool {
		return tracker.IsEmptiedMember && !tracker.HasDiskError
	})
	return o.signRecovery(ctx, addresses, selected, heads, options)
}

// signRecovery signs the record that gives the group of addresses the state of selected, which is one of heads.
func (o *Operator) signRecovery(ctx context.Context, addresses []string, selected *record.Record, heads []*record.Record, options RecoveryOptions,
) (_ *submission, err error) {
	parent := heads[0]
	startEpoch := func(next *record.State) error {
		if selected != parent {
			if err := o.replaceState(ctx, next, selected); err != nil {
				return err
			}
		}
		next.Position.Epoch, next.Position.Sequence = heads[0].State.Position.Epoch+1, 1
		next.Action, next.Trackers, next.RecoveryApproval, next.IsRecoveryAccepted = record.ActionRecoverGroup, newTrackerGroup(addresses), nil, false
		next.Voters, next.PreviousVoters, next.VotersPosition = options.voters, record.Voters{}, record.Position{}
		omitsMajority := parent.NeedsRecoveryApproval(*next) || parent.State.ParentDigest == options.newest.GetDigest() && options.newest.NeedsRecoveryApproval(*next)
		if omitsMajority || options.hasEmptiedMember && next.Position.Generation == parent.State.Position.Generation {
			authority, err := options.LoadAuthority()
			if err != nil && omitsMajority {
				return fmt.Errorf("a recovery without a majority of the members %q needs --authority-key, since they may have replaced the signing key: %w",
					parent.State.Trackers.Addresses, err)
			} else if err != nil {
				return fmt.Errorf("a recovery with a member that has lost its disk needs --authority-key, since it may have lost a replacement of the signing key: %w", err)
			}
			next.ApproveRecovery(authority)
		}
		if len(heads) == 1 {
			next.SelectedHistoryID = 0
			return nil
		}
		keepRestrictions(next, selected, heads, options.records)
		return discardHistories(next, selected, heads, options)
	}
	if options.Rotation != nil {
		return o.prepareRotation(ctx, options.Rotation, parent, nil, startEpoch)
	}
	if parent, err = selectRecoveryParent(heads, o.credentials.GetIdentity()); err != nil {
		return nil, err
	}
	child, err := o.signChange(ctx, parent, startEpoch)
	return &submission{parent: parent, child: child, submit: o.trackers.SubmitRecord}, err
}

// selectRecoveryParent returns the one of heads whose child signer can sign. The rotations of two
// histories have no order, so signer must be valid in each history that has one, or else be replaced.
func selectRecoveryParent(heads []*record.Record, signer credentials.Identity) (*record.Record, error) {
	parent := heads[max(0, slices.IndexFunc(heads, func(head *record.Record) bool {
		return head.Signer.Generation == heads[0].Signer.Generation && head.Signer.KeyID != ""
	}))]
	for _, head := range heads {
		if (head == parent || head.Signer.KeyID != "") && head.CheckChildSigner(signer) != nil {
			return nil, fmt.Errorf("%w: the signing key is not from the last key rotation before %s; add --rotate-key", credentials.ErrRevoked, head.Describe())
		}
	}
	return parent, nil
}

// adoptAbandonedHistory gives trackers without a record that of a fleet whose nodes reach them, and which has lost its own trackers.
// historyID, which may be empty, selects among several fleets.
func (d *trackerDiscovery) adoptAbandonedHistory(ctx context.Context, historyID string) error {
	heads := d.listAbandonedStrays(ctx)
	if len(heads) == 0 {
		return errNoRecord
	}
	index := slices.IndexFunc(heads, func(head *record.Record) bool { return head.GetHistoryID().String() == historyID })
	if index < 0 && (historyID != "" || slices.ContainsFunc(heads, func(head *record.Record) bool { return !head.HasFleetOf(heads[0]) })) {
		return fmt.Errorf("%w: %w", ErrUnchanged, &SelectionError{Histories: describeHistories(heads, nil, nil)})
	}
	// A tracker adopts only what its own nodes hold, and one tracker suffices for the recovery.
	var failures []error
	for _, tracker := range d.answered {
		failures = append(failures, d.client.AdoptRecord(ctx, tracker, heads[max(index, 0)]))
	}
	if slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnchanged, errors.Join(failures...))
}

// listHeads returns the last committed record of each history of the fleet, in descending order.
func (d *trackerDiscovery) listHeads(ctx context.Context, includesStrays bool) ([]*record.Record, error) {
	var records []*record.Record
	for _, tracker := range d.answered {
		newest := tracker.Head.Newest
		if records = append(append(records, newest), tracker.Head.Forks...); includesStrays {
			records = append(records, tracker.Head.Strays...)
		} else if err := trackerclient.CheckSameFleet(newest, d.newest); err != nil {
			return nil, fmt.Errorf("%w, or use --merge-strays", err)
		}
	}
	heads := record.ListHeads(records...)
	if includesStrays {
		return heads, d.checkStraysKnown(heads)
	}
	for _, head := range heads {
		if trackerclient.CheckSameFleet(head, d.newest) != nil && d.client.HasUnlistedMember(ctx, d.answered, head) {
			return nil, fmt.Errorf("most servers follow the trackers %q, which are running; correct the servers' --tracker flags, or use --merge-strays", head.State.Trackers.Addresses)
		}
	}
	return heads, nil
}

// addPending replaces each of heads with its pending children, which an absent member may have committed.
// It omits a key rotation, after which no stored key may be valid.
func (d *trackerDiscovery) addPending(heads []*record.Record) []*record.Record {
	records := slices.Clone(heads)
	for _, tracker := range d.answered {
		pending := tracker.Pending.GetState()
		if pending.Action != record.ActionRotateKey && slices.ContainsFunc(heads, func(head *record.Record) bool { return head.Digest == pending.ParentDigest }) {
			records = append(records, tracker.Pending)
		}
	}
	return record.ListHeads(records...)
}

// hasBetterAddress reports whether a member that is known by a loopback address has another.
func (d *trackerDiscovery) hasBetterAddress() bool {
	members := d.newest.State.Trackers.Addresses
	return slices.ContainsFunc(d.answered, func(tracker *trackerclient.DiscoveredTracker) bool {
		return slices.ContainsFunc(members, tracker.HasAddress) && !slices.Contains(members, d.selectAddresses(tracker)[0])
	})
}
