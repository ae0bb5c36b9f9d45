package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	// SilenceTimeout exceeds the time that a live server takes to reconnect to a tracker.
	SilenceTimeout = 5 * time.Second
	// RemovalDelay is how long Input.Servers keeps an ephemeral server that has left or expired, since it may be restarting.
	RemovalDelay = time.Minute
	// maxRetiredCount limits the rollouts of a channel that are kept only for their entries.
	maxRetiredCount = 64
)

// Input is what the leader knows at one moment.
type Input struct {
	// Fleet is the state of the newest committed record.
	Fleet record.State
	// Servers has the known subscribers of each channel, in a stable order.
	Servers map[string][]Server
	// IsRemoved reports whether a name that Servers lacks has PresenceRemoved. Otherwise it is silent. It may be nil.
	IsRemoved func(nodeName string) bool
	// Now is the leader's clock, in Unix milliseconds.
	Now int64
	// ListeningTime is how long the leader has been able to receive reports. No timeout counts more than that.
	ListeningTime time.Duration
}

// Advance returns the state that follows from input. It keeps State.Version.
func Advance(state State, input Input) State {
	isIncomplete := state.IsIncomplete || state.Version > 0 && hasRecovered(state.RecordPosition, input.Fleet.Position)
	var passes []*pass
	for _, name := range slices.Sorted(maps.Keys(input.Fleet.Channels)) {
		p := newPass(state.Channels[name].clone(), name, input)
		p.advanceChannel(isIncomplete)
		passes = append(passes, p)
	}
	grantActivations(passes)
	next := State{Version: state.Version, RecordPosition: input.Fleet.Position, Channels: map[string]Channel{}}
	for _, p := range passes {
		if p.retireRollouts(); len(p.Rollouts) > 0 {
			next.Channels[p.name] = p.Channel
		}
	}
	return next
}

// hasRecovered reports whether a trackers recover lies between the two positions. A key rotation restarts the epochs at 0.
func hasRecovered(earlier, later record.Position) bool {
	return later.Epoch > 0 && (later.Epoch > earlier.Epoch || later.Generation > earlier.Generation)
}

// pass is one call of Advance for one channel. It modifies its own copy of the Channel.
type pass struct {
	Channel
	name    string
	input   Input
	fleet   record.State   // with the plan's rollback
	channel record.Channel // of fleet

	servers []*Server
	byName  map[string]*Server
	racks   map[topology.Location][]*Server // only the servers that may have hooks
	// pinnedReleases are the replaced releases for which a server requests a grant.
	pinnedReleases map[record.Position]*record.Release
	// hasNewClearHalt is set in the one pass that applies a clear-halt.
	hasNewClearHalt bool
}

func newPass(controlled Channel, name string, input Input) *pass {
	servers := input.Servers[name]
	p := &pass{Channel: controlled, name: name, input: input, fleet: input.Fleet, byName: make(map[string]*Server, len(servers)), racks: map[topology.Location][]*Server{}}
	for index := range servers {
		server := &servers[index]
		if p.servers, p.byName[server.Name] = append(p.servers, server), server; server.mayHaveHooks() {
			p.racks[server.Location] = append(p.racks[server.Location], server)
		}
	}
	return p
}

func (p *pass) advanceChannel(isIncomplete bool) {
	p.followRecord()
	p.hasNewClearHalt = !isIncomplete && p.HaltClearedPosition != p.channel.HaltClearedPosition
	p.HaltClearedPosition = p.channel.HaltClearedPosition
	for _, rollout := range p.Rollouts {
		p.updateLacksHistory(rollout, isIncomplete)
		p.applyTransitions(rollout)
		p.resetDepartureCount(rollout)
		p.updateHalts(rollout)
	}
	if p.isRollbackDue() {
		p.FindRollout(p.channel.Active.Position).Result, p.RollbackPosition = ResultRolledBack, p.channel.GetPlanRollback().Position
		p.followRecord()
	}
	if p.channel.Active != nil {
		p.advanceSteps(p.FindRollout(p.channel.Active.Position))
	}
}

// followRecord starts a rollout for each release that the record permits, or whose hook a server has to repeat.
func (p *pass) followRecord() {
	p.fleet = p.fleet.ApplyPlanRollback(p.name, p.RollbackPosition)
	p.channel = p.fleet.GetChannel(p.name)
	for _, release := range slices.Backward(listReleases(p.channel)) {
		p.startRollout(release)
	}
	p.addPinnedRollouts()
	for _, server := range p.servers {
		if report := &server.Report; report.AwaitedPosition == report.RunningPosition && report.RunningPosition != (record.Position{}) {
			p.addRollout(report.RunningPosition, report.RunningName)
		}
	}
}

// inheritsFailures reports whether the failures of release at its earlier positions still count. A rollback is a new attempt.
func inheritsFailures(release *record.Release) bool {
	return release != nil && (!release.IsRollback || release.IsMoved())
}

// startRollout creates the rollout of release if there is none, with the failures and the canaries of the last one with its name.
func (p *pass) startRollout(release *record.Release) {
	if p.FindRollout(release.Position) != nil {
		return
	}
	rollout := p.addRollout(release.Position, release.Name)
	source := p.FindPredecessor(release)
	if source == nil {
		return
	}
	for name, entry := range source.Entries {
		switch {
		case entry.isFailure() && entry.Phase != PhaseFaulted:
			entry.Phase = PhaseFailed
		case entry.isFailure():
		case entry.HasLoaded():
			entry.Phase = PhaseFormer
		default:
			continue
		}
		rollout.Entries[name] = Entry{Phase: entry.Phase, Location: entry.Location, Cause: entry.Cause, RecordPosition: entry.RecordPosition, IsCanary: entry.IsCanary}
	}
	if rollout.LacksHistory = source.LacksHistory; source.Position == release.ContinuedPosition {
		rollout.Result, rollout.StepIndex, rollout.ToleratedCount = source.Result, source.StepIndex, source.ToleratedCount
	}
}

// FindPredecessor returns the rollout whose failures a new rollout of release inherits, or nil.
func (c Channel) FindPredecessor(release *record.Release) *Rollout {
	for _, other := range slices.Backward(c.Rollouts) {
		if inheritsFailures(release) && other.ReleaseName == release.Name && other.Position.Compare(release.Position) < 0 {
			return other
		}
	}
	return nil
}

// findPermittedRelease returns the release at position that any server may activate, or nil.
func (p *pass) findPermittedRelease(position record.Position) *record.Release {
	return cmp.Or(findRelease(p.channel, position), p.pinnedReleases[position])
}

// isRunning reports whether rollout is that of the active or the staged release, and has no result.
func (p *pass) isRunning(rollout *Rollout) bool {
	return rollout.Result == ResultNone && (hasPosition(p.channel.Active, rollout.Position) || hasPosition(p.channel.Staged, rollout.Position))
}

// isTrusted reports whether rollout is a rollback to a release whose last rollout was good. Nothing halts or slows it.
func (p *pass) isTrusted(rollout *Rollout) bool {
	if release := findRelease(p.channel, rollout.Position); release == nil || !release.IsRollback {
		return false
	}
	index := slices.IndexFunc(p.channel.PastRollouts, func(past record.PastRollout) bool {
		return past.Release.Name == rollout.ReleaseName && past.Release.Position.Compare(rollout.Position) < 0
	})
	return rollout.Position == p.RollbackPosition || index >= 0 && p.channel.PastRollouts[index].IsGood
}

// isRollbackDue reports whether the plan has failed, or a server shows that its rollback began before the loss of the state.
func (p *pass) isRollbackDue() bool {
	rollback := p.channel.GetPlanRollback()
	if rollback == nil {
		return false
	}
	rollout := p.FindRollout(p.channel.Active.Position)
	if rollout.Result != ResultNone {
		return rollout.Result == ResultRolledBack // inherited through a recovery
	}
	// Without its history, the plan may have succeeded long ago, which has ended the operator's consent.
	return rollout.IsHalted() && !rollout.LacksHistory || slices.ContainsFunc(p.servers, func(server *Server) bool {
		report := &server.Report
		return slices.Contains([]record.Position{report.RunningPosition, report.AwaitedPosition, report.FailedPosition}, rollback.Position)
	})
}

// retireRollouts drops the rollouts that the record no longer permits, unless they have entries.
func (p *pass) retireRollouts() {
	retiredCount := 0
	for index, rollout := range slices.Backward(slices.Clone(p.Rollouts)) {
		isSignedAsActive := hasPosition(p.channel.Active, rollout.Position.GetPlanRollbackPosition())
		switch {
		case isSignedAsActive, p.findPermittedRelease(rollout.Position) != nil:
		case len(rollout.Entries) > 0 && retiredCount < maxRetiredCount:
			retiredCount++
		default:
			p.Rollouts = slices.Delete(p.Rollouts, index, index+1)
		}
	}
}
