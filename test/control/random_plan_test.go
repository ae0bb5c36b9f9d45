package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// planHistory is one plan with random flags, servers and events.
type planHistory struct {
	*world

	plan record.Plan
	// faultCount bounds the servers on which the release has failed or crashed.
	faultCount int
}

func TestRandomPlansReachTheRightResult(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &planHistory{world: newWorldWithoutRelease(t, seed, nil, 3, 3, 4), plan: newPlan(true)}
			h.startPlan()
			for range 8 {
				if h.runUntil(h.drawDuration(30*time.Second), h.checkProgress) {
					break
				}
				h.injectRandomEvent()
			}
			h.waitUntil("the end of the plan", h.checkProgress)
			h.checkResult()
		})
	}
}

func (h *planHistory) startPlan() {
	if expireAfter := []time.Duration{0, 7 * time.Second, defaultExpireAfter}[h.random.IntN(3)]; expireAfter > 0 {
		h.makeEphemeral(expireAfter)
	}
	if isFirstRelease := h.random.IntN(4) == 0; !isFirstRelease {
		h.requireCommit(record.ActionPublish, h.publishRelease("v1"))
		h.requireSuccess("v1")
	}
	if hasEarlierCanary := h.random.IntN(3) == 0; hasEarlierCanary {
		h.requireCommit(record.ActionStage, h.stageRelease("v2", record.Selector{Server: "r2-0"}))
		h.runFor(rollout.ObservationPeriod + 10*time.Second)
	}
	h.plan.MaxFailureCount = h.random.IntN(3)
	h.t.Logf("%s: expiry after %s, releases %v, %d tolerated failures", h.now, h.servers[0].expireAfter, h.releaseNames, h.plan.MaxFailureCount)
	h.requireCommit(record.ActionDeploy, h.deployRelease("v2", h.plan))
	h.plan = *h.committed.State.GetChannel(channelName).Plan
	h.waitUntil("the rollout", func() bool { return h.findRollout("v2").Position == h.plan.ReleasePosition })
}

// injectRandomEvent returns once the event has ended, unless it is a fault of the release.
func (h *planHistory) injectRandomEvent() {
	victim, kind := h.servers[h.random.IntN(len(h.servers))], h.random.IntN(9)
	h.t.Logf("%s: event %d of %s", h.now, kind, victim.config.Self.Name)
	switch isIdle := victim.servedName != "" && !victim.isDown && victim.report.AwaitedPosition == (record.Position{}); {
	case kind == 0:
		leader := h.findLeader()
		leader.isDown = true
		h.runUntil(15*time.Second, h.checkProgress)
		leader.startProcess()
	case kind == 1:
		for _, each := range h.servers[3:] {
			each.side = 1
		}
		h.runUntil(rollout.LossTimeout*2/3, h.checkProgress)
		for _, each := range h.servers {
			each.side = 0
		}
		h.runUntil(sessionTimeout, h.checkProgress)
	case kind == 2:
		h.requireCommit(record.ActionRetryHook, retryHooks)
	case kind == 3 && isIdle:
		servedName := victim.servedName
		h.requireCommit(record.ActionCordon, h.cordonServers(victim.config.Self.Name))
		h.runFor(time.Second)
		if victim.servedName == servedName {
			victim.servedName = ""
			h.runFor(3 * time.Second)
			victim.servedName = servedName
		}
		h.runFor(3 * time.Second)
		h.requireCommit(record.ActionUncordon, h.cordonServers())
	case kind == 4 && victim.servedName == "v2" && isIdle:
		h.faultCount++
		victim.killProcess()
	case kind >= 7 && victim.servedName == "v2" && isIdle:
		victim.restartCleanly([]time.Duration{0, time.Second, 10 * time.Second}[h.random.IntN(3)], kind == 8)
		h.runUntil(15*time.Second, h.checkProgress)
	case kind >= 5 && victim.servedName == "v2" && isIdle:
		h.faultCount++
		victim.servedName = ""
		h.runFor(3 * time.Second)
		require.True(h.t, h.checkProgress() || slices.Contains(h.listFailedNames("v2"), victim.config.Self.Name), "the failed health check does not count")
	}
}

// checkProgress reports whether the plan has ended. With consent to a rollback, only that ends a failed plan.
func (h *planHistory) checkProgress() bool {
	current := h.findRollout("v2")
	if current.Result == rollout.ResultNone && current.IsHalted() {
		require.Nil(h.t, h.plan.Fallback, "at %s, the plan has halted without its rollback", h.now)
	}
	return current.Result != rollout.ResultNone || current.IsHalted()
}

func (h *planHistory) checkResult() {
	if h.findRollout("v2").Result != rollout.ResultSucceeded {
		isMostOfAStep := h.faultCount > 0 && h.findRollout("v2").StepIndex == 0 || h.faultCount > 1
		require.True(h.t, h.faultCount > h.plan.MaxFailureCount || isMostOfAStep, "the plan has failed after %d faults", h.faultCount)
		return
	}
	require.GreaterOrEqual(h.t, 2*len(h.loadTimes["v2"]), len(h.servers), "the plan has succeeded without most servers")
	h.runFor(quiescenceTime)
	if h.faultCount <= h.plan.MaxFailureCount {
		require.Len(h.t, h.loadTimes["v2"], len(h.servers))
	}
}
