package credentials

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// A revocation list has only serials, and an operator may not know those of every certificate of a holder.
// A name serial stands for all certificates with one role, name and NameVersion.

// nameSerialPrefix sets the highest of 160 bits, which the serial of no certificate has.
const nameSerialPrefix = "ffffffff"

// GetNameSerial returns the name serial of i. It is empty for a shared certificate, and for an operator's, which only a rotation ends.
func (i Identity) GetNameSerial() string {
	if i.Name == "" || i.IsOperator() {
		return ""
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "rackswarm name serial\x00%s\x00%d\x00%s", i.Role, i.NameVersion, i.Name))
	return fmt.Sprintf("%s%x", nameSerialPrefix, digest[:maxSerialSizeBytes-len(nameSerialPrefix)/2])
}

// IsListed reports whether revokedSerials has the serial or the name serial of i.
func (i Identity) IsListed(revokedSerials []string) bool {
	return slices.Contains(revokedSerials, i.Serial) || slices.Contains(revokedSerials, i.GetNameSerial())
}

// WithUnrevokedName returns i with the lowest NameVersion whose name serial is not among revokedSerials.
func (i Identity) WithUnrevokedName(revokedSerials []string) Identity {
	for i.NameVersion = 0; slices.Contains(revokedSerials, i.GetNameSerial()); {
		i.NameVersion++
	}
	return i
}

// ListNameSerialsToRevoke returns the name serials that revoke the holder of i, given revokedSerials.
// A client may have received another role from another copy of the authority.
func (i Identity) ListNameSerialsToRevoke(revokedSerials []string) (serials []string) {
	roles := []Role{RolePublisher, RoleViewer, RoleDownloader}
	if !slices.Contains(roles, i.Role) {
		roles = []Role{i.Role}
	}
	for _, i.Role = range roles {
		if serial := i.WithUnrevokedName(revokedSerials).GetNameSerial(); serial != "" {
			serials = append(serials, serial)
		}
	}
	return serials
}

// OmitNameSerials returns those of serials that belong to one certificate.
func OmitNameSerials(serials []string) []string {
	return slices.DeleteFunc(slices.Clone(serials), func(serial string) bool {
		return len(serial) == 2*maxSerialSizeBytes && strings.HasPrefix(serial, nameSerialPrefix)
	})
}
