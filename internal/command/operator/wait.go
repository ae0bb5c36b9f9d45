package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
)

// The numbers of servers that a status line and an error name.
const (
	statusNameCount = 5
	errorNameCount  = 50
)

// ErrActivationFailed reports that a release has failed on a server, or that its rollout has halted.
var ErrActivationFailed = errors.New("activation failed")

// WaitResult describes the servers that a rollout concerns, when its wait ended.
type WaitResult struct {
	ServerCount      int `json:"server_count"`
	DoneCount        int `json:"done_count"`
	UnfinishedCount  int `json:"unfinished_count"`
	FailedCount      int `json:"failed_count"`
	UnavailableCount int `json:"unavailable_count"`
	// UnfinishedServers names every server that is not done, which includes the two lists below.
	UnfinishedServers []string `json:"unfinished_servers"`
	// FailedServers have a failure. clear-halt makes them unavailable instead.
	FailedServers      []string `json:"failed_servers"`
	UnavailableServers []string `json:"unavailable_servers"`
	// CordonedServers are in none of the counts or other lists.
	CordonedServers []string `json:"cordoned_servers"`
	// Reasons describes each of UnfinishedServers.
	Reasons map[string]string `json:"reasons"`
}

// snapshotWatcher is the part of trackerclient.Client that a wait needs.
type snapshotWatcher interface {
	WatchSnapshots(ctx context.Context, options trackerclient.WatchOptions, handle func(*fleetstatus.Snapshot) (bool, error)) error
}

// WaitForRollout returns once every known server that the rollout concerns, and
// at least one, has completed it, except for unreachable servers within limit.
// It fails if an activation fails or the release is superseded. If ctx has a
// deadline, that bounds an outage of the trackers. The result is never nil.
func (o *Operator) WaitForRollout(ctx context.Context, rollout *Rollout, limit UnavailableLimit) (*WaitResult, error) {
	wait := &rolloutWait{rollout: rollout, limit: limit, printer: o.progress}
	return wait.run(ctx, o.trackers)
}

// rolloutWait is the state of one call of WaitForRollout.
type rolloutWait struct {
	rollout *Rollout
	limit   UnavailableLimit
	printer *progressPrinter
	// followsPlan is set if only the result of the controller ends the wait.
	followsPlan bool

	// The status line reads these two concurrently.
	progress atomic.Pointer[rolloutProgress] // the last one measured
	outage   atomic.Pointer[error]           // set while no tracker answers

	hasPrintedPending, hasPrintedBlock bool
	printedStep                        string
	// unconfirmedNames are the ephemeral servers that were last seen without the awaited rollback.
	unconfirmedNames map[string]bool
}

func (w *rolloutWait) run(ctx context.Context, trackers snapshotWatcher) (*WaitResult, error) {
	var options trackerclient.WatchOptions
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		options.OnOutage = func(err error) { w.outage.Store(&err) }
	}
	stopStatus := w.printer.showStatus(w.describeStatus)
	err := trackers.WatchSnapshots(ctx, options, w.handleSnapshot)
	stopStatus()
	progress := w.progress.Load()
	if err == nil {
		if w.warnOfSilentTrackers(progress.snapshot); len(progress.omitted) > 0 {
			w.printer.warnf("the wait omits unreachable ephemeral servers: %s", progress.describeServers(progress.omitted, statusNameCount))
		}
		return progress.buildResult(), nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if errors.Is(err, trackerclient.ErrUnreachable) {
		err = fmt.Errorf("%w; %w; downloads continue without a tracker, and with --timeout the command waits for one", err, ErrOutcomeUnknown)
	}
	if progress != nil && !errors.Is(err, ErrActivationFailed) {
		err = fmt.Errorf("%w; was waiting for %s", err, progress.describePending(errorNameCount))
	}
	return progress.buildResult(), fmt.Errorf("rollout of release %q is incomplete: %w", w.rollout.Release.Name, err)
}

func (w *rolloutWait) warnOfSilentTrackers(snapshot *fleetstatus.Snapshot) {
	for _, address := range snapshot.State.Trackers.Addresses {
		if !slices.ContainsFunc(snapshot.Trackers, func(tracker fleetstatus.Tracker) bool { return tracker.Address == address }) {
			w.printer.warnf("tracker %s did not answer, so a new server that reaches only that one has not joined the fleet yet, and activates nothing", address)
		}
	}
}

func (w *rolloutWait) handleSnapshot(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
	w.outage.Store(nil)
	progress, err := w.rollout.measureProgress(snapshot)
	if progress == nil {
		return false, err
	}
	w.progress.Store(progress)
	w.recordUnconfirmedServers(progress)
	if isDone, err = w.checkProgress(progress); isDone && err == nil {
		err = w.checkExpiredServers(progress)
	}
	return isDone && err == nil, err
}

func (w *rolloutWait) recordUnconfirmedServers(progress *rolloutProgress) {
	if !progress.release.IsRollback {
		return
	}
	if w.unconfirmedNames == nil {
		w.unconfirmedNames = map[string]bool{}
	}
	for phase, servers := range progress.servers {
		for _, server := range servers {
			w.unconfirmedNames[server.Name] = server.IsEphemeral && phase != phaseDone && phase != fleetstatus.PhaseCordoned
		}
	}
}

// checkExpiredServers fails a finished rollback whose servers have expired during the wait, beyond w.limit.
func (w *rolloutWait) checkExpiredServers(progress *rolloutProgress) error {
	isListed := map[string]bool{}
	for server := range progress.nodes {
		isListed[server.Name] = true
	}
	names := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(progress.snapshot.ExpiredNames))), func(name string) bool {
		return !w.unconfirmedNames[name] || isListed[name]
	})
	if len(names) == 0 || len(names)+len(progress.servers[fleetstatus.PhaseUnavailable]) <= w.limit.computeCount(progress.serverCount+len(names)) {
		return nil
	}
	return fmt.Errorf("ephemeral servers have expired without confirming it, and may still run the withdrawn release: %s; if they are gone, repeat the command",
		fleetstatus.JoinNames(names, errorNameCount))
}

func (w *rolloutWait) checkProgress(progress *rolloutProgress) (isDone bool, err error) {
	if w.followsPlan {
		return w.checkPlan(progress)
	}
	isComplete, err := progress.checkCompletion(w.limit)
	if isComplete && progress.status.Role == fleetstatus.RoleActive && !w.rollout.IsStaged && len(w.rollout.selectors) == 0 {
		return progress.checkController()
	}
	if isComplete || err != nil {
		return isComplete, err
	}
	if !w.hasPrintedPending || !w.hasPrintedBlock && progress.isBlockedByUnreachable() {
		w.hasPrintedPending, w.hasPrintedBlock = true, progress.isBlockedByUnreachable()
		w.printer.printLinef("Waiting for %s", progress.describePending(statusNameCount))
	}
	return false, nil
}

func (w *rolloutWait) describeStatus() string {
	if outage := w.outage.Load(); outage != nil {
		return "Waiting for a tracker: " + (*outage).Error()
	}
	progress := w.progress.Load()
	if progress == nil {
		return "Waiting for a tracker"
	}
	prefix := ""
	if status := progress.status; status.IsPaused {
		prefix = "Paused. "
	} else if status.TimeRemaining > 0 {
		prefix = strings.TrimSuffix(status.DescribeProgress()+", "+status.DescribeYielding(), ", ") + ". "
	}
	return prefix + "Waiting for " + progress.describePending(statusNameCount)
}

// buildResult returns an empty result if p is nil.
func (p *rolloutProgress) buildResult() *WaitResult {
	if p == nil {
		p = &rolloutProgress{}
	}
	listNames := func(servers []*fleetstatus.NodeStatus) []string {
		names := make([]string, len(servers))
		for index, server := range servers {
			names[index] = server.Name
		}
		slices.Sort(names)
		return names
	}
	unfinished, failed := p.listUnfinished(), p.listServers(fleetstatus.PhaseFailed)
	unavailable := p.listServers(fleetstatus.PhaseUnavailable, fleetstatus.PhaseUnhealthy)
	result := &WaitResult{
		ServerCount: p.serverCount, DoneCount: len(p.servers[phaseDone]),
		UnfinishedCount: len(unfinished), FailedCount: len(failed), UnavailableCount: len(unavailable),
		UnfinishedServers: listNames(unfinished), FailedServers: listNames(failed), UnavailableServers: listNames(unavailable),
		CordonedServers: listNames(p.servers[fleetstatus.PhaseCordoned]), Reasons: map[string]string{},
	}
	for _, server := range unfinished {
		result.Reasons[server.Name], _ = p.describeServer(server)
	}
	return result
}

// describePending returns, for example, "2 of 40 servers: a (downloading, 12%), b (unreachable)".
func (p *rolloutProgress) describePending(maxNameCount int) string {
	if p.serverCount == 0 {
		if len(p.servers[fleetstatus.PhaseCordoned]) > 0 {
			return "a server that is not cordoned"
		}
		if mismatch := p.snapshot.DescribeChannelMismatch(p.channel); mismatch != "" {
			return "a server: " + mismatch
		}
		return fmt.Sprintf("the first server of channel %q to register", p.channel)
	}
	unfinished := p.listUnfinished()
	switch plan := p.status.Plan; {
	case plan != nil && plan.IsBaking && p.status.Condition.Kind == fleetstatus.ConditionActivating:
		return fmt.Sprintf("%s to be healthy for %s", fleetstatus.EscapeText(plan.DescribeStep()), plan.GetBakeDuration())
	case plan != nil && plan.LacksServers && p.status.Condition.Kind == fleetstatus.ConditionStalled && len(unfinished) == 0:
		return "servers: " + fleetstatus.EscapeText(p.status.Condition.Detail)
	case len(unfinished) == 0:
		return "the trackers to record the success"
	}
	count, names := fmt.Sprintf("%d of %s", len(unfinished), fleetstatus.FormatCount(p.serverCount, "server")), p.describeServers(unfinished, maxNameCount)
	switch {
	case p.isBlockedByUnreachable() && p.status.Plan == nil:
		cause := "unreachable"
		if slices.ContainsFunc(unfinished, func(server *fleetstatus.NodeStatus) bool { return server.IsReachable }) {
			cause += " or excused by clear-halt"
		}
		return fmt.Sprintf("%s, all %s (--max-unavailable %d succeeds without them, and remove-node forgets a retired one): %s", count, cause, len(unfinished), names)
	case len(p.listServers(fleetstatus.PhaseSilent)) > 0 && p.status.Plan == nil:
		return fmt.Sprintf("%s (--max-unavailable covers one that went silent during its activation only after clear-halt): %s", count, names)
	default:
		return count + ": " + names
	}
}

// describeServers names up to maxNameCount servers, those with a reason first.
func (p *rolloutProgress) describeServers(servers []*fleetstatus.NodeStatus, maxNameCount int) string {
	var explained, others []string
	for _, server := range servers {
		if description, hasReason := p.describeServer(server); hasReason {
			explained = append(explained, fmt.Sprintf("%s (%s)", server.Name, description))
		} else {
			others = append(others, fmt.Sprintf("%s (%s)", server.Name, description))
		}
	}
	return fleetstatus.EscapeText(fleetstatus.JoinNames(slices.Concat(explained, others), maxNameCount))
}

func (p *rolloutProgress) describeServer(server *fleetstatus.NodeStatus) (description string, hasReason bool) {
	node := p.nodes[server]
	if node == nil {
		node = p.snapshot.DescribeNode(server, p.channel, p.release)
	}
	switch description = string(node.State); {
	case node.Phase == fleetstatus.PhaseSilent && !node.IsSwitched:
		description += ", hook " + string(fleetstatus.HookRunning) // it has a grant, but its report did not arrive
	case node.State == fleetstatus.StateDownloading:
		description += ", " + fleetstatus.FormatPercentage(node.GetFraction())
	case !server.IsReachable && node.ActiveRelease == p.release.Name && (node.HookState.IsUnfinished() || node.HookState == fleetstatus.HookFailed):
		description += ", hook " + string(node.HookState)
	case server.IsReachable && !server.IsConfirmed:
		description += ", not confirmed yet"
	}
	if node.Reason == "" {
		return description, false
	}
	return description + ": " + node.Reason, !node.IsInLaterStep
}
