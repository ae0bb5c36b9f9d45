package tracker

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// maxQueuedHistoryCount bounds the uploads whose older records wait for the disk.
	maxQueuedHistoryCount = 4
	// maxHistorySourceCount bounds the nodes with old sessions that are asked to fill gaps in one epoch, since a gap may be permanent.
	maxHistorySourceCount = 8
)

// upload holds the records of the nodes that report one position, while the ledger lacks it.
type upload struct {
	newest *record.Record
	// envelopes are in descending order, and nil once they are queued for the ledger.
	envelopes [][]byte
	// isPartial is set if the records up to the tracker's position were not requested.
	isPartial bool
	// isDeclined is set while an empty ledger does not adopt newest, which may be another fleet's.
	isDeclined bool
}

// findRecord returns the record of a node that reports position, or nil. It requires t.mutex.
func (t *Tracker) findRecord(position record.Position) *record.Record {
	stored := t.ledger.FindRecord(position)
	if uploaded := t.uploads[position]; stored == nil && uploaded != nil {
		return uploaded.newest
	}
	return stored
}

// needsUpload reports whether to request the records of a node. A recovery will need all of another history.
func (t *Tracker) needsUpload(current *session) bool {
	relation, uploaded := t.classifyRecord(current), t.uploads[current.storedPosition]
	return relation == relationUnknown || relation.isConflict() && uploaded != nil && uploaded.isPartial
}

// requestUpload requires t.mutex.
func (t *Tracker) requestUpload(source *session) {
	after := t.ledger.GetNewestPosition()
	if source.storedPosition.Compare(after) <= 0 || t.uploads[source.storedPosition] != nil {
		after = record.Position{}
	}
	source.outbox.RecordsRequest, source.isUploadPartial = record.EncodePosition(after), after != record.Position{}
	source.wake.Notify()
}

// decodeUpload returns nil if envelopes, which are in ascending order, are empty or invalid.
func (t *Tracker) decodeUpload(current *session, envelopes [][]byte) *upload {
	if len(envelopes) == 0 {
		return nil
	}
	slices.Reverse(envelopes)
	newest, err := record.Verify(t.credentials, envelopes[0])
	if err == nil {
		err = t.ledger.DetectFork(newest)
	}
	if err != nil {
		t.refusalLog.Do(func() { t.logger.Warn("record from node not accepted", "node_name", current.member.Name, "error", err) })
	}
	if newest == nil {
		return nil
	}
	return &upload{newest: newest, envelopes: envelopes[:min(len(envelopes), record.MaxHistoryCount)]}
}

// reconcileUploads passes to the ledger what it can store, and drops the
// uploads that no node refers to any more. It requires t.mutex.
func (t *Tracker) reconcileUploads(now time.Time) {
	newest, sessions := t.ledger.GetNewest(), t.listSessions()
	adopted, awaitsProbe := t.selectAdopted(sessions)
	if adopted != nil {
		select {
		case t.adoptions <- adopted:
		default:
		}
	}
	maps.DeleteFunc(t.uploads, func(position record.Position, uploaded *upload) bool {
		uploaded.isDeclined = newest == nil && adopted == nil && !awaitsProbe && now.Sub(t.startedAt) >= minCatchUpTime
		isIncluded := newest.Includes(uploaded.newest)
		if isIncluded && uploaded.envelopes != nil && t.enqueueAncestors(uploaded.envelopes) {
			uploaded.envelopes = nil
		}
		return (isIncluded || !uploaded.newest.Includes(newest)) &&
			!slices.ContainsFunc(sessions, func(open *session) bool { return open.storedPosition == position })
	})
}

// listForkEnvelopes returns the newest records that nodes have supplied of each other history, up to half a message in all.
func (t *Tracker) listForkEnvelopes(context.Context, *trackerpb.Empty) (*trackerpb.Records, error) {
	forks, records := t.findConflicts().forks, &trackerpb.Records{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, head := range forks {
		size := 0
		for _, envelope := range cmp.Or(t.uploads[head.State.Position], &upload{}).envelopes {
			if size += len(envelope); size <= trackerpb.MaxRecordsSize/len(forks) {
				records.Envelopes = append(records.Envelopes, envelope)
			}
		}
	}
	return records, nil
}

func (t *Tracker) enqueueAncestors(envelopes [][]byte) (isQueued bool) {
	select {
	case t.histories <- envelopes:
		return true
	default:
		return false
	}
}

// historySources are the nodes that requestHistory has asked while the group had groupID.
type historySources struct {
	groupID     uint64
	names       map[string]bool
	requestedAt time.Time
}

// selectSource returns the newest of sessions that has not been asked, or nil. After maxHistorySourceCount, only one
// that has opened since the last request qualifies: its node may be back from a history that a recovery has discarded.
func (h *historySources) selectSource(sessions []*session) (source *session) {
	for _, open := range sessions {
		isEligible := len(h.names) < maxHistorySourceCount || open.openedAt.After(h.requestedAt)
		if isEligible && !h.names[open.member.Name] && (source == nil || open.openedAt.After(source.openedAt)) {
			source = open
		}
	}
	return source
}

// requestHistory asks one more node for its records while the ledger has a gap. The node that
// supplied the newest record lacks those from before its own disk, or its outages. It requires t.mutex.
func (t *Tracker) requestHistory(now time.Time) {
	asked := &t.historySources
	if groupID := t.ledger.GetNewest().GetState().Trackers.ID; groupID != asked.groupID || asked.names == nil {
		*asked = historySources{groupID: groupID, names: map[string]bool{}}
	}
	if now.Sub(asked.requestedAt) < requestTimeout {
		return
	}
	if _, hasGap := t.ledger.FindGap(); !hasGap {
		return
	}
	idle := slices.DeleteFunc(t.listSessions(), func(open *session) bool {
		return !open.isOwner() || !open.isLive(now) || open.outbox.GetRecordsRequest() != nil
	})
	if source := asked.selectSource(idle); source != nil {
		asked.names[source.member.Name], asked.requestedAt = true, now
		t.requestUpload(source)
	}
}

func (t *Tracker) storeAdopted(adopted *record.Record) {
	if isNewer, err := t.ledger.Accept(adopted.Envelope); isNewer {
		t.reconcileRequests.Notify()
	} else if err != nil && !errors.Is(err, record.ErrForked) { // findConflicts reports a fork
		t.refusalLog.Do(func() { t.logger.Warn("record from node not stored", "error", err) })
	}
}

func (t *Tracker) storeAncestors(ctx context.Context, envelopes [][]byte) {
	if err := t.ledger.AddAncestors(ctx, envelopes); err != nil {
		t.logger.Debug("history from a node not stored", "error", err)
	}
}

// consumeQueue passes each value of queue to handle until ctx is cancelled.
func consumeQueue[T any](ctx context.Context, queue <-chan T, handle func(T)) {
	for {
		select {
		case value := <-queue:
			handle(value)
		case <-ctx.Done():
			return
		}
	}
}
