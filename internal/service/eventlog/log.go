// Package eventlog records, stores, replicates and delivers the audit log of a tracker.
//
// The leader derives events from committed state, and each member copies the entries of every other.
// Log.mutex is never held during I/O, and the tracker's only call, Service.ObserveController, never
// blocks. So neither the disk nor a webhook can delay a command or a rollout.
package eventlog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// maxLogSize limits the file of a Log, in bytes. Beyond it, the oldest entries expire until three quarters remain.
const maxLogSize = 32 << 20

// entry has one of Event and DeliveredID.
type entry struct {
	Event *events.Event `json:"event,omitempty"`
	// DeliveredID is that of an earlier event that the webhook has accepted.
	DeliveredID string `json:"delivered_id,omitempty"`

	sizeBytes int // in the file
}

// expiry holds the highest values of the expired events, which keep a peer or the ledger from supplying those again.
type expiry struct {
	RecordedAt time.Time       `json:"recorded_at"`
	Position   record.Position `json:"position"`
}

// Log is the sequence of entries of one tracker. It is safe for concurrent use.
type Log struct {
	path string
	// id is random for each process, so that no Cursor outlasts the indexes to which it refers.
	id                             string
	maxSizeBytes                   int
	saveRequests, deliveryRequests wakeup.Signal

	mutex       sync.Mutex
	entries     []entry // its elements are never modified
	firstIndex  int     // of entries[0], among all that this process has had
	sizeBytes   int
	index       *events.Index
	isDelivered map[string]bool // by event ID
	// deliveryIndex is that of the first element of entries that may be an undelivered event.
	deliveryIndex int
	expired       expiry
	savedCount    int  // of entries
	needsRewrite  bool // the file is not a prefix of entries

	// checkpoints holds those of the rollout events that the log has been given. newestCheckpoint is the highest in entries, and savedCheckpoint in the last write, even a failed one.
	checkpoints                       map[int64]bool
	newestCheckpoint, savedCheckpoint int64
	// gapCheckpoint is the time of the newest recorded gap, and missingCheckpoint the highest from a node that the log has lacked.
	gapCheckpoint, missingCheckpoint int64
}

// recordEvents appends the new events among those that listEvents derives from the log.
func (l *Log) recordEvents(listEvents func(index *events.Index, expiredPosition record.Position) []*events.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range listEvents(l.index, l.expired.Position) {
		if !l.index.HasEvent(event.ID) {
			l.index.LinkEvent(event, time.Now())
			l.addEntry(entry{Event: event})
		}
	}
	l.expireEntries()
}

// mergeEntries appends those of entries that the log lacks.
func (l *Log) mergeEntries(entries ...entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range entries {
		if added.Event == nil || added.Event.RecordedAt.After(l.expired.RecordedAt) {
			l.addEntry(added)
		}
	}
	l.expireEntries()
}

// addEntry requires l.mutex.
func (l *Log) addEntry(added entry) {
	if added.Event != nil {
		l.indexCheckpoint(added.Event)
	}
	switch {
	case added.Event != nil && l.index.AddEvent(added.Event):
		if checkpoint := added.Event.RecordedAt.UnixMicro(); l.checkpoints[checkpoint] {
			l.newestCheckpoint = max(l.newestCheckpoint, checkpoint)
		}
		l.deliveryRequests.Notify()
	case added.Event == nil && l.index.HasEvent(added.DeliveredID) && !l.isDelivered[added.DeliveredID]:
		l.isDelivered[added.DeliveredID] = true
	default:
		return
	}
	if added.sizeBytes == 0 {
		added.sizeBytes = len(appendLine(nil, added))
	}
	l.entries, l.sizeBytes = append(l.entries, added), l.sizeBytes+added.sizeBytes
	l.saveRequests.Notify()
}

// expireEntries requires l.mutex.
func (l *Log) expireEntries() {
	if l.sizeBytes+maxHeaderSize <= l.maxSizeBytes {
		return
	}
	kept, endIndex := l.entries, l.firstIndex+len(l.entries)
	for ; l.sizeBytes > l.maxSizeBytes*3/4; kept = kept[1:] {
		if l.sizeBytes -= kept[0].sizeBytes; kept[0].Event != nil {
			l.expired.RecordedAt = slices.MaxFunc([]time.Time{l.expired.RecordedAt, kept[0].Event.RecordedAt}, time.Time.Compare)
			l.expired.Position = slices.MaxFunc([]record.Position{l.expired.Position, kept[0].Event.Position}, record.Position.Compare)
		}
	}
	l.index.ClearEvents()
	l.entries, l.sizeBytes, l.isDelivered, l.deliveryIndex, l.needsRewrite = nil, 0, map[string]bool{}, 0, true
	maps.DeleteFunc(l.checkpoints, func(checkpoint int64, _ bool) bool { return checkpoint <= l.expired.RecordedAt.UnixMicro() })
	for _, retained := range kept {
		l.addEntry(retained) // It drops the deliveries of expired events, so a Cursor may repeat entries, but skips none.
	}
	l.firstIndex = endIndex - len(l.entries)
}

// findUndelivered returns the first event that the webhook has not accepted, and the gap before it. Either may be nil.
func (l *Log) findUndelivered() (gap, event *events.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.deliveryIndex < len(l.entries); l.deliveryIndex++ {
		if event := l.entries[l.deliveryIndex].Event; event != nil && !l.isDelivered[event.ID] {
			return l.index.FindGap(event), event
		}
	}
	return nil, nil
}
