package record

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/credentials"
)

// MaxRemovedCount limits State.RemovedNames.
const MaxRemovedCount = 1024

// GetDigestPrefix returns the value by which a Lineage names r.
func (r *Record) GetDigestPrefix() uint32 { return r.Digest.getPrefix() }

// GetPreviousCommandPrefix returns the GetDigestPrefix of the last ancestor that is not provisional, if r names one.
func (r *Record) GetPreviousCommandPrefix() (prefix uint32, isNamed bool) {
	for _, segment := range slices.Backward(r.State.Lineage) {
		if count := len(segment.CommandPrefixes); count > 0 {
			return segment.CommandPrefixes[count-1], true
		}
	}
	return 0, false
}

// ListNewRevocations returns the serials of the certificates that r revokes and its ancestor previous does not. If previous
// is nil, the record of a revocation returns all of its serials, and any other none.
func (r *Record) ListNewRevocations(previous *Record) []string {
	switch {
	case previous != nil:
		return credentials.OmitNameSerials(SubtractNames(r.RevokedSerials, previous.RevokedSerials))
	case r.State.Action == ActionRevoke:
		return credentials.OmitNameSerials(r.RevokedSerials)
	default:
		return nil
	}
}

// SubtractNames returns those of names that are not in excluded.
func SubtractNames(names, excluded []string) (remaining []string) {
	excluded = slices.Sorted(slices.Values(excluded))
	for _, name := range names {
		if _, isExcluded := slices.BinarySearch(excluded, name); !isExcluded {
			remaining = append(remaining, name)
		}
	}
	return remaining
}

// listRemovedNames returns the names that the action of s concerns, and none that s has inherited from its parent.
func (s State) listRemovedNames() []string {
	return map[Action][]string{ActionRemoveNode: s.RemovedNames, ActionDeleteRelease: s.DeletedNames}[s.Action]
}

func validateRemovedNames(names []string) error {
	if len(names) > MaxRemovedCount {
		return fmt.Errorf("%d removed names exceed the limit of %d", len(names), MaxRemovedCount)
	}
	var problems []error
	for _, name := range names {
		problems = append(problems, validateText("removed name", name))
	}
	return errors.Join(problems...)
}
