package operator

import (
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// minSerialDigitCount separates serials from names such as db01. A serial has 159 random bits, so one in 2^67 is shorter.
const minSerialDigitCount = 24

// serialResolver converts the arguments of a revocation to serials.
type serialResolver struct {
	nodes  []fleetstatus.Node
	issued []credentials.Identity // the authority's issuance log
	warnf  func(format string, args ...any)
	// namedHolders has the role and the name of each target of resolveTargets that is no serial.
	namedHolders []credentials.Identity
}

// resolveTargets returns the distinct serials of targets, each of which is a serial or the name of a holder.
func (r *serialResolver) resolveTargets(targets []string) ([]string, error) {
	var serials []string
	for _, target := range targets {
		named, err := r.resolveName(target)
		if err != nil {
			return nil, err
		}
		serial, err := credentials.NormalizeSerial(target)
		switch isSerial := err == nil && len(serial) >= minSerialDigitCount; {
		case isSerial && len(named) > 0:
			return nil, fmt.Errorf("%q is ambiguous: it is a serial, and the name of the holder of %q; pass those, or 0%s for the serial", target, named, target)
		case isSerial:
			serials = append(serials, serial)
		case len(named) == 0:
			return nil, fmt.Errorf("%q is no serial, no node of that name has reported a certificate, and %s lists none; pass the serial that `rackswarm certificate show` prints",
				target, credentials.IssuanceLogFile)
		default:
			serials = append(serials, named...)
		}
	}
	return record.MergeNames(nil, serials), nil
}

// resolveName returns the serials that were issued to name, and that which a node of that name reports.
func (r *serialResolver) resolveName(name string) (serials []string, _ error) {
	var roles []credentials.Role
	for _, identity := range r.issued {
		if identity.Name == name && name != "" {
			serials, roles = append(serials, identity.Serial), append(roles, identity.Role)
		}
	}
	var reportedSerial string
	for index := range r.nodes {
		switch node := &r.nodes[index]; {
		case node.Name != name || node.CertificateSerial == "":
		case node.Source.Report.IsCertificateShared:
			return nil, fmt.Errorf("node %q uses the shared certificate %s, so it cannot be revoked alone; give the other nodes their own with `rackswarm certificate issue`, then revoke that serial",
				name, node.CertificateSerial)
		case reportedSerial != "" && reportedSerial != node.CertificateSerial:
			return nil, fmt.Errorf("%q is ambiguous: two nodes of that name use the certificates %s and %s; pass a serial", name, reportedSerial, node.CertificateSerial)
		default:
			reportedSerial, roles = node.CertificateSerial, append(roles, credentials.RoleNode)
		}
	}
	if slices.Sort(roles); len(slices.Compact(roles)) > 1 {
		return nil, fmt.Errorf("%q is ambiguous: it has the roles %s and %s; pass serials", name, roles[0], roles[1])
	}
	if len(roles) > 0 {
		r.namedHolders = append(r.namedHolders, credentials.Identity{Role: roles[0], Name: name})
	}
	if reportedSerial == "" || slices.Contains(serials, reportedSerial) {
		return serials, nil
	}
	if holder, isIssued := r.findIssued(reportedSerial); isIssued {
		return nil, fmt.Errorf("node %q reports certificate %s, which was issued to %s %q; pass serials", name, reportedSerial, holder.Role, holder.Name)
	}
	r.warnf("%s does not list certificate %s, which node %q reports, and a compromised node can report another's", credentials.IssuanceLogFile, reportedSerial, name)
	return append(serials, reportedSerial), nil
}

func (r *serialResolver) findIssued(serial string) (_ credentials.Identity, isIssued bool) {
	if index := slices.IndexFunc(r.issued, func(identity credentials.Identity) bool { return identity.Serial == serial }); index >= 0 {
		return r.issued[index], true
	}
	return credentials.Identity{}, false
}
