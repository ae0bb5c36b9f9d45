package operator

import (
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// Rollout is the effect of a command on the servers.
type Rollout struct {
	Release record.Release
	// IsStaged is set if the servers need only hold the release, not activate it.
	IsStaged bool
	// IsPaused is set if the fleet's transfers are paused.
	IsPaused bool

	channel   string
	selectors []record.Selector // the servers concerned; all if empty
	position  record.Position   // of the newest record known to keep the release
}

// newRollout requires that the release called name is active or staged in state.
func newRollout(state record.State, channelName, name string, selectors []record.Selector) *Rollout {
	rollout := &Rollout{IsPaused: state.Limits.IsPaused, channel: channelName, selectors: selectors, position: state.Position}
	channel := state.GetChannel(channelName)
	if channel.Active != nil && channel.Active.Name == name {
		rollout.Release = *channel.Active
	} else {
		rollout.Release, rollout.IsStaged = *channel.Staged, len(selectors) == 0
	}
	return rollout
}

// applyState advances to a newer state, or returns ErrSuperseded if it drops the release.
func (r *Rollout) applyState(state record.State) error {
	channel := state.GetChannel(r.channel)
	if isSameRelease(channel.Active, &r.Release) {
		r.Release = *channel.Active // a rollback to the release gives it a new position
	}
	isKept := func(release *record.Release) bool { return release != nil && release.Position == r.Release.Position }
	if !isKept(channel.Active) && !isKept(channel.Staged) {
		return fmt.Errorf("release %q was %w by %s (%s by %q)", r.Release.Name, ErrSuperseded, describeTarget(channel), state.Action, state.Operator)
	}
	r.position = state.Position
	return nil
}

// rolloutProgress is the state of the servers concerned at one moment.
type rolloutProgress struct {
	serverCount int
	pending     []*fleetstatus.Node // including failedHooks
	failedHooks []*fleetstatus.Node
}

func (p rolloutProgress) isComplete() bool { return p.serverCount > 0 && len(p.pending) == 0 }

// measureProgress uses only positions, so a report about an older record never counts.
func (r *Rollout) measureProgress(fleet *fleetstatus.Fleet) rolloutProgress {
	var progress rolloutProgress
	for index := range fleet.Servers {
		server := &fleet.Servers[index]
		if !r.includesServer(server) {
			continue
		}
		progress.serverCount++
		isSwitched := server.ActivePosition == r.Release.Position
		switch {
		case r.isCanaryOfLaterRelease(server):
		case r.IsStaged && (isSwitched || r.isStagedOn(server)):
		case isSwitched && server.HookState == fleetstatus.HookFailed:
			progress.pending, progress.failedHooks = append(progress.pending, server), append(progress.failedHooks, server)
		case !isSwitched || server.HookState.IsUnfinished():
			progress.pending = append(progress.pending, server)
		}
	}
	return progress
}

func (r *Rollout) includesServer(server *fleetstatus.Node) bool {
	return len(r.selectors) == 0 ||
		slices.ContainsFunc(r.selectors, func(selector record.Selector) bool { return selector.Matches(server.GetMember()) })
}

// isCanaryOfLaterRelease reports whether server has moved past the release although
// the records up to the rollout's position keep it, which only a canary does.
func (r *Rollout) isCanaryOfLaterRelease(server *fleetstatus.Node) bool {
	return server.ActivePosition.Compare(r.Release.Position) > 0 && server.ActivePosition.Compare(r.position) <= 0
}

// isStagedOn reports whether server has staged the release: every record from the
// release's position to the rollout's has it as the target.
func (r *Rollout) isStagedOn(server *fleetstatus.Node) bool {
	return server.State == fleetstatus.StateStaged &&
		server.RecordPosition.Compare(r.Release.Position) >= 0 && server.RecordPosition.Compare(r.position) <= 0
}

// describePending returns, for example, "2 of 40 servers: a (downloading, 12%), b (unreachable)".
func (p rolloutProgress) describePending(maxNameCount int) string {
	if p.serverCount == 0 {
		return "the first server to register"
	}
	return fmt.Sprintf("%d of %s: %s", len(p.pending), formatCount(p.serverCount, "server"), describeServers(p.pending, maxNameCount))
}

// describeServers names up to maxNameCount servers, those with a reason first.
func describeServers(servers []*fleetstatus.Node, maxNameCount int) string {
	var explained, others []string
	for _, server := range servers {
		condition := string(server.State)
		if server.State == fleetstatus.StateDownloading {
			condition += ", " + fleetstatus.FormatPercentage(server.GetFraction())
		} else if server.HookState.IsUnfinished() {
			condition += ", hook " + string(server.HookState)
		}
		if server.Reason != "" {
			explained = append(explained, fmt.Sprintf("%s (%s: %s)", server.Name, condition, server.Reason))
		} else {
			others = append(others, fmt.Sprintf("%s (%s)", server.Name, condition))
		}
	}
	descriptions := slices.Concat(explained, others)
	if omittedCount := len(descriptions) - maxNameCount; omittedCount > 0 {
		descriptions = append(descriptions[:maxNameCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return fleetstatus.EscapeText(strings.Join(descriptions, ", "))
}
