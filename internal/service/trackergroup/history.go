package trackergroup

import (
	"context"
	"slices"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/support/wakeup"
)

const historyPath = "/v2/tracker/history"

// copyHistory fills the gaps in the ledger from one member. A tracker that catches up receives
// only the newest record, but `releases` and `rollback` need earlier ones.
func (g *Group) copyHistory(ctx context.Context, member *link) {
	ledger := g.config.Ledger
	var askedPosition record.Position
	for wakeup.Sleep(ctx, idlePollInterval) {
		position, hasGap := ledger.FindGap()
		if !hasGap || position == askedPosition {
			continue
		}
		var history consensuspb.History
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := g.dialer.Call(callContext, member.address, historyPath, record.EncodePosition(position), &history, maxPollSize)
		if cancel(); err != nil {
			continue
		}
		askedPosition = position
		if err := ledger.AddAncestors(ctx, history.GetEnvelopes()); err != nil {
			g.config.Logger.Debug("history not copied", "address", member.address, "error", err)
		}
	}
}

// listHistory returns the records below position, newest first, up to the size of a poll.
func (g *Group) listHistory(_ context.Context, below *recordpb.Position) (*consensuspb.History, error) {
	history, size := &consensuspb.History{}, 0
	for _, stored := range slices.Backward(g.config.Ledger.ListHistory()) {
		if stored.State.Position.Compare(record.DecodePosition(below)) < 0 && size < record.MaxEnvelopeSize {
			history.Envelopes, size = append(history.Envelopes, stored.Envelope), size+len(stored.Envelope)
		}
	}
	return history, nil
}
