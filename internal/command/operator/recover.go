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
	// Releases, of the form [CHANNEL=]NAME, select the history in which they are active.
	Releases []string
	// Backup, which may be nil, is the record of a backup. It selects the history that includes it.
	Backup *record.Record
	// EncodedBackup, unless it is nil, is the content of a backup file. It sets Backup, and supplies the group's other state.
	EncodedBackup []byte
	// LoadAuthority is called only if the recovery needs the authority's approval.
	LoadAuthority func() (*credentials.Authority, error)
	// Rotation, if not nil, makes the recovery rotate the key. The Operator must then come from NewAuthorityOperator.
	Rotation *KeyRotation

	// newest is the trackers' newest committed record, whose members may differ from those of a pending parent. It may be nil.
	newest *record.Record
	// hasEmptiedMember is set if a member that stays in the group has an empty or restored disk.
	hasEmptiedMember bool
}

// Recovery is the result of RecoverGroup.
type Recovery struct {
	// IsRecovered is false if the group needed no recovery.
	IsRecovered bool
	// Committed is the newest record.
	Committed *record.Record
	// Selected is the head of the history that it continues.
	Selected *record.Record
	// Histories is empty unless there were several.
	Histories []History
	// KeptDiscardedReleases has, by channel, a discarded release that its servers keep until a later one is selected.
	KeptDiscardedReleases map[string]string
	// AbsentServerCount servers were unreachable, and may hold another.
	AbsentServerCount int
}

// RecoverGroup makes the listed trackers that answer the group of a new epoch, which continues one of the
// histories that they and their nodes hold, and discards the others. It leaves a working group with one history as it is.
func (o *Operator) RecoverGroup(ctx context.Context, options RecoveryOptions) (*Recovery, error) {
	submit := o.trackers.SubmitRecord
	if options.EncodedBackup != nil {
		backup, err := o.trackers.DecodeBackup(options.EncodedBackup)
		if err != nil {
			return nil, fmt.Errorf("%w: --backup: %w", ErrUnchanged, err)
		}
		options.Backup = backup.Newest
		submit = func(ctx context.Context, parent, child *record.Record, timeout time.Duration) (*trackerclient.Receipt, error) {
			return o.trackers.SubmitRecovery(ctx, parent, child, backup, timeout)
		}
	}
	for {
		if recovery, err := o.tryRecovery(ctx, options, submit); !errors.Is(err, errConflict) {
			return recovery, err
		}
	}
}

func (o *Operator) tryRecovery(ctx context.Context, options RecoveryOptions, submit submitFunc) (*Recovery, error) {
	_, headError := o.readHead(ctx, time.Now().Add(resumptionTimeout), trackerclient.HeadOptions{IsConfirmed: true, NeedsGroup: true})
	found, err := discoverTrackers(ctx, o.trackers)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	if found.newest == nil {
		if err := found.adoptAbandonedHistory(ctx, options); options.Backup == nil || !errors.Is(err, errNoRecord) {
			return nil, cmp.Or(err, errConflict)
		}
	}
	heads, err := found.listHeads(ctx, options.Backup)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	recovery := &Recovery{Selected: heads[0]}
	if headError == nil && len(heads) == 1 && heads[0] != options.Backup && !found.hasBetterAddress() && options.Rotation == nil {
		recovery.Committed, err = o.issueRecord(ctx, func(next *record.State) error {
			_, err := selectHistory(heads, nil, options)
			return errors.Join(keepState(next), err)
		})
		return recovery, err
	}
	recovery.IsRecovered, recovery.AbsentServerCount = true, math.MaxInt
	for _, tracker := range found.answered {
		recovery.AbsentServerCount = min(recovery.AbsentServerCount, tracker.Head.ServerCount-tracker.Head.ReachableServerCount)
	}
	heads = found.addPending(heads)
	var records []*record.Record
	if len(heads) > 1 {
		records = o.trackers.ListRecordsOfAllHistories(ctx, found.answered)
	}
	if recovery.Selected, err = selectHistory(heads, records, options); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	if len(heads) > 1 {
		recovery.Histories, recovery.KeptDiscardedReleases = describeHistories(heads, recovery.Selected, records), listLaterReleases(recovery.Selected, heads)
	}
	prepared, err := o.prepareRecovery(ctx, found, recovery.Selected, heads, options)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	prepared.submit = submit
	recovery.Committed, err = o.commitRecord(ctx, prepared, time.Now().Add(commandTimeout))
	if options.Rotation != nil {
		err = options.Rotation.storeKey(recovery.Committed, err)
	}
	return recovery, err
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
	options.newest = found.newest
	options.hasEmptiedMember = found.newest == nil || slices.ContainsFunc(found.answered, func(tracker *trackerclient.DiscoveredTracker) bool {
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
		if next.SelectedHistoryID = 0; len(heads) > 1 {
			discardHistories(next, selected, heads)
		}
		return nil
	}
	if options.Rotation != nil {
		return o.prepareRotation(ctx, options.Rotation, parent, nil, startEpoch)
	}
	if parent, err = selectRecoveryParent(heads, o.credentials.GetIdentity()); err != nil {
		return nil, err
	}
	child, err := o.signChange(ctx, parent, startEpoch)
	return &submission{parent: parent, child: child}, err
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
func (d *trackerDiscovery) adoptAbandonedHistory(ctx context.Context, options RecoveryOptions) error {
	heads := slices.DeleteFunc(d.listAbandonedStrays(ctx), func(head *record.Record) bool { return options.Backup != nil && !head.HasFleetOf(options.Backup) })
	if len(heads) == 0 {
		return errNoRecord
	}
	adopted := heads[0]
	if hasSeveralFleets(heads) {
		var err error
		if adopted, err = selectHistory(heads, nil, options); err != nil {
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
	}
	// A tracker adopts only what its own nodes hold, and one tracker suffices for the recovery.
	var failures []error
	for _, tracker := range d.answered {
		failures = append(failures, d.client.AdoptRecord(ctx, tracker, adopted))
	}
	if slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnchanged, errors.Join(failures...))
}

// listHeads returns the last committed record of each history of the fleet, in descending order. backup may be nil.
// It is a head only if no tracker or node has that record or a later one.
func (d *trackerDiscovery) listHeads(ctx context.Context, backup *record.Record) ([]*record.Record, error) {
	var records []*record.Record
	for _, tracker := range d.answered {
		if err := trackerclient.CheckSameFleet(tracker.Head.Newest, d.newest); err != nil {
			return nil, err
		}
		records = append(append(records, tracker.Head.Newest), tracker.Head.Forks...)
	}
	heads := record.ListHeads(records...)
	for _, head := range heads {
		if trackerclient.CheckSameFleet(head, d.newest) != nil && d.client.HasUnlistedMember(ctx, d.answered, head) {
			return nil, fmt.Errorf("most servers follow the trackers %q, which are running; correct the servers' --tracker flags", head.State.Trackers.Addresses)
		}
	}
	switch {
	case slices.ContainsFunc(heads, func(head *record.Record) bool { return head.Includes(backup) }):
		return heads, nil
	case len(heads) > 0 && !slices.ContainsFunc(heads, backup.CompetesWith):
		return nil, fmt.Errorf("the backup belongs to %s, and the trackers to %s", backup.State.DescribeFleet(), heads[0].State.DescribeFleet())
	}
	return record.ListHeads(append(heads, backup)...), nil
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
