package control

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

var seedCount = flag.Uint64("seeds", 24, "number of random histories with three trackers; a quarter as many have fewer")

// quiescenceTime exceeds the duration of every fault.
const quiescenceTime = 3 * time.Minute

func runSeeds(t *testing.T, run func(w *world)) {
	t.Helper()
	for seed := range *seedCount + *seedCount/4 {
		trackerCount := 3
		if seed >= *seedCount { // An origin and the servers fill the group.
			trackerCount = []int{1, 1, 2}[seed/2%3]
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run(formWorld(t, seed, trackerCount, func(config *agentstate.Config) {
				config.RevertsOnFailure, config.HasPreActivationHook = seed%2 == 0, seed%3 != 0
			}, 3, 8, 1).publishFirstRelease())
		})
	}
}

func TestRandomFaultsKeepTheInvariants(t *testing.T) {
	runSeeds(t, func(w *world) {
		for round := range 6 {
			var backups []serverDisk
			for _, each := range w.servers {
				backups = append(backups, each.disk)
			}
			name := fmt.Sprint("release-", round)
			w.defects[name] = defect{kind: defectKind(max(w.random.IntN(9)-3, 0)), delay: w.drawDuration(15 * time.Second)}
			w.t.Logf("%s: %s has %+v", w.now, name, w.defects[name])
			w.startRandomRollout(name)
			for range 8 {
				w.runFor(w.drawDuration(20 * time.Second))
				if w.random.IntN(2) == 0 {
					w.injectHarmlessFault()
				} else {
					w.injectOtherEvent(backups)
				}
			}
		}
		w.runFor(quiescenceTime)
		clear(w.defects)
		for _, each := range w.servers {
			each.startProcess()
		}
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		w.runFor(quiescenceTime)
		w.requireCommit(record.ActionPublish, w.publishRelease("last"))
		w.requireSuccess("last")
	})
}

func TestHarmlessFaultsFailNoGoodPlan(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(true)))
		for range 12 {
			w.runFor(w.drawDuration(20 * time.Second))
			w.injectHarmlessFault()
		}
		w.runFor(quiescenceTime)
		w.requireSuccess("v2")
		require.Empty(w.t, w.listFailedNames())
	})
}

func TestBadReleasePassesNoStepUnderHarmlessFaults(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.defects["v2"] = defect{kind: defectFailsHook + defectKind(w.random.IntN(int(defectDegrades))), delay: w.drawDuration(bakeDuration / 2)}
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(false)))
		for range 12 {
			w.runFor(w.drawDuration(20 * time.Second))
			w.injectHarmlessFault()
		}
		w.runFor(quiescenceTime)
		if w.defects["v2"].kind != defectCrashesOnce { // A stopped agent may hide that one crash, after which the release is good.
			require.Equal(w.t, []string{canaryName}, w.listSwitchedNames())
		}
	})
}

func TestTwoChannelsKeepEveryRackLimit(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.hasOnlyHarmlessFaults = true
		for _, each := range w.servers {
			if w.random.IntN(3) > 0 || each == w.servers[0] {
				each.addSecondChannel()
			}
		}
		publishBoth := func(name string) {
			w.requireCommitIn(secondChannelName, record.ActionPublish, w.publishRelease(secondChannelName+name))
			w.runFor(w.drawDuration(4 * time.Second))
			w.requireCommit(record.ActionPublish, w.publishRelease(name))
		}
		for round := range 4 {
			publishBoth(fmt.Sprint("release-", round))
			for range 3 {
				w.runFor(w.drawDuration(4 * time.Second))
				w.injectHarmlessFault()
			}
			if w.runFor(w.drawDuration(20 * time.Second)); w.random.IntN(3) == 0 {
				w.commitRecord(record.ActionRollback, w.rollBackToFirst())
			}
			w.runFor(quiescenceTime / 2)
		}
		publishBoth("last")
		w.requireSuccess("last")
		w.waitUntil("the last release of the second channel on every subscriber", func() bool {
			return !slices.ContainsFunc(w.servers, func(each *server) bool {
				return each.second != nil && each.second.servedName != secondChannelName+"last"
			})
		})
	})
}

func (w *world) startRandomRollout(name string) {
	switch w.random.IntN(5) {
	case 0:
		w.commitRecord(record.ActionPublish, w.publishRelease(name))
	case 1:
		w.commitRecord(record.ActionStage, w.stageRelease(name, record.Selector{Rack: "r0"}))
		w.runFor(w.drawDuration(30 * time.Second))
		w.commitRecord(record.ActionActivate, w.promoteStaged)
	case 2:
		w.commitRecord(record.ActionRollback, w.rollBackToFirst())
	default:
		w.commitRecord(record.ActionDeploy, w.deployRelease(name, newPlan(w.random.IntN(2) == 0)))
	}
}

// injectHarmlessFault costs only time, and ends within quiescenceTime.
func (w *world) injectHarmlessFault() {
	duration, kind := w.drawDuration(90*time.Second), w.random.IntN(8)
	victim, target := w.servers[w.random.IntN(len(w.servers))], w.trackers[w.random.IntN(len(w.trackers))]
	w.t.Logf("%s: fault %d of %s or %s, for %s", w.now, kind, victim.config.Self.Name, target.member.Address, duration)
	switch {
	case kind <= 1 && !victim.isDown:
		[]func(){victim.killProcess, victim.stopProcess}[kind]()
		w.schedule(duration, victim.startProcess)
	case kind == 2:
		target.isDown = true
		w.schedule(duration, target.startProcess)
	case kind == 3:
		victim.pausedUntil, victim.isDisturbed, target.pausedUntil = w.now+duration, true, w.now+duration/3
	case kind == 4:
		w.isolateRack(victim.config.Self.Rack, duration, &target.host)
	case kind == 5:
		w.restartTrackers(false)
	case kind == 6:
		target.diskState = consensuspb.DiskState_DISK_STATE_UNVERIFIED // a reboot
		target.startProcess()
	case kind == 7 && !slices.ContainsFunc(w.trackers, func(each *tracker) bool { return each.member.Replica.HasLostDisk() }):
		target.eraseDisk()
		target.startProcess()
	}
}

// injectOtherEvent is a command, a crash or the loss of disks. It ends within quiescenceTime.
func (w *world) injectOtherEvent(backups []serverDisk) {
	serverIndex, kind := w.random.IntN(len(w.servers)), w.random.IntN(9)
	victim := w.servers[serverIndex]
	w.t.Logf("%s: event %d of %s", w.now, kind, victim.config.Self.Name)
	switch kind {
	case 0:
		w.commitRecord(record.ActionRetryHook, retryHooks)
	case 1:
		w.commitRecord(record.ActionClearHalt, clearHalt)
	case 2:
		w.commitRecord(record.ActionCordon, w.cordonServers(victim.config.Self.Name))
	case 3:
		w.commitRecord(record.ActionUncordon, w.cordonServers())
	case 4:
		victim.rebootHost()
	case 5:
		victim.stopProcess()
		victim.rebootHost()
	case 6:
		w.restartTrackers(true)
	default:
		victim.killProcess()
		victim.disk = []serverDisk{backups[serverIndex], {}}[kind-7]
		victim.startProcess()
	}
}

// isolateRack cuts the servers of rack and others off from every other host.
func (w *world) isolateRack(rack string, duration time.Duration, others ...*host) {
	for _, each := range w.servers {
		if each.config.Self.Rack == rack {
			others, each.isDisturbed = append(others, each.host), true
		}
	}
	for _, isolated := range others {
		isolated.side = 1
		w.schedule(duration, func() { isolated.side = 0 })
	}
}

func (w *world) restartTrackers(losesDisks bool) {
	for _, member := range w.trackers {
		if losesDisks {
			member.eraseDisk()
		}
		member.startProcess()
	}
	if losesDisks {
		w.waitUntil("a recovery", func() bool { return w.commitRecord(record.ActionRecoverGroup, func(*edit) {}) })
	}
}
