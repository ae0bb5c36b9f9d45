package tracker

import (
	"slices"
	"time"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// batchIntervalPerSession separates two batches: the tracker writes at most 5,000 deltas per second,
	// and the time per second that a node spends on indexing its peers does not grow with the fleet.
	batchIntervalPerSession = 200 * time.Microsecond
	// minCompressedEntryCount is the size of a delta from which it is compressed.
	minCompressedEntryCount = 16
)

// membershipBatch is the state of the table that sessions receive. They all move between the same
// few states, so each delta is encoded once, and another tracker needs few uploads to know every digest.
type membershipBatch struct {
	membership.ChangeLog

	createdAt time.Time
	// newest and confirmation are the tracker's at the last time that the table equalled the batch.
	newest       *record.Record
	confirmation confirmation
	compressed   map[uint64][]byte // by base.version
}

// updateBatch replaces an outdated batch once its interval has passed. It does so at once for a new record, so that
// every holder of a record knows the nodes that preceded it, and if the batch lacks half of the table. It requires t.mutex.
func (t *Tracker) updateBatch(now time.Time, newest *record.Record) {
	if t.batch.Version != t.replica.GetVersion() {
		isDue := now.Sub(t.batch.createdAt) >= time.Duration(t.sessionCount)*batchIntervalPerSession
		if !isDue && newest == t.batch.newest && 2*len(t.batch.ListChanges(0)) > t.replica.CountEntries() {
			return
		}
		t.batch = membershipBatch{ChangeLog: t.replica.NewChangeLog(), createdAt: now, compressed: map[uint64][]byte{}}
		t.replica.rememberVersion()
		t.reconcileRequests.Notify()
	}
	t.batch.newest, t.batch.confirmation = newest, t.confirmation
}

// needsMembership is false for a duplicate, which must not contact peers under another node's name.
func (t *Tracker) needsMembership(current *session) bool {
	return current.isOwner() && current.base != nil && (current.base.version < t.batch.Version || len(current.base.missing) > 0)
}

// addMembership adds to message the entries of the batch that the node lacks, and marks them as sent. It requires t.mutex.
func (t *Tracker) addMembership(current *session, message *trackerpb.TrackerMessage) (err error) {
	if !t.needsMembership(current) {
		return nil
	}
	from := *current.base
	changes := t.batch.ListChanges(from.version)
	if len(changes) >= minCompressedEntryCount {
		if t.batch.compressed[from.version] == nil {
			t.batch.compressed[from.version], err = trackerpb.CompressMembership(changes)
		}
		message.CompressedMembership, changes = t.batch.compressed[from.version], nil
	}
	if len(changes)+len(from.missing) > 0 {
		message.Membership = &trackerpb.Membership{Members: append(slices.Clip(changes), from.missing...)}
	}
	current.base = &base{version: max(from.version, t.batch.Version)}
	return err
}
