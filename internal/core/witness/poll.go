package witness

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// maxNamedCount bounds the node names in an error.
const maxNamedCount = 10

// ErrNoNode reports a Poll without any node that could answer.
var ErrNoNode = errors.New("no server or origin has registered; start them with this tracker in their --tracker flags")

// Node is a known server or origin, as a process that has restarted sees it.
type Node struct {
	Name                  string
	IsOrigin, IsEphemeral bool
	// IsOptional is set for a node that has left. A process awaits it only if its record names voters, or its disk is not intact.
	IsOptional bool
	// HasAnswered is set if the process includes the records that the node has had since the poll began.
	HasAnswered bool
	// HasLostRecords is set if its disk was empty, restored or damaged, and no working group has confirmed it since.
	HasLostRecords bool
	// IsContinuous is set if a working group has confirmed its process. Only a partition can have kept a later command from it.
	IsContinuous bool
	// IsRemoved is set if a record that is later than the membership has removed the node.
	IsRemoved bool
}

// Poll is the evidence that the newest record of a process is the fleet's.
type Poll struct {
	// Newest is the state of that record, which is zero if the process has none.
	Newest record.State
	Nodes  []Node
	// HasOwnDisks is as in consensus.Resumption. Such trackers have every record that has removed the voters.
	HasOwnDisks bool
}

// tally has the voters of a Poll, and sets of names. Each set is a subset of the one before.
type tally struct {
	record.Voters

	areNamed                     bool // by the record
	answered, intact, continuous map[string]bool
	// silentNonVoters are the other nodes that are not ephemeral, and have not answered.
	silentNonVoters []string
	// silentSuccessors are the origins among those, if the voters are only origins. With one of them, remove-node
	// replaces the voters without a copy on any, so those that run again are no quorum.
	silentSuccessors []string
}

func (p Poll) countAnswers() tally {
	count := tally{areNamed: !p.Newest.Voters.IsEmpty(), answered: map[string]bool{}, intact: map[string]bool{}, continuous: map[string]bool{}}
	var known knownNodes
	for _, node := range p.Nodes {
		if !count.areNamed {
			known.addNode(node.Name, node.IsOrigin, node.IsEphemeral)
		} else if !p.Newest.Voters.HasName(node.Name) {
			if !node.HasAnswered && !node.IsEphemeral {
				count.silentNonVoters = append(count.silentNonVoters, node.Name)
				if voters := p.Newest.Voters; node.IsOrigin && !node.IsRemoved && !p.HasOwnDisks && len(voters.ServerNames) == 0 && len(voters.OriginNames) < record.MaxVoterCount {
					count.silentSuccessors = append(count.silentSuccessors, node.Name)
				}
			}
			continue
		}
		addName(count.answered, node.Name, node.HasAnswered)
		addName(count.intact, node.Name, node.HasAnswered && !node.HasLostRecords)
		addName(count.continuous, node.Name, node.HasAnswered && !node.HasLostRecords && node.IsContinuous)
	}
	count.Voters = known.resolveVoters(p.Newest.Voters)
	return count
}

// isCovered reports whether all of names are intact, and one disproves that they have all exited. A firewall
// or a proxy can make a running node look exited, so trackers that have lost their disks do not rely on that.
func (t tally) isCovered(names []string) bool {
	return countPresent(names, t.intact) == len(names) && countPresent(names, t.continuous) > 0 && len(t.silentSuccessors) == 0
}

// checkQuorum succeeds if every origin is intact, and trusted has most servers or every server among the witnesses.
// Otherwise every voter must answer and, if one has lost its copies, every other node that may have one too.
// trustCondition describes the servers in trusted. It relies on no Holder.HasExited.
func (t tally) checkQuorum(trusted map[string]bool, trustCondition string) error {
	names := slices.Concat(t.OriginNames, t.ServerNames)
	missing, serverCount := listMissing(names, t.answered), countPresent(t.ServerNames, trusted)
	if len(missing) == 0 && countPresent(names, t.intact) < len(names) {
		names, missing = append(names, t.silentNonVoters...), slices.Sorted(slices.Values(t.silentNonVoters))
	} else {
		names, missing = append(names, t.silentSuccessors...), append(missing, slices.Sorted(slices.Values(t.silentSuccessors))...)
	}
	hasWitnesses := t.areNamed && len(t.WitnessNames) > 0 &&
		!slices.ContainsFunc(t.WitnessNames, func(name string) bool { return !trusted[name] && !slices.Contains(t.OriginNames, name) })
	hasServers := 2*serverCount > len(t.ServerNames) || len(t.ServerNames) == 0 || hasWitnesses
	cause := fmt.Sprintf("only %d of %d servers have answered %s", serverCount, len(t.ServerNames), trustCondition)
	if hasServers {
		cause = "not every origin has answered from an intact disk"
	}
	switch {
	case t.IsEmpty():
		return ErrNoNode
	case len(missing) == 0, hasServers && countPresent(t.OriginNames, t.intact) == len(t.OriginNames) && len(t.silentSuccessors) == 0:
		return nil
	default:
		return fmt.Errorf("%s, and %d of %d nodes may hold a later command but have not answered: %s",
			cause, len(missing), len(names), fleetstatus.JoinNames(slices.Compact(missing), maxNamedCount))
	}
}

// ListAwaited returns the names of the nodes whose answers could satisfy CheckQuorum.
func (p Poll) ListAwaited() (names []string) {
	if p.hasRecord() {
		count := p.countAnswers()
		voters := slices.Concat(count.OriginNames, count.ServerNames)
		if names = listMissing(voters, count.intact); len(names) > 0 && countPresent(voters, count.answered) == len(voters) {
			return append(names, count.silentNonVoters...)
		}
		return append(names, count.silentSuccessors...)
	}
	for _, node := range p.Nodes {
		if !node.HasAnswered {
			names = append(names, node.Name)
		}
	}
	return names
}

// ListCoverCandidates returns the names of the voters of which one continuous answer would satisfy CheckQuorum.
func (p Poll) ListCoverCandidates() (names []string) {
	count := p.countAnswers()
	if countPresent(count.ServerNames, count.intact) == len(count.ServerNames) {
		names = append(names, count.ServerNames...)
	}
	if count.areNamed && countPresent(count.WitnessNames, count.intact) == len(count.WitnessNames) {
		names = append(names, count.WitnessNames...)
	}
	return names
}

func (p Poll) hasRecord() bool { return p.Newest.Position != record.Position{} }

// CheckQuorum returns an error unless a holder of every confirmed record has answered, so that a node may activate.
func (p Poll) CheckQuorum() error {
	if !p.hasRecord() {
		return p.checkNewFleet()
	}
	count := p.countAnswers()
	if count.isCovered(count.ServerNames) || count.areNamed && count.isCovered(count.WitnessNames) {
		return nil
	}
	return count.checkQuorum(count.intact, "from an intact disk")
}

// CheckResumption returns an error unless trackers that have restarted may form a cluster again.
// hasIntactDisks is as in consensus.Resumption, and so is also set after a restore that no tracker has detected.
func (p Poll) CheckResumption(hasIntactDisks bool) error {
	switch count := p.countAnswers(); {
	case !p.hasRecord():
		return p.checkNewFleet()
	case !hasIntactDisks: // A server that has restarted may run from a snapshot of its block device.
		if err := count.checkQuorum(count.continuous, "without a restart"); err != nil {
			return fmt.Errorf("their disks were empty or restored, %w", err)
		}
		return nil
	case p.canResumeWithoutOrigins(count):
		return nil
	default:
		return p.CheckOriginRecords()
	}
}

// CheckOriginRecords is CheckResumption for intact disks that may be older snapshots, and so lack a record that an origin alone has confirmed.
func (p Poll) CheckOriginRecords() error {
	if count := p.countAnswers(); p.hasRecord() && !count.areNamed && p.canResumeWithoutVoters(count) {
		return nil
	}
	return p.CheckQuorum()
}

// canResumeWithoutVoters reports whether every witness has answered, or a quorum of the nodes that have not left.
// The version that wrote a record without voters has awaited no more, and its upgrade restarts the trackers.
func (p Poll) canResumeWithoutVoters(count tally) bool {
	p.Nodes = slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return node.IsOptional && !node.HasAnswered })
	return len(count.WitnessNames) > 0 && countPresent(count.WitnessNames, count.intact) == len(count.WitnessNames) || p.CheckQuorum() == nil
}

// canResumeWithoutOrigins reports whether every server among the voters has answered or, if they have none, every known server.
// It misses only a record that an origin alone has confirmed, which the trackers' own disks have. P6 needs this exception.
func (p Poll) canResumeWithoutOrigins(count tally) bool {
	if len(count.ServerNames) > 0 {
		return countPresent(count.ServerNames, count.answered) == len(count.ServerNames)
	}
	servers := slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return node.IsOrigin })
	return len(servers) > 0 && !slices.ContainsFunc(servers, func(node Node) bool { return !node.HasAnswered })
}

// checkNewFleet succeeds if more than half of the servers have answered without a record. Without servers, the origins count.
func (p Poll) checkNewFleet() error {
	required := slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return node.IsOptional && !node.HasAnswered })
	if slices.ContainsFunc(required, func(node Node) bool { return !node.IsOrigin }) {
		required = slices.DeleteFunc(required, func(node Node) bool { return node.IsOrigin })
	}
	answerCount := 0
	for _, node := range required {
		answerCount += countIf(node.HasAnswered)
	}
	switch {
	case len(required) == 0:
		return ErrNoNode
	case 2*answerCount > len(required):
		return nil
	default:
		return fmt.Errorf("only %d of %d servers have answered", answerCount, len(required))
	}
}
