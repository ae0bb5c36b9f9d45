package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

const (
	// After rereadGraceTime, a reread that is slower than minRereadBytesPerSecond makes another holder read too.
	rereadGraceTime         = 5 * time.Second
	minRereadBytesPerSecond = 100e6
	// maxExtraRereadCount limits the holders that are asked in addition, one for each whose request has failed.
	maxExtraRereadCount = 16
	// rereadErrorTimeout is how long the requests to every remaining holder may fail.
	rereadErrorTimeout = 30 * time.Second
)

func estimateRereadDuration(sizeBytes int64) time.Duration {
	return rereadGraceTime + time.Duration(sizeBytes/minRereadBytesPerSecond)*time.Second
}

// copyRereads asks holders to reread a release, if the commit makes no node do so, or they report unread pieces.
type copyRereads struct {
	// requestReread returns once holder has read its copy. origin, which may be nil, can forward the request.
	requestReread    func(holder, origin *fleetstatus.NodeStatus) (isIntact bool, err error)
	expectedDuration time.Duration
	// selectionTime follows the commit that has made every node reread. It is zero for a repeated publication.
	selectionTime time.Time

	requests sync.WaitGroup
	mutex    sync.Mutex
	states   map[string]rereadState // by node name
}

// rereadState describes the last request to one holder.
type rereadState struct {
	startTime           time.Time
	isRunning, isIntact bool
	// err is that of the last request that has ended. Every request since firstErrorTime has failed.
	err            error
	firstErrorTime time.Time
}

func (s rereadState) hasTimedOut() bool {
	return s.err != nil && !s.isRunning && s.startTime.Sub(s.firstErrorTime) >= rereadErrorTimeout
}

func (p *publishedPart) newCopyRereads(ctx context.Context) *copyRereads {
	release, dialer := p.rollout.Release, p.publisher.operator.dialer
	getUploadOriginName := sync.OnceValue(func() (name string) {
		select {
		case name = <-p.confirmation:
		case <-ctx.Done():
		}
		return name
	})
	var selectionTime time.Time
	if release.SelectedPosition == p.publisher.start.Position {
		selectionTime = time.Now()
	}
	return &copyRereads{
		selectionTime:    selectionTime,
		expectedDuration: estimateRereadDuration(release.SizeBytes),
		states:           map[string]rereadState{},
		requestReread: func(holder, origin *fleetstatus.NodeStatus) (bool, error) {
			if holder.IsOrigin && p.publisher.isNameKnown() && holder.Name == getUploadOriginName() {
				return true, nil // The upload has made it read every piece.
			}
			var forwarderAddresses []string
			if origin != nil {
				forwarderAddresses = []string{origin.Address}
			}
			return requestReread(holder, forwarderAddresses, newRereadSender(ctx, dialer, replica.Reread{ManifestDigest: release.ManifestDigest}))
		},
	}
}

func (r *copyRereads) followsSelection() bool { return !r.selectionTime.IsZero() }

// isOriginRereadPending reports whether the reread that the commit has started on an origin is not yet overdue.
func (r *copyRereads) isOriginRereadPending() bool {
	return r.followsSelection() && time.Since(r.selectionTime) < r.expectedDuration
}

// isVerified is true for every holder if r is nil.
func (r *copyRereads) isVerified(holder *fleetstatus.NodeStatus, release *record.Release) bool {
	if r == nil || r.followsSelection() && !holder.Report.HasUnreadPieces(release) {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.states[holder.Name].isIntact
}

// startRereads keeps missingCount of holders reading, first those that were asked least recently.
// It returns an error once the requests to all of them have failed for rereadErrorTimeout.
func (r *copyRereads) startRereads(holders []*fleetstatus.NodeStatus, origin *fleetstatus.NodeStatus, missingCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startCount, failedCount := missingCount, 0
	for _, holder := range holders {
		state := r.states[holder.Name]
		if state.isIntact || state.isRunning && time.Since(state.startTime) < r.expectedDuration {
			startCount--
		}
		if state.err != nil {
			failedCount++
		}
	}
	if len(holders) > 0 && !slices.ContainsFunc(holders, func(holder *fleetstatus.NodeStatus) bool { return !r.states[holder.Name].hasTimedOut() }) {
		return fmt.Errorf("no further holder can be asked to reread its copy, which --skip-rehash omits: node %q: %w", holders[0].Name, r.states[holders[0].Name].err)
	}
	startCount += min(failedCount, maxExtraRereadCount)
	if index := slices.Index(holders, origin); index >= 0 { // It has probably read its copy for the upload.
		holders[0], holders[index] = origin, holders[0]
	}
	slices.SortStableFunc(holders, func(a, b *fleetstatus.NodeStatus) int {
		return r.states[a.Name].startTime.Compare(r.states[b.Name].startTime)
	})
	for _, holder := range holders {
		if state := r.states[holder.Name]; startCount > 0 && !state.isRunning && !state.isIntact && !state.hasTimedOut() && time.Since(state.startTime) >= repairInterval {
			startCount--
			state.startTime, state.isRunning = time.Now(), true
			r.states[holder.Name] = state
			r.requests.Go(func() { r.runReread(holder, origin, state) })
		}
	}
	return nil
}

func (r *copyRereads) runReread(holder, origin *fleetstatus.NodeStatus, started rereadState) {
	ended := rereadState{startTime: started.startTime}
	if ended.isIntact, ended.err = r.requestReread(holder, origin); ended.err != nil {
		ended.firstErrorTime = cmp.Or(started.firstErrorTime, time.Now())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.states[holder.Name] = ended
}
