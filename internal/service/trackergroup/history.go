package trackergroup

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/backfill"
)

// copyHistory fills the gaps in the ledger from one member.
func (g *Group) copyHistory(ctx context.Context, member *link) {
	if g.config.NodeName == "" { // A node asks the trackers.
		backfill.FillGaps(ctx, g.config.Ledger, g.dialer, member.address, 400*time.Millisecond)
	}
}

// listHistory returns the requested records, newest first, until their envelopes exceed record.MaxEnvelopeSize. The
// caller has the record at the upper bound, so they are patches against it, unless that predates patches.
func (g *Group) listHistory(_ context.Context, request *trackerpb.HistoryRequest) (*trackerpb.Records, error) {
	after, before := record.DecodePosition(request.GetAfter()), record.DecodePosition(request.GetBefore())
	base := g.config.Ledger.FindRecord(before)
	history, envelopeSize, encodedSize := &trackerpb.Records{}, 0, 0
	for _, entry := range slices.Backward(g.config.Ledger.ListEntries()) {
		if entry.Position.Compare(after) <= 0 || entry.Position.Compare(before) >= 0 || envelopeSize >= record.MaxEnvelopeSize || encodedSize >= trackerpb.MaxRecordsSize/2 {
			continue
		}
		var encoded []byte
		if base == nil || base.PredatesVersion5 {
			encoded = entry.BuildEnvelope()
		} else {
			encoded = entry.Load().EncodePatch(base)
		}
		history.Envelopes, envelopeSize, encodedSize = append(history.Envelopes, encoded), envelopeSize+entry.EnvelopeSize, encodedSize+len(encoded)
	}
	return history, nil
}
