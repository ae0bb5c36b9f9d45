package activation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/support/wakeup"
)

const (
	phaseNotMember = activationpb.Phase_PHASE_NOT_MEMBER
	phaseIdle      = activationpb.Phase_PHASE_IDLE
	phaseWaiting   = activationpb.Phase_PHASE_WAITING
	phaseReloading = activationpb.Phase_PHASE_RELOADING

	// pollInterval is the time between a waiting server's calls to the peers that
	// block it. Peers announce their changes, so polls only detect lost
	// announcements and silent servers. A halted rack polls once per pollInterval in all.
	pollInterval = 500 * time.Millisecond
	// polledFailureCount limits the failed servers that one poll of a halted server calls.
	polledFailureCount = 4
	// priorityTimeout is how long a server waits for a peer with priority that has yet to finish its download.
	priorityTimeout = 3 * time.Second
	// interruptionTimeout is how long a server keeps the slot of a cancelled hook without requesting its next turn.
	interruptionTimeout = 5 * time.Second
	// cordonedSlotTimeout is how long the hook of a cordoned server, whose service may be down, delays the others.
	cordonedSlotTimeout = 10 * time.Second
)

// ReloadGroupConfig configures a ReloadGroup.
type ReloadGroupConfig struct {
	Self    topology.Member
	Channel string
	// MaxReloadPercent bounds the share of the group that runs its hook at once.
	// One server is always allowed.
	MaxReloadPercent int
	// MaxHookFailures is the number of failures in a rack that halts a rollout
	// there, and the number of racks with a failure that halts it everywhere. Zero never halts.
	MaxHookFailures      int
	Attempts             *AttemptLog
	ListTrackerAddresses func() []string
	// GetFleet returns the current membership, which contains Self.
	GetFleet func() *topology.Fleet
	// CallNode calls ReloadGroup.HandleRequest or AttemptLog.HandleTrackerRequest at address.
	CallNode func(ctx context.Context, address string, request *activationpb.ReloadMessage) (*activationpb.ReloadMessage, error)
	// OnChange is called, without locks held, after the Wait has changed.
	OnChange func()
}

// Wait says why a server does not reload yet. It is zero while the server does not wait.
type Wait struct {
	Reason   string
	IsHalted bool
	// HaltingNames are the servers whose failures cause the halt, in ascending order. Only GetWait sets them.
	HaltingNames []string
}

// ReloadGroup implements rolling activation among the servers of one rack that
// have a hook for one channel.
//
// Waiting servers queue by name, after those whose last hook has failed. One whose turn it is claims
// a slot, then calls every peer, and keeps the slot if fewer peers than the limit claim one. Of any
// set of claimants, the last to claim sees all others, so the limit holds among
// servers that reach each other. The limit is one until a hook has succeeded in
// the rack, and again after a crash (slow start).
//
// Every exchange also replicates the AttemptLog. A server announces its switch
// before it starts its hook, so its peers know of it if the hook crashes the host.
// Trackers only carry attempts between racks.
type ReloadGroup struct {
	config        ReloadGroupConfig
	wake          wakeup.Signal // a peer has called
	announcements wakeup.Signal // announcedKeys has grown
	calls         sync.WaitGroup

	mutex       sync.Mutex
	phase       activationpb.Phase
	wait        Wait
	waitingTurn turn // the request that wait describes
	peers       map[peerKey]peerState
	ownKey      rolloutKey
	ownAttempt  attempt
	// failedPosition is that of the release whose hook has not succeeded on this server, or zero.
	failedPosition record.Position
	// ownAttemptAt is when this process set ownAttempt, or restored it from the previous one.
	ownAttemptAt         time.Time
	isOwnAttemptRestored bool
	trialKey             rolloutKey // of this process's last trial, or zero
	// These two are the fields of activationpb.ReloadMessage.
	turnPosition  record.Position
	isInterrupted bool
	isolatedAt    time.Time // when checkIsolation last found no contact
	announcedKeys map[rolloutKey]bool
}

// NewReloadGroup returns this server's part of a group. Run must be running while it is in use.
func NewReloadGroup(config ReloadGroupConfig) *ReloadGroup {
	return &ReloadGroup{
		config: config, wake: wakeup.NewSignal(), announcements: wakeup.NewSignal(),
		phase: phaseIdle, peers: map[peerKey]peerState{}, announcedKeys: map[rolloutKey]bool{},
	}
}

// GetWait returns why this server waits for its turn. A new record ends a wait at
// once here, so that no report combines that record with the halt that it has ended.
func (g *ReloadGroup) GetWait() Wait {
	g.mutex.Lock()
	wait, request := g.wait, g.waitingTurn
	g.mutex.Unlock()
	if wait.IsHalted {
		wait.HaltingNames = g.listFailedNames(request.key.position) // before the check, so that they suffice for a halt
	}
	if request.isSwitch() && !request.isSelected() || wait.IsHalted && !g.isHalted(request) {
		return Wait{}
	}
	return wait
}

// DescribeHalt returns the Wait of a server that a halt of the release at position stops.
func (g *ReloadGroup) DescribeHalt(position record.Position) Wait {
	names := g.listFailedNames(position)
	reason := explainHalt(g.config.Attempts.listFailures(g.getKey(position)), g.config.Self.Location, g.config.MaxHookFailures)
	return Wait{Reason: reason, IsHalted: reason != "", HaltingNames: names}
}

// listFailedNames returns the servers whose failures count towards a halt of the release at position, in ascending order.
func (g *ReloadGroup) listFailedNames(position record.Position) (names []string) {
	for _, failure := range g.config.Attempts.listFailures(g.getKey(position)) {
		names = append(names, failure.nodeName)
	}
	slices.Sort(names)
	return names
}

// isHalted reports whether the failures known so far halt request.
func (g *ReloadGroup) isHalted(request turn) bool {
	return g.canHalt(request) && explainHalt(g.config.Attempts.listFailures(request.key), g.config.Self.Location, g.config.MaxHookFailures) != ""
}

// turn is a request to run the hook for one rollout.
type turn struct {
	key rolloutKey
	// isSelected reports whether the switch is still requested. It is nil if the
	// server has switched already, and then neither a halt nor slow start applies.
	isSelected func() bool
	// ignoresHalt is set for a rollback to a release whose hook has succeeded here, and for a retry.
	ignoresHalt bool
	// isFirst is set if the server has never run a release, so that a halt protects nothing on it.
	isFirst bool
	// answerAge is the duration of a claim. Its answers show only that the peers were alive at its start.
	answerAge time.Duration
}

func (t turn) isSwitch() bool { return t.isSelected != nil }

// isLateJoin reports whether request is the first of a server that has joined after its rollout succeeded.
func (g *ReloadGroup) isLateJoin(request turn) bool {
	return request.isFirst && g.config.Attempts.HasSucceeded(request.key.channel, request.key.position)
}

// canHalt reports whether halts and slow start apply to request.
func (g *ReloadGroup) canHalt(request turn) bool {
	return g.config.MaxHookFailures > 0 && request.isSwitch() && !request.ignoresHalt && !g.isLateJoin(request) && !g.isRetried(request.key)
}

// isRetried reports whether this server has failed in the rollout of key, and retry-hook has
// selected it since that began. After the loss of its disk, only other nodes know of the failure.
func (g *ReloadGroup) isRetried(key rolloutKey) bool {
	self := g.config.Self
	return g.config.Attempts.getAttempt(key, self.Name).outcome == outcomeFailed && g.getState().GetChannel(key.channel).FindHookRetry(self).Compare(key.position) > 0
}

// acquireSlot returns nil once this server may run its hook. The caller then calls releaseSlot.
func (g *ReloadGroup) acquireSlot(ctx context.Context, request turn) (err error) {
	startedAt := time.Now()
	g.mutex.Lock()
	g.turnPosition = request.key.position
	g.mutex.Unlock()
	defer func() {
		g.setWait(turn{}, Wait{})
		if err != nil {
			g.releaseSlot(request.key.position)
		}
	}()
	pollTimer := time.NewTimer(pollInterval)
	defer pollTimer.Stop()
	for ctx.Err() == nil {
		if request.isSwitch() && !request.isSelected() {
			return ErrSuperseded
		}
		wait, polledNodes := g.checkTurn(request, time.Since(startedAt))
		phase := phaseWaiting
		if wait.IsHalted {
			phase = phaseIdle // so that it blocks no peer with another release
			g.setInterrupted(false)
		}
		if g.setPhase(phase) {
			g.exchangeWithAll(ctx, request, g.listRackPeers())
			continue
		}
		if wait.Reason == "" {
			if g.claimSlot(ctx, request) {
				g.markTrial(request)
				return nil
			}
			continue
		}
		g.setWait(request, wait)
		select {
		case <-pollTimer.C:
			if !wait.IsHalted || rand.N(g.countPendingPeers(request.key)+1) == 0 {
				g.exchangeWithAll(ctx, request, polledNodes)
			}
			pollTimer.Reset(pollInterval)
		case <-g.wake:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// checkTurn returns a zero Wait if this server should claim a slot. Otherwise it
// also returns the nodes whose answers can end the wait.
func (g *ReloadGroup) checkTurn(request turn, waitTime time.Duration) (Wait, []topology.Member) {
	if wait, failedServers := g.checkHalt(request); wait.IsHalted {
		return wait, append(failedServers, g.listTrackers()...)
	}
	if g.canHalt(request) && g.checkIsolation() {
		return Wait{Reason: "rolling activation: neither a tracker nor half of the rack answers"}, append(g.listRackPeers(), g.listTrackers()...)
	}
	reloading, waiting := slices.DeleteFunc(g.listPeersInPhase(phaseReloading), g.isExemptByCordon), slices.DeleteFunc(g.listPeersAhead(request.key, waitTime), g.isExemptByCordon)
	blockers := slices.Concat(reloading, waiting)
	if _, wait, soakingServers := g.checkTrial(request); wait.Reason != "" && len(waiting) == 0 {
		return wait, append(soakingServers, reloading...)
	}
	if wait, soakingServers := g.checkSoak(request, nil); wait.Reason != "" && len(waiting) == 0 {
		return wait, append(soakingServers, reloading...)
	}
	if g.hasFreeSlot(request, blockers) || len(blockers) == 0 {
		return Wait{}, nil
	}
	wait := Wait{Reason: fmt.Sprintf("rolling activation: waiting for %s to reload", blockers[0].Name)}
	if len(waiting) > 0 {
		return wait, waiting[len(waiting)-1:] // only the head of the queue polls the reloading servers
	}
	return wait, reloading
}

// listPeersAhead returns the rack peers that precede this server in the queue, in its order.
func (g *ReloadGroup) listPeersAhead(key rolloutKey, waitTime time.Duration) []topology.Member {
	state := g.getState()
	hasPriority := g.hasPriority(key) && isSelectedFor(state, key, g.config.Self)
	var interrupted, first, others []topology.Member
	for _, member := range g.listPeersInPhase(phaseIdle, phaseWaiting) {
		peer, hasLowerName := g.getPeer(member), member.Name < g.config.Self.Name
		switch isWaiting := peer.phase == phaseWaiting; {
		case g.isInterruptedAhead(member):
			interrupted = append(interrupted, member)
		case g.hasInterruptedHook():
		case peer.priorityKey != key, !isSelectedFor(state, key, member), isWaiting && !peer.hasTurnIn(key):
			if isWaiting && hasLowerName && !hasPriority {
				others = append(others, member)
			}
		case isWaiting && hasLowerName, !hasPriority && (isWaiting || waitTime < priorityTimeout):
			first = append(first, member)
		}
	}
	return slices.Concat(interrupted, first, others)
}

// isInterruptedAhead reports whether member keeps the slot of a cancelled hook, and precedes this server.
func (g *ReloadGroup) isInterruptedAhead(member topology.Member) bool {
	return g.getPeer(member).isInterrupted && (!g.hasInterruptedHook() || member.Name < g.config.Self.Name)
}

// isExemptByCordon reports whether member is cordoned, unlike this server, and therefore does not delay it.
func (g *ReloadGroup) isExemptByCordon(member topology.Member) bool {
	state, peer := g.getState(), g.getPeer(member)
	return state.IsCordoned(member.Name) && !state.IsCordoned(g.config.Self.Name) && (peer.phase != phaseReloading || time.Since(peer.claimedAt) > cordonedSlotTimeout)
}

// countPendingPeers counts the rack peers that have yet to switch to the release of key. A halt stops them too.
func (g *ReloadGroup) countPendingPeers(key rolloutKey) int {
	state := g.getState()
	return len(slices.DeleteFunc(g.listPeersInPhase(phaseIdle), func(member topology.Member) bool {
		return !isSelectedFor(state, key, member) || g.config.Attempts.getAttempt(key, member.Name) != attempt{}
	}))
}

// hasPriority reports whether the release of key follows one whose hook has failed on this server.
// Each peer applies isSelectedFor itself, since it may have the record before this server does.
func (g *ReloadGroup) hasPriority(key rolloutKey) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.failedPosition != record.Position{} && g.failedPosition.Compare(key.position) < 0
}

// isSelectedFor reports whether state asks member to activate the release of key.
func isSelectedFor(state record.State, key rolloutKey, member topology.Member) bool {
	selected := state.GetChannel(key.channel).SelectRelease(member)
	return selected != nil && selected.Position == key.position && !state.IsCordoned(member.Name)
}

func (g *ReloadGroup) setFailedPosition(position record.Position) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.failedPosition = position
}

func (g *ReloadGroup) getState() record.State { return g.config.Attempts.getState() }

// checkHalt also returns a sample of the failed servers, which may have succeeded since.
func (g *ReloadGroup) checkHalt(request turn) (wait Wait, failedServers []topology.Member) {
	if !g.canHalt(request) {
		return Wait{}, nil
	}
	self, log, fleet := g.config.Self, g.config.Attempts, g.config.GetFleet()
	for _, started := range log.listAttempts(request.key, func(a attempt) bool { return a.outcome == outcomeStarted && a.location == self.Location }) {
		// No call can reach a removed server, and this one has lost its history if it is about to switch again.
		if member, _ := fleet.FindMember(started.nodeName); member.Location != self.Location || member.Name == self.Name {
			log.markFailed(request.key, started)
		}
	}
	failures := log.listFailures(request.key)
	reason := explainHalt(failures, self.Location, g.config.MaxHookFailures)
	for _, failure := range failures {
		if member, isKnown := fleet.FindMember(failure.nodeName); isKnown && member.Name != self.Name && len(failedServers) < polledFailureCount {
			failedServers = append(failedServers, member)
		}
	}
	return Wait{Reason: reason, IsHalted: reason != ""}, failedServers
}

// claimSlot reports whether this server keeps the slot that it claims.
func (g *ReloadGroup) claimSlot(ctx context.Context, request turn) bool {
	g.setPhase(phaseReloading)
	startedAt := time.Now()
	var blockers []topology.Member
	for _, result := range g.exchangeWithAll(ctx, request, append(g.listRackPeers(), g.listTrackers()...)) {
		if (result.message.GetPhase() == phaseReloading || g.isInterruptedAhead(result.node)) && !g.isExemptByCordon(result.node) {
			blockers = append(blockers, result.node)
		}
	}
	if g.canHalt(request) && g.checkIsolation() {
		return false
	}
	request.answerAge = time.Since(startedAt)
	wait, _ := g.checkHalt(request)
	return ctx.Err() == nil && !wait.IsHalted && g.hasFreeSlot(request, blockers)
}

// hasFreeSlot reports whether request may run beside blockers. Slow start counts only those with the same release.
func (g *ReloadGroup) hasFreeSlot(request turn, blockers []topology.Member) bool {
	hasSameRelease := func(member topology.Member) bool { return g.getPeer(member).hasTurnIn(request.key) }
	isTrial, trial, _ := g.checkTrial(request)
	isSlowStart := isTrial || g.canHalt(request) && g.config.MaxReloadPercent < 100 && g.isInSlowStart(request.key)
	soak, _ := g.checkSoak(request, blockers)
	return soak.Reason == "" && trial.Reason == "" && len(blockers) < g.computeSlotCount() && (!isSlowStart || !slices.ContainsFunc(blockers, hasSameRelease))
}

// computeSlotCount returns how many servers may reload at once.
func (g *ReloadGroup) computeSlotCount() int {
	return max(1, g.computeShare(g.config.MaxReloadPercent))
}

// computeShare returns percent of the group's servers, rounded down. Silent peers
// count as members in the same proportion as the peers that answer.
func (g *ReloadGroup) computeShare(percent int) int {
	serverCount := 1 + len(g.listRackPeers())
	memberCount := 1 + len(g.listPeersInPhase(phaseIdle, phaseWaiting, phaseReloading))
	answerCount := memberCount + len(g.listPeersInPhase(phaseNotMember))
	return serverCount * memberCount * percent / (answerCount * 100)
}

// isInSlowStart reports whether no hook has succeeded in the rack, or a peer that
// reloaded within probationDuration is silent: those that reloaded after it may be about to crash too.
func (g *ReloadGroup) isInSlowStart(key rolloutKey) bool {
	log := g.config.Attempts
	successes := log.listAttempts(key, func(a attempt) bool { return a.outcome == outcomeSucceeded && a.location == g.config.Self.Location })
	return len(successes) == 0 || slices.ContainsFunc(g.listRackPeers(), func(member topology.Member) bool {
		peer := g.getPeer(member)
		return peer.isSilent && peer.isOnProbation() && log.getAttempt(key, member.Name).outcome == outcomeFailed
	})
}

// announceStart returns once the reachable peers and trackers know that this server has switched.
func (g *ReloadGroup) announceStart(ctx context.Context, position record.Position) {
	g.recordUnlessFailed(position, outcomeStarted)
	g.confirmReport(ctx, position, g.listRackPeers()...)
}

// confirmReport calls peers, and returns once the reachable trackers have received a new report of this server.
// A report that was only written is lost if the hook crashes the host.
func (g *ReloadGroup) confirmReport(ctx context.Context, position record.Position, peers ...topology.Member) {
	message := g.buildMessage(g.getKey(position), nil)
	message.SuspectedNames = []string{g.config.Self.Name}
	g.callNodes(ctx, turn{key: g.getKey(position)}, message, append(peers, g.listTrackers()...))
}

// recordUnlessFailed is recordOutcome for an outcome that is no result. A failure stands until the hook has succeeded.
func (g *ReloadGroup) recordUnlessFailed(position record.Position, outcome activationpb.Outcome) {
	if !slices.Contains(g.listFailedNames(position), g.config.Self.Name) {
		g.recordOutcome(position, outcome)
	}
}

// recordOutcome sets this server's attempt. It must precede releaseSlot, so that the next server sees it.
func (g *ReloadGroup) recordOutcome(position record.Position, outcome activationpb.Outcome) {
	g.setOwnAttempt(g.getKey(position), outcome, g.config.Attempts.getHaltClearedPosition(g.config.Channel), false)
}

// restoreOutcome sets and announces the attempt of the previous process. A
// failure that an operator has cleared stays cleared. The release may have crashed
// the host after its hook, so a success replaces a failure only after probationDuration.
func (g *ReloadGroup) restoreOutcome(position record.Position, outcome activationpb.Outcome) {
	g.setOwnAttempt(g.getKey(position), outcome, record.Position{}, true)
	g.Announce(position)
	time.AfterFunc(probationDuration, func() { g.Announce(position) }) // no peer calls once the rollout has ended
}

func (g *ReloadGroup) setOwnAttempt(key rolloutKey, outcome activationpb.Outcome, haltClearedPosition record.Position, isRestored bool) {
	self := g.config.Self
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.ownKey, g.ownAttempt = key, attempt{nodeName: self.Name, location: self.Location, haltClearedPosition: haltClearedPosition, outcome: outcome, isTrial: key == g.trialKey}
	g.ownAttemptAt, g.isOwnAttemptRestored = time.Now(), isRestored
	g.ownAttempt.hasStopped = isRestored && outcome == outcomeSucceeded && g.config.Attempts.getAttempt(key, self.Name).hasStopped
	g.assertOwnAttempt()
}

// assertOwnAttempt reports whether it has changed the log. It requires g.mutex.
func (g *ReloadGroup) assertOwnAttempt() (isChanged bool) {
	log := g.config.Attempts
	stored := log.getAttempt(g.ownKey, g.ownAttempt.nodeName)
	g.ownAttempt.isTrial = g.ownAttempt.isTrial || stored.isTrial
	mayHaveCrashed := g.isOwnAttemptRestored && !g.ownAttempt.hasStopped && time.Since(g.ownAttemptAt) < probationDuration
	if mayHaveCrashed && stored.outcome == outcomeFailed || g.hasTrialCrashed() {
		return false
	}
	return log.assertAttempt(g.ownKey, g.ownAttempt)
}

// releaseSlot leaves the queue or the slot, and announces that with this server's attempt.
func (g *ReloadGroup) releaseSlot(position record.Position) {
	g.setInterrupted(false)
	g.setPhase(phaseIdle)
	g.Announce(position)
}

// keepSlot is releaseSlot after a hook that was cancelled for a later release. The
// service may have no model, so the server counts towards the rack's limit, and is next.
func (g *ReloadGroup) keepSlot(position record.Position) {
	g.mutex.Lock()
	g.phase, g.isInterrupted, g.turnPosition = phaseIdle, true, record.Position{}
	g.mutex.Unlock()
	g.Announce(position)
	time.AfterFunc(interruptionTimeout, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isInterrupted = g.isInterrupted && g.phase != phaseIdle
	})
}

func (g *ReloadGroup) setInterrupted(isInterrupted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isInterrupted = isInterrupted
}

func (g *ReloadGroup) hasInterruptedHook() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isInterrupted
}

func (g *ReloadGroup) getKey(position record.Position) rolloutKey {
	return rolloutKey{channel: g.config.Channel, position: position}
}

func (g *ReloadGroup) setPhase(phase activationpb.Phase) (isChanged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isChanged, g.phase = g.phase != phase, phase
	return isChanged
}

func (g *ReloadGroup) setWait(request turn, wait Wait) {
	g.mutex.Lock()
	isChanged := g.wait.Reason != wait.Reason
	g.waitingTurn, g.wait = request, wait
	g.mutex.Unlock()
	if isChanged {
		g.config.OnChange()
	}
}
