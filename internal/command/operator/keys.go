package operator

import (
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
	"rackswarm/internal/service/transport"
)

// readerLifetime is the validity of the certificate that readKeyGeneration
// presents. Its key exists only in memory; the period covers clock skew.
const readerLifetime = 7 * 24 * time.Hour

// ErrCertificateInUse reports a revocation that would disconnect more than one server.
var ErrCertificateInUse = errors.New("a revocation is permanent; give them new certificates first, or use --force")

// RotateKey replaces the signing key in directory, from which the Operator's
// credentials were loaded, and issues the record that revokes all earlier keys.
//
// The key is stored first. If issuing then fails, the fleet accepts both keys
// until any later command issues a record with the new one.
func (o *Operator) RotateKey(ctx context.Context, authority *credentials.Authority, directory string, lifetime time.Duration) (*record.Record, error) {
	fleetGeneration, err := o.readKeyGeneration(ctx, authority)
	if err != nil {
		return nil, err
	}
	subject := o.credentials.GetIdentity()
	subject.Generation = max(subject.Generation, fleetGeneration) + 1
	if _, err := authority.ReplaceIdentity(directory, subject, lifetime); err != nil {
		return nil, err
	}
	issued, err := o.issueRevocations(ctx, authority, record.ActionRotateKey, nil)
	if err != nil {
		return nil, fmt.Errorf("the new key is stored in %s, but the earlier keys may not be revoked yet; repeat the command: %w", directory, err)
	}
	return issued, nil
}

// readKeyGeneration returns the generation of the fleet's newest record. The
// Operator's own certificate may be expired, or replaced if it comes from a
// backup, so the request uses one that no rotation has revoked.
func (o *Operator) readKeyGeneration(ctx context.Context, authority *credentials.Authority) (uint64, error) {
	reader, err := authority.IssueInMemory(credentials.Identity{Role: credentials.RoleOperator, Generation: math.MaxUint64}, readerLifetime)
	if err != nil {
		return 0, err
	}
	dialer := transport.NewDialer(reader, transport.Options{})
	defer dialer.Close()
	head, err := trackerclient.NewClient(o.trackerAddresses, dialer).GetHead(ctx)
	if err != nil {
		return 0, err
	}
	return head.Newest.GetState().Position.Generation, nil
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
	return o.issueRevocations(ctx, authority, record.ActionRevoke, serials)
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

// issueRevocations issues the union of serials, the newest record's list and the
// authority's own. The last restores entries that a stolen signing key has dropped.
func (o *Operator) issueRevocations(ctx context.Context, authority *credentials.Authority, action record.Action, serials []string) (*record.Record, error) {
	return o.issueRecord(ctx, func(next *record.State) error {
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
	})
}
