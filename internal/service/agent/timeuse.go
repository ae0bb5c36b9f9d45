package agent

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	// meanSampleInterval is randomized, so that no period of a CPU quota or of the swarm biases the samples.
	meanSampleInterval = 100 * time.Millisecond
	// importerTimeout is how long after an import a server that has no fetch waits for a lease, and not for its rack.
	importerTimeout = time.Second
)

// timeSampler measures what a server with an unfinished release does. It sets no timer while the server is idle.
type timeSampler struct {
	// planChanges is notified after each plan, so that the change of a lasting activity is timed exactly.
	planChanges wakeup.Signal

	mutex sync.Mutex
	meter timeuse.Meter
}

func (s *timeSampler) getTimes() timeuse.Times {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.meter.GetTimes()
}

// run samples getActivity until ctx ends.
func (s *timeSampler) run(ctx context.Context, getActivity func() timeuse.Activity) {
	activity, sampledAt, coreTime, timer := timeuse.Idle, time.Now(), readCoreTime(), time.NewTimer(0)
	var dueAt, importedAt time.Time
	for {
		sample, isDue := timeuse.Sample{Activity: activity}, false
		select {
		case <-timer.C:
			isDue = true
		case <-s.planChanges:
		case <-ctx.Done():
			return
		}
		now, nextCoreTime := time.Now(), readCoreTime()
		switch activity = getActivity(); {
		case activity == timeuse.Importing:
			importedAt = now
		case activity == timeuse.WaitingForPieces && now.Sub(importedAt) < importerTimeout:
			activity = timeuse.WaitingForLease
		}
		sample.Duration, sample.CoreTime, sample.TimerDelay = now.Sub(sampledAt), nextCoreTime-coreTime, now.Sub(dueAt)
		if isDue && sample.Activity != timeuse.Idle && activity != timeuse.Idle {
			sample.Activity = activity
		}
		s.mutex.Lock()
		s.meter.AddSample(sample)
		s.mutex.Unlock()
		sampledAt, coreTime, dueAt = now, nextCoreTime, now.Add(meanSampleInterval/2+rand.N(meanSampleInterval))
		if timer.Stop(); activity != timeuse.Idle {
			timer.Reset(time.Until(dueAt))
		}
	}
}

// readCoreTime returns the CPU time of the process, divided by the number of cores that it may use.
func readCoreTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(runtime.GOMAXPROCS(0))
}

// getActivity returns that of the first channel that has work. A download counts before any wait.
func (r *reconciler) getActivity() timeuse.Activity {
	current, wait := r.plan.Load(), timeuse.Idle
	for _, channel := range current.busyChannels {
		if action := channel.switcher.activator.GetMachine().Attempt.Action; action == agentstate.ActionSwitch {
			return timeuse.Disk
		} else if action != agentstate.ActionNone {
			return timeuse.WaitingForHook
		}
		for _, release := range channel.needs.Releases {
			if activity := current.replicas.GetActivity(release); activity != timeuse.Idle {
				return activity
			}
		}
		if wait == timeuse.Idle {
			wait = channel.wait
		}
	}
	return wait
}

// selectWait returns channelPlan.wait.
func selectWait(view *agentstate.View) timeuse.Activity {
	switch {
	case view.Assigned != nil || view.Attempt != agentstate.Attempt{}:
		return timeuse.WaitingForGrant
	case view.IsPending(view.Selected):
		return timeuse.WaitingForOperator
	default:
		return timeuse.Idle
	}
}

// listBusyChannels returns plan.busyChannels.
func (p *plan) listBusyChannels() []*channelPlan {
	return slices.DeleteFunc(slices.Clone(p.channels), func(channel *channelPlan) bool {
		return channel.wait == timeuse.Idle && !slices.ContainsFunc(channel.needs.Releases, func(release *record.Release) bool {
			return !p.replicas.GetStatus(release.GetID()).GetProgress().IsComplete
		})
	})
}
