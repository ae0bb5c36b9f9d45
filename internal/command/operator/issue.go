package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

const (
	// commandTimeout bounds one attempt to commit a record. After a conflict it counts from the
	// start of that submission: the competing record does not prove that the group still has a majority.
	commandTimeout = 12 * time.Second
	// maxPublicationEnvelopeSize leaves room in a record for rollbacks, revocations, recoveries and the lineage.
	maxPublicationEnvelopeSize = record.MaxEnvelopeSize * 3 / 4
	// optionalCallTimeout bounds a call to a party that the command can do without.
	optionalCallTimeout = 2 * time.Second
)

// errConflict reports that another record has taken the position of a submitted one.
var errConflict = errors.New("another command has committed a record first")

// errDeferred is returned by a stateChange that its caller repeats after a step that may outlast commandTimeout. It is no refusal.
var errDeferred = errors.New("the change awaits a preparatory step")

// stateChange turns next, a copy of the newest state at the next position, into the
// desired state, and sets its Action. It is called again after each conflict.
type stateChange func(next *record.State) error

// changeChannel is issueRecord for a change to the Operator's channel. edit sees the rollback that a failed plan has started.
func (o *Operator) changeChannel(ctx context.Context, edit func(*channelEdit) error) (*record.Record, error) {
	return o.issueRecord(ctx, editChannel(o.channel, func(channel *channelEdit) error {
		if err := o.applyPlanRollback(ctx, channel); err != nil {
			return err
		}
		return edit(channel)
	}))
}

// readChannel returns the Operator's channel in state, for the methods that change nothing.
func (o *Operator) readChannel(state record.State) *channelEdit {
	state.ActionChannel = o.channel
	return &channelEdit{Channel: state.GetChannel(o.channel), next: &state}
}

// issueRecord applies change to the newest state, and returns a committed record that
// has its effect. Unless an error wraps ErrOutcomeUnknown, change has had no effect.
// It commits a record even if change has no effect, which ends every earlier command of unknown outcome.
func (o *Operator) issueRecord(ctx context.Context, change stateChange) (*record.Record, error) {
	return o.extendHistory(ctx, trackerclient.HeadOptions{}, func(head *trackerclient.Head) (*submission, error) {
		child, err := o.signChange(ctx, head.Newest, o.applyProposals(head, change))
		prepared := &submission{parent: head.Newest, child: child, submit: o.trackers.SubmitRecord}
		if child.IsProvisional() {
			prepared.submit = o.trackers.SubmitProvisional
		}
		return prepared, err
	})
}

// submission is a signed record with the call that commits it.
type submission struct {
	parent, child *record.Record
	submit        submitFunc
}

type submitFunc func(ctx context.Context, parent, child *record.Record, timeout time.Duration) (*trackerclient.Receipt, error)

// extendHistory commits the child of head.Newest that prepare returns, and calls prepare again after each conflict.
// Without options.NeedsGroup, it first forms the group of a new fleet.
func (o *Operator) extendHistory(ctx context.Context, options trackerclient.HeadOptions, prepare func(head *trackerclient.Head) (*submission, error),
) (*record.Record, error) {
	deadline := time.Now().Add(commandTimeout)
	if err := o.checkTrackerNamesOnce(ctx); err != nil {
		return nil, err
	}
	var competitor *record.Record
	for {
		head, err := o.readHead(ctx, deadline, options)
		if err != nil {
			return nil, err
		}
		if !head.HasGroup() {
			isFormed, err := o.runFormation(ctx, deadline, formation{})
			if err != nil {
				return nil, fmt.Errorf("%w: cannot form the tracker group: %w", ErrUnchanged, err)
			}
			if isFormed { // A majority has just answered.
				deadline = time.Now().Add(commandTimeout)
			}
			options.NeedsGroup = true
			continue
		}
		if err := o.checkTrackersOnce(ctx, head); err != nil {
			return nil, err
		}
		if competitor.Includes(head.Newest) && competitor.Digest != head.Newest.Digest {
			head.Newest, head.IsRecoveryAccepted = competitor, false
		}
		prepared, err := prepare(head)
		if err != nil {
			// The commit checks the parent of a new record. A refusal needs a current one.
			if options.IsConfirmed || errors.Is(err, errDeferred) {
				return nil, err
			}
			options.IsConfirmed = true
			continue
		}
		submittedAt := time.Now()
		committed, err := o.commitRecord(ctx, prepared, deadline)
		if !errors.Is(err, errConflict) {
			return committed, err
		}
		competitor, deadline, options.IsConfirmed = committed, submittedAt.Add(commandTimeout), false
	}
}

func (o *Operator) checkTrackerNamesOnce(ctx context.Context) error {
	return runCheckOnce(&o.areTrackerNamesChecked, func() error { return o.trackers.CheckNamesUnambiguous(ctx) })
}

// checkTrackersOnce returns an error if another listed tracker would apply a command to another history than that of head.
func (o *Operator) checkTrackersOnce(ctx context.Context, head *trackerclient.Head) error {
	if err := o.checkTrackerNamesOnce(ctx); err != nil {
		return err
	}
	return runCheckOnce(&o.isHistoryChecked, func() error { return o.trackers.CheckSingleHistory(ctx, head) })
}

// runCheckOnce runs check unless it has passed before. Its error wraps ErrUnchanged.
func runCheckOnce(hasPassed *atomic.Bool, check func() error) error {
	if hasPassed.Load() {
		return nil
	}
	if err := check(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	hasPassed.Store(true)
	return nil
}

func (o *Operator) readHead(ctx context.Context, deadline time.Time, options trackerclient.HeadOptions) (*trackerclient.Head, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return o.checkHead(o.trackers.GetWritableHead(ctx, options))
}

// readConfirmedHead is readHead for a command that acts on the head without forming a group. It disregards a tracker that has yet to receive the group.
func (o *Operator) readConfirmedHead(ctx context.Context) (*trackerclient.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return o.checkHead(o.trackers.GetConfirmedHead(ctx))
}

var errNoWritableTracker = errors.New("no tracker can commit a record")

func (o *Operator) checkHead(head *trackerclient.Head, err error) (*trackerclient.Head, error) {
	if err != nil {
		return nil, fmt.Errorf("%w: %w: %w", ErrUnchanged, errNoWritableTracker, err)
	}
	o.warnOfConflicts(head)
	return head, nil
}

// warnOfConflicts prints the warnings of the first head that has any.
func (o *Operator) warnOfConflicts(head *trackerclient.Head) {
	if len(head.Warnings) > 0 && !o.hasWarnedOfConflicts.Swap(true) {
		for _, warning := range head.Warnings {
			o.progress.warnf("%s", warning)
		}
	}
}

// commitRecord returns the child once it is final, or else errConflict with a newer record, ErrUnchanged or ErrOutcomeUnknown.
func (o *Operator) commitRecord(ctx context.Context, prepared *submission, deadline time.Time) (*record.Record, error) {
	receipt, err := prepared.submit(ctx, prepared.parent, prepared.child, time.Until(deadline))
	if err != nil && prepared.child.IsProvisional() { // If it is committed after all, its lease lapses.
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if !receipt.IsCommitted {
		return receipt.Newest, errConflict
	}
	o.marker.addGroup(prepared.child.State.Trackers)
	if child := prepared.child; child.State.Action == record.ActionRevoke || child.Signer.Generation > prepared.parent.Signer.Generation {
		o.warnOfUninformedNodes(ctx, child.RevokedSerials)
	}
	return prepared.child, nil
}

// warnOfUninformedNodes names the nodes and members that a revocation or a key rotation cannot reach now.
func (o *Operator) warnOfUninformedNodes(ctx context.Context, revokedSerials []string) {
	snapshot, err := o.fetchOptionalSnapshot(ctx)
	if err != nil {
		return
	}
	var names []string
	for _, member := range snapshot.Group.Members {
		if member.Role == string(consensus.RoleUnreachable) {
			names = append(names, member.Address)
		}
	}
	for _, node := range snapshot.Nodes {
		if !node.IsReachable && !slices.Contains(revokedSerials, node.Report.CertificateSerial) {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		o.progress.warnf("unreachable nodes still trust the earlier credentials until they receive this record: %s", fleetstatus.EscapeText(fleetstatus.JoinNames(names, errorNameCount)))
	}
}

// signChange returns the child of parent. Its action is record.ActionConfirm if change has no effect.
func (o *Operator) signChange(ctx context.Context, parent *record.Record, change stateChange) (*record.Record, error) {
	next, err := record.DeriveChild(o.credentials, parent)
	if err := cmp.Or(err, parent.CheckChildSigner(o.credentials.GetIdentity())); err != nil {
		return nil, err
	}
	if err := o.upgradeState(ctx, parent, &next); err != nil {
		return nil, err
	}
	if err := change(&next); err != nil {
		return nil, err
	}
	if !hasEffect(parent.GetState(), next) && next.Action != record.ActionRemoveNode {
		next.Action, next.ActionChannel = record.ActionConfirm, ""
	}
	if !next.HasSettingsOf(parent.GetState()) {
		next.SettingsPosition = next.Position
	}
	next.Operator, next.CreatedAt = describeOperator(), time.Now()
	child, err := record.SignChild(o.credentials, parent, next)
	addsRelease := slices.Contains([]record.Action{record.ActionReserve, record.ActionUpload, record.ActionStage, record.ActionPublish, record.ActionDeploy, record.ActionActivate}, next.Action)
	if size := len(child.GetEnvelope()); addsRelease && size > maxPublicationEnvelopeSize {
		return nil, fmt.Errorf("a record of %d bytes exceeds the limit of %d for publish and activate; make room with remove-channel or uncordon", size, maxPublicationEnvelopeSize)
	}
	return child, err
}

// applyProposals extends change by what head proposes for every record. A publisher changes only its channel.
func (o *Operator) applyProposals(head *trackerclient.Head, change stateChange) stateChange {
	return func(next *record.State) error {
		if err := change(next); err != nil || !o.credentials.IsOperator() {
			return err
		}
		if !(&record.Record{State: *next}).IsProvisional() {
			next.Voters, next.PreviousVoters, next.VotersPosition = record.Voters{}, record.Voters{}, record.Position{}
		}
		next.IsRecoveryAccepted = next.IsRecoveryAccepted || head.IsRecoveryAccepted
		return nil
	}
}

// keepState is the stateChange that has no effect.
func keepState(next *record.State) error {
	next.Action = record.ActionConfirm
	return nil
}

// hasEffect reports whether nodes would act differently on next than on previous.
func hasEffect(previous, next record.State) bool {
	isKeyRotated := next.Position.Generation != previous.Position.Generation
	next.Position, next.ParentDigest, next.Action, next.ActionChannel = previous.Position, previous.ParentDigest, previous.Action, previous.ActionChannel
	next.Lineage, next.FleetName, next.IsRecoveryAccepted = previous.Lineage, previous.FleetName, previous.IsRecoveryAccepted
	next.Voters, next.PreviousVoters, next.VotersPosition = previous.Voters, previous.PreviousVoters, previous.VotersPosition
	return isKeyRotated || !reflect.DeepEqual(previous, next)
}
