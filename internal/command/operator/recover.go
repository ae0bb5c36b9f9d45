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
	// Releases are of the form [CHANNEL=]NAME. Each selects the active release of a channel on which histories disagree.
	Releases []string
	// MergesStrays also merges the histories of connected nodes that seem to belong to another fleet.
	MergesStrays bool
	// Rotation, if not nil, makes the recovery rotate the key. The Operator must then come from NewAuthorityOperator.
	Rotation *KeyRotation
}

// Recovery is the result of RecoverGroup.
type Recovery struct {
	// Committed has the action record.ActionRecoverGroup, unless the group needed no recovery.
	Committed *record.Record
	// Parents are the heads of the histories that it continues, in descending order.
	Parents []*record.Record
	// AbsentServerCount servers were unreachable, and may hold another.
	AbsentServerCount int
}

// RecoverGroup makes the listed trackers that answer the group of a new epoch, which merges
// every history of the fleet that they and their nodes hold. It leaves a working group as it is.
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
		return nil, cmp.Or(found.adoptAbandonedHistory(ctx), errConflict)
	}
	heads, err := found.listHeads(ctx, options.MergesStrays)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	recovery := &Recovery{Parents: heads}
	if headError == nil && len(heads) == 1 && !found.hasBetterAddress() && options.Rotation == nil {
		recovery.Committed, err = o.issueRecord(ctx, func(next *record.State) error {
			return errors.Join(keepState(next), checkReleasesActive(*next, options.Releases))
		})
		return recovery, err
	}
	recovery.Parents, recovery.AbsentServerCount = found.addPending(heads), math.MaxInt
	for _, tracker := range found.answered {
		recovery.AbsentServerCount = min(recovery.AbsentServerCount, tracker.Head.ServerCount-tracker.Head.ReachableServerCount)
	}
	prepared, err := o.prepareRecovery(ctx, found, recovery.Parents, options)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	recovery.Committed, err = o.commitRecord(ctx, prepared, time.Now().Add(commandTimeout))
	if options.Rotation != nil {
		err = options.Rotation.storeKey(recovery.Committed, err)
	}
	return recovery, err
}

func (o *Operator) prepareRecovery(ctx context.Context, found *trackerDiscovery, heads []*record.Record, options RecoveryOptions) (*submission, error) {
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
	if len(heads) > 1 {
		heads = deriveEarlierRevisions(heads, o.trackers.ListRecordsOfAllHistories(ctx, found.answered))
	}
	startEpoch := func(next *record.State) error {
		next.Position.Epoch, next.Position.Sequence = heads[0].State.Position.Epoch+1, 1
		next.Action, next.Trackers = record.ActionRecoverGroup, newTrackerGroup(addresses)
		if len(heads) == 1 {
			return checkReleasesActive(*next, options.Releases)
		}
		return mergeHistories(next, heads, options.Releases)
	}
	if options.Rotation != nil {
		return o.prepareRotation(ctx, options.Rotation, heads[0], nil, startEpoch)
	}
	parent, err := selectRecoveryParent(heads, o.credentials.GetIdentity())
	if err != nil {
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

// adoptAbandonedHistory gives trackers without a record that of their nodes, if these belong to one fleet that has lost its trackers.
func (d *trackerDiscovery) adoptAbandonedHistory(ctx context.Context) error {
	heads := d.listAbandonedStrays(ctx)
	if len(heads) == 0 {
		return errNoRecord
	}
	if index := slices.IndexFunc(heads, func(head *record.Record) bool { return !head.HasFleetOf(heads[0]) }); index >= 0 {
		return fmt.Errorf("%w: the nodes belong to two fleets, whose groups were %q and %q; stop those of one",
			ErrUnchanged, heads[0].State.Trackers.Addresses, heads[index].State.Trackers.Addresses)
	}
	for _, tracker := range d.answered {
		if err := d.client.AdoptRecord(ctx, tracker, heads[0]); err != nil {
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
	}
	return nil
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
	for _, head := range heads {
		if !includesStrays && trackerclient.CheckSameFleet(head, d.newest) != nil && d.client.HasUnlistedMember(ctx, d.answered, head) {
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
