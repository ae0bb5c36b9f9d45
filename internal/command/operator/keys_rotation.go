package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// restoreKeyTimeout bounds the time that RestoreKey adds to a failed or interrupted command, which must end within 15 s.
const restoreKeyTimeout = 2500 * time.Millisecond

// rotatingRecovery is the command that rotates the key with a copy on any one node.
const rotatingRecovery = "`rackswarm trackers recover --rotate-key`"

// KeyRotation replaces every signing key of a fleet with one for Subject, in Directory. That key is issued
// only once the trackers have the record, and the one that signs the record exists only in memory, so a failure before that leaves none.
type KeyRotation struct {
	Authority *credentials.Authority
	Subject   credentials.Identity
	Directory string
	Lifetime  time.Duration
}

// RotateKey issues the record of rotation. The Operator must come from NewAuthorityOperator.
func (o *Operator) RotateKey(ctx context.Context, rotation *KeyRotation) (*record.Record, error) {
	start, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	if start.Newest == nil {
		return nil, errNoRecord
	}
	if !start.HasGroup() { // a version 1 record
		formGroup := func(signer *Operator) error { return signer.formGroup(ctx, time.Now().Add(commandTimeout)) }
		if err := o.runWithTemporaryKey(rotation.Authority, rotation.getCurrentSubject(start.Newest), formGroup); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
	}
	if err := o.checkQuorum(ctx, rotation); err != nil {
		return nil, err
	}
	issued, err := o.extendHistory(ctx, trackerclient.HeadOptions{NeedsGroup: true}, func(head *trackerclient.Head) (*submission, error) {
		return o.prepareRotation(ctx, rotation, head.Newest, head.Forks, func(*record.State) error { return nil })
	})
	return issued, rotation.storeKey(issued, err)
}

// FindActiveRelease returns the active release of the operator's channel under issued, after any rollback by its plan.
// It returns nil if there is none, or if no tracker reports the state of that plan.
func (o *Operator) FindActiveRelease(ctx context.Context, issued *record.Record) *record.Release {
	resolved, err := o.resolveRecord(ctx, issued)
	if err != nil {
		return nil
	}
	return resolved.State.GetChannel(o.channel).Active
}

// getCurrentSubject returns Subject with the key generation of newest, for a record before the rotation.
func (r *KeyRotation) getCurrentSubject(newest *record.Record) credentials.Identity {
	subject := r.Subject
	subject.Generation, subject.KeyID = newest.Signer.Generation, newest.Signer.KeyID
	return subject
}

// checkQuorum commits a record without effect, if it can sign one, so that a rotation does not start in a group that
// has just lost its majority. Its error wraps ErrUnchanged.
func (o *Operator) checkQuorum(ctx context.Context, rotation *KeyRotation) error {
	_, err := o.extendHistory(ctx, trackerclient.HeadOptions{NeedsGroup: true}, func(head *trackerclient.Head) (*submission, error) {
		prepared := &submission{parent: head.Newest, submit: o.trackers.SubmitRecord}
		return prepared, o.runWithTemporaryKey(rotation.Authority, rotation.getCurrentSubject(head.Newest), func(signer *Operator) (err error) {
			prepared.child, err = signer.signChange(ctx, head.Newest, signer.applyProposals(head, keepState))
			return err
		})
	})
	switch {
	case errors.Is(err, ErrOutcomeUnknown):
		cause := strings.TrimPrefix(err.Error(), ErrOutcomeUnknown.Error()+": ")
		return fmt.Errorf("%w: a record before the rotation is not confirmed: %s; if most members are gone, run %s", ErrUnchanged, cause, rotatingRecovery)
	case errors.Is(err, errNoWritableTracker):
		return fmt.Errorf("%w; if most members are gone, run %s", err, rotatingRecovery)
	case errors.Is(err, ErrUnchanged):
		return err
	default:
		return nil // A stolen key may have signed a record that only a rotation can follow.
	}
}

// prepareRotation signs the child of parent with change, and with a generation above those of parent, forks and rotation.Subject.
func (o *Operator) prepareRotation(ctx context.Context, rotation *KeyRotation, parent *record.Record, forks []*record.Record, change stateChange,
) (*submission, error) {
	subject := rotation.Subject
	for _, head := range append([]*record.Record{parent}, forks...) {
		subject.Generation = max(subject.Generation, head.Signer.Generation)
	}
	subject.Generation, subject.KeyID = subject.Generation+1, parent.GenerateKeyID()
	prepared := &submission{parent: parent, submit: o.trackers.SubmitRecord}
	return prepared, o.runWithTemporaryKey(rotation.Authority, subject, func(signer *Operator) (err error) {
		prepared.child, err = signer.signChange(ctx, parent, func(next *record.State) error {
			next.Action = record.ActionRotateKey
			if err := change(next); err != nil {
				return err
			}
			return o.addRevocations(next, rotation.Authority, nil)
		})
		return err
	})
}

// runWithTemporaryKey passes to run an Operator with the same trackers, and a key for subject that is stored nowhere.
func (o *Operator) runWithTemporaryKey(authority *credentials.Authority, subject credentials.Identity, run func(*Operator) error) error {
	signer, err := newTemporaryOperator(Config{Trackers: o.trackerAddresses, Progress: io.Discard}, authority, subject)
	if err != nil {
		return err
	}
	defer signer.Close()
	return run(signer)
}

// RestoreKey follows a failed rotation, which may have taken effect. If the fleet has a later key generation
// than rotation.Subject, it stores a key of that generation, so that the operator can still run commands.
func (o *Operator) RestoreKey(ctx context.Context, rotation *KeyRotation) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreKeyTimeout)
	defer cancel()
	head, err := o.trackers.GetHead(ctx)
	if err != nil || head.Newest == nil || len(head.Forks) > 0 || head.Newest.Signer.Generation <= rotation.Subject.Generation {
		return
	}
	subject := rotation.Subject
	subject.Generation, subject.KeyID = head.Newest.Signer.Generation, head.Newest.Signer.KeyID
	if _, err := rotation.Authority.ReplaceIdentity(rotation.Directory, subject, rotation.Lifetime); err != nil {
		o.progress.warnf("cannot store a key of generation %d, which the trackers require: %v", subject.Generation, err)
		return
	}
	o.progress.warnf("the trackers already require key generation %d, so %s now has such a key", subject.Generation, rotation.Directory)
}

// storeKey completes the rotation whose submission has returned issued and err.
func (r *KeyRotation) storeKey(issued *record.Record, err error) error {
	if err == nil {
		_, err = r.Authority.ReplaceIdentity(r.Directory, issued.Signer, r.Lifetime)
		_ = r.Authority.StoreRevocationList(issued.State.RevocationList) // The record has the list, and the file is only a copy.
	} else if !errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	if err != nil {
		return fmt.Errorf("the key in %s may be revoked; repeat the command, or if most servers are gone run %s: %w", r.Directory, rotatingRecovery, err)
	}
	return nil
}
