package activation

import (
	"context"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation/activationpb"
)

// stopTimeout bounds AnnounceStop.
const stopTimeout = time.Second

// findObservedAttempt returns the attempt of node if silence would make it a failure.
// Only a server that is yet to switch decides that, and only for its own rack.
func (g *ReloadGroup) findObservedAttempt(request turn, node topology.Member) attempt {
	if !request.isSwitch() || node.Location != g.config.Self.Location {
		return attempt{}
	}
	known, peer := g.config.Attempts.getAttempt(request.key, node.Name), g.getPeer(node)
	if known.outcome == outcomeStarted || known.outcome == outcomeSucceeded && !known.hasStopped && peer.isOnProbation() && peer.hasTurnIn(request.key) {
		return known
	}
	return attempt{}
}

// listSuspects returns, by name, the attempts of the servers that this one or a tracker does
// not reach. It records the failure of a rack peer that answers, but has lost its running hook.
func (g *ReloadGroup) listSuspects(key rolloutKey, answers []answer) map[string]attempt {
	log, suspects := g.config.Attempts, map[string]attempt{}
	for _, result := range answers {
		if result.message == nil && result.observed != (attempt{}) {
			suspects[result.node.Name] = result.observed
		} else if result.observed.outcome == outcomeStarted && result.message.GetPhase() != phaseReloading {
			log.markFailed(key, result.observed)
		}
		for _, name := range result.message.GetSuspectedNames() {
			if known := log.getAttempt(key, name); known.outcome == outcomeStarted && known.location != g.config.Self.Location {
				suspects[name] = known
			}
		}
	}
	return suspects
}

// checkSuspects records the failure of each of suspects that neither this server nor any tracker reaches,
// unless this server is isolated. It returns an answer for each rack peer that only a tracker reaches.
func (g *ReloadGroup) checkSuspects(ctx context.Context, request turn, suspects map[string]attempt) (answers []answer) {
	if len(suspects) == 0 {
		return nil
	}
	key, log, fleet := request.key, g.config.Attempts, g.config.GetFleet()
	respondingNames := g.probeSuspects(ctx, request, suspects)
	if ctx.Err() != nil || g.checkIsolation() {
		return nil
	}
	for name, observed := range suspects {
		if !slices.Contains(respondingNames, name) {
			log.markFailed(key, observed)
		} else if member, _ := fleet.FindMember(name); member.Location == g.config.Self.Location {
			message := &activationpb.ReloadMessage{NodeName: name, Phase: phaseIdle}
			if log.getAttempt(key, name).outcome == outcomeStarted {
				message.Phase, message.TurnPosition = phaseReloading, record.EncodePosition(key.position)
			}
			g.updatePeer(member, message, g.getPeer(member).hasTimedOut)
			answers = append(answers, answer{node: member, message: message})
		}
	}
	return answers
}

// probeSuspects returns the names of servers that answer a tracker or, outside the rack, this server.
func (g *ReloadGroup) probeSuspects(ctx context.Context, request turn, suspects map[string]attempt) (respondingNames []string) {
	probe := g.buildMessage(request.key, nil)
	probe.SuspectedNames = slices.Collect(maps.Keys(suspects))
	for _, result := range g.callNodes(ctx, request, probe, g.listTrackers()) {
		respondingNames = append(respondingNames, result.message.GetRespondingNames()...)
	}
	var servers []topology.Member
	if !g.canReachTracker() {
		servers = g.listRackPeers() // for checkIsolation
	}
	for name := range suspects {
		if member, isKnown := g.config.GetFleet().FindMember(name); isKnown && member.Location != g.config.Self.Location && !slices.Contains(respondingNames, name) {
			servers = append(servers, member)
		}
	}
	for _, result := range g.exchangeWithAll(ctx, turn{key: request.key}, servers) {
		if result.message != nil {
			respondingNames = append(respondingNames, result.node.Name)
		}
	}
	return respondingNames
}

// checkIsolation reports whether the last calls have reached neither half of the rack nor a tracker. The silence of others then
// says nothing about them. Connections recover one by one, so a tracker alone ends an isolation only after failureTimeout.
func (g *ReloadGroup) checkIsolation() (isIsolated bool) {
	peers := g.listRackPeers()
	serverCount := 1 + len(peers)
	if silent := slices.DeleteFunc(peers, func(peer topology.Member) bool { return !g.getPeer(peer).isSilent }); 2*len(silent) <= serverCount {
		return false
	}
	if g.canReachTracker() {
		return g.wasIsolatedWithin(failureTimeout)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isolatedAt = time.Now()
	return true
}

func (g *ReloadGroup) wasIsolatedWithin(duration time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.isolatedAt) < duration
}

// GetProbation returns the fields of fleetstatus.ChannelReport with these names.
func (g *ReloadGroup) GetProbation() (isOnProbation, hasRestarted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isRecent := g.ownAttempt.outcome == outcomeSucceeded && !g.ownAttempt.hasStopped && time.Since(g.ownAttemptAt) < probationDuration
	return isRecent && !g.isOwnAttemptRestored, isRecent && g.isOwnAttemptRestored || g.hasTrialCrashed()
}

// AnnounceStop ends the probation of an agent that exits cleanly, and withdraws a failure that its shutdown has caused so far.
func (g *ReloadGroup) AnnounceStop(ctx context.Context) {
	if isOnProbation, hasRestarted := g.GetProbation(); !isOnProbation && !hasRestarted {
		return
	}
	g.mutex.Lock()
	key := g.ownKey
	// A clean exit does not excuse an earlier crash.
	g.ownAttempt.hasStopped = !g.isOwnAttemptRestored || g.config.Attempts.getAttempt(key, g.config.Self.Name).outcome != outcomeFailed
	g.assertOwnAttempt()
	g.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	g.exchangeWithAll(ctx, turn{key: key}, append(g.listRackPeers(), g.listTrackers()...))
}
