package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/parallel"
)

// pieceSurveyWorkerCount is the number of nodes that findPartialHolders asks at a time.
const pieceSurveyWorkerCount = 64

// findPartialHolders follows a run that found no holder. It returns nodes of its snapshot
// that together retain every piece of the release, or nil.
func (w *holderWait) findPartialHolders(ctx context.Context, dialer *transport.Dialer) (holders []*fleetstatus.NodeStatus) {
	var nodes []*fleetstatus.NodeStatus
	for _, index := range rand.Perm(len(w.snapshot.Nodes)) {
		if node := &w.snapshot.Nodes[index]; node.ServesChannel(w.channel) && node.IsReachable && (node.Report.IsReady || !node.IsOrigin) && w.hasAppliedRecords(node) {
			nodes = append(nodes, node)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, holderConfirmationTimeout)
	defer cancel()
	var mutex sync.Mutex
	var isFound []bool
	_ = parallel.RunJobs(ctx, pieceSurveyWorkerCount, len(nodes), func(_, index int) error { // It fails only once ctx has ended.
		isStored, _ := replica.FetchStoredPieces(ctx, dialer, nodes[index].Address, w.channel, w.release.ManifestDigest, w.position) // A node that does not answer has none.
		mutex.Lock()
		defer mutex.Unlock()
		isFound = append(isFound, make([]bool, max(0, len(isStored)-len(isFound)))...)
		hasNewPiece := false
		for piece := range isStored {
			if isStored[piece] && !isFound[piece] {
				isFound[piece], hasNewPiece = true, true
			}
		}
		if hasNewPiece {
			if holders = append(holders, nodes[index]); !slices.Contains(isFound, false) {
				cancel()
			}
		}
		return nil
	})
	if slices.Contains(isFound, false) {
		return nil
	}
	return holders
}
