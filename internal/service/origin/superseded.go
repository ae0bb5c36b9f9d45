package origin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// A server may finish a release that a later one has replaced: see package supersession. The origin serves that release,
// whatever its retention, until the trackers have known no server that downloads it for demandTimeout.
const (
	demandTimeout       = 4 * time.Second
	demandQueryInterval = time.Second
)

type supersededKey struct {
	channel  string
	position record.Position
}

type supersededRelease struct {
	release *record.Release
	// demandTime is that of the replacement, or of the last query that has found a download or has failed.
	demandTime time.Time
}

// supersededTable is safe for concurrent use. The zero value is empty.
type supersededTable struct {
	mutex    sync.Mutex
	releases map[supersededKey]supersededRelease
	// listedPositions has, by channel, the highest position of a past rollout that updateChannel has seen.
	listedPositions map[string]record.Position
}

// updateChannel adds the new unfinished rollouts of channel, and returns replica.Channel.Superseded, the newest first.
func (t *supersededTable) updateChannel(name string, channel record.Channel, now time.Time) (releases []*record.Release) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.releases == nil {
		t.releases, t.listedPositions = map[supersededKey]supersededRelease{}, map[string]record.Position{}
	}
	for _, past := range slices.Backward(channel.PastRollouts) {
		if position := past.Release.Position; position.Compare(t.listedPositions[name]) > 0 {
			if t.listedPositions[name] = position; past.Outcome != string(fleetstatus.OutcomeSucceeded) {
				t.releases[supersededKey{name, position}] = supersededRelease{&past.Release, now}
			}
		}
	}
	for key, superseded := range t.releases {
		if key.channel == name && supersession.IsPermitted(channel, key.position) {
			releases = append(releases, superseded.release)
		} else if key.channel == name {
			delete(t.releases, key)
		}
	}
	slices.SortFunc(releases, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	return record.ListContents(releases...)
}

func (t *supersededTable) cloneReleases() map[supersededKey]supersededRelease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.releases)
}

// applyDemand reports whether the result of a query has removed the release at key.
func (t *supersededTable) applyDemand(key supersededKey, isDemanded bool, now time.Time) (isRemoved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch superseded, isListed := t.releases[key]; {
	case isListed && isDemanded:
		t.releases[key] = supersededRelease{superseded.release, now}
	case isListed && now.Sub(superseded.demandTime) >= demandTimeout:
		delete(t.releases, key)
		return true
	}
	return false
}

// runDemandQueries asks the trackers for the downloads of each superseded release until ctx ends.
func (o *Origin) runDemandQueries(ctx context.Context) {
	for wakeup.Sleep(ctx, demandQueryInterval) {
		for key, superseded := range o.superseded.cloneReleases() {
			isDemanded := slices.ContainsFunc(record.ListContents(superseded.release), func(content *record.Release) bool {
				isDownloaded, err := o.config.HasDownloader(ctx, key.channel, content.ManifestDigest)
				return isDownloaded || err != nil
			})
			if o.superseded.applyDemand(key, isDemanded, time.Now()) {
				o.replicas.Wake()
			}
		}
	}
}
