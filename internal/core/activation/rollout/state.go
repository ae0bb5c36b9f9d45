// Package rollout is the controller that decides when each server activates a release.
//
// The signed record says what may run, and the controller only when. The trackers' leader calls Advance
// with the servers' reports, and commits the difference to the log. One pass has four stages:
//
//  1. transition.go moves each server's Entry by one row of a table.
//  2. halt.go halts a rollout whose failures exceed a limit. Only a command removes a failure.
//  3. step.go passes each step whose servers have finished an uninterrupted bake.
//  4. grant.go serves the requests for which the rack has capacity, over all channels.
//
// The controller never infers why a server is absent: silence is neither a success nor a failure.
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

// The values of Phase.
const (
	// PhaseNone is that of a server without an Entry.
	PhaseNone Phase = iota
	// PhaseGranted lasts until the server reports a result.
	PhaseGranted
	// PhaseLoaded follows a successful activation. The server's step waits for it.
	PhaseLoaded
	// PhaseFormer is that of a server which has loaded the release, and has since left, been cordoned or moved on.
	PhaseFormer
	// PhaseFailed follows a failure of the activation.
	PhaseFailed
	// PhaseFaulted follows a failure after a successful activation.
	PhaseFaulted
	// PhaseRetrying lasts from a retry-hook until its grant.
	PhaseRetrying
	// PhaseExcused is that of a server whose failure or silence clear-halt has accepted.
	PhaseExcused
)

// Grant permits one server to drain, switch and run its hook. The zero value permits nothing.
type Grant struct {
	Position record.Position
	// FallbackPosition is that of the only release to which the server may revert if the activation fails, or zero.
	FallbackPosition record.Position
}

// Entry is the controller's record of one server in one rollout.
type Entry struct {
	Phase    Phase
	Location topology.Location
	// StepIndex is the first step of the plan that selects the server.
	StepIndex int
	// Cause describes the failure that stands against the server, or is empty. It outlasts the grant of a retry.
	Cause string
	// RecordPosition is below that of every command that follows Cause, or else the creation of the entry.
	RecordPosition record.Position
	// FallbackPosition is that of the Grant, in PhaseGranted.
	FallbackPosition record.Position
	// BootID is the last Report.BootID. A logged shutdown resets it to 0.
	BootID uint64
	// StalledSince is the Input.Now since which the server has not been healthy and reporting, or 0.
	StalledSince int64
	// IsCanary is set if the release was staged when the entry was created.
	IsCanary bool
	// IsLate is set if the step was already baking, and so does not wait for the bake of this server.
	IsLate bool
	// IsExempt is set if the entry counts in no halt: the success of the rollout has tolerated it, or precedes the server's first release.
	IsExempt bool
}

// HasLoaded reports whether the server has activated the release successfully.
func (e Entry) HasLoaded() bool { return phases{PhaseLoaded, PhaseFormer, PhaseFaulted}.has(e.Phase) }

func (e Entry) isFailure() bool { return e.Cause != "" && !e.IsExempt }

// Halt says whether failures stop further grants. The values are stored, and ordered by severity.
type Halt uint8

// The values of Halt.
const (
	HaltNone Halt = iota
	// HaltSuspended lasts until the results of a retry-hook.
	HaltSuspended
	// HaltFailed lasts until a command. It starts the rollback of a plan.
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
	// HasPlan is set until the success of a release with a plan. It outlasts the replacement of the release.
	HasPlan bool
	// StepIndex is the current step of the plan. len(Plan.Steps) is the last, which has every server.
	StepIndex int
	// IsBaking is set once every server that the step waits for has been healthy.
	IsBaking bool
	// MissingCount is the number of healthy servers that the step of a plan lacks, while it has none left to activate.
	MissingCount int
	// ToleratedCount is the limit of failures of its plan. A scale-in does not lower it.
	ToleratedCount int
	// FailureCount is the number of failures without a retry, as of the last pass. Only a command lowers it.
	FailureCount int
	// DepartureCount is the number of servers that have left the fleet with a grant, while none has loaded the release. clear-halt resets it.
	DepartureCount int
	// Halt applies to every rack. RackHalts omits HaltNone.
	Halt      Halt
	RackHalts map[topology.Location]Halt
	// LacksHistory is set from a loss of the controller's state until clear-halt. Failures may be unknown meanwhile.
	LacksHistory bool
	// Entries, by node name, omits the servers that need no grant. That of a success lasts until its server has loaded a later release.
	Entries map[string]Entry
}

// GetHalt returns the halt that applies to the rack at location. r may be nil.
func (r *Rollout) GetHalt(location topology.Location) Halt {
	if r == nil {
		return HaltNone
	}
	return max(r.Halt, r.RackHalts[location])
}

// IsHalted reports whether HaltFailed applies to any rack. r may be nil.
func (r *Rollout) IsHalted() bool {
	return r != nil && (r.Halt == HaltFailed || slices.Contains(slices.Collect(maps.Values(r.RackHalts)), HaltFailed))
}

// maxDepartureCount lets one scale-in delay nothing.
const maxDepartureCount = 2

// AwaitsFirstLoad reports whether no further server starts until one has loaded the release, which may be what makes them leave.
func (r *Rollout) AwaitsFirstLoad() bool { return r.DepartureCount >= maxDepartureCount }

// HasHalt reports whether any rack has a halt, even a suspended one.
func (r *Rollout) HasHalt() bool { return r.Halt != HaltNone || len(r.RackHalts) > 0 }

func (r *Rollout) raiseRackHalt(location topology.Location, halt Halt) {
	if r.RackHalts == nil {
		r.RackHalts = map[topology.Location]Halt{}
	}
	r.RackHalts[location] = max(r.RackHalts[location], halt)
}

// GetEntry returns the entry of the server called nodeName, or zero. r may be nil.
func (r *Rollout) GetEntry(nodeName string) Entry {
	if r == nil {
		return Entry{}
	}
	return r.Entries[nodeName]
}

func (r *Rollout) setEntry(nodeName string, entry Entry) {
	if entry.Phase == PhaseNone {
		delete(r.Entries, nodeName)
	} else {
		r.Entries[nodeName] = entry
	}
}

// Channel holds the rollouts of one channel.
type Channel struct {
	// HaltClearedPosition is that of the last clear-halt that has been applied to the entries.
	HaltClearedPosition record.Position
	// RollbackPosition is that of the last record.Channel.GetPlanRollback that the controller has started.
	RollbackPosition record.Position
	// Rollouts are in ascending order of Position: those of the releases that the record permits, and earlier ones with entries.
	Rollouts []*Rollout
}

// FindRollout returns the rollout at position, or nil.
func (c Channel) FindRollout(position record.Position) *Rollout {
	if index, isFound := c.findIndex(position); isFound {
		return c.Rollouts[index]
	}
	return nil
}

// addRollout returns the rollout at position, which it creates if necessary.
func (c *Channel) addRollout(position record.Position, releaseName string) *Rollout {
	index, isFound := c.findIndex(position)
	if !isFound {
		c.Rollouts = slices.Insert(c.Rollouts, index, &Rollout{Position: position, ReleaseName: releaseName, Entries: map[string]Entry{}})
	}
	return c.Rollouts[index]
}

func (c Channel) findIndex(position record.Position) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.Rollouts, position, func(rollout *Rollout, position record.Position) int { return rollout.Position.Compare(position) })
}

func (c Channel) clone() Channel {
	c.Rollouts = slices.Clone(c.Rollouts)
	for index, rollout := range c.Rollouts {
		c.Rollouts[index] = new(*rollout)
		c.Rollouts[index].Entries, c.Rollouts[index].RackHalts = maps.Clone(rollout.Entries), maps.Clone(rollout.RackHalts)
	}
	return c
}

// State is the replicated state of the controller.
type State struct {
	// Version grows with each change. It is 0 before the first.
	Version uint64
	// RecordPosition is that of the newest record that the controller has applied.
	RecordPosition record.Position
	// IsIncomplete is set from MarkIncomplete until the next Advance.
	IsIncomplete bool
	Channels     map[string]Channel // by name
}

// MarkIncomplete returns s as a state that may lack committed changes, such as a backup.
// The next Advance halts every unfinished rollout, until clear-halt.
func (s State) MarkIncomplete() State {
	s.IsIncomplete = true
	return s
}

// IsNewerThan reports whether s supersedes other. Members that a recovery has omitted may keep
// raising the Version of their own state, so the generation and the epoch of RecordPosition rank first.
func (s State) IsNewerThan(other State) bool {
	if min(s.Version, other.Version) == 0 {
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
