package fleetstatus

import (
	"cmp"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// describeActivation completes node, which is to run the release unless it is a canary of a later one.
func (c *controlledRelease) describeActivation(node *Node) {
	local, release, entry := node.local, c.release, c.state.GetEntry(node.Name)
	node.isSelected, node.IsSwitched = c.channel.SelectRelease(node.Source.Member) == release, local.HasSwitchedTo(node.Source.ResolveVariant(release))
	rank := rollout.RankActivation(c.channel, node.Source.Member, local.ActivePosition)
	hasMovedOn := !node.IsSwitched && (c.snapshot.isLaterRelease(rank, release) || c.snapshot.isLaterRelease(local.FailedPosition, release))
	if hasMovedOn && !node.isSelected {
		node.State = StateActive
	}
	switch {
	case hasMovedOn && (c.hasSucceeded() || entry.HasLoaded()):
		node.Phase = PhaseActive
	case hasMovedOn:
		node.Phase = PhaseSkipped
	case !node.IsHeld:
	case node.IsSwitched && local.HookState.IsUnfinished():
		node.State, node.Phase = StateActive, PhaseActivating
		if local.HookState == HookPending && c.awaitsGrant(node) && node.Source.IsReachable {
			node.waitReason = joinReasons(cmp.Or(node.Reason, local.Reason), cmp.Or(c.snapshot.explainStoppedController(), c.describeSlotHolders(node.Source.Location)))
			node.Reason = node.waitReason
		}
	case node.IsSwitched && node.Source.IsReachable && local.Health == rollout.HealthUnknown && local.HookState != HookFailed:
		node.State, node.Phase, node.Reason = StateActive, PhaseActivating, cmp.Or(node.Reason, local.Reason, "waiting for the result of the health check")
	case node.IsSwitched && node.IsUnhealthy():
		node.Phase = PhaseUnhealthy
	case node.IsSwitched:
		node.State, node.Phase = StateActive, PhaseActive
	default:
		c.describeWait(node)
	}
	if local.FailedPosition == release.Position || node.IsSwitched && local.HookState == HookFailed {
		c.describeReportedFailure(node, hasMovedOn)
	} else {
		c.describeListedFailure(node, entry, hasMovedOn)
	}
	if node.IsHeld {
		node.Delay = joinReasons(node.Delay, cmp.Or(node.Reason, local.Reason))
	}
}

func (c *controlledRelease) awaitsGrant(node *Node) bool {
	return node.local.AwaitedPosition == c.release.Position && c.state.GetEntry(node.Name).Phase != rollout.PhaseGranted
}

// describeWait completes node, which holds the release and has not switched to it.
func (c *controlledRelease) describeWait(node *Node) {
	report, member := node.local.ToControllerReport(), node.Source.Member
	block, halt := c.snapshot.Controller.Channels[c.channelName].FindBlock(c.channel, c.release, member, report), c.getHalt(member.Location)
	awaitsGrant := c.awaitsGrant(node)
	var reason string
	switch node.Phase = PhaseActivating; {
	case !node.Source.IsReachable, node.IsCordoned:
	case block == rollout.BlockHalt && halt == rollout.HaltFailed, block == rollout.BlockStep && c.isHalted():
		node.Phase, node.IsHalted, reason = PhaseHalted, true, c.describeHalt(rollout.HaltFailed, member.Location)
	case (block == rollout.BlockHalt || block == rollout.BlockStep) && halt == rollout.HaltSuspended:
		reason = c.describeHalt(halt, member.Location)
	case c.snapshot.explainStoppedController() != "" && (awaitsGrant || block == rollout.BlockStep):
		reason = c.snapshot.explainStoppedController()
	case block == rollout.BlockStep && c.plan != nil:
		node.IsInLaterStep, reason = true, c.describeStepWait(member)
	case block == rollout.BlockDepartures:
		reason = reasonDepartures
	case awaitsGrant:
		reason = cmp.Or(node.local.Reason, c.describeSlotHolders(member.Location))
	case node.local.Reason == "" && node.IsReady:
		node.State = StateVerifying // the switch begins with a check of the files
	}
	node.Reason, node.waitReason = cmp.Or(reason, node.Reason), reason
}

// describeReportedFailure applies the server's own report of a failed activation, which holds also without a controller.
func (c *controlledRelease) describeReportedFailure(node *Node, hasMovedOn bool) {
	failedUnder := cmp.Or(node.local.FailureRecordPosition, c.release.Position)
	switch node.HasFailed = failedUnder.Compare(c.channel.HaltClearedPosition) >= 0; {
	case c.isRetryRequested(node) && !hasMovedOn:
		node.Phase = PhaseActivating
	case !node.HasFailed:
		node.Phase = PhaseCleared
	case node.IsSwitched && node.IsReverted:
		node.Phase, node.HasFailed = PhaseSkipped, false // the later release may have broken the hook of the revert
	default:
		node.Phase = PhaseFailed
	}
	node.Reason, node.waitReason, node.IsHalted = "", "", false
}

// isRetryRequested reports whether a retry-hook follows the failure that node reports, and the server can act on it.
func (c *controlledRelease) isRetryRequested(node *Node) bool {
	failedUnder := cmp.Or(node.local.FailureRecordPosition, node.local.FailedPosition)
	return failedUnder != record.Position{} && c.channel.FindHookRetry(node.Source.Member).Compare(failedUnder) > 0 && !c.snapshot.IsAbsent(node.Source) && !node.IsCordoned
}

// describeListedFailure applies what only the controller knows: a crash, a timeout, an open grant, or a failure that the server has forgotten.
func (c *controlledRelease) describeListedFailure(node *Node, entry rollout.Entry, hasMovedOn bool) {
	failure, isListed := c.findFailure(node.Name)
	isAwaited := entry.Phase == rollout.PhaseGranted || entry.Phase == rollout.PhaseLoaded && c.isStrict() && !c.hasSucceeded()
	cleared := c.channel.HaltClearedPosition
	isCleared := cleared != c.snapshot.Controller.Channels[c.channelName].HaltClearedPosition && cleared.Compare(entry.RecordPosition) > 0
	isExcused := node.IsCordoned || entry.IsExempt || isCleared
	node.IsUnreachableUnderObservation = isAwaited && !node.Source.IsReachable && !isExcused
	switch {
	case !isListed && node.IsUnreachableUnderObservation && c.snapshot.IsAbsent(node.Source):
		node.Phase = PhaseSilent
	case !isListed && node.Phase == PhaseUnhealthy && entry.Phase == rollout.PhaseExcused:
		node.Phase = PhaseCleared
	case !isListed, c.isTolerated(failure) && node.Phase != PhaseUnhealthy:
	case failure.IsRetrying && !hasMovedOn:
		if node.HasFailed = true; node.IsHeld {
			node.Phase = PhaseActivating
		}
	default:
		node.State, node.Phase, node.HasFailed, node.IsHalted = StateFailed, PhaseFailed, true, false
		if node.Reason = ""; !node.IsUnhealthy() {
			node.Reason = failure.Cause
		}
		if hasMovedOn {
			node.Reason = joinReasons(failure.Cause, "it now runs release "+node.ActiveRelease)
		}
	}
}

// IsUnhealthy reports whether the node is reachable, and its health check fails.
func (n *Node) IsUnhealthy() bool { return n.Health == rollout.HealthUnhealthy && n.Source.IsReachable }

// describeOtherWait returns why node cannot activate the release that it is to run instead of this one, or "".
// It sets node.IsHalted, node.IsInLaterStep or node.State accordingly.
func (c *controlledRelease) describeOtherWait(node *Node) string {
	release := c.channel.SelectRelease(node.Source.Member)
	if release == nil {
		return ""
	}
	state := c.snapshot.Controller.Channels[c.channelName].FindRollout(release.Position)
	isPending := node.local.ActivePosition.Compare(release.Position) < 0
	if isPending && node.Source.ResolveVariant(release).IsUnresolved() {
		node.State = StateFailed
		return c.describeSelectedRelease(node.Source).Delay
	}
	// A download has its own reasons.
	mayWait := node.State != StateDownloading && (isPending || node.local.AwaitedPosition == release.Position)
	if !mayWait && state.GetHalt(node.Source.Location) == rollout.HaltNone && state.GetEntry(node.Name).Cause == "" {
		return ""
	}
	switch other := c.describeSelectedRelease(node.Source); {
	case other.IsHalted:
		node.IsHalted = true
		return other.waitReason
	case other.Phase == PhaseFailed && !other.IsSwitched && node.local.FailedPosition == (record.Position{}) && !node.IsUnhealthy():
		node.State = StateFailed
		return other.Reason
	case mayWait && other.Phase == PhaseActivating:
		node.IsInLaterStep = other.IsInLaterStep
		return other.waitReason
	default:
		return ""
	}
}

// describeDrain shows a server that stays drained as failed rather than active. Its rollouts still finish.
func (n *Node) describeDrain() {
	for _, warning := range n.Source.Report.Warnings {
		if warning.Kind == WarningDrained && n.State == StateActive {
			n.State, n.Reason = StateFailed, joinReasons(n.Reason, warning.Text)
		}
	}
}
