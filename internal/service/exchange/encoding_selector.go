package exchange

import (
	"sync"
	"time"

	"rackswarm/internal/format/topology"
)

// A piece travels in its smallest form, unless this node's coders are saturated and slower than
// the path. The path's pieces then shift from deltas to plain and on to raw, until either
// condition ends. Reading a base counts as coding. See journal/encoding-selection.md.
const (
	selectionInterval = 50 * time.Millisecond
	// saturatedUtilization is the share of the time from which the coders count as saturated.
	saturatedUtilization = 0.75
	// A path's level changes by 1 per selectionInterval. From 0 to levelsPerForm a growing
	// share of its pieces is plain at most, and from there to twice that a growing share is raw.
	levelsPerForm = 8
	// transferDecay is the weight that a path's earlier transfers keep after each one.
	transferDecay = 0.95
)

// pathKey is one direction of the path to a rack.
type pathKey struct {
	location topology.Location
	isUpload bool
}

// codingTotals describes all coding up to a time.
type codingTotals struct {
	time time.Time
	// busyTime is the mean over the workers.
	busyTime     time.Duration
	decodedBytes int64
}

type pathSelection struct {
	// transferBytes and transferSeconds are decaying sums.
	transferBytes, transferSeconds float64
	intervalStart                  codingTotals
	level, pieceCount              int
}

// encodingSelector limits the encoding on each path. It is safe for concurrent use.
type encodingSelector struct {
	// workerCount is the number of concurrent jobs that coding can sustain beside hashing, writing and sending.
	workerCount int

	mutex    sync.Mutex
	jobCount int
	totals   codingTotals
	paths    map[pathKey]*pathSelection
}

func newEncodingSelector(workerCount int) *encodingSelector {
	return &encodingSelector{workerCount: max(workerCount, 1), paths: map[pathKey]*pathSelection{}}
}

// advanceTotals requires s.mutex.
func (s *encodingSelector) advanceTotals() {
	now := time.Now()
	s.totals.busyTime += now.Sub(s.totals.time) * time.Duration(min(s.jobCount, s.workerCount)) / time.Duration(s.workerCount)
	s.totals.time = now
}

// measureCoding calls codePiece, which encodes or decodes a piece of decodedBytes.
func (s *encodingSelector) measureCoding(decodedBytes int, codePiece func()) {
	s.addJobs(1, 0)
	codePiece()
	s.addJobs(-1, decodedBytes)
}

func (s *encodingSelector) addJobs(jobCount, finishedBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceTotals()
	s.jobCount += jobCount
	s.totals.decodedBytes += int64(finishedBytes)
}

// recordTransfer ignores a payload that fits the socket's buffer, since its duration says nothing about the path.
func (s *encodingSelector) recordTransfer(key pathKey, payloadBytes int, duration time.Duration) {
	if payloadBytes <= 2*maxUnsentSocketBytes {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.paths[key] == nil {
		s.advanceTotals()
		s.paths[key] = &pathSelection{intervalStart: s.totals}
	}
	path := s.paths[key]
	path.transferBytes = transferDecay*path.transferBytes + float64(payloadBytes)
	path.transferSeconds = transferDecay*path.transferSeconds + duration.Seconds()
}

// selectSmallestForm returns encodingRaw, encodingPlain, or firstDeltaEncoding for any delta, for the next piece on a path.
func (s *encodingSelector) selectSmallestForm(key pathKey) encoding {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path := s.paths[key]
	if path == nil {
		return firstDeltaEncoding
	}
	s.advanceTotals()
	path.updateLevel(s.totals)
	path.pieceCount++
	// The factor spreads the simpler pieces over each cycle.
	return firstDeltaEncoding - encoding((path.level+3*path.pieceCount%levelsPerForm)/levelsPerForm)
}

func (p *pathSelection) updateLevel(totals codingTotals) {
	elapsed := totals.time.Sub(p.intervalStart.time)
	if elapsed < selectionInterval {
		return
	}
	codingSeconds := (totals.busyTime - p.intervalStart.busyTime).Seconds()
	rawSeconds := float64(totals.decodedBytes-p.intervalStart.decodedBytes) * p.transferSeconds / p.transferBytes
	if codingSeconds > max(rawSeconds, saturatedUtilization*elapsed.Seconds()) {
		p.level = min(p.level+1, 2*levelsPerForm)
	} else {
		p.level = max(p.level-int(elapsed/selectionInterval), 0)
	}
	p.intervalStart = totals
}

// findPath requires e.mutex.
func (e *Exchange) findPath(peer string, isUpload bool) pathKey {
	member, _ := e.fleet.FindMember(peer)
	return pathKey{member.Location, isUpload}
}

// selectSmallestForm is that of e.selector, except on capped links, which look idle between pieces. It requires e.mutex.
func (e *Exchange) selectSmallestForm(key pathKey, requestKind frameKind) encoding {
	if e.hasLinkCaps && requestKind == kindRequestCrossRack {
		return firstDeltaEncoding
	}
	return e.selector.selectSmallestForm(key)
}
