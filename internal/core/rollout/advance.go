package rollout

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	// SilenceTimeout exceeds the time that a live server takes to reconnect to a tracker.
	SilenceTimeout = 5 * time.Second
	// LossTimeout is the silence after which a granted or observed server has failed.
	LossTimeout = time.Minute
	// ObservationPeriod is how long a server must be healthy before its crash or silence no longer
	// counts against the release. With a plan, the observation lasts until the rollout has succeeded.
	ObservationPeriod = time.Minute
	// maxRetiredCount limits the rollouts of a channel that are kept only for their entries.
	maxRetiredCount = 64
)

// Input is what the leader knows at one moment.
type Input struct {
	// Fleet is the state of the newest committed record.
	Fleet record.State
	// PredatesController is set if agents that predate the controller can read that record.
	PredatesController bool
	// Servers has the known subscribers of each channel, in a stable order. It keeps a server that has
	// expired or left by itself for LossTimeout after its last report, so that no expiry shortens a silence.
	Servers map[string][]Server
	// FindRemovalCause returns why Servers lacks a name. It is membership.RemovalUnknown without a tombstone, and if the function is nil.
	FindRemovalCause func(nodeName string) membership.RemovalCause
	// FollowsCleanExit returns Server.FollowsCleanExit for a member that does not subscribe to the channel, and false for a removed name. It may be nil.
	FollowsCleanExit func(nodeName string) bool
	// ListeningTime is how long the leader has been able to receive reports. It bounds each Server.SilentTime.
	ListeningTime time.Duration
	// IsNewCluster is set if the state was inherited from an earlier cluster, whose last grants it may lack.
	IsNewCluster bool
}

// Advance returns the state that follows from input. It keeps State.Version.
func Advance(state State, input Input) State {
	next := State{Version: state.Version, RecordPosition: input.Fleet.Position, Channels: map[string]Channel{}}
	for name := range input.Fleet.Channels {
		pass := newPass(state.Channels[name].clone(), name, input)
		if pass.advanceChannel(state.Channels[name]); len(pass.Rollouts) > 0 {
			next.Channels[name] = pass.Channel
		}
	}
	return next
}

// pass is one call of Advance for one channel. It modifies its own copy of the Channel.
type pass struct {
	Channel

	name    string
	fleet   record.State
	channel record.Channel // of fleet
	input   Input
	// pinnedRollouts are those of replaced releases in which a server requests a grant.
	pinnedRollouts map[*Rollout]bool
	// lacksServers is set if a granted or observed server is not listed, and may yet be.
	lacksServers bool
	servers      []*Server
	byName       map[string]*Server
	leftServers  []*Server                       // those of Input.Servers that servers omits after their clean exit
	racks        map[topology.Location][]*Server // without the servers that are known to have no hooks
}

func newPass(controlled Channel, name string, input Input) *pass {
	servers := input.Servers[name]
	p := &pass{
		Channel: controlled, name: name, fleet: input.Fleet, input: input,
		byName: make(map[string]*Server, len(servers)), racks: map[topology.Location][]*Server{},
	}
	for index := range servers {
		server := &servers[index]
		if server.HasLeft && !controlled.hasGrantedEntry(server.Name) {
			p.leftServers = append(p.leftServers, server)
			continue
		}
		if p.servers, p.byName[server.Name] = append(p.servers, server), server; server.Report.HasHooks() || !server.HasReport {
			p.racks[server.Location] = append(p.racks[server.Location], server)
		}
	}
	return p
}

func (p *pass) advanceChannel(previous Channel) {
	active := p.fleet.GetChannel(p.name).Active
	lacksHistory := p.input.IsNewCluster && active != nil && p.FindRollout(active.Position) == nil && p.FindRollout(active.ContinuedPosition) == nil
	if p.followRecord(); lacksHistory {
		p.addRollout(active.Position, active.Name).LacksHistory = true
		p.UnobservedPosition = p.Rollouts[len(p.Rollouts)-1].Position
	}
	p.markUnobservedPromotion()
	p.updateToleratedCount()
	p.continueSuccess()
	p.restorePlan()
	p.addHooklessCanaries()
	p.applyClearHalt()
	p.continueAcceptedFailures()
	backups := p.restoreFailures()
	p.continuePlanLimits()
	for _, rollout := range p.Rollouts {
		p.applyReports(rollout)
		p.dropLostDisks(rollout)
	}
	p.updateHalts()
	if p.isRollbackDue() {
		p.FindRollout(p.channel.Active.Position).Result, p.RollbackPosition = ResultRolledBack, p.channel.GetPlanRollback().Position
		p.followRecord()
	}
	if !p.lacksServers {
		if p.channel.Active != nil {
			p.advanceSteps(p.FindRollout(p.channel.Active.Position))
		}
		p.grantActivations()
	}
	p.updateLoadedPositions(previous)
	p.retireRollouts()
	p.updateFailureBackup(backups)
}

// followRecord starts a rollout for each release that the record permits, that a server runs and needs a grant for, or whose failure still counts.
func (p *pass) followRecord() {
	p.fleet = p.fleet.ApplyPlanRollback(p.name, p.RollbackPosition)
	p.channel = p.fleet.GetChannel(p.name)
	for _, release := range listReleases(p.channel) {
		isContinued := release.ContinuedPosition != record.Position{}
		if p.addRollout(release.Position, release.Name).InheritsFailures = !release.IsRollback || isContinued; isContinued {
			p.addRollout(release.ContinuedPosition, release.Name)
		}
	}
	for _, server := range p.servers {
		if report := server.Report; server.IsReachable && report.RunningPosition != (record.Position{}) &&
			(report.AwaitedPosition == report.RunningPosition || report.Health == HealthUnhealthy && p.findHeir(report.RunningName, report.RunningPosition) != nil) {
			p.addRollout(report.RunningPosition, report.RunningName)
		}
		if report := server.Report; report.FailedName != "" && p.findHeir(report.FailedName, report.FailedPosition) != nil {
			p.addRollout(report.FailedPosition, report.FailedName)
		}
	}
	p.addPinnedRollouts()
	p.renameRollouts()
}

// findHeir returns the unproven release that inherits the failures of the one called releaseName at position, or nil.
func (p *pass) findHeir(releaseName string, position record.Position) *record.Release {
	for _, release := range []*record.Release{p.channel.Staged, p.channel.Active} {
		if release != nil && release.Name == releaseName && release.Position.Compare(position) > 0 {
			if rollout := p.FindRollout(release.Position); rollout.InheritsFailures && p.isOpen(rollout) {
				return release
			}
		}
	}
	return nil
}

// addRollout returns the rollout at position, which it creates if necessary.
func (c *Channel) addRollout(position record.Position, releaseName string) *Rollout {
	index, isFound := c.findIndex(position)
	if !isFound {
		c.Rollouts = slices.Insert(c.Rollouts, index, &Rollout{Position: position, ReleaseName: releaseName, HaltClearedPosition: c.HaltClearedPosition, Entries: map[string]Entry{}})
	}
	return c.Rollouts[index]
}

// isOpen reports whether rollout has yet to prove its release.
func (p *pass) isOpen(rollout *Rollout) bool {
	hasPosition := func(release *record.Release) bool {
		return release != nil && (release.Position == rollout.Position || release.ContinuedPosition == rollout.Position) &&
			p.FindRollout(release.Position).Result == ResultNone
	}
	return (hasPosition(p.channel.Active) || hasPosition(p.channel.Staged)) && !p.isTrusted(rollout)
}

// isUnproven reports whether a failure in rollout counts against an open rollout: itself, or its heir.
func (p *pass) isUnproven(rollout *Rollout) bool {
	return p.isOpen(rollout) || p.findHeir(rollout.ReleaseName, rollout.Position) != nil
}

// isTrusted reports whether rollout is a rollback to a release whose last rollout was good. Nothing halts or slows it.
func (p *pass) isTrusted(rollout *Rollout) bool {
	release := findRelease(p.channel, rollout.Position)
	index := slices.IndexFunc(p.channel.PastRollouts, func(past record.PastRollout) bool {
		return past.Release.Name == rollout.ReleaseName && past.Release.Position.Compare(rollout.Position) < 0
	})
	return rollout.Position == p.RollbackPosition || release != nil && release.IsRollback && index >= 0 && p.channel.PastRollouts[index].IsGood
}

// isRollbackDue reports whether the plan has failed, or a server shows that an earlier cluster has started its rollback.
func (p *pass) isRollbackDue() bool {
	rollback := p.channel.GetPlanRollback()
	if rollback == nil {
		return false
	}
	rollout := p.FindRollout(p.channel.Active.Position)
	continuedPosition := p.channel.Active.ContinuedPosition
	// Otherwise only another history, or members that a recovery has omitted, can have started the rollback from this position.
	mayLackRollback := rollout.Result != ResultSucceeded || rollout.LacksHistory || rollout.PredatesCluster && !p.predatesRecovery(rollout)
	if !mayLackRollback && (!rollout.PredatesCluster || continuedPosition == record.Position{}) {
		return false
	}
	hasFailed := rollout.Result == ResultNone && rollout.IsHalted()
	if continued := p.FindRollout(continuedPosition); hasFailed || continued != nil && continued.Result == ResultRolledBack {
		return true
	}
	isRollback := func(position record.Position) bool {
		return position == rollback.Position && mayLackRollback || position == continuedPosition.GetPlanRollbackPosition()
	}
	return slices.ContainsFunc(p.servers, func(server *Server) bool {
		if rollout.Result == ResultSucceeded && isRecoveredAfter(server.RecordPosition, p.fleet.Position) {
			return false // Its side has recovered without these trackers.
		}
		return isRollback(server.Report.RunningPosition) || isRollback(server.Report.AwaitedPosition) || isRollback(server.Report.FailedPosition)
	})
}

// retireRollouts drops the entries that are of no more use, and the earlier rollouts that have no other.
func (p *pass) retireRollouts() {
	var kept []*Rollout
	retiredCount := 0
	for _, rollout := range slices.Backward(p.Rollouts) {
		if !p.isOpen(rollout) {
			maps.DeleteFunc(rollout.Entries, func(name string, entry Entry) bool {
				return entry.Phase == PhaseAbsent || entry.Phase == PhaseConfirmed && entry.Cause == "" && p.hasLoadedAfter(name, rollout.Position)
			})
		}
		if p.isOpen(rollout) || findRelease(p.channel, rollout.Position) != nil || p.isSignedAsActive(rollout) || p.pinnedRollouts[rollout] {
			kept = append(kept, rollout)
			continue
		}
		maps.DeleteFunc(rollout.Entries, func(_ string, entry Entry) bool { return entry.Phase == PhaseExcused })
		if (len(rollout.Entries) > 0 || p.hasLoadedPosition(rollout.Position)) && retiredCount < maxRetiredCount {
			kept, retiredCount = append(kept, rollout), retiredCount+1
		}
	}
	slices.Reverse(kept)
	p.Rollouts = kept
}

// isSignedAsActive reports whether the active release is the plan's rollback from rollout.
func (p *pass) isSignedAsActive(rollout *Rollout) bool {
	return p.channel.Active != nil && p.channel.Active.Position == rollout.Position.GetPlanRollbackPosition()
}
