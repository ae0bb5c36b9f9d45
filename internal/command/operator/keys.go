package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
// Use the result only with a KeyRotation, or for CheckSigningKey.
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
// It succeeds only if the group confirms its newest record, or if the fleet has no group.
func (o *Operator) CheckSigningKey(ctx context.Context, subject credentials.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	found, err := discoverTrackers(ctx, o.trackers)
	if err != nil {
		return err
	}
	if !found.newest.HasGroup() { // an unreachable tracker or an ignored node may have the fleet's history
		causes := []error{found.newest.CheckChildSigner(subject), found.joinConnectionErrors()}
		for _, head := range found.listAbandonedStrays(ctx) {
			causes = append(causes, head.CheckChildSigner(subject))
		}
		return cmp.Or(causes...)
	}
	head, err := o.trackers.GetWritableHead(ctx, trackerclient.HeadOptions{IsConfirmed: true, NeedsGroup: true})
	if err != nil {
		return err
	}
	return cmp.Or(o.trackers.CheckSingleHistory(ctx, head), head.Newest.CheckChildSigner(subject))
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
	return o.issueRecord(ctx, func(next *record.State) error {
		next.Action = record.ActionRevoke
		return o.addRevocations(next, authority, serials)
	})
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

// addRevocations gives next the union of serials, its own list and the authority's.
// The last restores entries that a stolen signing key has dropped.
func (o *Operator) addRevocations(next *record.State, authority *credentials.Authority, serials []string) error {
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
