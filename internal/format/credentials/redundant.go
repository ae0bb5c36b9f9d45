package credentials

import (
	"slices"
	"time"
)

// MayLackRevocations reports whether serials, those of a revocation list, may have lost entries to omitRedundantSerials.
func MayLackRevocations(serials []string) bool { return len(serials) >= MaxRevokedCount }

// omitRedundantSerials deletes entries from isListed until MaxRevokedCount remain, so a list that has lost one stays full.
// It deletes only certificates of IssuanceLogFile that nodes refuse anyway: first those whose name is revoked, and then the expired
// ones, each in order of expiry. An expired signing key keeps its entry, since the records that it signs stay valid.
func (a *Authority) omitRedundantSerials(isListed map[string]bool, now time.Time) error {
	if len(isListed) <= MaxRevokedCount {
		return nil
	}
	issued, err := a.ListIssued()
	slices.SortStableFunc(issued, func(first, second Identity) int { return first.ExpiresAt.Compare(second.ExpiresAt) })
	for _, isRedundant := range []func(Identity) bool{
		func(identity Identity) bool { return isListed[identity.GetNameSerial()] },
		func(identity Identity) bool {
			return !identity.CanSign() && now.Sub(identity.ExpiresAt) > clockSkewTolerance
		},
	} {
		for _, identity := range issued {
			if len(isListed) > MaxRevokedCount && isRedundant(identity) {
				delete(isListed, identity.Serial)
			}
		}
	}
	return err
}
