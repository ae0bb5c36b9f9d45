package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
)

// maxCauseLength limits Entry.Cause, in bytes. A server's own report has the whole text.
const maxCauseLength = 200

// phases is a set of Phase values.
type phases []Phase

func (p phases) has(phase Phase) bool { return slices.Contains(p, phase) }

// transition is one row of the table.
type transition struct {
	from   phases
	isDue  func(*observation) bool
	to     Phase
	effect func(*observation) // may be nil
}

// transitions is the state machine of an Entry. A pass applies the first row that matches. Only grant.go leads to PhaseGranted
// otherwise. A Cause ends only by clear-halt, or by a success that follows retry-hook.
var transitions = []transition{
	// Commands.
	{phases{PhaseFailed, PhaseFaulted, PhaseRetrying}, (*observation).isFailureCleared, PhaseExcused, (*observation).dropCause},
	{phases{PhaseGranted, PhaseLoaded}, (*observation).isSilenceCleared, PhaseExcused, (*observation).dropCause},
	{phases{PhaseGranted}, (*observation).isRetryCleared, PhaseGranted, (*observation).dropCause},

	// Results of an activation.
	{phases{PhaseNone, PhaseGranted, PhaseLoaded, PhaseFormer, PhaseRetrying, PhaseExcused}, (*observation).hasNewFailure, PhaseFailed, (*observation).recordFailedHook},
	{phases{PhaseNone, PhaseGranted}, (*observation).hasClearedFailure, PhaseExcused, (*observation).dropCause},
	{phases{PhaseGranted}, (*observation).hasCrashed, PhaseFailed, (*observation).recordCrash},
	{phases{PhaseGranted, PhaseRetrying}, (*observation).hasSucceeded, PhaseLoaded, (*observation).dropCause},

	// Servers that are no longer observed.
	{phases{PhaseLoaded, PhaseFormer}, (*observation).isObsolete, PhaseNone, nil},
	{phases{PhaseLoaded}, (*observation).hasLeftStep, PhaseFormer, nil},

	// Failures after a successful activation, and the timeout.
	{phases{PhaseLoaded}, (*observation).hasCrashed, PhaseFaulted, (*observation).recordCrash},
	{phases{PhaseNone, PhaseGranted, PhaseLoaded, PhaseFormer}, (*observation).isUnhealthy, PhaseFaulted, (*observation).recordFailedHealthCheck},
	{phases{PhaseRetrying}, (*observation).isUnhealthyAfterRetry, PhaseFaulted, (*observation).recordFailedHealthCheck},
	{phases{PhaseGranted}, (*observation).hasFinishedHooks, PhaseLoaded, (*observation).dropCause},
	{phases{PhaseGranted, PhaseRetrying}, (*observation).hasTimedOut, PhaseFailed, (*observation).recordTimeout},
	{phases{PhaseLoaded}, (*observation).hasTimedOut, PhaseFaulted, (*observation).recordTimeout},

	// Grants that end without a result, and retries.
	{phases{PhaseGranted}, (*observation).isGrantUnusable, PhaseNone, (*observation).keepRetry},
	{phases{PhaseFailed, PhaseFaulted}, (*observation).canRetry, PhaseRetrying, nil},
	{phases{PhaseRetrying}, (*observation).cannotRetry, PhaseFailed, nil},

	// Servers that act without an entry: after a cordon, a clear-halt or a loss of the state, or as canaries without hooks.
	{phases{PhaseNone, PhaseFormer, PhaseExcused}, (*observation).isActivating, PhaseGranted, nil},
	{phases{PhaseNone, PhaseFormer, PhaseExcused}, (*observation).isObservable, PhaseLoaded, nil},
}

// scope is what the record says about one rollout.
type scope struct {
	*pass
	rollout *Rollout
	release *record.Release // nil unless the record permits it
	plan    *record.Plan    // nil without one
	// isLive is the result of pass.isRunning. isOpen is set if the release has yet to be proven too.
	isLive, isOpen bool
}

func (p *pass) newScope(rollout *Rollout) *scope {
	isLive := p.isRunning(rollout)
	return &scope{
		pass: p, rollout: rollout, release: p.findPermittedRelease(rollout.Position), plan: findPlan(p.channel, rollout.Position),
		isLive: isLive, isOpen: isLive && !p.isTrusted(rollout),
	}
}

// observation is one server with its entry.
type observation struct {
	*scope
	server *Server
	entry  Entry
}

// applyTransitions updates the entries of rollout.
func (p *pass) applyTransitions(rollout *Rollout) {
	s := p.newScope(rollout)
	for name, entry := range rollout.Entries {
		server := p.byName[name]
		if server == nil {
			server = p.describeUnlistedServer(name, entry)
		}
		s.applyTransition(server, entry)
	}
	if s.release == nil {
		return
	}
	for _, server := range p.servers {
		if _, hasEntry := rollout.Entries[server.Name]; !hasEntry && s.isTracked(server) {
			s.applyTransition(server, s.newEntry(server))
		}
	}
}

// describeUnlistedServer returns the server of an entry that Input.Servers lacks.
func (p *pass) describeUnlistedServer(nodeName string, entry Entry) *Server {
	server := &Server{Presence: PresenceSilent}
	if server.Name, server.Location = nodeName, entry.Location; p.input.IsRemoved != nil && p.input.IsRemoved(nodeName) {
		server.Presence = PresenceRemoved
	}
	return server
}

// isTracked reports whether server may get an entry without a grant.
func (s *scope) isTracked(server *Server) bool {
	return server.Report.HasHooks() || s.plan != nil || s.release == s.channel.Staged
}

// newEntry returns an entry of server in PhaseNone.
func (s *scope) newEntry(server *Server) Entry {
	return Entry{
		RecordPosition: s.fleet.Position, IsLate: s.rollout.IsBaking, IsCanary: s.release != nil && s.release == s.channel.Staged,
		IsExempt: s.rollout.Result == ResultSucceeded && server.Report.RunningName == "",
	}
}

func (s *scope) applyTransition(server *Server, entry Entry) {
	o := observation{scope: s, server: server, entry: entry}
	for _, row := range transitions {
		if row.from.has(entry.Phase) && row.isDue(&o) {
			if o.entry.Phase = row.to; row.effect != nil {
				row.effect(&o)
			}
			break
		}
	}
	o.storeEntry()
}

// storeEntry updates the fields that do not depend on the row.
func (o *observation) storeEntry() {
	entry, server := &o.entry, o.server
	if entry.Location = server.Location; o.plan != nil && server.HasReport {
		entry.StepIndex = o.plan.FindStepIndex(server.Member)
	}
	if entry.Phase != PhaseGranted {
		entry.FallbackPosition = record.Position{}
	}
	isObserved := entry.Phase == PhaseGranted || entry.Phase == PhaseLoaded
	switch {
	case !isObserved, server.Presence == PresenceShutDown:
		entry.BootID = 0
	case server.isReporting():
		entry.BootID = server.Report.BootID
	}
	switch {
	case o.hasSucceeded(), !isObserved && (entry.Phase != PhaseRetrying || server.isReporting()):
		entry.StalledSince = 0
	case o.hasProgressTimeout() && server.Presence != PresenceReconnecting:
		entry.StalledSince = cmp.Or(entry.StalledSince, o.input.Now)
	}
	o.rollout.setEntry(server.Name, *entry)
}

func (o *observation) isCordoned() bool { return o.fleet.IsCordoned(o.server.Name) }

// isClearable reports whether clear-halt concerns the release: it is active or staged, or the active rollback has replaced it.
func (p *pass) isClearable(releaseName string) bool {
	releases := []*record.Release{p.channel.Active, p.channel.Staged}
	if active, past := p.channel.Active, p.channel.PastRollouts; active != nil && active.IsRollback && len(past) > 0 {
		releases = append(releases, &past[0].Release)
	}
	return slices.ContainsFunc(releases, func(release *record.Release) bool { return release != nil && release.Name == releaseName })
}

func (o *observation) isFailureCleared() bool {
	return o.hasNewClearHalt && o.isClearable(o.rollout.ReleaseName) && o.entry.RecordPosition.Compare(o.HaltClearedPosition) < 0
}

func (o *observation) isSilenceCleared() bool {
	return o.hasNewClearHalt && !o.server.isReporting() && (o.entry.Phase == PhaseGranted || o.isLive)
}

func (o *observation) isRetryCleared() bool { return o.entry.Cause != "" && o.isFailureCleared() }

// concernsRelease reports whether the release called name at position is that of the rollout, now or as an earlier canary.
func (o *observation) concernsRelease(name string, position record.Position) bool {
	isEarlier := name == o.rollout.ReleaseName && position.Compare(o.rollout.Position) < 0
	return position == o.rollout.Position || isEarlier && o.isOpen && inheritsFailures(o.release)
}

// hasFailedHook reports whether the server reports a failed activation that no retry-hook follows.
func (o *observation) hasFailedHook() bool {
	report := &o.server.Report
	return o.concernsRelease(report.FailedName, report.FailedPosition) && report.FailureRecordPosition.Compare(o.channel.FindHookRetry(o.server.Member)) >= 0
}

func (o *observation) hasNewFailure() bool {
	return o.hasFailedHook() && o.server.Report.FailureRecordPosition.Compare(o.HaltClearedPosition) >= 0
}

func (o *observation) hasClearedFailure() bool {
	return o.server.Report.FailedPosition == o.rollout.Position && o.hasFailedHook()
}

// hasCrashed reports whether the host has booted since the last pass that reached it, and the log has no shutdown.
func (o *observation) hasCrashed() bool {
	bootID, isObserved := o.server.Report.BootID, o.isOpen || o.entry.Phase == PhaseGranted && !o.isTrusted(o.rollout)
	hasBooted := o.entry.BootID != 0 && bootID != 0 && bootID != o.entry.BootID
	return isObserved && hasBooted && o.server.isReporting()
}

func (o *observation) requestsGrant() bool {
	return o.server.Report.AwaitedPosition == o.rollout.Position
}

func (o *observation) hasSucceeded() bool {
	return o.server.isHealthyOn(o.rollout.Position) && !o.requestsGrant()
}

// hasFinishedHooks is hasSucceeded for a server whose health check has failed since, if that is no failure of the rollout.
func (o *observation) hasFinishedHooks() bool {
	report := &o.server.Report
	isLoaded := report.RunningPosition == o.rollout.Position && report.IsLoaded && !o.requestsGrant()
	return isLoaded && report.Health == HealthUnhealthy && !o.isOpen
}

// isObsolete reports whether the entry neither counts in a step nor keeps a new or restored disk from going back.
func (o *observation) isObsolete() bool {
	hasLoadedLater := o.server.Report.IsLoaded && o.server.Report.RunningPosition.Compare(o.rollout.Position) > 0
	isGone := o.byName[o.server.Name] == nil && o.input.ListeningTime >= RemovalDelay
	return !o.isLive && hasLoadedLater || isGone && o.FindRollout(o.getActivePosition()).hasSucceededSince(o.rollout)
}

func (p *pass) getActivePosition() record.Position {
	return cmp.Or(p.channel.Active, &record.Release{}).Position
}

// hasSucceededSince reports whether r, which may be nil, has succeeded, and is earlier or follows it.
func (r *Rollout) hasSucceededSince(earlier *Rollout) bool {
	return r != nil && r.Result == ResultSucceeded && r.Position.Compare(earlier.Position) >= 0
}

func (o *observation) hasLeftStep() bool {
	return o.server.Presence == PresenceRemoved || o.isCordoned() || o.server.hasPassed(o.rollout.Position)
}

func (o *observation) isUnhealthy() bool {
	report := &o.server.Report
	isLoaded := report.IsLoaded && !report.hasWrongVariant() && o.concernsRelease(report.RunningName, report.RunningPosition)
	isExplained := report.IsCordoned || o.isCordoned() || o.requestsGrant()
	return o.isOpen && o.server.isReporting() && report.Health == HealthUnhealthy && isLoaded && !isExplained
}

// isUnhealthyAfterRetry reports whether the server has applied the retry-hook, had nothing to repeat then, and is unhealthy now.
func (o *observation) isUnhealthyAfterRetry() bool {
	return o.isUnhealthy() && o.server.RecordPosition.Compare(o.channel.FindHookRetry(o.server.Member)) >= 0 && o.server.Report.AwaitedPosition == record.Position{}
}

func (o *observation) hasProgressTimeout() bool {
	return o.isOpen && o.plan != nil && o.plan.ProgressTimeout > 0
}

func (o *observation) hasTimedOut() bool {
	if !o.hasProgressTimeout() || o.entry.StalledSince == 0 || o.hasSucceeded() {
		return false
	}
	return !o.isCordoned() && min(time.Duration(o.input.Now-o.entry.StalledSince)*time.Millisecond, o.input.ListeningTime) >= o.plan.ProgressTimeout
}

// isGrantUnusable reports whether the server will not report a result.
func (o *observation) isGrantUnusable() bool {
	report := &o.server.Report
	switch {
	case o.server.Presence == PresenceRemoved:
		return true
	case !o.server.isReporting():
		hasExpired := o.byName[o.server.Name] == nil && !o.isLive && o.input.ListeningTime >= SilenceTimeout
		return hasExpired || o.server.isAbsent() && o.isCordoned()
	case o.requestsGrant():
		return false
	case report.AwaitedPosition != record.Position{}, o.server.hasPassed(o.rollout.Position):
		return true
	default: // A restarted agent reads the release again before it repeats its request.
		return report.RunningPosition != o.rollout.Position && !o.permitsRelease(o.server, o.release)
	}
}

func (o *observation) canRetry() bool {
	return o.channel.FindHookRetry(o.server.Member).Compare(o.entry.RecordPosition) > 0 && !o.cannotRetry()
}

// cannotRetry is false for a silent server, whose retry waits for its return.
func (o *observation) cannotRetry() bool {
	return o.server.Presence == PresenceRemoved || o.server.Report.RunningPosition.Compare(o.rollout.Position) > 0
}

func (o *observation) isActivating() bool {
	return o.server.isReporting() && o.server.Report.IsActivating && o.requestsGrant()
}

func (o *observation) isObservable() bool { return o.isLive && o.hasSucceeded() && !o.hasLeftStep() }

func (o *observation) dropCause() { o.entry.Cause = "" }

// keepRetry lets a retry wait for another grant.
func (o *observation) keepRetry() {
	if o.entry.Cause != "" {
		o.entry.Phase = PhaseRetrying
	}
}

func (o *observation) recordFailedHook() {
	cause := o.server.Report.FailureCause
	if len(cause) > maxCauseLength {
		cause = cause[:maxCauseLength/3] + " ... " + cause[len(cause)-maxCauseLength*3/5:]
	}
	o.entry.Cause, o.entry.RecordPosition = cmp.Or(strings.ToValidUTF8(cause, ""), "the activation has failed"), o.server.Report.FailureRecordPosition
}

func (o *observation) recordCrash() {
	o.entry.Cause, o.entry.RecordPosition = "the host has crashed: it has booted without a logged shutdown", o.fleet.Position
}

func (o *observation) recordFailedHealthCheck() {
	o.entry.Cause, o.entry.RecordPosition = "the health check fails", o.fleet.Position
}

func (o *observation) recordTimeout() {
	o.entry.Cause = fmt.Sprintf("the server was not healthy and reporting within --progress-timeout %s", o.plan.ProgressTimeout)
	o.entry.RecordPosition = o.fleet.Position
}
