package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rackswarm/internal/format/credentials"
)

// HistoryID identifies a history by the digest prefix of its last record that is not provisional.
type HistoryID uint32

func (id HistoryID) String() string { return fmt.Sprintf("%08x", uint32(id)) }

// GetHistoryID returns the ID of the history that ends at r. A running upload does not change it.
func (r *Record) GetHistoryID() HistoryID {
	if r.IsProvisional() {
		if prefixes := r.getParentSegment().CommandPrefixes; len(prefixes) > 0 {
			return HistoryID(prefixes[len(prefixes)-1])
		}
	}
	return HistoryID(r.Digest.getPrefix())
}

// CountCommandsMissingFrom returns the number of records, without the provisional ones, that r names or is, and other does not.
func (r *Record) CountCommandsMissingFrom(other *Record) int {
	isMissing := map[uint32]bool{}
	for _, segment := range r.listSegments() {
		for _, prefix := range segment.CommandPrefixes {
			isMissing[prefix] = true
		}
	}
	for _, segment := range other.listSegments() {
		for _, prefix := range segment.CommandPrefixes {
			delete(isMissing, prefix)
		}
	}
	return len(isMissing)
}

// NeedsRecoveryApproval reports whether next, the state of a child of r, is a recovery that keeps the signing
// key and leaves out a majority of the members. Those may only be cut off, and may have replaced that key.
func (r *Record) NeedsRecoveryApproval(next State) bool {
	previous := r.GetState()
	omitted := slices.DeleteFunc(slices.Clone(previous.Trackers.Addresses), next.Trackers.HasMember)
	return next.Action == ActionRecoverGroup && next.Position.Generation == previous.Position.Generation && 2*len(omitted) > len(previous.Trackers.Addresses)
}

// ApproveRecovery sets RecoveryApproval for the ParentDigest and the group of s.
func (s *State) ApproveRecovery(authority *credentials.Authority) {
	s.RecoveryApproval = authority.SignApproval(s.encodeApprovalSubject())
}

// CheckRecoveryApproval returns an error if child lacks an approval that it needs as a child of r.
func (r *Record) CheckRecoveryApproval(trusted *credentials.Credentials, child *Record) error {
	if r.NeedsRecoveryApproval(child.State) && !child.HasRecoveryApproval(trusted) {
		return fmt.Errorf("%s leaves out a majority of the members %q, and the authority key has not approved it", child.Describe(), r.State.Trackers.Addresses)
	}
	return nil
}

// HasRecoveryApproval reports whether the authority has approved r, which is a recovery.
func (r *Record) HasRecoveryApproval(trusted *credentials.Credentials) bool {
	return trusted.VerifyApproval(r.State.encodeApprovalSubject(), r.State.RecoveryApproval)
}

func (s State) encodeApprovalSubject() []byte {
	return binary.BigEndian.AppendUint64(s.ParentDigest[:], s.Trackers.ID)
}
