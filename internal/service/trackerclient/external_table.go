package trackerclient

import "rackswarm/internal/format/trackerpb"

// ExternalTable holds the membership in place of a Session, whose own table and fleet then stay empty.
// It lets the sessions of a load generator share memory. The Session serializes its calls.
type ExternalTable interface {
	// MergeMessage merges the entries in message, if it has any.
	MergeMessage(message *trackerpb.TrackerMessage) error
	GetDigest() uint64
	ListEntries() *trackerpb.Membership
}
