package replica

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/support/wakeup"
)

// A node evicts a retained release only on evidence that it is not the last copy. It first marks its own copy
// as at risk, and then asks another node for an unmarked one. That node does the same before its own eviction,
// and then finds the first copy marked or deleted. So evictions leave one copy in any order, without a pin.

const (
	// MaxVerifierCount limits the nodes that are asked in turn to reread a release. The first timeout of each allows for minVerifiedBytesPerSecond.
	MaxVerifierCount          = 3
	minVerifiedBytesPerSecond = 100e6
	// maxTimeoutCount limits how often the timeout for one node's rereads is multiplied by 4.
	maxTimeoutCount = 5
	// Two nodes that have found each other's copy marked repeat the question after a random delay of up to maxMarkDelay.
	maxMarkDelay        = 200 * time.Millisecond
	maxMarkAttemptCount = 5
	// blockingDuration is how long an origin remembers a request with is_blocked, which the server repeats.
	blockingDuration = 30 * time.Second
)

// evictionTable is safe for concurrent use. The zero value is empty.
type evictionTable struct {
	mutex sync.Mutex
	// markCounts has, by manifest digest, the number of running evictions on this node.
	markCounts map[manifest.Digest]int
	// blockingTimes has, by manifest digest, the time of the last request with is_blocked.
	blockingTimes map[manifest.Digest]time.Time
	// timeoutCounts has, by address, the number of rereads that have timed out.
	timeoutCounts map[string]int
}

func (t *evictionTable) addMarks(manifestDigest manifest.Digest, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.markCounts == nil {
		t.markCounts = map[manifest.Digest]int{}
	}
	if t.markCounts[manifestDigest] += count; t.markCounts[manifestDigest] == 0 {
		delete(t.markCounts, manifestDigest)
	}
}

func (t *evictionTable) listMarked() []manifest.Digest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.markCounts))
}

func (t *evictionTable) recordBlocking(manifestDigest manifest.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blockingTimes == nil {
		t.blockingTimes = map[manifest.Digest]time.Time{}
	}
	t.blockingTimes[manifestDigest] = time.Now()
}

// ListBlocking returns, in ascending order, the manifest digests of the releases whose last copy occupies space that a server needs.
func (s *Set) ListBlocking() []manifest.Digest {
	t := &s.evictions
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.blockingTimes, func(_ manifest.Digest, requestTime time.Time) bool { return time.Since(requestTime) > blockingDuration })
	return slices.SortedFunc(maps.Keys(t.blockingTimes), func(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) })
}

// queryCopy returns the holdings of the node at address that have the manifest of release, if the node has applied its commit.
func (s *Set) queryCopy(ctx context.Context, address string, release *Holding, isBlocked bool) ([]Holding, error) {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	request, response := &replicapb.HoldingsRequest{ManifestDigest: release.ManifestDigest[:], OmitsManifest: true, IsBlocked: isBlocked}, &replicapb.HoldingsResponse{}
	if err := s.config.Dialer.Call(ctx, address, holdingsPath, request, response, maxHoldingsResponseSize); err != nil {
		return nil, err
	}
	return decodeHoldingsSince(response, release.Position)
}

// markAndConfirm marks the local copy of release, and keeps the mark until endEviction if the node at address then has a complete
// and unmarked one for which isKept holds. Otherwise endEviction is nil.
func (s *Set) markAndConfirm(ctx context.Context, address string, release *Holding, isKept func(Holding) bool) (endEviction func()) {
	removeMark := func() { s.evictions.addMarks(release.ManifestDigest, -1) }
	for range maxMarkAttemptCount {
		s.evictions.addMarks(release.ManifestDigest, 1)
		holdings, _ := s.queryCopy(ctx, address, release, false) // Another node may answer.
		if slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.IsComplete && !holding.isAtRisk && isKept(holding) }) {
			return removeMark
		}
		removeMark()
		if !slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.IsComplete && holding.isAtRisk }) || !wakeup.Sleep(ctx, rand.N(maxMarkDelay)) {
			break
		}
	}
	return nil
}

// splitByTimeouts returns the addresses at which no reread has timed out, and the others in ascending order of timeoutCounts.
func (t *evictionTable) splitByTimeouts(addresses []string) (timelyAddresses, slowAddresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, address := range addresses {
		if t.timeoutCounts[address] == 0 {
			timelyAddresses = append(timelyAddresses, address)
		} else {
			slowAddresses = append(slowAddresses, address)
		}
	}
	slices.SortFunc(slowAddresses, func(a, b string) int { return t.timeoutCounts[a] - t.timeoutCounts[b] })
	return timelyAddresses, slowAddresses
}

// runReread calls reread with a timeout, so that a node whose reads hang yields to the next one.
// Each timeout lengthens the later ones for address, so that a slow disk succeeds in the end.
func (t *evictionTable) runReread(ctx context.Context, address string, release *Holding, reread func(context.Context) error) error {
	timeout := surveyTimeout + time.Duration(release.SizeBytes/minVerifiedBytesPerSecond)*time.Second
	t.mutex.Lock()
	timeoutCount := t.timeoutCounts[address]
	t.mutex.Unlock()
	deadline := time.Now().Add(timeout << (2 * timeoutCount))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := reread(ctx)
	if err != nil && !time.Now().Before(deadline) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.timeoutCounts == nil {
			t.timeoutCounts = map[string]int{}
		}
		t.timeoutCounts[address] = min(timeoutCount+1, maxTimeoutCount)
	}
	return err
}

// ConfirmCopy has the server at address reread release, and returns nil unless that copy is intact and isKept holds for it.
// The caller may then delete the local copy, and calls endEviction once it has, or will not.
func (s *Set) ConfirmCopy(ctx context.Context, address string, release *Holding, isKept func(Holding) bool) (endEviction func()) {
	err := s.evictions.runReread(ctx, address, release, func(ctx context.Context) error {
		return requestVerifiedLease(ctx, s.config.Dialer, address, release.ManifestDigest)
	})
	if err != nil {
		return nil
	}
	return s.markAndConfirm(ctx, address, release, isKept)
}

// ConfirmOriginCopy is ConfirmCopy without a lease, which would keep release beyond the origin's --retain-releases.
// An origin skips the pieces that it has read since the request, so concurrent requests share their reads.
func (s *Set) ConfirmOriginCopy(ctx context.Context, address string, release *Holding, isKept func(Holding) bool) (endEviction func()) {
	var isIntact bool
	sendRequest := func(ctx context.Context) (err error) {
		isIntact, err = RequestReread(ctx, s.config.Dialer, address, "", Reread{ManifestDigest: release.ManifestDigest})
		return err
	}
	err := s.evictions.runReread(ctx, address, release, func(ctx context.Context) error {
		return callWithProbes(ctx, sendRequest, func(ctx context.Context) error { return probeNode(ctx, s.config.Dialer, address) })
	})
	if err != nil || !isIntact {
		return nil
	}
	return s.markAndConfirm(ctx, address, release, isKept)
}

// ConfirmEviction implements storage.EvictionCheck.
func (s *Set) ConfirmEviction(ctx context.Context, id manifest.Digest) (endEviction func(), err error) {
	s.applyMutex.Lock() // The engine may have the policy of a plan that Apply has yet to store.
	plan := s.plan.Load()
	s.applyMutex.Unlock()
	retained := slices.DeleteFunc(plan.ListRetained(), func(holding Holding) bool { return holding.GetID() != id })
	if len(retained) == 0 {
		return func() {}, nil
	}
	release := &retained[0]
	origins := s.surveyOrigins(ctx, release, false)
	if !origins.needsLastCopy(retained) {
		return func() {}, nil
	}
	isAnyKept := func(Holding) bool { return true }
	timelyAddresses, slowAddresses := s.evictions.splitByTimeouts(origins.holderAddresses)
	for _, address := range timelyAddresses {
		if endEviction = s.ConfirmOriginCopy(ctx, address, release, isAnyKept); endEviction != nil {
			return endEviction, nil
		}
	}
	endEviction, release = ConfirmEachChannel(origins.listNeeded(retained), func(local *Holding) func() {
		return s.confirmServerCopy(ctx, plan, local, retained)
	})
	if endEviction != nil {
		return endEviction, nil
	}
	for _, address := range slowAddresses {
		if endEviction = s.ConfirmOriginCopy(ctx, address, release, isAnyKept); endEviction != nil {
			return endEviction, nil
		}
	}
	if len(origins.holdings) > 0 {
		s.surveyOrigins(ctx, release, true)
	}
	return nil, fmt.Errorf("no other node confirms a copy of rollback release %q of channel %q, which this server keeps until an origin has it", release.Name, release.Channel)
}

// ConfirmEachChannel calls confirmCopy for the first of local in each channel, since a node keeps and serves a copy only for its own channels.
// If a call returns nil, it ends the earlier evictions, and returns that holding instead of endEviction.
func ConfirmEachChannel(local []Holding, confirmCopy func(*Holding) (endEviction func())) (endEviction func(), unconfirmed *Holding) {
	endsByChannel := map[string]func(){}
	endEviction = func() {
		for _, end := range endsByChannel {
			end()
		}
	}
	for index := range local {
		if holding := &local[index]; endsByChannel[holding.Channel] == nil {
			end := confirmCopy(holding)
			if end == nil {
				endEviction()
				return nil, holding
			}
			endsByChannel[holding.Channel] = end
		}
	}
	return endEviction, nil
}

// confirmServerCopy is ConfirmCopy with any server that keeps release in its channel. retained are this server's holdings with that ID.
func (s *Set) confirmServerCopy(ctx context.Context, plan *Plan, release *Holding, retained []Holding) (endEviction func()) {
	// A copy that only a lease keeps does not replace a lasting one.
	isLasting := slices.ContainsFunc(retained, func(holding Holding) bool { return holding.Channel == release.Channel && holding.IsLasting })
	isKept := func(holding Holding) bool {
		return holding.Channel == release.Channel && (holding.IsLasting || holding.isNeeded && !isLasting) && holding.IsCurrentIn(plan.State)
	}
	for _, address := range s.findServers(ctx, release, isKept) {
		if endEviction = s.ConfirmCopy(ctx, address, release, isKept); endEviction != nil {
			break
		}
	}
	return endEviction
}

// originSurvey is what the origins have answered about one release.
type originSurvey struct {
	holdings        []Holding
	holderAddresses []string
	// hasEveryAnswer is set if the node knows an origin, and all have answered.
	hasEveryAnswer bool
}

func (s *Set) surveyOrigins(ctx context.Context, release *Holding, isBlocked bool) (survey originSurvey) {
	var mutex sync.Mutex
	answerCount := 0
	originCount := s.config.CallPeers(ctx, true, func(ctx context.Context, origin topology.Member) {
		holdings, err := s.queryCopy(ctx, origin.Address, release, isBlocked)
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		answerCount, survey.holdings = answerCount+1, append(survey.holdings, holdings...)
		if slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.IsComplete && !holding.isAtRisk }) {
			survey.holderAddresses = append(survey.holderAddresses, origin.Address)
		}
	})
	survey.hasEveryAnswer = originCount > 0 && answerCount == originCount
	return survey
}

// needsLastCopy reports whether some node must keep a release that this server retains as local.
// It is false if --allow-eviction or --retain-releases gives the release up.
func (o originSurvey) needsLastCopy(local []Holding) bool {
	hasConsent := func(holding Holding) bool {
		return slices.ContainsFunc(o.holdings, func(other Holding) bool { return other.HasConsentFor(&holding) })
	}
	isUnknownToOrigins := func(own Holding) bool {
		return !hasConsent(own) && slices.ContainsFunc(o.holdings, func(other Holding) bool { return other.Channel == own.Channel })
	}
	retained := slices.DeleteFunc(slices.Clone(o.holdings), hasConsent)
	switch {
	case slices.ContainsFunc(retained, func(holding Holding) bool { return holding.isNeeded }):
		return true
	case o.hasEveryAnswer && len(retained) == 0 && !slices.ContainsFunc(local, isUnknownToOrigins):
		return false
	}
	// A local lease counts even if its origin has answered, since earlier versions never set is_needed.
	return slices.ContainsFunc(local, func(holding Holding) bool { return holding.isNeeded && !hasConsent(holding) })
}

// listNeeded returns those of local for whose channel needsLastCopy holds, or all of them if only another channel needs the copy.
func (o originSurvey) listNeeded(local []Holding) []Holding {
	needed := slices.DeleteFunc(slices.Clone(local), func(own Holding) bool {
		inChannel := o
		inChannel.holdings = slices.DeleteFunc(slices.Clone(o.holdings), func(holding Holding) bool { return holding.Channel != own.Channel })
		return !inChannel.needsLastCopy([]Holding{own})
	})
	if len(needed) == 0 {
		return local
	}
	return needed
}

// findServers returns the addresses of up to MaxVerifierCount servers with a complete copy of release for which isKept holds.
func (s *Set) findServers(ctx context.Context, release *Holding, isKept func(Holding) bool) (addresses []string) {
	var mutex sync.Mutex
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.config.CallPeers(ctx, false, func(ctx context.Context, server topology.Member) {
		holdings, _ := s.queryCopy(ctx, server.Address, release, false) // Another node may answer.
		mutex.Lock()
		defer mutex.Unlock()
		if len(addresses) < MaxVerifierCount && slices.ContainsFunc(holdings, func(holding Holding) bool { return holding.IsComplete && isKept(holding) }) {
			if addresses = append(addresses, server.Address); len(addresses) == MaxVerifierCount {
				cancel()
			}
		}
	})
	return addresses
}
