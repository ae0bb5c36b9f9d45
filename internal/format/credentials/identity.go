package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ExpiryWarningPeriod is how long before its expiry a certificate is reported.
const ExpiryWarningPeriod = 30 * 24 * time.Hour

// Role states what the holder of a certificate may do.
type Role string

const (
	// RoleNode runs a tracker, an origin or an agent.
	RoleNode Role = "node"
	// RoleOperator also signs records and uploads releases.
	RoleOperator Role = "operator"
	// RolePublisher signs records that change only the releases of Identity.Channel, and uploads those. It runs no node.
	RolePublisher Role = "publisher"
	// RoleViewer only reads the status, the history and the rollout reports from a tracker.
	RoleViewer Role = "viewer"
	// RoleDownloader is a viewer that also fetches manifests and pieces from nodes.
	RoleDownloader Role = "downloader"
)

// Identity is what the fleet authority states about the holder of a certificate.
type Identity struct {
	Role Role
	// Name is the node, the operator or the viewer. It is empty in a certificate that nodes share.
	Name string
	// NameVersion counts the revocations of Name before the certificate was issued. A renewal keeps it.
	NameVersion uint64
	// Generation counts signing key rotations, starting at 1. It is 0 unless CanSign.
	Generation uint64
	// KeyID identifies the rotation that introduced Generation. It is empty if that is not known.
	KeyID string
	// Channel is empty unless Role is RolePublisher.
	Channel string
	// Serial is the certificate's serial number in lowercase hexadecimal.
	Serial    string
	ExpiresAt time.Time
}

// GetDisplayName returns Name or, for a certificate without one such as that of the first operator, "ROLE:SERIAL".
func (i Identity) GetDisplayName() string {
	if i.Name != "" || i.Serial == "" {
		return i.Name
	}
	return string(i.Role) + ":" + i.Serial
}

// IsOperator reports whether the holder may change the state of the fleet.
func (i Identity) IsOperator() bool { return i.Role == RoleOperator }

// IsPublisher reports whether the holder may change only the releases of Channel.
func (i Identity) IsPublisher() bool { return i.Role == RolePublisher }

// CanSign reports whether the holder's key signs records.
func (i Identity) CanSign() bool { return i.IsOperator() || i.IsPublisher() }

// IsViewer reports whether the holder is limited to read-only calls: those of a tracker, unless IsDownloader.
func (i Identity) IsViewer() bool { return i.Role == RoleViewer || i.IsDownloader() }

// IsDownloader reports whether the holder is a viewer that may read the bytes of releases.
func (i Identity) IsDownloader() bool { return i.Role == RoleDownloader }

// CheckNodeName returns an error if the certificate is bound to a node other than nodeName.
func (i Identity) CheckNodeName(nodeName string) error {
	if i.Role == RoleNode && i.Name != "" && i.Name != nodeName {
		return fmt.Errorf("certificate %s was issued to node %q, not to %q", i.Serial, i.Name, nodeName)
	}
	return nil
}

// IsNearExpiry reports whether a certificate that expires at expiresAt is due for renewal.
func IsNearExpiry(expiresAt, now time.Time) bool {
	return expiresAt.Sub(now) < ExpiryWarningPeriod
}

// buildSubject encodes the role, name, name version, generation, key ID and channel as an X.509 subject.
func (i Identity) buildSubject() pkix.Name {
	subject := pkix.Name{OrganizationalUnit: []string{string(i.Role)}, CommonName: i.Name}
	if i.IsPublisher() {
		subject.Locality = []string{i.Channel}
	}
	if i.CanSign() {
		subject.SerialNumber = strconv.FormatUint(i.Generation, 10)
	}
	if i.NameVersion > 0 {
		subject.PostalCode = []string{strconv.FormatUint(i.NameVersion, 10)}
	}
	if i.KeyID != "" {
		subject.Organization = []string{i.KeyID}
	}
	return subject
}

// ParseIdentity decodes the subject of certificate. It does not verify the certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	identity := Identity{
		Role:      RoleNode,
		Name:      subject.CommonName,
		Serial:    formatSerial(certificate.SerialNumber),
		ExpiresAt: certificate.NotAfter,
	}
	if len(subject.PostalCode) > 0 {
		var err error
		if identity.NameVersion, err = strconv.ParseUint(subject.PostalCode[0], 10, 64); err != nil {
			return Identity{}, fmt.Errorf("parse name version of certificate %s: %w", identity.Serial, err)
		}
	}
	switch {
	case slices.Equal(subject.OrganizationalUnit, []string{string(RoleNode)}):
		return identity, nil
	case slices.Equal(subject.OrganizationalUnit, []string{string(RoleViewer)}), slices.Equal(subject.OrganizationalUnit, []string{string(RoleDownloader)}):
		identity.Role = Role(subject.OrganizationalUnit[0])
		return identity, nil
	case slices.Equal(subject.OrganizationalUnit, []string{string(RolePublisher)}) && len(subject.Locality) == 1 && subject.Locality[0] != "":
		identity.Channel = subject.Locality[0]
		fallthrough
	case slices.Equal(subject.OrganizationalUnit, []string{string(RoleOperator)}):
		generation, err := strconv.ParseUint(subject.SerialNumber, 10, 64)
		if err != nil {
			return Identity{}, fmt.Errorf("parse key generation of certificate %s: %w", identity.Serial, err)
		}
		identity.Role, identity.Generation, identity.KeyID = Role(subject.OrganizationalUnit[0]), generation, strings.Join(subject.Organization, "")
		return identity, nil
	default:
		return Identity{}, fmt.Errorf("certificate %s has unknown role %q", identity.Serial, subject.OrganizationalUnit)
	}
}
