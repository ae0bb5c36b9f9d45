package tracker

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// reconcileInterval is the resolution of the timeouts in this file.
	reconcileInterval = 500 * time.Millisecond
	// quietReconcileInterval replaces it after a pass that found no timeout running.
	quietReconcileInterval = 5 * time.Second
	// passDelayPerSession separates two passes, up to reconcileInterval.
	passDelayPerSession = 500 * time.Microsecond
	// maxStartupPassDelay replaces that limit until the first confirmation, for which commands wait several passes.
	maxStartupPassDelay = 150 * time.Millisecond
	// sessionTimeout is the time, after the report timeout, until a silent session is closed.
	sessionTimeout = 30 * time.Second

	// requestTimeout is the time after which another node is asked for the same state.
	requestTimeout = 2 * time.Second
	// requestRetryDelay is the time after which the same node is asked again.
	requestRetryDelay = 5 * time.Second
	// maxTableRequestCount limits concurrent uploads of membership tables.
	maxTableRequestCount = 8
	// maxRequestedEntryCount lowers it for sessions that have a base, and so only pass on what other trackers have added.
	maxRequestedEntryCount = 8000

	// minCatchUpTime covers a node's report interval, reconnection delay and handshake.
	minCatchUpTime = 2500 * time.Millisecond
	// maxCatchUpTime is when a tracker stops waiting for absent nodes.
	maxCatchUpTime = 6 * time.Second
	// maxUploadWaitTime is when it stops waiting for state that a node announced but has not uploaded.
	maxUploadWaitTime = 12 * time.Second
)

func (t *Tracker) runReconciler(ctx context.Context) {
	for ctx.Err() == nil {
		minDelay, maxDelay := t.reconcile(time.Now())
		if t.onNodeCount != nil {
			t.onNodeCount(t.countKnownNodes())
		}
		wakeup.Sleep(ctx, minDelay)
		select {
		case <-time.After(maxDelay - minDelay):
		case <-t.reconcileRequests:
		case <-ctx.Done():
		}
	}
}

// reconcile makes one pass over the sessions, and returns the bounds of the delay until the next.
func (t *Tracker) reconcile(now time.Time) (minDelay, maxDelay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reconcileUploads(now)
	t.reconcileAdmissions(now)
	t.releaseReplacedReports(nil)
	hasContestedName := false
	for name, known := range t.nodes {
		if len(known.sessions) == 0 {
			if _, isMember := t.replica.FindMember(name); !isMember {
				delete(t.nodes, name)
				continue
			}
		}
		hasContestedName = hasContestedName || len(known.sessions) > 1
		for _, open := range known.sessions {
			t.resolveDigest(open)
		}
		t.reconcileNode(known, now)
	}
	sources := slices.DeleteFunc(t.listSessions(), func(open *session) bool { return !open.isLive(now) || !t.hasNewerState(open) })
	t.requestState(sources, now)

	if !t.isCaughtUp() && t.hasCaughtUp(sources, now) {
		close(t.caughtUp)
		t.logger.Info("caught up", "connected_count", t.sessionCount, "known_count", len(t.replica.ListMembers()))
	}
	if t.isCaughtUp() {
		t.requestHistory(now)
	}
	hasPendingExpiry := t.isCaughtUp() && t.expireNodes(now)
	isConfirmed := t.confirmSessions()
	t.updateBatch(now, t.ledger.GetNewest())
	t.updateSettings(t.isCaughtUp() && t.group.GetView().DiskError == nil) // its ledger may lack committed records
	for _, open := range t.listSessions() {
		if t.needsMembership(open) || t.needsRecord(open) || open.settings != t.selectSettings(open) {
			open.wake.Notify()
		}
	}
	minDelay = min(time.Duration(t.sessionCount)*passDelayPerSession, reconcileInterval)
	if minDelay > maxStartupPassDelay && t.confirmation.validAt.IsZero() && now.Sub(t.startedAt) < maxUploadWaitTime {
		return maxStartupPassDelay, maxStartupPassDelay
	}
	isGroupSettled := t.settings.GetWorkingGroupId() != 0 || !t.ledger.GetNewest().HasGroup()
	if isConfirmed && isGroupSettled && len(sources) == 0 && !hasContestedName && !hasPendingExpiry && t.batch.Version == t.replica.GetVersion() {
		return minDelay, quietReconcileInterval
	}
	return minDelay, reconcileInterval
}

// reconcileNode elects the owner of a name, and makes the membership agree with it.
func (t *Tracker) reconcileNode(known *node, now time.Time) {
	for _, open := range known.sessions {
		if now.Sub(open.reportDeadline) > sessionTimeout {
			open.close()
		}
	}
	known.electOwner(now)
	t.claimName(known, now)
}

func (t *Tracker) getOrCreateNode(name string) *node {
	if t.nodes[name] == nil {
		t.nodes[name] = &node{createdAt: time.Now(), lastReport: &report{}}
	}
	return t.nodes[name]
}

// resolveDigest sets the base of a session once the tracker includes the node's table.
func (t *Tracker) resolveDigest(current *session) {
	if !current.isDigestUnknown {
		return
	}
	found, isKnown := t.replica.findBase(current.digest)
	if !isKnown {
		return
	}
	current.isDigestUnknown = false
	if current.base == nil || found.version > current.base.version {
		current.base = &found
	}
	if current.node != nil {
		current.node.adoptOwnerReport()
	}
}

// hasNewerState reports whether the node holds a record or an entry that the tracker may lack.
func (t *Tracker) hasNewerState(current *session) bool {
	return current.node != nil && current.isDigestUnknown || t.hasNewerRecord(current)
}

func (t *Tracker) hasNewerRecord(current *session) bool {
	return t.needsUpload(current) || t.classifyRecord(current) == relationDescendant
}

// requestState asks one node per distinct table and per distinct record to upload it.
func (t *Tracker) requestState(sources []*session, now time.Time) {
	requestedDigests := map[uint64]bool{}
	requestedPositions := map[record.Position]bool{}
	for _, source := range sources {
		if now.Sub(source.requestedAt) < requestTimeout {
			if requestedPositions[source.storedPosition] = true; source.node != nil {
				requestedDigests[source.digest] = true
			}
		}
	}
	for _, source := range sources {
		hasRequestSlot := len(requestedDigests) < maxTableRequestCount && (source.base == nil || len(requestedDigests)*t.replica.CountEntries() < maxRequestedEntryCount)
		isTableNeeded := source.isDigestUnknown && !requestedDigests[source.digest] && t.canMergeTable(source)
		if isTableNeeded && !hasRequestSlot {
			if isTableNeeded = false; source.base == nil && source.requestedAt.IsZero() { // It is unreachable only because of the limit.
				t.load.overloadedAt = now
			}
		}
		isRecordNeeded := t.needsUpload(source) && !requestedPositions[source.storedPosition]
		if !isTableNeeded && !isRecordNeeded || now.Sub(source.requestedAt) < requestRetryDelay {
			continue
		}
		if isTableNeeded {
			source.outbox.IsMembershipRequested, requestedDigests[source.digest] = true, true
		}
		if isRecordNeeded {
			t.requestUpload(source)
			requestedPositions[source.storedPosition] = true
		}
		source.requestedAt = now
		source.wake.Notify()
	}
}

// hasCaughtUp decides when the nodes' answers suffice. A tracker cannot tell a
// new fleet from one whose nodes have yet to reconnect, so it always waits for
// minCatchUpTime. It waits longer if most of the known nodes are absent, or its own load delays any.
func (t *Tracker) hasCaughtUp(sources []*session, now time.Time) bool {
	elapsed := now.Sub(t.startedAt)
	if elapsed < minCatchUpTime {
		return false
	}
	// Only first tables count: while nodes join through another tracker, some digest is always new.
	if t.handshakes.HasBacklog(now) || t.areReportsLate(now) ||
		slices.ContainsFunc(sources, func(source *session) bool { return source.base == nil || t.hasNewerRecord(source) }) {
		return elapsed >= maxUploadWaitTime
	}
	members := t.replica.ListMembers()
	reachableCount := 0
	for _, member := range members {
		if t.getOrCreateNode(member.Name).isReachable(now) {
			reachableCount++
		}
	}
	hasMajority := len(members) == 0 || 2*reachableCount > len(members)
	return hasMajority || elapsed >= maxCatchUpTime
}

// updateSettings replaces t.settings only on a change, so that sessions can compare pointers.
func (t *Tracker) updateSettings(isCaughtUp bool) {
	settings := &trackerpb.Settings{
		ReportIntervalMilliseconds: uint32(t.computeReportInterval().Milliseconds()), IsCaughtUp: isCaughtUp, Topology: t.topology, ProbeNumber: t.observation.probeNumber,
		IsLedgerEmpty: !t.confirmation.hasRecord,
	}
	if view := t.group.GetView(); view.WriteError == nil {
		settings.WorkingGroupId, settings.VoterAddresses = t.ledger.GetNewest().GetState().Trackers.ID, view.ListVoterAddresses()
	}
	if !proto.Equal(settings, t.settings) {
		t.settings, t.unconfirmedSettings = settings, proto.CloneOf(settings)
		t.unconfirmedSettings.IsCaughtUp = false
	}
}
