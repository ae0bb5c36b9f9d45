package activation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rackswarm/internal/format/topology"
)

const (
	// minSoakServerCount is the size of the smallest group with a soak time.
	minSoakServerCount = 10
	// The soak time grows with the servers at risk. It ends while the first server is still on probation.
	soakTimePerServer = 500 * time.Millisecond
	maxSoakTime       = probationDuration / 2
)

// computeSoakTime returns zero if no soak time applies to request.
func (g *ReloadGroup) computeSoakTime(request turn) time.Duration {
	key, serverCount := request.key, g.computeShare(100)
	if serverCount < minSoakServerCount || !g.canHalt(request) || request.isFirst || g.config.MaxReloadPercent == 100 || g.config.Attempts.HasSucceeded(key.channel, key.position) {
		return 0
	}
	return min(time.Duration(serverCount)*soakTimePerServer, maxSoakTime)
}

// checkSoak returns a Wait if half of the group, without its dead and cordoned servers, has switched or is among blockers, and none of those servers has outlived its
// hook by the soak time: the release may yet crash them. It also returns a sample of them, whose silence would halt the rollout.
func (g *ReloadGroup) checkSoak(request turn, blockers []topology.Member) (wait Wait, soakingServers []topology.Member) {
	log, key, soakTime := g.config.Attempts, request.key, g.computeSoakTime(request)
	if soakTime == 0 {
		return Wait{}, nil
	}
	exposedCount, excludedCount := 0, 0
	for _, member := range g.listRackPeers() {
		known := log.getAttempt(key, member.Name)
		if known != (attempt{}) {
			exposedCount++
		} else if g.getPeer(member).isSilent || g.getState().IsCordoned(member.Name) {
			excludedCount++
		}
		switch peer := g.getPeer(member); {
		case known.outcome != outcomeSucceeded, known.hasStopped && peer.isSilent:
		case !peer.isSilent && min(time.Since(log.getStorageTime(key, member.Name)), time.Since(peer.returnedAt)) >= soakTime+request.answerAge:
			return Wait{}, nil
		case !peer.isSilent, known.haltClearedPosition.Compare(log.getHaltClearedPosition(key.channel)) >= 0 && !g.getState().IsCordoned(member.Name):
			soakingServers = append(soakingServers, member)
		}
	}
	for _, member := range blockers {
		if log.getAttempt(key, member.Name) == (attempt{}) && g.getPeer(member).hasTurnIn(key) {
			exposedCount++
		}
	}
	// Without a success, slow start applies instead.
	if len(soakingServers) == 0 || exposedCount < (g.computeShare(100)-excludedCount)/2 {
		return Wait{}, nil
	}
	rand.Shuffle(len(soakingServers), func(i, j int) { soakingServers[i], soakingServers[j] = soakingServers[j], soakingServers[i] })
	soakingServers = soakingServers[:min(len(soakingServers), polledFailureCount)]
	return Wait{Reason: fmt.Sprintf("rolling activation: waiting until a reachable server of the rack has run the release for %s; cordon excuses dead ones", soakTime)}, soakingServers
}
