package exchange

import (
	"time"

	"rackswarm/internal/core/timeuse"
)

// GetActivity returns the result of swarm.Node.GetActivity, or timeuse.Serving if the node waits for a piece while it sends another,
// or timeuse.Retransmitting if packet loss limits the links of most of its imports.
func (e *Exchange) GetActivity() timeuse.Activity {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	activity := e.node.GetActivity(time.Now())
	if isSending := e.inRackUploads.pieceCount+e.crossRackUploads.pieceCount > 0; isSending && (activity == timeuse.WaitingForPieces || activity == timeuse.WaitingForLease) {
		return timeuse.Serving
	}
	if activity == timeuse.Importing && e.areImportsLossLimited() {
		return timeuse.Retransmitting
	}
	return activity
}

func (e *Exchange) areImportsLossLimited() bool {
	importCount, limitedCount := 0, 0
	for key, d := range e.downloaders {
		if key.isCrossRack {
			if importCount += len(d.sent); d.link.IsLossLimited() {
				limitedCount += len(d.sent)
			}
		}
	}
	return 2*limitedCount > importCount
}
