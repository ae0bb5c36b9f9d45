package activation

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

// Servers that have restarted since their hooks may have lost power, or the release may crash each host once.
// A trial tells which: one more server switches, and the others wait for its soak time. If it crashes too, its failure stands.

// checkTrial reports whether request would be a trial: a rack peer has restarted since its hook, and none has run the
// release for the soak time without a restart. While a peer is in its soak time, it also returns a Wait, and that peer.
func (g *ReloadGroup) checkTrial(request turn) (isTrial bool, wait Wait, soakingServers []topology.Member) {
	log, soakTime, restartedCount := g.config.Attempts, g.computeSoakTime(request), 0
	if soakTime == 0 {
		return false, Wait{}, nil
	}
	for _, member := range g.listPeersInPhase(phaseIdle, phaseWaiting, phaseReloading) {
		switch known := log.getAttempt(request.key, member.Name); {
		case known.outcome != outcomeSucceeded, known.hasStopped:
		case !g.getPeer(member).hasTurn, !g.getPeer(member).hasTurnIn(request.key): // a turn for another release hides a restart
			restartedCount++
		case time.Since(log.getStorageTime(request.key, member.Name)) >= soakTime+request.answerAge:
			return false, Wait{}, nil
		default:
			wait.Reason = fmt.Sprintf("rolling activation: a server may have restarted since its hook; waiting until %s has run the release for %s", member.Name, soakTime)
			soakingServers = []topology.Member{member}
		}
	}
	if restartedCount == 0 {
		return false, Wait{}, nil
	}
	return true, wait, soakingServers
}

// markTrial precedes the switch of request, and makes its attempt a trial if checkTrial says so.
func (g *ReloadGroup) markTrial(request turn) {
	if isTrial, _, _ := g.checkTrial(request); isTrial {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.trialKey = request.key
	}
}

// hasTrialCrashed reports whether an earlier process went silent after the hook of a trial, and no operator has excused that. It requires g.mutex.
func (g *ReloadGroup) hasTrialCrashed() bool {
	log, name := g.config.Attempts, g.config.Self.Name
	return g.isOwnAttemptRestored && g.ownAttempt.outcome == outcomeSucceeded && !g.ownAttempt.hasStopped && log.getAttempt(g.ownKey, name).isTrial &&
		slices.ContainsFunc(log.listFailures(g.ownKey), func(failure attempt) bool { return failure.nodeName == name })
}
