package scheduler

// minWindowBatchCount is the least number of batches in a window. With fewer, the loads of the sources would be uneven.
const minWindowBatchCount = 128

// computeBatchSize returns how many pieces share one choice of source and importer, in a window of windowSize transfers.
func computeBatchSize(windowSize float64) int { return max(int(windowSize)/minWindowBatchCount, 1) }

// extendBatch calls start with copies of first for the other pieces that chooseSource found equally rare,
// while the windows of first have room. first has started.
func (p *pass) extendBatch(first *transfer, start func(*transfer)) {
	for range computeBatchSize(first.windows[0].computeSize()) - 1 {
		if !p.candidates.RemoveFirst() || !p.canExtendBatch(first, p.candidates.GetFirst()) {
			return
		}
		start(first.copyForPiece(p.candidates.GetFirst()))
	}
}

// canExtendBatch is false wherever a rule admits single transfers: after a failure, in a trial, and beside another content.
func (p *pass) canExtendBatch(first *transfer, piece uint) bool {
	for _, w := range first.windows {
		if !w.hasRoom(p.now) {
			return false
		}
	}
	if first.source != nil && (!first.source.isReliableSource() || p.findRack(first.source.rack).isBlocked) {
		return false
	}
	if m := first.importer; m != nil {
		if h := m.findHolding(p.content); m.imports.failureCount > 0 || first.path.failureCount > 0 || piece >= h.KnownCount || !h.NeedsPiece(piece) {
			return false
		}
	}
	return !p.isUrgent && !p.mustYield && !p.acceptsAnySource()
}

func (t *transfer) copyForPiece(piece uint) *transfer {
	return &transfer{
		content: t.content, receiver: t.receiver, piece: piece, sourceName: t.sourceName,
		source: t.source, importer: t.importer, site: t.site, hasCloserHolder: t.hasCloserHolder,
	}
}
