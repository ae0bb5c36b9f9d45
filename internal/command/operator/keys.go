package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// temporaryKeyLifetime is the validity of a certificate whose key exists only in memory. It covers clock skew.
const temporaryKeyLifetime = 7 * 24 * time.Hour

// ErrCertificateInUse reports a revocation that would disconnect more than one server.
var ErrCertificateInUse = errors.New("a revocation is permanent; give them new certificates first, or use --force")

// NewAuthorityOperator is New with a certificate that no rotation has revoked, in place of
// config.Credentials, which may be expired, or replaced if they come from a backup.
// Use the result only for RotateKey and CheckSigningKey.
func NewAuthorityOperator(config Config, authority *credentials.Authority) (*Operator, error) {
	return newTemporaryOperator(config, authority, credentials.Identity{Role: credentials.RoleOperator, Generation: math.MaxUint64})
}

func newTemporaryOperator(config Config, authority *credentials.Authority, subject credentials.Identity) (_ *Operator, err error) {
	if config.Credentials, err = authority.IssueInMemory(subject, temporaryKeyLifetime); err != nil {
		return nil, err
	}
	return New(config)
}

// CheckSigningKey returns an error that wraps credentials.ErrRevoked if a rotation has replaced the key of subject.
func (o *Operator) CheckSigningKey(ctx context.Context, subject credentials.Identity) error {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return err
	}
	return head.Newest.CheckChildSigner(subject)
}

// RotateKey issues the record that revokes every signing key, and then stores a key for subject
// in directory. The key that signs the record exists only in memory, so a failure leaves none behind.
func (o *Operator) RotateKey(ctx context.Context, authority *credentials.Authority, subject credentials.Identity, directory string, lifetime time.Duration,
) (*record.Record, error) {
	if err := credentials.CheckReplaceable(directory); err != nil {
		return nil, fmt.Errorf("%w: cannot store a new key: %w", ErrUnchanged, err)
	}
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	if head.Newest == nil {
		return nil, errNoRecord
	}
	issued, err := o.issueRotation(ctx, authority, subject, head)
	if err == nil {
		_, err = authority.ReplaceIdentity(directory, issued.Signer, lifetime)
	}
	if err != nil && (issued != nil || errors.Is(err, ErrOutcomeUnknown)) {
		return nil, fmt.Errorf("the key in %s may be revoked, and is not replaced; repeat the command: %w", directory, err)
	}
	return issued, err
}

// issueRotation signs with a generation above that of subject and of every history of the fleet.
func (o *Operator) issueRotation(ctx context.Context, authority *credentials.Authority, subject credentials.Identity, start *trackerclient.Head,
) (*record.Record, error) {
	var signers []*Operator
	defer func() {
		for _, signer := range signers {
			signer.Close()
		}
	}()
	newSigner := func(identity credentials.Identity) (*Operator, error) {
		signer, err := newTemporaryOperator(Config{Trackers: o.trackerAddresses, Progress: io.Discard}, authority, identity)
		if err == nil {
			signers = append(signers, signer)
		}
		return signer, err
	}
	if !start.HasGroup() { // a version 1 record
		signer, err := newSigner(start.Newest.Signer)
		if err == nil {
			err = signer.formGroup(ctx, time.Now().Add(commandTimeout))
		}
		if err != nil {
			return nil, err
		}
	}
	for _, fork := range start.Forks {
		subject.Generation = max(subject.Generation, fork.Signer.Generation)
	}
	return o.extendHistory(ctx, trackerclient.HeadOptions{NeedsGroup: true}, func(head *trackerclient.Head) (*submission, error) {
		next := subject
		next.Generation, next.KeyID = max(subject.Generation, head.Newest.Signer.Generation)+1, head.Newest.GetNextKeyID()
		signer, err := newSigner(next)
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
		child, err := signer.signChange(ctx, head.Newest, o.addRevocations(authority, record.ActionRotateKey, nil))
		return &submission{parent: head.Newest, child: child, submit: signer.trackers.SubmitRecord}, err
	})
}

// RevokeCertificates makes the fleet refuse the certificates with the given
// serials, which are in the form that credentials.NormalizeSerial returns.
func (o *Operator) RevokeCertificates(ctx context.Context, authority *credentials.Authority, serials []string, isForced bool) (*record.Record, error) {
	fleet, err := o.trackers.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, serial := range serials {
		if serial == o.credentials.GetIdentity().Serial {
			return nil, fmt.Errorf("certificate %s is this operator's; revoke a signing key with `rackswarm rotate-key`", serial)
		}
		holders, hasTracker := listCertificateHolders(fleet, serial)
		switch {
		case len(holders) == 0:
			o.progress.printLinef("No node reports certificate %s. If it is an operator's, also run `rackswarm rotate-key`.", serial)
		case (hasTracker || len(holders) > 1) && !isForced:
			return nil, fmt.Errorf("certificate %s is used by %d nodes, including %q: %w", serial, len(holders), holders[0], ErrCertificateInUse)
		default:
			o.progress.printLinef("Certificate %s is used by %q.", serial, holders)
		}
	}
	return o.issueRecord(ctx, o.addRevocations(authority, record.ActionRevoke, serials))
}

func listCertificateHolders(fleet *fleetstatus.Fleet, serial string) (names []string, hasTracker bool) {
	for _, tracker := range fleet.Trackers {
		if tracker.CertificateSerial == serial {
			names, hasTracker = append(names, "tracker "+tracker.Address), true
		}
	}
	for _, node := range slices.Concat(fleet.Origins, fleet.Servers) {
		if node.CertificateSerial == serial {
			names = append(names, node.Name)
		}
	}
	return names, hasTracker
}

// addRevocations returns the change to the union of serials, the newest record's list and the
// authority's own. The last restores entries that a stolen signing key has dropped.
func (o *Operator) addRevocations(authority *credentials.Authority, action record.Action, serials []string) stateChange {
	return func(next *record.State) error {
		next.Action = action
		published, err := o.credentials.VerifyRevocationList(next.RevocationList)
		if err != nil {
			return err
		}
		list, err := authority.ExtendRevocationList(slices.Concat(published, serials))
		if err != nil {
			return err
		}
		revoked, err := o.credentials.VerifyRevocationList(list)
		if len(revoked) > len(published) {
			next.RevocationList = list
		}
		return err
	}
}
