package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// WithState returns a copy of s for another record, with the rollbacks that the controller has started.
func (s *Snapshot) WithState(state record.State) *Snapshot {
	copied := *s
	copied.State = s.Controller.ApplyRollbacks(state)
	return &copied
}

// HasLeader reports whether the trackers can commit, which the controller needs for every decision.
func (s *Snapshot) HasLeader() bool { return s.Group.Problem == "" }

// HasRolloutSucceeded reports whether the controller has recorded the success of the release at position.
func (s *Snapshot) HasRolloutSucceeded(channelName string, position record.Position) bool {
	state := s.Controller.Channels[channelName].FindRollout(position)
	return state != nil && state.Result == rollout.ResultSucceeded
}

// ListFailures returns the failures that stand against release, in ascending order of name. If the controller has yet to
// start its rollout, they are those that it will inherit. No failure IsRetrying while its server cannot perform the retry.
func (s *Snapshot) ListFailures(channelName string, release *record.Release) (failures []rollout.Failure) {
	controlled, cleared := s.Controller.Channels[channelName], s.State.GetChannel(channelName).HaltClearedPosition
	if known := cmp.Or(controlled.FindRollout(release.Position), controlled.FindPredecessor(release)); known != nil {
		failures = s.Controller.ListFailures(s.State, channelName, known.Position)
	}
	if cleared.Compare(controlled.HaltClearedPosition) > 0 {
		failures = slices.DeleteFunc(failures, func(failure rollout.Failure) bool { return failure.RecordPosition.Compare(cleared) < 0 })
	}
	if len(failures) == 0 {
		return nil
	}
	channel, servers := s.State.GetChannel(channelName), map[string]*NodeStatus{}
	for _, server := range s.ListServers(channelName) {
		servers[server.Name] = server
	}
	for _, failure := range listPointers(failures) {
		server := servers[failure.NodeName]
		isPresent := server != nil && !s.IsAbsent(server)
		failure.IsRetrying = isPresent && (failure.IsRetrying || channel.FindHookRetry(server.Member).Compare(failure.RecordPosition) > 0)
	}
	return failures
}

// LacksHistory reports whether the trackers have lost the state of the rollout of release, and no clear-halt has followed.
func (s *Snapshot) LacksHistory(channelName string, release *record.Release) bool {
	controlled := s.Controller.Channels[channelName]
	known := cmp.Or(controlled.FindRollout(release.Position), controlled.FindPredecessor(release))
	return known.IsHalted() && known.LacksHistory && s.State.GetChannel(channelName).HaltClearedPosition == controlled.HaltClearedPosition
}

// ListExpiredNames returns the uncordoned servers that the rollout of release waits for, and that Nodes lacks, in ascending order.
func (s *Snapshot) ListExpiredNames(channelName string, release *record.Release) (names []string) {
	controlled, channel := s.Controller.Channels[channelName], s.State.GetChannel(channelName)
	state := controlled.FindRollout(release.Position)
	if state == nil || state.Result != rollout.ResultNone || channel.HaltClearedPosition != controlled.HaltClearedPosition {
		return nil
	}
	isListed := make(map[string]bool, len(s.Nodes))
	for index := range s.Nodes {
		isListed[s.Nodes[index].Name] = true
	}
	awaitsBake := state.HasPlan || channel.Staged != nil && channel.Staged.Position == release.Position
	for name, entry := range state.Entries {
		isAwaited := entry.Phase == rollout.PhaseGranted || entry.Phase == rollout.PhaseLoaded && awaitsBake
		if isAwaited && !isListed[name] && !s.State.IsCordoned(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// ReasonLostHistory explains the halt of a rollout for which Snapshot.LacksHistory is true.
const ReasonLostHistory = "the trackers have lost the state of its rollout, so it may have failed; check its servers, and run clear-halt or rollback"

func isRetrying(failure rollout.Failure) bool { return failure.IsRetrying }

// ListFailureNames returns the names of the servers of failures. It is never nil.
func ListFailureNames(failures []rollout.Failure) []string {
	names := make([]string, len(failures))
	for index, failure := range failures {
		names[index] = failure.NodeName
	}
	return names
}

// controlledRelease is what the controller knows about the rollout of one release.
type controlledRelease struct {
	snapshot     *Snapshot
	channelName  string
	channel      record.Channel
	release      *record.Release   // nil, or one of the releases of channel
	state        *rollout.Rollout  // empty until the controller has started the rollout
	plan         *record.Plan      // nil unless the release has one that has not succeeded
	failures     []rollout.Failure // the result of Snapshot.ListFailures
	hasRetry     bool              // one of failures IsRetrying
	stepActivity string            // cached by describeStepWait
	// slotHolders has the names of the servers of each rack that are out of service. It is cached by describeSlotHolders.
	slotHolders map[topology.Location][]string
	// others caches the channel's other releases.
	others map[*record.Release]*controlledRelease
}

func (s *Snapshot) newControlledRelease(channelName string, release *record.Release) *controlledRelease {
	c := &controlledRelease{
		snapshot: s, channelName: channelName, channel: s.State.GetChannel(channelName), release: release,
		state: &rollout.Rollout{}, others: map[*record.Release]*controlledRelease{},
	}
	if release == nil || GetRole(c.channel, release) == RoleUpload {
		return c
	}
	c.state, c.failures = cmp.Or(s.Controller.Channels[channelName].FindRollout(release.Position), c.state), s.ListFailures(channelName, release)
	if c.hasRetry = slices.ContainsFunc(c.failures, isRetrying); release == c.channel.Active && !c.hasSucceeded() {
		c.plan = c.channel.GetPlan()
	}
	return c
}

func (c *controlledRelease) hasSucceeded() bool { return c.state.Result == rollout.ResultSucceeded }

func (c *controlledRelease) findFailure(nodeName string) (failure rollout.Failure, isFound bool) {
	index, isFound := slices.BinarySearchFunc(c.failures, nodeName, func(failure rollout.Failure, name string) int { return cmp.Compare(failure.NodeName, name) })
	if isFound {
		failure = c.failures[index]
	}
	return failure, isFound
}

// getHalt returns the controller's halt of the rack at location.
func (c *controlledRelease) getHalt(location topology.Location) rollout.Halt {
	return min(c.state.GetHalt(location), c.getMaxHalt())
}

// getMaxHalt is below HaltFailed while the controller has yet to apply a command that ends or suspends a halt.
func (c *controlledRelease) getMaxHalt() rollout.Halt {
	switch {
	case c.lacksHistory():
		return rollout.HaltFailed
	case len(c.failures) == 0: // after clear-halt or cordon
		return rollout.HaltNone
	case c.hasRetry && c.channel.HookRetryPosition.Compare(c.snapshot.Controller.RecordPosition) > 0:
		return rollout.HaltSuspended
	default:
		return rollout.HaltFailed
	}
}

func (c *controlledRelease) lacksHistory() bool {
	return c.release != nil && c.snapshot.LacksHistory(c.channelName, c.release)
}

// isHalted reports whether getHalt returns HaltFailed for any rack.
func (c *controlledRelease) isHalted() bool {
	return c.state.IsHalted() && c.getMaxHalt() == rollout.HaltFailed
}

// isTolerated reports whether the rollout can succeed in spite of failure, since that has followed a successful activation and halts nothing.
func (c *controlledRelease) isTolerated(failure rollout.Failure) bool {
	return failure.Phase == rollout.PhaseFaulted && !c.isStrict()
}

// isStrict reports whether a crash counts against the release although its server has recovered.
func (c *controlledRelease) isStrict() bool {
	return c.release != c.channel.Active || c.plan != nil || c.isHalted()
}

// describeHalt returns why halt keeps a server at location from its activation.
func (c *controlledRelease) describeHalt(halt rollout.Halt, location topology.Location) string {
	failures, scope := c.failures, "fleet"
	if c.state.Halt < halt && c.state.RackHalts[location] >= halt && !c.hasRetry {
		failures, scope = slices.DeleteFunc(slices.Clone(failures), func(failure rollout.Failure) bool { return failure.Location != location }), "rack"
	}
	switch names := JoinNames(ListFailureNames(failures), maxNameCount); {
	case c.lacksHistory():
		return fmt.Sprintf("rolling activation halted in the fleet for release %q: %s", c.release.Name, ReasonLostHistory)
	case halt == rollout.HaltFailed:
		return fmt.Sprintf("rolling activation halted in the %s: release %q has failed on %s; run rollback, retry-hook, cordon or clear-halt", scope, c.release.Name, names)
	default:
		return "waiting for the retry on " + names
	}
}

// explainStoppedController returns why no activation can be granted, or "".
func (s *Snapshot) explainStoppedController() string {
	switch {
	case !s.HasLeader() && s.State.Trackers.ID == 0: // after an upgrade from the first version
		return "waiting for a majority of the trackers, which have formed no group; run a command that changes the fleet, such as resume"
	case !s.HasLeader():
		return "waiting for a majority of the trackers, which grant each activation"
	case s.Controller.RecordPosition == record.Position{} && len(s.Trackers) > 0 && s.Uptime >= AbsenceTimeout:
		return "waiting for the trackers to start the rollout controller; upgrade every tracker"
	default:
		return ""
	}
}

// describeStepWait returns why member, which belongs to a later step, has no grant.
func (c *controlledRelease) describeStepWait(member topology.Member) string {
	if c.stepActivity == "" {
		c.stepActivity = c.snapshot.DescribePlan(c.channelName, c.plan).describeActivity()
	}
	return fmt.Sprintf("waiting for step %d of the plan; step %d %s", c.plan.FindStepIndex(member)+1, c.state.StepIndex+1, c.stepActivity)
}

const reasonDepartures = "several servers have left the fleet during their hooks, and none has loaded the release yet; run rollback, or clear-halt to try others"

// awaitsFirstLoad is rollout.Rollout.AwaitsFirstLoad, unless the controller has yet to apply a clear-halt.
func (c *controlledRelease) awaitsFirstLoad() bool {
	return c.state.AwaitsFirstLoad() && c.channel.HaltClearedPosition == c.snapshot.Controller.Channels[c.channelName].HaltClearedPosition
}

// describeSlotHolders returns why a server of the rack at location has no grant. The servers
// that hold the slots may be those of another rollout or channel, which the rest of the status does not show.
func (c *controlledRelease) describeSlotHolders(location topology.Location) string {
	if c.slotHolders == nil {
		c.slotHolders = c.snapshot.listSlotHolders()
	}
	if names := c.slotHolders[location]; len(names) > 0 {
		return fmt.Sprintf("waiting for %s to free a slot of rack %s", JoinNames(names, maxNameCount), location)
	}
	return "waiting for a slot of rack " + location.String()
}

func (s *Snapshot) listSlotHolders() map[topology.Location][]string {
	holders := map[topology.Location][]string{}
	for _, channel := range s.Controller.Channels {
		for _, state := range channel.Rollouts {
			for name, entry := range state.Entries {
				if entry.Phase == rollout.PhaseGranted && !entry.IsExempt {
					holders[entry.Location] = append(holders[entry.Location], name)
				}
			}
		}
	}
	for _, node := range listPointers(s.Nodes) {
		if node.IsReachable && slices.ContainsFunc(node.Report.Channels, func(channel ChannelReport) bool { return channel.IsOutOfService }) {
			holders[node.Location] = append(holders[node.Location], node.Name)
		}
	}
	for location, names := range holders {
		holders[location] = slices.DeleteFunc(record.MergeNames(names), s.State.IsCordoned)
	}
	return holders
}
