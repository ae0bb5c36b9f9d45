package control

import (
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

const (
	maxActionDuration = 2 * time.Second
	maxDownloadTime   = 3 * time.Second
	serviceStartTime  = 25 * time.Second
	rebootTime        = 20 * time.Second
)

// defect is how a release misbehaves on a server. The zero value is a good release.
type defect struct {
	kind defectKind
	// delay separates a successful hook from a later crash or degradation.
	delay time.Duration
	// serverName, if set, has the only servers with the defect, separated by commas.
	serverName string
}

type defectKind int

const (
	defectNone defectKind = iota
	defectFailsHook
	defectHangsHook
	defectKillsHost   // during the hook, permanently
	defectCrashesOnce // after the hook; the host reboots
	defectDegrades    // after the hook; the service stops answering
)

// server is one channel of an agent.
type server struct {
	*host

	// second is the agent's other channel, or nil. It shares the host and the process.
	second      *server
	voter       *voter // nil with three trackers
	world       *world
	config      agentstate.Config
	isEphemeral bool
	disk        serverDisk

	machine     agentstate.Machine
	isCaughtUp  bool
	assignments [3]receivedAssignment // by tracker
	verifiedAt  map[manifest.Digest]time.Duration
	report      rollout.Report
	actionCount int

	// servedName is the release with which the service answers, or is empty.
	servedName string
	// healthySince is the later of the service's start and the agent's.
	healthySince time.Duration
	// serviceStartsAt ends the time in which the service loads after a boot.
	serviceStartsAt time.Duration
	// isDrained is set from the start of a hook until the end of an activation hook.
	isDrained bool
	// drainRelease is that of the last hook.
	drainRelease agentstate.Release
	// wasUnhealthy is set if the service was already down at the start of that hook.
	wasUnhealthy   bool
	recordPosition record.Position
}

type serverDisk struct {
	state    agentstate.State
	linkedID manifest.Digest
	newest   *record.Record
}

type receivedAssignment struct {
	rollout.Assignment

	version    uint64
	receivedAt time.Duration
}

func (s *server) listChannels() []*server {
	if s.second == nil {
		return []*server{s}
	}
	return []*server{s, s.second}
}

func (s *server) startProcess() {
	s.isDown, s.pausedUntil, s.startCount = false, 0, s.startCount+1
	for _, each := range s.listChannels() {
		each.config.BootID = s.config.BootID
		each.startMachine()
	}
	if s.voter != nil {
		s.voter.startProcess(s.config.BootID)
	}
}

func (s *server) startMachine() {
	s.healthySince, s.config.ProcessID = s.world.now, s.world.random.Uint64()
	s.machine = agentstate.Start(s.config, s.disk.state, s.disk.linkedID)
	s.isCaughtUp, s.assignments, s.verifiedAt = false, [3]receivedAssignment{}, map[manifest.Digest]time.Duration{}
	s.reconcile()
	s.world.repeatOn(s.host, 900*time.Millisecond+s.world.drawDuration(200*time.Millisecond), func() {
		if s.machine.NeedsHealthChecks() {
			isLoading := s.world.now < s.serviceStartsAt
			s.machine.ApplyHealthCheck(agentstate.CheckResult{FailureCause: map[bool]string{true: "connection refused"}[s.servedName == "" || isLoading], IsLoading: isLoading})
		}
		if s.reconcile(); !s.isDown {
			s.sendReport(session{isOpen: true})
		}
	})
}

// killProcess leaves the service running.
func (s *server) killProcess() {
	if !s.isDown {
		for _, each := range s.listChannels() {
			each.sendReport(session{})
		}
		s.isDown, s.isDisturbed = true, true
	}
}

func (s *server) stopProcess() {
	if !s.isDown {
		for _, each := range s.listChannels() {
			if each.machine.Attempt != (agentstate.Attempt{}) {
				each.machine.FinishAction(agentstate.Result{IsCancelled: true})
				each.disk.state = each.machine.State
			}
			each.sendReport(session{hasDeparted: true})
		}
		s.isDown, s.isDisturbed = true, true
	}
}

// rebootHost starts the service and the agent after rebootTime. Without an earlier stopProcess, it is a crash.
func (s *server) rebootHost() {
	s.isDown, s.isDisturbed, s.config.BootID = true, true, s.config.BootID+1
	s.world.schedule(rebootTime, func() {
		s.serviceStartsAt = s.world.now + serviceStartTime
		s.startProcess()
		s.healthySince = s.serviceStartsAt
	})
}

func (s *server) sendReport(sent session) {
	sent.report, sent.recordPosition, sent.startCount = s.report, s.recordPosition, s.startCount
	for _, receiver := range s.world.trackers {
		s.world.sendPacket(s.host, &receiver.host, func() { receiver.receiveReport(s, sent) })
	}
}

func (s *server) receiveAssignment(trackerIndex int, newest *record.Record, received receivedAssignment) {
	previous := s.assignments[trackerIndex]
	received.receivedAt = s.world.now
	s.assignments[trackerIndex], s.disk.newest, s.isCaughtUp = received, record.SelectNewer(s.disk.newest, newest), s.isCaughtUp || received.version != 0
	if received.version != previous.version {
		s.reconcile()
	}
}

func (s *server) readInputs() agentstate.Inputs {
	inputs, newest := agentstate.Inputs{Fleet: s.disk.newest.GetState(), IsCaughtUp: s.isCaughtUp}, receivedAssignment{}
	for _, candidate := range s.assignments {
		if candidate.version > newest.version && s.world.now-candidate.receivedAt < sessionTimeout {
			newest = candidate
		}
	}
	inputs.Assignment, inputs.HasController = newest.Assignment, newest.version != 0
	for _, name := range s.world.releaseNames {
		id := computeDigest(name)
		if s.verifiedAt[id] == 0 {
			s.verifiedAt[id] = s.world.now + 1 + s.world.drawDuration(maxDownloadTime)
		}
		if s.verifiedAt[id] <= s.world.now {
			inputs.VerifiedIDs = append(inputs.VerifiedIDs, id)
		}
	}
	return inputs
}

func (s *server) reconcile() {
	inputs := s.readInputs()
	action := s.machine.Decide(inputs)
	s.disk.state, s.recordPosition = s.machine.State, inputs.Fleet.Position
	s.world.recordHealth(s)
	encoded := s.machine.Evaluate(inputs).GetReport()
	if report := encoded.ToControllerReport(); report != s.report {
		s.report = report
		s.sendReport(session{isOpen: true})
	}
	if action.Kind != agentstate.ActionNone {
		s.startAction(action)
	}
}

func (s *server) startAction(action agentstate.Action) {
	s.actionCount++
	if !s.isDrained {
		s.wasUnhealthy = s.servedName == ""
	}
	if s.world.checkAction(s, action); action.Kind != agentstate.ActionCancel {
		s.drainRelease = action.Release
	}
	actionCount, result := s.actionCount, agentstate.Result{IsCancelled: action.Kind == agentstate.ActionCancel}
	duration, own := time.Millisecond, defect{}
	switch action.Kind {
	case agentstate.ActionSwitch:
		if s.disk.linkedID = action.Release.GetID(); !s.config.HasHooks() {
			s.startService(action.Release.Name, defect{})
		}
		s.machine.FinishAction(result)
		s.reconcile()
		return
	case agentstate.ActionDrain:
		s.servedName, s.isDrained, duration = "", true, s.world.drawDuration(maxActionDuration)
	case agentstate.ActionLoad:
		s.servedName, s.isDrained, duration, own = "", true, s.world.drawDuration(maxActionDuration), s.findDefect(action.Release.Name)
	}
	s.world.scheduleOn(s.host, duration, func() {
		switch {
		case s.actionCount != actionCount, own.kind == defectHangsHook:
			return
		case own.kind == defectKillsHost:
			s.isDown, s.isDisturbed = true, true
			return
		case own.kind == defectFailsHook:
			result.FailureCause, s.isDrained = "exit status 1", false
		case action.Kind == agentstate.ActionLoad:
			s.startService(action.Release.Name, own)
		}
		s.machine.FinishAction(result)
		s.reconcile()
	})
}

func (s *server) findDefect(releaseName string) defect {
	if found := s.world.defects[releaseName]; found.serverName == "" || slices.Contains(strings.Split(found.serverName, ","), s.config.Self.Name) {
		return found
	}
	return defect{}
}

func (s *server) startService(releaseName string, own defect) {
	w := s.world
	s.servedName, s.isDrained, s.healthySince, s.serviceStartsAt = releaseName, false, w.now, 0
	if isFirstLoad := w.recordLoad(s, releaseName); own.kind == defectNone || own.kind == defectCrashesOnce && !isFirstLoad {
		return
	}
	w.schedule(own.delay, func() {
		switch {
		case s.servedName != releaseName:
		case own.kind == defectDegrades:
			s.servedName = ""
		case !s.isDown:
			s.rebootHost()
		}
	})
}
