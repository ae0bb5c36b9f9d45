// Package rollout is the controller that decides when each server activates a release.
//
// The signed record says what may run, and the controller only when. Advance is a pure function of the replicated
// State, the record and the servers' reports. The trackers' leader calls it, and commits the difference to a Log.
//
// A grant holds one of its rack's slots until the server reports a result. Silence is never success: a silent
// server keeps its slot, and counts as a failure until it reports again. A reported failure ends only
// by an operator's command, or by a successful retry after a repair of bit rot. The expiry of a server is a silence
// like any other. updateHalts alone decides the halts, which the commands and the status read. docs/activation.md has the rules.
//
// No function performs I/O or reads a clock. A State is immutable once it has been returned.
package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Phase is the progress of one server in one rollout. The values are stored.
type Phase uint8

// The zero Phase is that of a server without an Entry.
const (
	// PhaseAbsent is that of an unreachable server which is known to have no grant.
	PhaseAbsent Phase = iota + 1
	// PhaseUnknown is that of an unreachable or emptied server which an earlier cluster may have granted.
	PhaseUnknown
	// PhaseGranted lasts until the server reports a result.
	PhaseGranted
	// PhaseObserved follows a successful activation. A crash or silence is still a failure.
	PhaseObserved
	// PhaseConfirmed follows the observation period.
	PhaseConfirmed
	PhaseFailed
	// PhaseExcused is that of a server whose failure clear-halt has accepted.
	PhaseExcused
)

// Presence says whether a granted or observed server still reports. The values are stored.
type Presence uint8

// The values of Presence.
const (
	PresenceReporting Presence = iota
	// PresenceDeparted follows a clean exit after a successful activation.
	PresenceDeparted
	// PresenceSilent follows SilenceTimeout without a report, and PresenceLost follows LossTimeout.
	PresenceSilent
	PresenceLost
)

// Entry is the controller's record of one server in one rollout.
type Entry struct {
	Phase    Phase
	Presence Presence
	Location topology.Location
	// Cause describes the failed activation, crash or failed health check that stands against the server, or is empty.
	Cause string
	// RecordPosition is below that of every retry-hook and clear-halt that follows Cause.
	RecordPosition record.Position
	// IsCanary is set if the release was staged when the entry was created.
	IsCanary bool
	// IsLate is set if the step was already baking, and so does not wait for this server.
	IsLate bool
	// HasJoined is set if the server has joined the fleet since the command that selected the active release.
	HasJoined bool
	// IsExempt is set if a successful rollout supplies the server's first release, or still observes it. It has no slot, and counts in no halt.
	IsExempt bool
	// IsRetry is set while the grant follows a retry-hook or a repair, or is self-granted and follows a silence. Its success clears Cause.
	IsRetry bool
	// RevokedRetryPosition equals RecordPosition if a retry has ended without a result, so that Cause is of an earlier attempt. Only events depend on it.
	RevokedRetryPosition record.Position
	// HadRelease is set if the server has had a release since its grant and its last clean exit, and HasSwitched once it
	// has reported the switch. They reveal a lost disk. In PhaseAbsent, HasSwitched marks a server that went down under a cordon.
	HadRelease, HasSwitched bool
	// ReplacementCount is the number of servers with an empty disk that have taken the name after a clean exit during a plan. Each resets HasSwitched.
	ReplacementCount int
	// IsHalting is set if the failure is one of Rollout.HaltingCount. It has no meaning while that is 0.
	IsHalting bool
	// IsRestoredSilence is set if a FailureBackup has supplied PresenceLost without a Cause, until the server reports.
	IsRestoredSilence bool
	// HasLostDisk is set in PhaseUnknown if the server has reported an empty disk to a rollout that LacksHistory.
	HasLostDisk bool
	// HasReportedRestore is Report.MayHaveLostFault of the last pass that has reached the server. That restore explains no later silence.
	HasReportedRestore bool
	// Labels lets a removed server count in its step. It is empty once the server can fail no plan.
	Labels topology.Labels
	// IsSelfGranted is set if an agent that predates the controller has started the activation. After its upgrade, it needs a slot to continue.
	IsSelfGranted bool
}

func (e Entry) toMember(nodeName string) topology.Member {
	return topology.Member{Location: e.Location, Name: nodeName, Labels: e.Labels}
}

// isReplacement reports whether the server may replace one that has left its step.
func (e Entry) isReplacement() bool { return e.IsLate || e.HasJoined }

// countDepartedReplacements returns the number of late servers that have left under the name of e. The first server of a name is late only with IsLate.
func (e Entry) countDepartedReplacements() int {
	count := e.ReplacementCount
	if e.Presence == PresenceDeparted {
		count++
	}
	if !e.IsLate {
		count--
	}
	return max(count, 0)
}

// isLateForBake reports whether the bake may end without the server. The first replacement under a name repeats the bake of that name.
func (e Entry) isLateForBake() bool { return e.IsLate || e.ReplacementCount > 1 }

// hasGrant reports whether the controller permits the server to activate.
func (e Entry) hasGrant() bool { return e.Phase == PhaseGranted && !e.IsSelfGranted }

// IsSilent reports whether the release may have stopped the server.
func (e Entry) IsSilent() bool { return e.Phase == PhaseUnknown || e.Presence >= PresenceSilent }

// Halt says whether failures stop further grants. The values are stored, and ordered by severity.
type Halt uint8

// The values of Halt.
const (
	HaltNone Halt = iota
	// HaltSuspended rests on failures that may yet end: a silence below LossTimeout, PhaseUnknown, or a pending retry.
	HaltSuspended
	// HaltFailed rests on reported failures and lost servers. It starts the rollback of a plan.
	HaltFailed
)

// Result is how a rollout has ended. It never changes afterwards. The values are stored.
type Result uint8

// The values of Result.
const (
	ResultNone Result = iota
	ResultSucceeded
	ResultRolledBack
)

// Rollout is the activation of the release at one position.
type Rollout struct {
	Position    record.Position
	ReleaseName string
	Result      Result
	// StepIndex is the current step of the plan. len(Plan.Steps) is the last, which has every server.
	StepIndex int
	// IsBaking is set once every reachable server of the step has been healthy.
	IsBaking bool
	// MissingCount is the number of healthy servers that the step of a plan lacks, while it has none left to activate.
	MissingCount int
	// ToleratedCount is the limit of failures of its plan. It outlasts the plan, and a scale-in does not lower it.
	ToleratedCount int
	// HaltingCount is the number of failures that has halted the plan, until one of those ends. So no change of its servers ends that halt.
	// After a success, only a FailureBackup sets it.
	HaltingCount int
	// Halt applies to every rack. RackHalts omits HaltNone.
	Halt      Halt
	RackHalts map[topology.Location]Halt
	// InheritsFailures is set if the failures of earlier rollouts with ReleaseName count in this one.
	InheritsFailures bool
	// HaltClearedPosition is that of the last clear-halt that has concerned the release, or has preceded the rollout.
	HaltClearedPosition record.Position
	// PredatesCluster is set if an earlier cluster may have granted servers of which this one has no entry.
	PredatesCluster bool
	// PredatesController is set if agents that predate the controller can read a record with the release.
	PredatesController bool
	// LacksHistory is set if a cluster has started without a state of the rollout, as after the loss of the trackers' disks.
	// The promotion of a staged or replaced release without a state has it too.
	LacksHistory bool
	// Entries, by node name, omits the servers that need no grant, and those that have since loaded a later release.
	Entries map[string]Entry
}

// GetHalt returns the halt that applies to the rack at location. r may be nil.
func (r *Rollout) GetHalt(location topology.Location) Halt {
	if r == nil {
		return HaltNone
	}
	return max(r.Halt, r.RackHalts[location])
}

// CountSilentServers returns the number of servers that went silent within the observation period, also after a
// success, how many of those are lost, and the number of the others that have activated the release. r may be nil.
func (r *Rollout) CountSilentServers() (silentCount, lostCount, otherCount int) {
	if r == nil {
		return 0, 0, 0
	}
	for _, entry := range r.Entries {
		switch {
		case entry.Presence == PresenceLost:
			silentCount, lostCount = silentCount+1, lostCount+1
		case entry.Presence == PresenceSilent:
			silentCount++
		case entry.Phase == PhaseObserved, entry.Phase == PhaseConfirmed:
			otherCount++
		}
	}
	return silentCount, lostCount, otherCount
}

// IsHalted reports whether HaltFailed applies to any rack. r may be nil.
func (r *Rollout) IsHalted() bool {
	return r != nil && (r.Halt == HaltFailed || slices.Contains(slices.Collect(maps.Values(r.RackHalts)), HaltFailed))
}

// HasHalt reports whether any rack has a halt, even a suspended one.
func (r *Rollout) HasHalt() bool { return r.Halt != HaltNone || len(r.RackHalts) > 0 }

func (r *Rollout) setRackHalt(location topology.Location, halt Halt) {
	if r.RackHalts == nil {
		r.RackHalts = map[topology.Location]Halt{}
	}
	r.RackHalts[location] = halt
}

// GetEntry returns the entry of the server called nodeName, or zero. r may be nil.
func (r *Rollout) GetEntry(nodeName string) Entry {
	if r == nil {
		return Entry{}
	}
	return r.Entries[nodeName]
}

// Channel holds the rollouts of one channel.
type Channel struct {
	// HaltClearedPosition is that of the last clear-halt that has been applied to the entries.
	HaltClearedPosition record.Position
	// RollbackPosition is that of the last record.Channel.GetPlanRollback that the controller has started.
	RollbackPosition record.Position
	// UnobservedPosition is Assignment.UnobservedPosition.
	UnobservedPosition record.Position
	FailureBackup      FailureBackup
	// LoadedPositions has, by node name, each Assignment.LoadedPosition that the entries no longer show. It is immutable, and nil if empty.
	LoadedPositions map[string]record.Position
	// Rollouts are in ascending order of Position: those of the releases that the record selects, and earlier ones with entries.
	Rollouts []*Rollout
}

// FindRollout returns the rollout at position, or nil.
func (c Channel) FindRollout(position record.Position) *Rollout {
	if index, isFound := c.findIndex(position); isFound {
		return c.Rollouts[index]
	}
	return nil
}

func (c Channel) hasGrantedEntry(nodeName string) bool {
	return slices.ContainsFunc(c.Rollouts, func(rollout *Rollout) bool { return rollout.Entries[nodeName].Phase == PhaseGranted })
}

// hasLoadedAfter reports whether the server called nodeName has successfully activated a release above position.
func (c Channel) hasLoadedAfter(nodeName string, position record.Position) bool {
	return c.findLoadedPosition(nodeName).Compare(position) > 0
}

func (c Channel) findIndex(position record.Position) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.Rollouts, position, func(rollout *Rollout, position record.Position) int { return rollout.Position.Compare(position) })
}

func (c Channel) clone() Channel {
	c.Rollouts = slices.Clone(c.Rollouts)
	for index, rollout := range c.Rollouts {
		c.Rollouts[index] = new(*rollout)
		c.Rollouts[index].Entries = maps.Clone(rollout.Entries)
	}
	return c
}

// State is the replicated state of the controller.
type State struct {
	// Version grows with each change. It is 0 before the first.
	Version uint64
	// RecordPosition is that of the newest record that the controller has applied.
	RecordPosition record.Position
	Channels       map[string]Channel // by name
}

// DiscardedVersion is the State.Version that a member gives the state of a discarded history, so that any other supersedes it.
const DiscardedVersion = 1

// IsNewerThan reports whether s supersedes other. Members that a recovery has omitted may keep
// raising the Version of their own state, so the generation and the epoch of RecordPosition rank first.
func (s State) IsNewerThan(other State) bool {
	if min(s.Version, other.Version) <= DiscardedVersion {
		return s.Version > other.Version
	}
	position, otherPosition := s.RecordPosition, other.RecordPosition
	return cmp.Or(cmp.Compare(position.Generation, otherPosition.Generation), cmp.Compare(position.Epoch, otherPosition.Epoch), cmp.Compare(s.Version, other.Version)) > 0
}

// ApplyRollbacks returns fleet with the plans' rollbacks that the controller has started.
func (s State) ApplyRollbacks(fleet record.State) record.State {
	for name, channel := range s.Channels {
		fleet = fleet.ApplyPlanRollback(name, channel.RollbackPosition)
	}
	return fleet
}
