package exchange

import (
	"time"

	"rackswarm/internal/core/timeuse"
)

// GetActivity returns the result of swarm.Node.GetActivity, or timeuse.Serving if the node waits for a piece while it sends another.
func (e *Exchange) GetActivity() timeuse.Activity {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	activity := e.node.GetActivity(time.Now())
	if isSending := e.inRackUploads.pieceCount+e.crossRackUploads.pieceCount > 0; isSending && (activity == timeuse.WaitingForPieces || activity == timeuse.WaitingForLease) {
		return timeuse.Serving
	}
	return activity
}
