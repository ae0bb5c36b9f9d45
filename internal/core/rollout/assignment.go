package rollout

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Assignment is the controller's decision for one server in one channel. Its positions are those of
// releases in the signed record, so it can select nothing else. The zero value blocks and grants nothing.
type Assignment struct {
	// BlockedPositions are halted, have failed on the server, or belong to a later step.
	BlockedPositions []record.Position
	// GrantedPosition lets the server drain, switch and run its hook.
	GrantedPosition record.Position
	// ConfirmedPosition ends the observation of a successful activation: the server drops its Report.Fault, and reports no other.
	ConfirmedPosition record.Position
	// RollbackPosition is the argument of record.State.ApplyPlanRollback.
	RollbackPosition record.Position
	// LoadedPosition is the highest at which the controller has seen an activation of the server succeed.
	LoadedPosition record.Position
	// UnobservedPosition is the highest whose activations the trackers may have lost with their disks.
	UnobservedPosition record.Position
	// FailureBackup is empty while the server must keep its copy.
	FailureBackup FailureBackup
}

// Equal reports whether all fields are equal.
func (a Assignment) Equal(other Assignment) bool {
	return slices.Equal(a.BlockedPositions, other.BlockedPositions) && a.GrantedPosition == other.GrantedPosition &&
		a.ConfirmedPosition == other.ConfirmedPosition && a.RollbackPosition == other.RollbackPosition &&
		a.LoadedPosition == other.LoadedPosition && a.UnobservedPosition == other.UnobservedPosition && a.FailureBackup == other.FailureBackup
}

// WithoutGrant returns what remains of a while the server cannot reach the controller.
func (a Assignment) WithoutGrant() Assignment {
	a.GrantedPosition = record.Position{}
	return a
}

// NeedsGrant reports whether a server activates release, which belongs to channel, only with a grant.
func NeedsGrant(channel record.Channel, release *record.Release, hasHooks bool) bool {
	return hasHooks || channel.GetPlan() != nil && release.Position == channel.Active.Position
}

// GetFallback returns the release of the servers that cannot activate the active one of channel, or nil.
func GetFallback(channel record.Channel) *record.Release {
	if plan := channel.GetPlan(); plan != nil {
		return plan.Fallback
	}
	if channel.Active == nil || channel.Active.IsRollback {
		return nil // A rollback has withdrawn every earlier release.
	}
	for index := range channel.PastRollouts {
		if past := &channel.PastRollouts[index]; past.IsGood || past.Release.IsRollback {
			return &past.Release
		}
	}
	return channel.ReplacedRollback
}

// ListCandidates returns the releases that channel permits on member, in descending order of position.
func ListCandidates(channel record.Channel, member topology.Member) []*record.Release {
	candidates := []*record.Release{channel.SelectRelease(member), channel.FindEarlierCanary(member), channel.Active}
	candidates = slices.DeleteFunc(append(candidates, listFallbacks(channel)...), func(release *record.Release) bool { return release == nil })
	slices.SortStableFunc(candidates, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	return slices.CompactFunc(candidates, func(a, b *record.Release) bool { return a.Position == b.Position })
}

// FindRunningCanary returns the staged or earlier canary release that a server with a wrong variant runs, although
// its present labels make it no canary of that, or nil.
func FindRunningCanary(channel record.Channel, member topology.Member, report Report) *record.Release {
	if !report.hasWrongVariant() {
		return nil
	}
	for _, release := range listReleases(channel) {
		if release.Name == report.RunningName && (channel.Active == nil || release.Position.Compare(channel.Active.Position) > 0) &&
			!slices.Contains(ListCandidates(channel, member), release) {
			return release
		}
	}
	return nil
}

// listServerCandidates is ListCandidates with the result of FindRunningCanary.
func listServerCandidates(channel record.Channel, member topology.Member, report Report) []*record.Release {
	candidates := ListCandidates(channel, member)
	if running := FindRunningCanary(channel, member, report); running != nil {
		candidates = append(candidates, running)
		slices.SortStableFunc(candidates, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	}
	return candidates
}

// listDeclinedPositions returns the candidates that the server has passed over for the one that it awaits, for a reason that only it knows:
// no node holds an earlier canary release, it has not run one as a canary, or it follows a missed rollback during a download.
func listDeclinedPositions(channel record.Channel, member topology.Member, report Report) (positions []record.Position) {
	awaited := findRelease(channel, report.AwaitedPosition)
	isMissedRollback := awaited != nil && awaited.IsRollback && awaited.Position.Compare(report.RunningPosition) > 0
	for _, release := range listServerCandidates(channel, member, report) {
		isOptional := release == channel.FindEarlierCanary(member) || release == FindRunningCanary(channel, member, report) || isMissedRollback && !release.IsRollback
		if isOptional && report.AwaitedPosition != (record.Position{}) && release.Position.Compare(report.AwaitedPosition) > 0 {
			positions = append(positions, release.Position)
		}
	}
	return positions
}

// listFallbacks returns GetFallback, which may be nil, and the earlier rollbacks, which bind a paused or cordoned server that has missed them.
func listFallbacks(channel record.Channel) []*record.Release {
	releases := []*record.Release{GetFallback(channel), channel.ReplacedRollback}
	for index := range channel.PastRollouts {
		if past := &channel.PastRollouts[index]; past.IsGood && past.Release.IsRollback {
			releases = append(releases, &past.Release)
		}
	}
	return append(releases, channel.ListEarlierRollbacks()...)
}

// SelectRelease returns the assigned release of member: the newest of ListCandidates that is not blocked. It is nil if that
// does not follow the server's last attempt, so that the server keeps its release. fleet must include assignment.RollbackPosition.
func SelectRelease(fleet record.State, channelName string, member topology.Member, report Report, assignment Assignment) *record.Release {
	channel := fleet.GetChannel(channelName)
	lowest := cmp.Or(GetFallback(channel), channel.Active, &record.Release{})
	for _, release := range listServerCandidates(channel, member, report) {
		// A rollback below the fallback concerns only a server whose release it has withdrawn.
		isEarlier := release.Position.Compare(lowest.Position) < 0
		switch {
		case release.Position.Compare(report.RunningPosition) <= 0, release.Position.Compare(report.FailedPosition) <= 0, hasPassedMovedRelease(channel, release, member, report):
			return nil
		case fleet.Limits.IsReleasePaused(release), slices.Contains(assignment.BlockedPositions, release.Position):
		case report.RunningName == "" && fleet.Limits.IsPaused && release != channel.Active: // That rollback has withdrawn nothing from the server.
		case isEarlier && (report.RunningName == "" || report.RunningName == release.Name || channel.IsReselectedAfter(report.RunningName, release.Position)):
		case !fleet.IsBlockedByCordon(member.Name, channelName, report.RunningName, release), channel.IsCanaryRecall(report.RunningPosition, release):
			return release
		}
		if release.Name == resolveRunningName(channel, report) {
			break // It undoes any earlier rollback from the server's release.
		}
	}
	return nil
}

// Assign returns the assignment of member in the channel called channelName. fleet is a result of ApplyRollbacks.
func (s State) Assign(fleet record.State, channelName string, member topology.Member, report Report) Assignment {
	controlled, channel := s.Channels[channelName], fleet.GetChannel(channelName)
	assignment := Assignment{RollbackPosition: controlled.RollbackPosition, BlockedPositions: controlled.listBlockedPositions(channel, member, report)}
	for _, rollout := range controlled.Rollouts {
		if rollout.Entries[member.Name].hasGrant() {
			assignment.GrantedPosition = rollout.Position
		}
	}
	assignment.LoadedPosition, assignment.UnobservedPosition = controlled.findLoadedPosition(member.Name), controlled.UnobservedPosition
	// applyFailures reads from the copy of a failed server whether that has seen the success of the plan.
	failed := controlled.FindRollout(report.FailedPosition)
	isFailureUnseen := failed != nil && failed.LacksHistory && failed.Result == ResultSucceeded && findPlan(channel, failed.Position) != nil && failed.Entries[member.Name].Phase == 0
	if !isFailureUnseen && controlled.FailureBackup.supersedes(report.FailureBackup) {
		assignment.FailureBackup = controlled.FailureBackup
	}
	running := controlled.FindRollout(report.RunningPosition)
	hasEnded := running != nil && running.Result == ResultSucceeded ||
		findRelease(channel, report.RunningPosition) == nil && report.RunningPosition.Compare(s.RecordPosition) < 0 &&
			!controlled.isInRunningPlan(channel, report.RunningPosition)
		// A server keeps its fault while that stands, so that the failure outlasts the disks of the trackers.
	if entry := running.GetEntry(member.Name); entry.Phase == PhaseConfirmed && entry.Cause == "" || entry.Phase == PhaseObserved && entry.IsExempt ||
		entry.Phase == 0 && hasEnded && (report.HasHooks() || channel.GetPlan() != nil) {
		assignment.ConfirmedPosition = report.RunningPosition
	}
	return assignment
}

func (c Channel) listBlockedPositions(channel record.Channel, member topology.Member, report Report) (positions []record.Position) {
	for _, release := range listServerCandidates(channel, member, report) {
		// The disk of a restored server does not show that its service has passed a fallback.
		isPassed := channel.Active != nil && release.Position.Compare(channel.Active.Position) < 0 && report.RunningName != "" &&
			release.Position.Compare(report.RunningPosition) > 0 && c.hasLoadedAfter(member.Name, release.Position)
		if isPassed || hasPassedMovedRelease(channel, release, member, report) || c.FindBlock(channel, release, member, report) != BlockNone {
			positions = append(positions, release.Position)
		}
	}
	if pinned := findPinnedRequest(channel, report); pinned != nil && c.isPinnedRequestBlocked(channel, pinned, member, report) {
		positions = append(positions, pinned.Position)
	}
	return positions
}

// Block is why the controller withholds a release from a server, other than for lack of a slot.
type Block uint8

// The values of Block.
const (
	BlockNone Block = iota
	// BlockStep means that the plan has not reached the server's step.
	BlockStep
	// BlockHalt means that Rollout.GetHalt applies to the server.
	BlockHalt
	// BlockFailure means that the release has failed on this server, and no retry-hook has followed.
	BlockFailure
)

// FindBlock returns why member must not activate release, which belongs to channel.
func (c Channel) FindBlock(channel record.Channel, release *record.Release, member topology.Member, report Report) Block {
	rollout, plan := c.FindRollout(release.Position), findPlan(channel, release.Position)
	if rollout == nil || !NeedsGrant(channel, release, report.HasHooks()) {
		return BlockNone
	}
	own, effective := rollout.Entries[member.Name], c.getEffectiveEntry(rollout, member.Name)
	hasActivated := (own.Phase == PhaseObserved || own.Phase == PhaseConfirmed) && own.Presence != PresenceDeparted && !report.hasWrongVariant() &&
		!isUngrantedReplacement(rollout, report, own)
	if own.Cause != "" && report.RunningName == "" && rollout.GetHalt(member.Location) != HaltNone {
		hasActivated = false // With the release, its new disk would show a success to trackers that lose their state.
	}
	isInLaterStep := plan != nil && plan.FindStepIndex(member) > rollout.StepIndex
	switch {
	case own.Phase == PhaseGranted && (own.hasGrant() || report.RunningPosition == release.Position), hasActivated:
		return BlockNone
	case isRetryRequested(channel, member, effective) && isInLaterStep:
		return BlockStep
	case isRetryRequested(channel, member, effective):
		return BlockNone
	case effective.Cause != "", rollout.AwaitsRetryAfterMove(channel, release, member, report),
		report.FailedPosition != release.Position && TranslateFailedPosition(channel, report.FailedPosition) == release.Position:
		return BlockFailure
	case report.RunningPosition == release.Position, rollout.Result == ResultSucceeded && report.RunningName == "":
		return BlockNone
	case isInLaterStep && !c.hasLostRelease(channel, member.Name, report, release):
		return BlockStep
	case rollout.GetHalt(member.Location) != HaltNone && (plan != nil || report.MaxFailureCount > 0):
		return BlockHalt
	default:
		return BlockNone
	}
}

// isRetryRequested reports whether a retry-hook for member follows the Cause of entry.
func isRetryRequested(channel record.Channel, member topology.Member, entry Entry) bool {
	return entry.Cause != "" && channel.FindHookRetry(member).Compare(entry.RecordPosition) > 0
}

// listReleases returns the releases that channel permits on any server.
func listReleases(channel record.Channel) []*record.Release {
	releases := append([]*record.Release{channel.Staged, channel.Active}, listFallbacks(channel)...)
	for index := range channel.EarlierCanaries {
		releases = append(releases, &channel.EarlierCanaries[index].Release)
	}
	return slices.DeleteFunc(releases, func(release *record.Release) bool { return release == nil })
}

// findRelease returns the one of listReleases at position, or nil.
func findRelease(channel record.Channel, position record.Position) *record.Release {
	for _, release := range listReleases(channel) {
		if release.Position == position {
			return release
		}
	}
	return nil
}

// findPlan returns the plan of the release at position, or nil.
func findPlan(channel record.Channel, position record.Position) *record.Plan {
	if plan := channel.GetPlan(); plan != nil && plan.ReleasePosition == position {
		return plan
	}
	return nil
}

// isInRunningPlan reports whether position is that of an unfinished plan's release, now or before a recovery.
// No server is confirmed there, since that would stand for the success of the plan.
func (c Channel) isInRunningPlan(channel record.Channel, position record.Position) bool {
	if channel.GetPlan() == nil || position != channel.Active.Position && position != channel.Active.ContinuedPosition {
		return false
	}
	rollout := c.FindRollout(channel.Active.Position)
	return rollout == nil || rollout.Result != ResultSucceeded
}
