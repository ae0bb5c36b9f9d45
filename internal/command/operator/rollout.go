package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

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
}

// newRollout requires that the release called name is active or staged in channel.
func newRollout(state record.State, channel, name string, selectors []record.Selector) *Rollout {
	rollout := &Rollout{Channel: channel, selectors: selectors, position: state.Position}
	if releases := state.GetChannel(channel); releases.Active != nil && releases.Active.Name == name {
		rollout.Release = *releases.Active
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

// serverOutcome is the standing of one server in a wait.
type serverOutcome int

const (
	serverPending serverOutcome = iota
	serverDone
	// serverFailed has a failed hook.
	serverFailed
	// serverHalted holds the release, which its rack has stopped activating.
	serverHalted
	// serverUnavailable is absent, and counts against the UnavailableLimit.
	serverUnavailable
	// serverLostInActivation went silent before its hook ended.
	// The release may be the cause, so no limit excuses it.
	serverLostInActivation
)

// rolloutProgress is the state of the servers concerned at one moment.
type rolloutProgress struct {
	snapshot *fleetstatus.Snapshot
	channel  *fleetstatus.Channel
	release  *record.Release // in channel
	servers  map[serverOutcome][]*fleetstatus.NodeStatus
	// serverCount counts all of servers.
	serverCount int
}

// measureProgress returns nil if snapshot precedes the rollout's record, and
// ErrSuperseded if a later record has dropped the release.
func (r *Rollout) measureProgress(snapshot *fleetstatus.Snapshot) (*rolloutProgress, error) {
	if snapshot.State.Position.Compare(r.position) < 0 {
		return nil, nil //nolint:nilnil // The tracker has yet to receive the record.
	}
	progress := &rolloutProgress{snapshot: snapshot, channel: snapshot.GetChannel(r.Channel), servers: map[serverOutcome][]*fleetstatus.NodeStatus{}}
	if progress.release = r.findRelease(progress.channel); progress.release == nil {
		change := cmp.Or(snapshot.FindChannelChange(r.Channel), &fleetstatus.Change{Action: snapshot.State.Action, Operator: snapshot.State.Operator})
		successor := cmp.Or(progress.channel.GetTarget(), &record.Release{})
		return nil, fmt.Errorf("release %q was %w by release %q (%s by %q)", r.Release.Name, ErrSuperseded, successor.Name, change.Action, change.Operator)
	}
	for _, server := range snapshot.ListServers(r.Channel) {
		if len(r.selectors) == 0 || slices.ContainsFunc(r.selectors, func(selector record.Selector) bool { return selector.Matches(server.Member) }) {
			outcome := r.classifyServer(progress, server)
			progress.servers[outcome] = append(progress.servers[outcome], server)
			progress.serverCount++
		}
	}
	return progress, nil
}

// findRelease returns the rollout's release in channel, or nil if the rollout can no longer complete.
func (r *Rollout) findRelease(channel *fleetstatus.Channel) *record.Release {
	switch {
	case isSameRelease(channel.Active, &r.Release):
		return channel.Active
	case isSameRelease(channel.Staged, &r.Release) && (r.IsStaged || channel.Staged.Position == r.Release.Position):
		return channel.Staged
	default:
		return nil
	}
}

// classifyServer takes success only from a confirmed report, which the server
// made after the wait began, and only by the digest of the release.
func (r *Rollout) classifyServer(progress *rolloutProgress, server *fleetstatus.NodeStatus) serverOutcome {
	release := progress.release
	local := cmp.Or(server.Report.FindChannel(r.Channel), &fleetstatus.ChannelReport{})
	replica := cmp.Or(local.FindRelease(release.ManifestDigest), &fleetstatus.ReleaseReport{})
	isHeld, isSwitched := replica.State == fleetstatus.StateStaged, !r.IsStaged && local.HasSwitchedTo(release)
	hasFailedHook := isSwitched && local.HookState == fleetstatus.HookFailed
	selected := progress.channel.SelectRelease(server.Member)
	isCanaryOfLaterRelease := selected != nil && selected.Position.Compare(release.Position) > 0 && local.HasSwitchedTo(selected)
	isActivating := local.HookState.IsUnfinished()
	if !isSwitched {
		activation := fleetstatus.Activation{NodeName: server.Name, Channel: r.Channel, ReleasePosition: release.Position}
		isActivating = slices.Contains(progress.snapshot.UnfinishedActivations, activation)
	}
	// An earlier record may predate the command that ended a halt.
	isCurrent := server.IsConfirmed && server.Report.RecordPosition.Compare(r.position) >= 0

	switch isAbsent := progress.snapshot.IsAbsent(server); {
	case hasFailedHook && (isCurrent || isAbsent):
		return serverFailed
	case server.IsConfirmed && (isCanaryOfLaterRelease || isHeld && (r.IsStaged || isSwitched && !hasFailedHook && !isActivating)):
		return serverDone
	case isCurrent && server.IsReachable && replica.IsHalted && !r.IsStaged:
		return serverHalted
	case !server.IsReachable && !r.IsStaged && isActivating:
		return serverLostInActivation
	case isAbsent:
		return serverUnavailable
	default:
		return serverPending
	}
}

func (p *rolloutProgress) listServers(outcomes ...serverOutcome) []*fleetstatus.NodeStatus {
	var servers []*fleetstatus.NodeStatus
	for _, outcome := range outcomes {
		servers = append(servers, p.servers[outcome]...)
	}
	return servers
}

func (p *rolloutProgress) listUnfinished() []*fleetstatus.NodeStatus {
	return p.listServers(serverFailed, serverHalted, serverLostInActivation, serverPending, serverUnavailable)
}

// isBlockedByUnreachable reports whether every unfinished server is unreachable, and could be excused.
func (p *rolloutProgress) isBlockedByUnreachable() bool {
	unreachable := slices.DeleteFunc(p.listServers(serverPending, serverUnavailable), func(server *fleetstatus.NodeStatus) bool { return server.IsReachable })
	doneCount := len(p.servers[serverDone])
	return doneCount > 0 && doneCount+len(unreachable) == p.serverCount
}

func (p *rolloutProgress) isComplete(limit UnavailableLimit) bool {
	doneCount, unavailableCount := len(p.servers[serverDone]), len(p.servers[serverUnavailable])
	return doneCount > 0 && doneCount+unavailableCount == p.serverCount && unavailableCount <= limit.computeCount(p.serverCount)
}
