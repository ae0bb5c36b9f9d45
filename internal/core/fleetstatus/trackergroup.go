package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/format/trackerpb"
)

// TrackerGroup is the state of the trackers that order the fleet's records.
type TrackerGroup struct {
	// Members is empty until the first command that changes the fleet.
	Members []GroupMember `json:"members"`
	// Problem is why commands fail, or empty.
	Problem string `json:"problem"`

	commandProblem string // as in trackerpb.GroupStatus
}

// GroupMember is one member, as the tracker that supplied the TrackerGroup sees it.
type GroupMember struct {
	Address string `json:"address"`
	Role    string `json:"role"` // leader, follower, waiting or unreachable
}

// Witness is a node that confirms commands.
type Witness struct {
	Name  string `json:"name"`
	Site  string `json:"site"`  // empty once it is removed
	State string `json:"state"` // reachable, unreachable or removed
}

func decodeGroup(encoded *trackerpb.GroupStatus) TrackerGroup {
	group := TrackerGroup{Members: []GroupMember{}, Problem: encoded.GetProblem(), commandProblem: encoded.GetCommandProblem()}
	for _, member := range encoded.GetMembers() {
		group.Members = append(group.Members, GroupMember{Address: member.GetAddress(), Role: member.GetRole()})
	}
	return group
}

// selectGroup returns the view of a tracker that can commit, or else fallback.
func selectGroup(snapshots []AgedSnapshot, fallback TrackerGroup) TrackerGroup {
	for _, snapshot := range snapshots {
		if len(snapshot.Group.Members) > 0 && snapshot.Group.Problem == "" {
			return snapshot.Group
		}
	}
	return fallback
}

// ListWitnesses describes the witnesses of the newest record. The result is never nil.
func (s *Snapshot) ListWitnesses() []Witness {
	witnesses, nodes := []Witness{}, listPointers(s.Nodes)
	for _, name := range s.State.Voters.WitnessNames {
		witness := Witness{Name: name, State: "removed"}
		if index := slices.IndexFunc(nodes, func(node *NodeStatus) bool { return node.Name == name && !node.IsDuplicate }); index >= 0 {
			if witness.Site, witness.State = nodes[index].Site, "reachable"; !nodes[index].IsReachable {
				witness.State = string(StateUnreachable)
			}
		}
		witnesses = append(witnesses, witness)
	}
	return witnesses
}

// DescribeGroup returns Group, with a Problem also while it has a leader, but can confirm no command.
func (s *Snapshot) DescribeGroup() TrackerGroup {
	group := s.Group
	group.Problem = cmp.Or(group.Problem, group.commandProblem)
	if len(s.Nodes) > 0 && len(slices.DeleteFunc(listPointers(s.Nodes), s.IsAbsent)) == 0 && group.Problem == "" {
		group.Problem = "no server or origin can store a record, so its outcome is unknown; start one"
	}
	return group
}

// Describe returns one line on whether commands work, and on what would stop them.
func (g TrackerGroup) Describe() string {
	absent := g.listAbsentMembers()
	spareCount := (len(g.Members)-1)/2 - len(absent)
	switch {
	case g.Problem != "":
		return "commands fail: " + g.Problem
	case len(g.Members) == 0:
		return "not formed yet; the first command that changes the fleet forms it"
	case len(g.Members) == 1:
		return "1 member"
	case len(g.Members) == 2:
		return "2 members, and both are needed for commands; add a third to survive the loss of one"
	default:
		return strings.Join(append([]string{fmt.Sprintf("%d members, of which commands survive the loss of %d more", len(g.Members), max(spareCount, 0))}, absent...), "; ")
	}
}

// listAbsentMembers describes each member that does not vote, such as "a:7070 is unreachable".
func (g TrackerGroup) listAbsentMembers() (descriptions []string) {
	for _, member := range g.Members {
		if member.Role != "leader" && member.Role != "follower" {
			descriptions = append(descriptions, member.Address+" is "+member.Role)
		}
	}
	return descriptions
}
