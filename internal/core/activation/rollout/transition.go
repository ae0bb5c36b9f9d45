package rollout

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
)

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
	{phases{PhaseGranted}, (*observation).isRemoved, PhaseNone, (*observation).recordDeparture},
	{phases{PhaseGranted}, (*observation).isGrantUnusable, PhaseNone, (*observation).keepRetry},
	{phases{PhaseFailed, PhaseFaulted}, (*observation).canRetry, PhaseRetrying, nil},
	{phases{PhaseRetrying}, (*observation).cannotRetry, PhaseFailed, nil},

	// Servers that act without an entry: after a cordon, a clear-halt or a loss of the state, or as canaries without hooks.
	{phases{PhaseNone, PhaseFormer, PhaseExcused}, (*observation).isActivating, PhaseGranted, nil},
	{phases{PhaseNone, PhaseFormer, PhaseExcused}, (*observation).isObservable, PhaseLoaded, nil},
	{phases{PhaseNone}, (*observation).isHooklessCanary, PhaseFormer, nil},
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
	report, name := &server.Report, s.rollout.ReleaseName
	hasAttempted := report.RunningName == name || report.FailedName == name || report.IsActivating
	isControlled := report.HasHooks() || s.plan != nil || s.release == s.channel.Staged
	return hasAttempted && isControlled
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
