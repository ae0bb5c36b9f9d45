package witness

import (
	"errors"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// ErrNoCopy reports a record that would not survive the loss of the trackers' disks.
var ErrNoCopy = errors.New("no server or origin has stored it; start or repair one")

const removalAdvice = "or run `rackswarm remove-node` for those that are gone"

// Holder is a known node, as the tracker that has committed a record sees it.
type Holder struct {
	Name                   string
	IsOrigin, IsEphemeral  bool
	HasStored, IsReachable bool
	// HasStoredVoters is set if it has stored the record at record.State.VotersPosition, or a descendant.
	HasStoredVoters bool
	// HasExited is set if the node cannot answer a Poll as a continuous process without the record: its
	// process appears to have ended or to be suspended, or has the record and cannot store it. A closed connection proves none of that.
	HasExited bool
	// IsColocated is set if the node is on the host of a sole tracker, and so can be lost with its disk.
	IsColocated bool
}

// Copies counts the nodes that have stored a committed record.
type Copies struct {
	voters, previousVoters record.Voters
	known                  knownNodes
	// These are sets of the names of voters.
	stored, storedVoters, exited map[string]bool

	storedCount, awaitedCount int
	// Of all servers, voters or not, uninformedServerCount may be running without the record.
	storedServerCount, uninformedServerCount int
	// An ordinary server, voter or not, is not ephemeral.
	ordinaryServerCount, storedOrdinaryServerCount int
	// A remote node is neither ephemeral nor colocated.
	storedRemoteCount, uninformedRemoteCount int
}

// NewCopies returns the Copies of the record with state, without any node.
func NewCopies(state record.State) *Copies {
	return &Copies{voters: state.Voters, previousVoters: state.PreviousVoters, stored: map[string]bool{}, storedVoters: map[string]bool{}, exited: map[string]bool{}}
}

// AddNode counts node.
func (c *Copies) AddNode(node Holder) {
	if c.voters.IsEmpty() {
		c.known.addNode(node.Name, node.IsOrigin, node.IsEphemeral)
	}
	if c.voters.IsEmpty() || c.voters.HasName(node.Name) || c.previousVoters.HasName(node.Name) {
		addName(c.stored, node.Name, node.HasStored)
		addName(c.storedVoters, node.Name, node.HasStoredVoters)
		addName(c.exited, node.Name, node.HasExited)
	}
	c.storedCount += countIf(node.HasStored)
	isUninformed, isRemote := !node.HasStored && !node.HasExited, !node.IsEphemeral && !node.IsColocated
	c.awaitedCount += countIf(node.IsReachable && !node.HasStored)
	c.storedServerCount += countIf(node.HasStored && !node.IsOrigin)
	c.uninformedServerCount += countIf(isUninformed && !node.IsOrigin)
	c.ordinaryServerCount += countIf(!node.IsOrigin && !node.IsEphemeral)
	c.storedOrdinaryServerCount += countIf(node.HasStored && !node.IsOrigin && !node.IsEphemeral)
	c.storedRemoteCount += countIf(node.HasStored && isRemote)
	c.uninformedRemoteCount += countIf(isUninformed && isRemote)
}

func addName(set map[string]bool, name string, condition bool) {
	if condition {
		set[name] = true
	}
}

// IsComplete reports whether a majority of the witnesses, or else every reachable node, has stored the record.
func (c *Copies) IsComplete() bool {
	return 2*countPresent(c.voters.WitnessNames, c.stored) > len(c.voters.WitnessNames) || !c.HasAwaitedNodes()
}

// HasAwaitedNodes reports whether a reachable node has yet to store the record.
func (c *Copies) HasAwaitedNodes() bool { return c.awaitedCount > 0 }

// CheckDurable returns an error if a process could pass Poll.CheckQuorum without the record,
// or if the only host with the record may be cut off from a running fleet.
func (c *Copies) CheckDurable() error {
	voters := c.known.resolveVoters(c.voters)
	if c.storedCount == 0 {
		return ErrNoCopy
	}
	if err := c.checkQuorum(voters, c.stored); err != nil {
		return err
	}
	if err := c.CheckPreviousVoters(); err != nil {
		return err
	}
	if c.storedRemoteCount == 0 && c.uninformedRemoteCount > 0 && 2*c.storedOrdinaryServerCount < c.ordinaryServerCount {
		return fmt.Errorf("only the tracker's own host has a lasting copy, and %d of the other nodes may be running without it; reconnect one, %s", c.uninformedRemoteCount, removalAdvice)
	}
	return nil
}

// CheckPreviousVoters returns an error until a quorum of the previous voters has stored their replacement.
// A process with an older record could otherwise take it for the newest on their answers.
func (c *Copies) CheckPreviousVoters() error {
	if c.previousVoters.IsEmpty() {
		return nil
	}
	return c.checkQuorum(c.previousVoters, c.storedVoters)
}

// CanReplaceVoters reports whether a child of the record may name other voters. Holder.HasStored must be set for the
// nodes that would store that child: a replacement that cannot be confirmed would keep later commands from making another.
func (c *Copies) CanReplaceVoters() bool {
	return c.voters.IsEmpty() || c.CheckPreviousVoters() == nil && c.checkQuorum(c.voters, c.stored) == nil
}

// checkQuorum requires that stored has half of the servers, or an origin and a server, and also a witness. With an origin,
// it does without the server, or the witness, if all have exited.
func (c *Copies) checkQuorum(voters record.Voters, stored map[string]bool) error {
	serverCount, runningServers := countPresent(voters.ServerNames, stored), listMissing(voters.ServerNames, c.exited)
	switch hasHalf := serverCount > 0 && 2*serverCount >= len(voters.ServerNames); {
	case voters.IsEmpty():
		return errors.New("only ephemeral servers have stored it; start an origin")
	case !hasHalf && countPresent(voters.OriginNames, stored) == 0:
		return fmt.Errorf("no origin has stored it, and only %d of %d servers, since a node counts only once a confirmed command has named it; start %s, %s",
			serverCount, len(voters.ServerNames), fleetstatus.JoinNames(append(listMissing(voters.OriginNames, stored), listMissing(voters.ServerNames, stored)...), maxNamedCount), removalAdvice)
	case serverCount == 0 && len(runningServers) > 0:
		return fmt.Errorf("none of the servers %s has stored it, and they may be running without it; reconnect one, %s", fleetstatus.JoinNames(runningServers, maxNamedCount), removalAdvice)
	case serverCount == 0 && c.storedServerCount == 0 && c.uninformedServerCount > 0:
		return fmt.Errorf("no server has stored it, and %d may be running without it; reconnect one, %s", c.uninformedServerCount, removalAdvice)
	case countPresent(voters.WitnessNames, stored) == 0 && len(listMissing(voters.WitnessNames, c.exited)) > 0:
		return fmt.Errorf("none of the witnesses %s has stored it, and they may be running without it; reconnect one, %s", fleetstatus.JoinNames(voters.WitnessNames, maxNamedCount), removalAdvice)
	case len(voters.WitnessNames) > 0 && countPresent(voters.WitnessNames, stored)+countPresent(voters.OriginNames, stored) == 0:
		return fmt.Errorf("no origin and none of the witnesses %s has stored it; start one, %s", fleetstatus.JoinNames(voters.WitnessNames, maxNamedCount), removalAdvice)
	default:
		return nil
	}
}
