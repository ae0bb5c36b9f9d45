package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// ErrCertificateInUse reports a revocation that would disconnect more than one server.
var ErrCertificateInUse = errors.New("a revocation is permanent; give them new certificates first, and restart a tracker whose name changes, or use --force")

// RevokeCertificates makes the fleet refuse the certificates of targets, each of which is a serial or the name of a holder.
func (o *Operator) RevokeCertificates(ctx context.Context, authority *credentials.Authority, targets []string, isForced bool) (*record.Record, error) {
	fleet, err := o.trackers.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	resolver := serialResolver{nodes: slices.Concat(fleet.Origins, fleet.Servers), warnf: o.progress.warnf}
	if resolver.issued, err = authority.ListIssued(); err != nil {
		return nil, err
	}
	serials, err := resolver.resolveTargets(targets)
	if err != nil {
		return nil, err
	}
	fleet.Trackers = o.listGroupTrackers(ctx, fleet)
	// A certificate that no tracker has been told has an empty serial.
	unknownHolders, _ := listCertificateHolders(fleet, "")
	for _, serial := range serials {
		if serial == o.credentials.GetIdentity().Serial {
			return nil, fmt.Errorf("certificate %s is this operator's; revoke a signing key with `rackswarm rotate-key`", serial)
		}
		isRevoked := o.credentials.CheckNotRevoked(credentials.Identity{Serial: serial}) != nil
		holders, hasTracker := listCertificateHolders(fleet, serial)
		isShared := slices.ContainsFunc(resolver.nodes, func(node fleetstatus.Node) bool {
			return node.CertificateSerial == serial && node.Source.Report.IsCertificateShared
		})
		switch identity, isIssued := resolver.findIssued(serial); {
		case (hasTracker || isShared || len(holders) > 1) && !isForced:
			return nil, fmt.Errorf("certificate %s is used by %d nodes, including %q: %w", serial, len(holders), holders[0], ErrCertificateInUse)
		case len(unknownHolders) > 0 && !isForced && !isRevoked:
			return nil, fmt.Errorf("certificate %s may be used by nodes that do not answer, including %q: %w", serial, unknownHolders[0], ErrCertificateInUse)
		case identity.Role == credentials.RoleOperator:
			o.progress.warnf("certificate %s is that of operator %q, whose signatures stay valid until `rackswarm rotate-key`", serial, identity.Name)
		case len(holders) == 0 && isIssued:
			o.progress.printLinef("Certificate %s was issued to %s %q.", serial, identity.Role, identity.Name)
		case len(holders) == 0:
			o.progress.warnf("no node reports certificate %s, and %s does not list it; check the serial, and if it is an operator's, also run `rackswarm rotate-key`",
				serial, credentials.IssuanceLogFile)
		default:
			o.progress.printLinef("Certificate %s is used by %q.", serial, holders)
		}
	}
	if !isForced {
		if err := o.checkTrackerNames(ctx, fleet.Trackers, resolver.namedHolders); err != nil {
			return nil, err
		}
	}
	issued, err := o.issueRecord(ctx, func(next *record.State) error {
		next.Action = record.ActionRevoke
		return o.addRevocations(next, authority, serials, resolver.namedHolders...)
	})
	if err != nil {
		return nil, err
	}
	if err := authority.StoreRevocationList(issued.State.RevocationList); err != nil {
		o.progress.warnf("the revocation is committed, but %s is not updated: %v", credentials.RevocationListFile, err)
	}
	return issued, nil
}

// checkTrackerNames refuses namedHolders if one may be the holder of a tracker's certificate. A revocation
// by name also covers serials that the issuance log lacks, and a tracker reports only its serial.
func (o *Operator) checkTrackerNames(ctx context.Context, trackers []fleetstatus.Tracker, namedHolders []credentials.Identity) error {
	var names []string
	for _, holder := range namedHolders {
		if holder.Role == credentials.RoleNode {
			names = append(names, holder.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	for _, tracker := range trackers {
		identity, err := o.dialer.FetchIdentity(ctx, tracker.Address)
		if err != nil {
			return fmt.Errorf("a certificate of %q may be used by tracker %s, which does not answer (%w): %w", names, tracker.Address, err, ErrCertificateInUse)
		}
		if slices.Contains(names, identity.Name) {
			return fmt.Errorf("certificate %s of %q is used by tracker %s: %w", identity.Serial, identity.Name, tracker.Address, ErrCertificateInUse)
		}
	}
	return nil
}

// listGroupTrackers returns fleet.Trackers and the other members of the group. One that does not answer has only its address.
func (o *Operator) listGroupTrackers(ctx context.Context, fleet *fleetstatus.Fleet) []fleetstatus.Tracker {
	trackers := slices.Clone(fleet.Trackers)
	for _, member := range fleet.Group.Members {
		if !slices.ContainsFunc(trackers, func(tracker fleetstatus.Tracker) bool {
			return tracker.Address == member.Address || tracker.MemberAddress == member.Address
		}) {
			trackers = append(trackers, fleetstatus.Tracker{Address: member.Address})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for index := len(fleet.Trackers); index < len(trackers); index++ {
		calls.Go(func() {
			if snapshot, err := trackerclient.NewClient([]string{trackers[index].Address}, o.dialer).GetSnapshot(ctx); err == nil {
				trackers[index] = snapshot.Trackers[0]
			}
		})
	}
	calls.Wait()
	return trackers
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

// ListRevokedSerials returns those of the newest record, if a tracker answers within optionalCallTimeout.
func (o *Operator) ListRevokedSerials(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	head, err := o.trackers.GetHead(ctx)
	if err != nil || head.Newest == nil {
		return nil, err
	}
	return head.Newest.RevokedSerials, nil
}

// addRevocations gives next the union of serials, the name serials of namedHolders, its own list and the authority's.
// The last restores entries that a stolen signing key has dropped.
func (o *Operator) addRevocations(next *record.State, authority *credentials.Authority, serials []string, namedHolders ...credentials.Identity) error {
	published, err := o.credentials.VerifyRevocationList(next.RevocationList)
	if err != nil {
		return err
	}
	stored, err := authority.ListRevokedSerials()
	if err != nil {
		return err
	}
	for _, holder := range namedHolders {
		serials = slices.Concat(serials, holder.ListNameSerialsToRevoke(slices.Concat(published, stored)))
	}
	requested := record.MergeNames(published, serials)
	restored := slices.DeleteFunc(stored, func(serial string) bool {
		_, isRequested := slices.BinarySearch(requested, serial)
		return isRequested
	})
	if len(restored) > 0 {
		o.progress.warnf("also revoking %q, which %s lists and the fleet's record does not", restored, credentials.RevocationListFile)
	}
	if len(requested)+len(restored) > len(published) {
		next.RevocationList, err = authority.ExtendRevocationList(slices.Concat(published, serials))
	}
	return err
}
