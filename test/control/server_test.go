package control

import (
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

const (
	maxActionDuration = 2 * time.Second
	maxDownloadTime   = 3 * time.Second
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
	defectStopsAgent  // during the hook, by SIGTERM
)

type server struct {
	host

	world                  *world
	config                 activationstate.Config
	isEphemeral, isRemoved bool
	// removalCause is that of isRemoved. joinPosition is that of the newest record at the first start.
	removalCause membership.RemovalCause
	joinPosition record.Position
	joinedAt     time.Duration
	// removalPosition is as in rollout.Server.
	removalPosition record.Position
	expireAfter     time.Duration // 0 never expires
	disk            serverDisk
	isRestored      bool

	machine     activationstate.Machine
	isCaughtUp  bool
	assignments [3]receivedAssignment // by tracker
	verifiedAt  map[manifest.Digest]time.Duration
	report      rollout.Report
	actionCount int

	// servedName is the release with which the service answers, or is empty.
	servedName  string
	servedSince time.Duration
}

type serverDisk struct {
	state    activationstate.State
	linkedID manifest.Digest
	newest   *record.Record
}

type receivedAssignment struct {
	rollout.Assignment

	version    uint64
	receivedAt time.Duration
}

func (s *server) startProcess() {
	s.isDown, s.isRemoved, s.pausedUntil, s.startCount = false, false, 0, s.startCount+1
	s.machine, s.isRestored = activationstate.Start(s.config, s.disk.state, s.disk.linkedID, s.isRestored), false
	s.isCaughtUp, s.assignments, s.verifiedAt = false, [3]receivedAssignment{}, map[manifest.Digest]time.Duration{}
	s.reconcile()
	s.world.repeatOn(&s.host, 900*time.Millisecond+s.world.drawDuration(200*time.Millisecond), func() {
		if s.machine.NeedsHealthChecks() {
			s.machine.ApplyHealthCheck(map[bool]string{true: "connection refused"}[s.servedName == ""])
		}
		if s.reconcile(); !s.isDown {
			s.sendReport(session{isOpen: true})
		}
	})
}

// killProcess leaves the service running.
func (s *server) killProcess() {
	if !s.isDown {
		s.sendReport(session{})
		s.isDown = true
	}
}

func (s *server) stopProcess() {
	if s.isDown {
		return
	}
	if s.machine.Attempt != (activationstate.Attempt{}) {
		s.machine.FinishAction(activationstate.Result{IsCancelled: true})
	}
	s.machine.Stop()
	s.sendReport(session{hasDeparted: true})
	s.disk.state, s.isDown, s.isRemoved, s.removalCause = s.machine.State, true, s.isEphemeral, membership.RemovalDeparted
}

func (s *server) sendReport(sent session) {
	sent.report, sent.startCount = s.report, s.startCount
	for _, receiver := range s.world.trackers {
		s.world.sendPacket(&s.host, &receiver.host, func() { receiver.receiveReport(s, sent) })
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

func (s *server) readInputs() activationstate.Inputs {
	inputs, newest := activationstate.Inputs{Fleet: s.disk.newest.GetState(), IsCaughtUp: s.isCaughtUp}, receivedAssignment{}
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
	s.disk.state = s.machine.State
	encoded := s.machine.Evaluate(inputs).GetReport()
	if report := encoded.ToControllerReport(); report != s.report {
		s.report = report
		s.sendReport(session{isOpen: true})
	}
	if action.Kind != activationstate.ActionNone {
		s.startAction(action)
	}
}

func (s *server) startAction(action activationstate.Action) {
	s.actionCount++
	s.world.checkAction(s, action)
	actionCount, result := s.actionCount, activationstate.Result{IsCancelled: action.Kind == activationstate.ActionCancel}
	duration, own := time.Millisecond, defect{}
	switch action.Kind {
	case activationstate.ActionSwitch:
		if s.disk.linkedID = action.Release.GetID(); !s.config.HasHooks() {
			s.startService(action.Release.Name, defect{})
		}
		s.machine.FinishAction(result)
		s.reconcile()
		return
	case activationstate.ActionDrain:
		s.servedName, duration = "", s.world.drawDuration(maxActionDuration)
	case activationstate.ActionLoad:
		s.servedName, duration, own = "", s.world.drawDuration(maxActionDuration), s.findDefect(action.Release.Name)
	}
	s.world.scheduleOn(&s.host, duration, func() {
		switch {
		case s.actionCount != actionCount, own.kind == defectHangsHook:
			return
		case own.kind == defectKillsHost:
			s.isDown = true
			return
		case own.kind == defectStopsAgent:
			s.stopProcess()
			return
		case own.kind == defectFailsHook:
			result.FailureCause = "exit status 1"
		case action.Kind == activationstate.ActionLoad:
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
	s.servedName, s.servedSince = releaseName, w.now
	if isFirstLoad := w.recordLoad(s, releaseName); own.kind == defectNone || own.kind == defectCrashesOnce && !isFirstLoad {
		return
	}
	w.schedule(own.delay, func() {
		switch {
		case s.servedName != releaseName:
		case own.kind == defectDegrades:
			s.servedName = ""
		case !s.isDown:
			s.isDown = true
			w.schedule(rebootTime, s.startProcess)
		}
	})
}
