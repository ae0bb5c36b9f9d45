package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rackswarm/test/lab/scenario"
)

const (
	pollInterval = 50 * time.Millisecond
	// maxRecordDelay bounds the time that a record takes to reach a server.
	maxRecordDelay = 50 * time.Millisecond
)

// serverActions holds the steps that act on each selected server.
var serverActions = map[string]func(*server, scenario.Step){
	"start":  func(s *server, _ scenario.Step) { s.start() },
	"kill":   func(s *server, _ scenario.Step) { s.kill() },
	"pause":  func(s *server, _ scenario.Step) { s.isPaused = s.node != nil },
	"resume": func(s *server, _ scenario.Step) { s.resume() },
	"damage": func(s *server, _ scenario.Step) { s.damagePieces() },
	"start-mock-peer": func(s *server, step scenario.Step) {
		s.misbehavior = step.Mode
		s.start()
	},
	"set-rate":     func(s *server, step scenario.Step) { s.port.setShare(step.Share) },
	"set-disk":     func(s *server, step scenario.Step) { s.setDiskFull(step.Mode == "full" || step.Mode == "read-only") },
	"replace-disk": func(s *server, _ scenario.Step) { s.eraseDisk() },
}

// ignoredActions check or await what the simulator does not model.
var ignoredActions = []string{"expect-log", "join-commands", "wait-racks", "wait-ready", "wait-reason", "wait-traffic"}

func (s *simulation) executeStep(step scenario.Step) error {
	if step.Action == "hold" {
		s.resetClock()
	}
	if step.AtProgress > 0 {
		if err := s.waitUntil(func() bool { return s.computeProgress(step.Except) >= step.AtProgress }); err != nil {
			return err
		}
	}
	s.advance(step.After.Duration + time.Duration(step.AfterFloors*float64(s.computeFloor())))
	servers := s.selectServers(step)
	s.killTrackers(step)
	if step.Action == "set-rate" {
		defer s.startRatePeriod()
	}
	switch {
	case step.Action == "publish" || step.Action == "publish-channel":
		return s.publishRelease(step)
	case step.Action == "wait":
		return s.waitForRelease(s.newest, servers)
	case step.Action == "wait-channel":
		return s.waitForRelease(s.releases[step.Release], s.servers[:len(s.servers)-1])
	case step.Action == "command":
		return s.executeCommand(step)
	case step.Action == "hold":
		s.recordMeasurement(servers, nil, s.now-s.startedAt)
	case step.IsJoin:
		s.joinServers(servers)
	case step.Action == "add-load":
		s.addServiceLoad()
	case step.Action == "reset-clock":
		s.resetClock()
	case step.Action == "set-rate" && len(step.Links) > 0:
		for name, d := range s.links {
			if scenario.MatchName(step.Links, name) {
				d.setShare(step.Share)
			}
		}
	case serverActions[step.Action] != nil:
		for _, machine := range servers {
			serverActions[step.Action](machine, step)
		}
	case !slices.Contains(ignoredActions, step.Action):
		return errors.ErrUnsupported
	}
	return nil
}

func (s *simulation) waitUntil(isDone func() bool) error {
	for deadline := s.now + s.Timeout.Duration; s.violation == nil && !isDone(); s.advance(pollInterval) {
		if s.now > deadline {
			return fmt.Errorf("timeout after %s", s.Timeout)
		}
	}
	return s.violation
}

func (s *simulation) waitForRelease(awaited *release, servers []*server) error {
	c, lastAt := awaited.files, s.startedAt
	pending := slices.DeleteFunc(slices.Clone(servers), func(machine *server) bool { return !machine.isSubscribed(awaited) })
	pendingCounts := map[*site]int{}
	for _, machine := range pending {
		pendingCounts[machine.rack.site]++
	}
	err := s.waitUntil(func() bool {
		pending = slices.DeleteFunc(pending, func(machine *server) bool {
			if machine.completedAt[c] == 0 {
				return false
			}
			lastAt = max(lastAt, machine.completedAt[c])
			if pendingCounts[machine.rack.site]--; pendingCounts[machine.rack.site] == 0 && s.options.OnSiteComplete != nil {
				s.options.OnSiteComplete(s.measureSite(machine.rack.site, servers, c))
			}
			return true
		})
		return len(pending) == 0
	})
	if err != nil && s.violation == nil {
		return fmt.Errorf("%w: %d servers are incomplete; %s holds %.3f of the release", err, len(pending), pending[0].Name, pending[0].computeShare(c))
	}
	s.recordMeasurement(servers, c, lastAt-s.startedAt)
	return err
}

// executeCommand applies the operator commands pause, resume and limit.
func (s *simulation) executeCommand(step scenario.Step) error {
	rate := int64(step.Share * float64(s.Topology.UplinkRate)) // zero is unlimited
	switch {
	case step.Args[0] == "pause" || step.Args[0] == "resume":
		s.isRolloutPaused = step.Args[0] == "pause"
	case slices.Contains(step.Args, "--rack-uplink"):
		s.limits.RackIngressBitsPerSecond, s.limits.RackEgressBitsPerSecond = rate, rate
	case slices.Contains(step.Args, "--site-link"):
		s.limits.SiteLinkBitsPerSecond = rate
	default:
		return errors.ErrUnsupported
	}
	s.broadcastRecord()
	return nil
}
