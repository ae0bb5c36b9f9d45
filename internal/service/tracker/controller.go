package tracker

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// controllerInterval is the longest time between two passes of the controller in a small fleet, and so the resolution of its timeouts.
	controllerInterval = 250 * time.Millisecond
	// controllerIdleFactor is the least ratio of the time between two passes to the duration of the first.
	controllerIdleFactor = 4
	// controllerGapPerNode separates two passes in a large fleet, whose every node a pass visits.
	controllerGapPerNode = 75 * time.Microsecond
)

// controller connects the rollout controller to the sessions.
type controller struct {
	passRequests, publishRequests wakeup.Signal
	encodedState                  atomic.Pointer[trackerpb.ControllerChange]

	// Tracker.mutex guards these.
	// published is the view from which the sessions have their assignments.
	published consensus.ControllerView
	fleet     record.State // of published, with its rollbacks
	// servers is the last result of listControlledServers.
	servers map[string][]rollout.Server
	// relayedReports holds, by node name, the reports that the leader has from other members.
	relayedReports map[string]*relayedReport
	// listed holds the servers of the last pass, by name.
	listed    map[string]*listedServer
	passCount uint64
	// expiringSince is zero unless this tracker expires the silent ephemeral nodes.
	expiringSince time.Time
}

func (c *controller) notifyChange() {
	c.passRequests.Notify()
	c.publishRequests.Notify()
}

// runController advances the rollouts while this tracker leads, until ctx is cancelled.
func (t *Tracker) runController(ctx context.Context) {
	ticker := time.NewTicker(controllerInterval)
	defer ticker.Stop()
	for {
		startedAt := time.Now()
		if view := t.group.GetControllerView(); !view.LeaderSince.IsZero() && t.isCaughtUp() {
			if entry := view.Log.NewEntry(t.buildControllerInput(view), uint64(startedAt.UnixMicro())); entry != nil {
				t.group.ProposeControllerEntry(entry)
			}
		}
		if !wakeup.Sleep(ctx, max(min(controllerIdleFactor*time.Since(startedAt), controllerInterval), t.scaleByNodeCount(controllerGapPerNode))) {
			return
		}
		select {
		case <-t.controller.passRequests:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (t *Tracker) buildControllerInput(view consensus.ControllerView) rollout.Input {
	input := rollout.Input{Fleet: view.Newest.GetState(), Servers: t.listControlledServers(view.LeaderSince)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	input.ListeningTime = min(now.Sub(view.LeaderSince), t.measureListeningTime(now))
	input.Now = now.UnixMilli()
	input.IsRemoved = func(name string) bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return isFinalRemoval(t.findRemovalCause(name))
	}
	return input
}

// logRolloutChanges logs each step, halt and result that next adds to previous.
func (t *Tracker) logRolloutChanges(previous, next rollout.State) {
	for _, name := range slices.Sorted(maps.Keys(next.Channels)) {
		for _, after := range next.Channels[name].Rollouts {
			before := previous.Channels[name].FindRollout(after.Position)
			if before == nil {
				before = &rollout.Rollout{}
			}
			switch attributes := []any{"channel", name, "release", after.ReleaseName, "step", after.StepIndex + 1}; {
			case after.Result == rollout.ResultSucceeded && before.Result != after.Result:
				t.logger.Info("rollout has succeeded", attributes...)
			case after.Result != before.Result:
				t.logger.Warn("rollout has failed; rolling back", attributes...)
			case after.IsHalted() && !before.IsHalted():
				t.logger.Warn("rollout has halted", attributes...)
			case after.StepIndex != before.StepIndex:
				t.logger.Info("rollout has begun a step", attributes...)
			}
		}
	}
}
