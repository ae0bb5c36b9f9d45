package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	channelName       = record.DefaultChannel
	secondChannelName = "second"
	oneWayDelay       = 2 * time.Millisecond
)

// world is one fleet. A seed determines its run.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events []event // in descending order of time

	trackers []*tracker
	servers  []*server
	voters   []*voter // empty with three trackers
	records  consensustest.Records
	// committed is the newest record that any ledger has stored.
	committed *record.Record
	defects   map[string]defect // by release name
	// hasOnlyHarmlessFaults makes checkRackLimit count the disturbed servers too.
	hasOnlyHarmlessFaults bool

	history
}

type event struct {
	at  time.Duration
	run func()
}

// host is a machine. The events of a paused process wait, and those of an ended one are lost.
type host struct {
	side        int // of a partition
	isDown      bool
	startCount  int
	pausedUntil time.Duration
	// isDisturbed is set on a server from a fault or a cordon, of which the controller may lack the result, until the next release.
	isDisturbed bool
}

// newWorld returns a fleet of three trackers, in which every server runs the release "v1". Server 2 of rack 1 is called r1-2.
func newWorld(t *testing.T, seed uint64, configure func(*agentstate.Config), rackSizes ...int) *world { //nolint:unparam // A test may select its seed.
	t.Helper()
	return newWorldWithoutRelease(t, seed, configure, rackSizes...).publishFirstRelease()
}

func (w *world) publishFirstRelease() *world {
	w.t.Helper()
	w.requireCommit(record.ActionPublish, w.publishRelease("v1"))
	w.requireSuccess("v1")
	return w
}

func newWorldWithoutRelease(t *testing.T, seed uint64, configure func(*agentstate.Config), rackSizes ...int) *world {
	t.Helper()
	return formWorld(t, seed, 3, configure, rackSizes...)
}

func formWorld(t *testing.T, seed uint64, trackerCount int, configure func(*agentstate.Config), rackSizes ...int) *world {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from crypto/rand.
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), records: consensustest.Records{}, defects: map[string]defect{}, history: newHistory()}
	for index := range trackerCount {
		w.addTracker(fmt.Sprintf("tracker-%d:7070", index))
	}
	for rackIndex, size := range rackSizes {
		for index := range size {
			w.addServer(fmt.Sprint("r", rackIndex), index, configure)
		}
	}
	if trackerCount < 3 {
		w.addVoters()
	}
	w.requireCommit(record.ActionFormGroup, func(*edit) {})
	return w
}

// makeEphemeral gives every server --ephemeral.
func (w *world) makeEphemeral() {
	for _, each := range w.servers {
		each.isEphemeral = true
	}
}

func (w *world) addServer(rack string, index int, configure func(*agentstate.Config)) {
	added := &server{host: &host{}, world: w, config: agentstate.Config{
		Self: topology.Member{Name: fmt.Sprint(rack, "-", index), Location: topology.Location{Site: "ams", Rack: rack}}, Channel: channelName, BootID: 1,
		HasActivationHook: true, HasPreActivationHook: true, HasHealthCheck: true, HealthFailureThreshold: 1,
		MaxReloadPercent: 25, MaxFailureCount: 2, RetainedCount: 2,
	}}
	if configure != nil {
		configure(&added.config)
	}
	w.servers = append(w.servers, added)
	added.startProcess()
}

// addSecondChannel subscribes s to secondChannelName too.
func (s *server) addSecondChannel() {
	s.second = &server{host: s.host, world: s.world, config: s.config}
	s.second.config.Channel = secondChannelName
	s.second.startMachine()
}

// listSubscribers returns each channel of each server.
func (w *world) listSubscribers() (subscribers []*server) {
	for _, each := range w.servers {
		subscribers = append(subscribers, each.listChannels()...)
	}
	return subscribers
}

func (w *world) findServer(name string) *server {
	return w.servers[slices.IndexFunc(w.servers, func(candidate *server) bool { return candidate.config.Self.Name == name })]
}

func (w *world) schedule(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(w.events, w.now+delay, func(other event, at time.Duration) int { return int(at - other.at) })
	w.events = slices.Insert(w.events, index, event{at: w.now + delay, run: run})
}

// scheduleOn calls run in the process that target has now.
func (w *world) scheduleOn(target *host, delay time.Duration, run func()) {
	startCount := target.startCount
	w.schedule(delay, func() {
		switch {
		case target.isDown || target.startCount != startCount:
		case target.pausedUntil > w.now:
			w.scheduleOn(target, target.pausedUntil-w.now, run)
		default:
			run()
		}
	})
}

func (w *world) repeatOn(target *host, interval time.Duration, run func()) {
	w.scheduleOn(target, interval, func() {
		w.repeatOn(target, interval, run)
		run()
	})
}

func (w *world) sendPacket(from, to *host, deliver func()) {
	if from.side == to.side {
		w.scheduleOn(to, oneWayDelay, deliver)
	}
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// runUntil reports whether isDone has become true within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := w.now + timeout; !isDone(); w.runFor(20 * time.Millisecond) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}

func (w *world) runFor(duration time.Duration) {
	deadline := w.now + duration
	for len(w.events) > 0 && w.events[len(w.events)-1].at <= deadline {
		next := w.events[len(w.events)-1]
		w.now, w.events = next.at, w.events[:len(w.events)-1]
		next.run()
	}
	w.now = deadline
}

// getController returns the newest state that a running tracker has.
func (w *world) getController() (state rollout.State) {
	for _, each := range w.trackers {
		if own := each.member.Replica.GetControllerView().Log.State; !each.isDown && own.Version > state.Version {
			state = own
		}
	}
	return state
}

// findRollout returns the last rollout of the release called name, or zero.
func (w *world) findRollout(name string) *rollout.Rollout {
	for _, candidate := range slices.Backward(w.getController().Channels[channelName].Rollouts) {
		if candidate.ReleaseName == name {
			return candidate
		}
	}
	return &rollout.Rollout{}
}

func (w *world) listFailedNames() (names []string) {
	for _, failure := range w.getController().ListFailures(w.committed.State, channelName, w.findRollout("v2").Position) {
		names = append(names, failure.NodeName)
	}
	return names
}

func (w *world) waitUntil(description string, isDone func() bool) {
	w.t.Helper()
	if !w.runUntil(15*time.Minute, isDone) {
		for _, each := range w.getController().Channels[channelName].Rollouts {
			w.t.Logf("%+v", *each)
		}
		for _, each := range w.servers {
			w.t.Logf("%s, down %t: %+v", each.config.Self.Name, each.isDown, each.report)
		}
		require.FailNow(w.t, "timed out", "expected %s", description)
	}
}

// requireSuccess waits until the rollout of the release called name has succeeded, and every running, uncordoned server serves it.
func (w *world) requireSuccess(name string) {
	w.t.Helper()
	w.waitUntil(name+" on every server", func() bool {
		return w.findRollout(name).Result == rollout.ResultSucceeded && !slices.ContainsFunc(w.servers, func(each *server) bool {
			return !each.isDown && !w.committed.State.IsCordoned(each.config.Self.Name) && each.servedName != name
		})
	})
	w.runFor(time.Second) // for the assignments
}
