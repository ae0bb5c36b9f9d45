package tracker

import (
	"context"
	"errors"

	"rackswarm/internal/format/record"
)

// maxQueuedHistoryCount bounds the uploads whose older records wait for the disk.
const maxQueuedHistoryCount = 4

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
