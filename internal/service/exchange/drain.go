package exchange

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/support/wakeup"
)

const drainPollInterval = 2 * time.Millisecond

// DrainContent suspends the download of id. It returns once the pieces that were
// requested already are written, or ctx has ended.
func (e *Exchange) DrainContent(ctx context.Context, id swarm.ContentID) {
	e.SetDownloading(id, false)
	for ctx.Err() == nil && e.isFetching(id) {
		wakeup.Sleep(ctx, drainPollInterval)
	}
}

func (e *Exchange) isFetching(id swarm.ContentID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isUnfinished := func(fetch *fetch) bool { return fetch.Content == id && !fetch.isFinished }
	for _, d := range e.downloaders {
		if slices.ContainsFunc(d.sent, isUnfinished) {
			return true
		}
	}
	return e.contents[id] != nil && len(e.contents[id].writes) > 0
}
