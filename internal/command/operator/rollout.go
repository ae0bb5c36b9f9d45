package operator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// Rollout is the effect of a command on the servers.
type Rollout struct {
	Channel string
	Release record.Release
	// IsStaged is set if the servers need only hold the release, not activate it.
	IsStaged bool
	// IsCanary is set if selected servers activate the release, which stays staged for the others.
	IsCanary bool
	// IsPaused is set if a pause of the fleet holds the release back.
	IsPaused bool

	selectors []record.Selector // the servers concerned; all if empty
	position  record.Position   // of the record that the command wrote or found
	plan      *record.Plan      // of Release, or nil
	// hasRun names the servers that a wait has seen run Release. They stay done if they become canaries of a later one.
	hasRun map[string]bool
	// awaitsCanaries is set if Release is active, and a canary is done only once it runs the staged release.
	awaitsCanaries bool
	// excusesUnmatched is set if a server whose labels select no variant of Release counts as unavailable.
	excusesUnmatched bool
	// failedName is set if Release is the rollback of the plan of that release. failedSelection is that release's SelectedPosition.
	failedName      string
	failedSelection record.Position
}

// newRollout requires that the release called name is active or staged in channel.
func newRollout(state record.State, channel, name string, selectors []record.Selector) *Rollout {
	rollout := &Rollout{Channel: channel, selectors: selectors, position: state.Position, hasRun: map[string]bool{}}
	if releases := state.GetChannel(channel); releases.Active != nil && releases.Active.Name == name {
		rollout.Release, rollout.plan = *releases.Active, releases.GetPlan()
	} else {
		rollout.Release, rollout.IsStaged, rollout.IsCanary = *releases.Staged, len(selectors) == 0, len(selectors) > 0
	}
	rollout.IsPaused = state.Limits.IsReleasePaused(&rollout.Release)
	return rollout
}

// UnavailableLimit is the number or the share of the servers that may be
// unreachable when a wait succeeds. The zero value allows none.
type UnavailableLimit struct {
	count   int
	percent float64
}

// UnmarshalText parses "N" or "N%".
func (l *UnavailableLimit) UnmarshalText(text []byte) (err error) {
	*l = UnavailableLimit{}
	if number, isPercent := strings.CutSuffix(strings.TrimSpace(string(text)), "%"); isPercent {
		l.percent, err = strconv.ParseFloat(strings.TrimSpace(number), 64)
	} else {
		l.count, err = strconv.Atoi(number)
	}
	if isInRange := l.count >= 0 && l.percent >= 0 && l.percent <= 100; err != nil || !isInRange {
		return fmt.Errorf("%q: expected a number of servers such as 2, or a share from 0%% to 100%%", text)
	}
	return nil
}

// computeCount rounds a share of serverCount down.
func (l UnavailableLimit) computeCount(serverCount int) int {
	const roundingTolerance = 1e-9
	return l.count + int(l.percent*float64(serverCount)/100+roundingTolerance)
}

// In a wait, these two phases stand for every server that is done, or that may yet become so.
const (
	phaseDone    = fleetstatus.PhaseActive
	phasePending = fleetstatus.PhaseDownloading
)

// rolloutProgress is the state of the servers concerned at one moment.
type rolloutProgress struct {
	snapshot *fleetstatus.Snapshot
	channel  string
	release  *record.Release // in channel
	status   *fleetstatus.Rollout
	servers  map[fleetstatus.Phase][]*fleetstatus.NodeStatus // by the result of confirmPhase
	nodes    map[*fleetstatus.NodeStatus]*fleetstatus.Node   // of status
	// serverCount counts those of servers that are not cordoned.
	serverCount int
	// excusableCount counts the unfinished servers that an UnavailableLimit covers, or will once they are absent.
	excusableCount int
	// hasUnmatchedServer is set if Rollout.excusesUnmatched has applied to a server, for which the controller keeps waiting.
	hasUnmatchedServer bool
	failedName         string // as in Rollout
	// omitted are the unreachable ephemeral servers, unless they are in servers; see measureProgress.
	omitted []*fleetstatus.NodeStatus
}

// measureProgress returns nil if snapshot precedes the rollout's record, and
// ErrSuperseded if a later record has dropped the release.
func (r *Rollout) measureProgress(snapshot *fleetstatus.Snapshot) (*rolloutProgress, error) {
	if snapshot.State.Position.Compare(r.position) < 0 {
		return nil, nil //nolint:nilnil // The tracker has yet to receive the record.
	}
	channel := snapshot.State.GetChannel(r.Channel)
	release := r.findRelease(channel)
	if failed := fleetstatus.FindRolledBackRelease(channel, channel.Active); release == nil && isSameRelease(failed, &r.Release) && !r.IsStaged {
		return nil, &planRollbackError{rollout: r, snapshot: snapshot}
	}
	if release == nil && isNamed(channel.Active, r.failedName) && channel.Active.SelectedPosition == r.failedSelection {
		return nil, errors.New("the trackers that answer no longer know that rollback, as after a recovery; check status, and run rollback if it is still needed")
	}
	if release == nil {
		successor := snapshot.DescribeChannel(r.Channel).Target
		change := cmp.Or(successor.LastChange, &fleetstatus.Change{Action: snapshot.State.Action, Operator: snapshot.State.Operator})
		return nil, fmt.Errorf("release %q was %w by release %q (%s by %q)%s", r.Release.Name, ErrSuperseded, successor.ReleaseName, change.Action, change.Operator,
			snapshot.DescribePins(r.Channel, &r.Release))
	}
	progress := &rolloutProgress{
		snapshot: snapshot, channel: r.Channel, release: release, status: snapshot.DescribeRollout(r.Channel, release), failedName: r.failedName,
		servers: map[fleetstatus.Phase][]*fleetstatus.NodeStatus{}, nodes: map[*fleetstatus.NodeStatus]*fleetstatus.Node{},
	}
	var onSelectedReleases []*fleetstatus.Node // in the order of status.Servers
	if r.awaitsCanaries {
		onSelectedReleases = snapshot.DescribeSelectedReleases(r.Channel)
	}
	for index, server := range progress.status.Servers {
		if progress.nodes[server.Source] = server; !isSelected(server.Source, r.selectors) {
			continue
		}
		if r.awaitsCanaries {
			server = onSelectedReleases[index]
			applyLastHook(server, r.Channel, channel)
		}
		phase := r.confirmPhase(server, snapshot.IsAbsent(server.Source))
		if server.Source.IsEphemeral && phase == fleetstatus.PhaseUnavailable && !server.Source.IsReachable {
			progress.omitted = append(progress.omitted, server.Source)
			continue
		}
		if r.failedName != "" && phase == phasePending && progress.isCanaryOnRelease(server.Source) {
			phase = phaseDone
		}
		if r.excusesUnmatched && phase == phasePending && server.Source.ResolveVariant(release).IsUnresolved() {
			phase, progress.hasUnmatchedServer = fleetstatus.PhaseUnavailable, true
		}
		if progress.servers[phase] = append(progress.servers[phase], server.Source); phase != fleetstatus.PhaseCordoned {
			progress.serverCount++
		}
		if phase == fleetstatus.PhaseUnavailable || phase == phasePending && !server.Source.IsReachable && !server.HasFailed && !server.IsUnreachableUnderObservation {
			progress.excusableCount++
		}
	}
	// Like the controller, a wait does not take the silence of most servers for a scale-in.
	// In a rollback it takes no silence for one, since that server may run the withdrawn release.
	if count := len(progress.omitted); count > 0 && (r.plan != nil || release.IsRollback || count > progress.serverCount) {
		progress.servers[fleetstatus.PhaseUnavailable] = append(progress.servers[fleetstatus.PhaseUnavailable], progress.omitted...)
		progress.serverCount, progress.excusableCount, progress.omitted = progress.serverCount+count, progress.excusableCount+count, nil
	}
	return progress, nil
}

// isCanaryOnRelease reports whether server still serves release, and is to activate the staged one instead of its new position.
func (p *rolloutProgress) isCanaryOnRelease(server *fleetstatus.NodeStatus) bool {
	report := cmp.Or(server.Report.FindChannel(p.channel), &fleetstatus.ChannelReport{}).ToControllerReport()
	return server.IsConfirmed && controller.IsCanaryOnRelease(p.snapshot.State.GetChannel(p.channel), server.Member, report, p.release)
}

// applyLastHook gives a former canary, whose release is no longer staged, the phase of its last hook.
func applyLastHook(server *fleetstatus.Node, channelName string, channel record.Channel) {
	if server.IsSwitched || server.Phase != fleetstatus.PhaseSkipped && server.Phase != fleetstatus.PhaseActive {
		return
	}
	hasFailed, failedUnder := server.HookState == fleetstatus.HookFailed, server.Source.Report.FindChannel(channelName).FailureRecordPosition
	switch {
	case server.HookState.IsUnfinished(), hasFailed && channel.FindHookRetry(server.Source.Member).Compare(failedUnder) > 0:
		server.Phase = fleetstatus.PhaseActivating
	case hasFailed && failedUnder.Compare(channel.HaltClearedPosition) < 0:
		server.Phase = fleetstatus.PhaseCleared
	case hasFailed:
		server.Phase = fleetstatus.PhaseFailed
	case server.IsUnhealthy():
		server.Phase = fleetstatus.PhaseUnhealthy
	default:
		server.Phase, server.IsSwitched = fleetstatus.PhaseActive, true
	}
}

// isSelected reports whether server matches one of selectors, or there is none.
func isSelected(server *fleetstatus.NodeStatus, selectors []record.Selector) bool {
	return len(selectors) == 0 || slices.ContainsFunc(selectors, func(selector record.Selector) bool { return selector.Matches(server.Member) })
}

// findRelease returns the rollout's release in channel, or nil if the rollout can no longer complete.
func (r *Rollout) findRelease(channel record.Channel) *record.Release {
	switch {
	case isSameRelease(channel.Active, &r.Release):
		return channel.Active
	case isSameRelease(channel.Staged, &r.Release) && (r.IsStaged || channel.Staged.Position == r.Release.Position):
		return channel.Staged
	default:
		return nil
	}
}

// confirmPhase takes success only from a confirmed report, which the server made after the wait began,
// and a fault only from one that also has the command's record, which may have ended that fault.
func (r *Rollout) confirmPhase(server *fleetstatus.Node, isAbsent bool) fleetstatus.Phase {
	isConfirmed := server.Source.IsConfirmed
	isFault := slices.Contains([]fleetstatus.Phase{fleetstatus.PhaseFailed, fleetstatus.PhaseHalted, fleetstatus.PhaseSilent, fleetstatus.PhaseUnhealthy}, server.Phase)
	isFaultCurrent := !r.IsStaged && (isAbsent || isConfirmed && server.RecordPosition.Compare(r.position) >= 0)
	isSkipped := server.Phase == fleetstatus.PhaseSkipped || server.Phase == fleetstatus.PhaseActive && !server.IsSwitched
	switch {
	case server.IsCordoned:
		return fleetstatus.PhaseCordoned
	case isConfirmed && server.Phase == fleetstatus.PhaseActive && !isSkipped:
		r.hasRun[server.Name] = true
		return phaseDone
	case isConfirmed && r.IsStaged && server.IsHeld, isSkipped && !server.IsSwitched && r.hasRun[server.Name]:
		return phaseDone
	case isSkipped && isFaultCurrent && !isAbsent:
		return fleetstatus.PhaseSkipped
	case isFault && isFaultCurrent:
		return server.Phase
	case isAbsent, server.Phase == fleetstatus.PhaseCleared && isFaultCurrent:
		return fleetstatus.PhaseUnavailable
	default:
		return phasePending
	}
}

func (p *rolloutProgress) listServers(phases ...fleetstatus.Phase) []*fleetstatus.NodeStatus {
	var servers []*fleetstatus.NodeStatus
	for _, phase := range phases {
		servers = append(servers, p.servers[phase]...)
	}
	return servers
}

func (p *rolloutProgress) listUnfinished() []*fleetstatus.NodeStatus {
	return p.listServers(fleetstatus.PhaseFailed, fleetstatus.PhaseHalted, fleetstatus.PhaseSilent, fleetstatus.PhaseUnhealthy,
		phasePending, fleetstatus.PhaseSkipped, fleetstatus.PhaseUnavailable)
}

// isBlockedByUnreachable reports whether a higher UnavailableLimit would cover every unfinished server.
func (p *rolloutProgress) isBlockedByUnreachable() bool {
	doneCount := len(p.servers[phaseDone])
	return doneCount > 0 && doneCount+p.excusableCount == p.serverCount
}

// hasFailedOnRelease reports whether the failure of server is not that of a revert to p.release.
func (p *rolloutProgress) hasFailedOnRelease(server *fleetstatus.NodeStatus) bool {
	node := p.nodes[server]
	return !node.IsSwitched || !node.IsReverted
}

// hasLeftFailedRelease reports whether the rollout is the rollback of a plan, which recalls no later canary, and none of canaries runs its release.
func (p *rolloutProgress) hasLeftFailedRelease(canaries []*fleetstatus.NodeStatus) bool {
	return p.failedName != "" && !slices.ContainsFunc(canaries, func(server *fleetstatus.NodeStatus) bool { return p.nodes[server].ActiveRelease == p.failedName })
}

// checkCompletion returns an error if the rollout needs another command in order to complete.
func (p *rolloutProgress) checkCompletion(limit UnavailableLimit) (isComplete bool, err error) {
	failed, halted, unavailable := p.servers[fleetstatus.PhaseFailed], p.servers[fleetstatus.PhaseHalted], p.servers[fleetstatus.PhaseUnavailable]
	skipped := p.servers[fleetstatus.PhaseSkipped]
	cleared := slices.DeleteFunc(slices.Clone(unavailable), func(server *fleetstatus.NodeStatus) bool { return !server.IsReachable })
	var unhealthy []*fleetstatus.NodeStatus
	if p.status.HasSucceeded() || p.release.IsRollback { // Otherwise the controller is about to record a failure.
		unhealthy, unavailable = p.servers[fleetstatus.PhaseUnhealthy], p.listServers(fleetstatus.PhaseUnavailable, fleetstatus.PhaseUnhealthy)
	}
	switch doneCount, maxCount := len(p.servers[phaseDone]), limit.computeCount(p.serverCount); {
	case len(failed) > 0:
		subject := "the release"
		if slices.ContainsFunc(failed, func(server *fleetstatus.NodeStatus) bool { return p.nodes[server].HookState == fleetstatus.HookFailed }) {
			subject = "the hook"
		}
		return false, fmt.Errorf("%w: %s failed on %s", ErrActivationFailed, subject, p.describeServers(failed, errorNameCount))
	case p.status.LacksHistory():
		return false, fmt.Errorf("%w: %s", ErrActivationFailed, fleetstatus.ReasonLostHistory)
	case len(halted) > 0:
		return false, fmt.Errorf("%w: it halted before %s", ErrActivationFailed, p.describeServers(halted, statusNameCount))
	case len(unhealthy) > maxCount, len(unhealthy) > 0 && len(unavailable) == p.serverCount:
		p.servers[fleetstatus.PhaseFailed], p.servers[fleetstatus.PhaseUnhealthy] = unhealthy, nil
		return false, fmt.Errorf("%w: the health check fails on %s", ErrActivationFailed, p.describeServers(unhealthy, errorNameCount))
	case p.serverCount == 0 && len(p.servers[fleetstatus.PhaseCordoned]) > 0:
		return false, errors.New("every selected server is cordoned")
	case doneCount+len(unavailable)+len(skipped) < p.serverCount:
		return false, nil
	case len(skipped) > 0 && (doneCount == 0 || !p.hasLeftFailedRelease(skipped)):
		return false, errors.New("it does not run on the canaries of a later release")
	case len(cleared) > maxCount, len(cleared) > 0 && len(cleared) == p.serverCount:
		if !slices.ContainsFunc(cleared, p.hasFailedOnRelease) {
			return false, errors.New("the hook of a revert to it has failed on the canaries of a later release")
		}
		return false, fmt.Errorf("%w: the hook failed before clear-halt on more servers than --max-unavailable covers: %s",
			ErrActivationFailed, p.describeServers(cleared, errorNameCount))
	default:
		return doneCount > 0 && len(unavailable) <= maxCount, nil
	}
}

// checkController follows the success of checkCompletion for every server. It awaits the controller's record of
// that success, without which a server that fails later would fail the release, unless the controller cannot make one.
func (p *rolloutProgress) checkController() (isComplete bool, err error) {
	if failures := p.status.ListBlockingFailures(); len(failures) > 0 {
		return false, fmt.Errorf("%w on %s; run rollback, or accept that with clear-halt", ErrActivationFailed, describeFailures(failures))
	}
	running := p.status.ListServers(func(server *fleetstatus.Node) bool {
		return server.Phase == fleetstatus.PhaseActive && server.IsSwitched && server.Source.IsReachable
	})
	canRecord := p.snapshot.HasLeader() && 2*len(running) >= p.serverCount+len(p.omitted) && len(p.servers[fleetstatus.PhaseUnhealthy]) == 0 && !p.hasUnmatchedServer
	return p.status.HasSucceeded() || !p.status.IsControlled() || !canRecord, nil
}
