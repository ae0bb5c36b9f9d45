package tracker

import (
	"context"
	"errors"
	"time"

	"rackswarm/internal/format/record"
)

const (
	// maxQueuedHistoryCount bounds the uploads whose older records wait for the disk.
	maxQueuedHistoryCount = 4
	// maxHistorySourceCount bounds the nodes that one process asks to fill gaps, since a gap may be permanent.
	maxHistorySourceCount = 8
)

// acceptRecords stores the newest of a node's records at once. The others
// only complete the history, so a slow disk must not delay catch-up by them.
func (t *Tracker) acceptRecords(current *session, envelopes [][]byte) {
	ancestors, err := t.ledger.AcceptHistory(envelopes[max(0, len(envelopes)-record.MaxHistoryCount):])
	if err != nil && !errors.Is(err, record.ErrForked) { // the group reports a fork
		t.logger.Warn("record from node not accepted", "node_name", current.member.Name, "error", err)
	}
	if len(ancestors) > 0 {
		select {
		case t.histories <- ancestors:
		default:
		}
	}
}

// historySources are the nodes that requestHistory has asked.
type historySources struct {
	names       map[string]bool
	requestedAt time.Time
}

// requestHistory asks one more node for its records while the ledger has a gap. The node that
// supplied the newest record lacks those from before its own disk, or its outages. It requires t.mutex.
func (t *Tracker) requestHistory(now time.Time) {
	asked := &t.historySources
	if len(asked.names) >= maxHistorySourceCount || now.Sub(asked.requestedAt) < requestTimeout {
		return
	}
	if _, hasGap := t.ledger.FindGap(); !hasGap {
		return
	}
	for name, known := range t.nodes {
		if source := known.owner; source != nil && source.isLive(now) && !asked.names[name] && source.outbox.GetRecordsRequest() == nil {
			asked.names[name], asked.requestedAt = true, now
			source.outbox.RecordsRequest = record.EncodePosition(record.Position{})
			source.wake.Notify()
			return
		}
	}
}

func (t *Tracker) storeHistories(ctx context.Context) {
	for {
		select {
		case ancestors := <-t.histories:
			if err := t.ledger.AddAncestors(ctx, ancestors); err != nil {
				t.logger.Debug("history from a node not stored", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}
