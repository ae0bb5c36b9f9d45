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
	// Voters are the origins and servers that fill a group of fewer than three trackers.
	Voters []GroupMember `json:"voters"`
	// Problem is why commands fail, or empty.
	Problem string `json:"problem"`

	commandProblem string // as in trackerpb.GroupStatus
}

// GroupMember is one member, as the tracker that supplied the TrackerGroup sees it.
type GroupMember struct {
	Address string `json:"address"`
	Name    string `json:"name,omitempty"` // of an origin or a server
	Role    string `json:"role"`           // leader, follower, waiting or unreachable
}

func decodeGroup(encoded *trackerpb.GroupStatus) TrackerGroup {
	group := TrackerGroup{Members: []GroupMember{}, Voters: []GroupMember{}, Problem: encoded.GetProblem(), commandProblem: encoded.GetCommandProblem()}
	for _, member := range encoded.GetMembers() {
		decoded := GroupMember{Address: member.GetAddress(), Name: member.GetNodeName(), Role: member.GetRole()}
		if decoded.Name == "" {
			group.Members = append(group.Members, decoded)
		} else {
			group.Voters = append(group.Voters, decoded)
		}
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

// DescribeGroup returns Group, with a Problem also while it has a leader, but can confirm no command.
func (s *Snapshot) DescribeGroup() TrackerGroup {
	group := s.Group
	group.Problem = cmp.Or(group.Problem, group.commandProblem)
	return group
}

// Describe returns one line on whether commands work, and on what would stop them.
func (g TrackerGroup) Describe() string {
	absent := describeAbsentMembers(slices.Concat(g.Members, g.Voters))
	voterCount := len(g.Members) + len(g.Voters)
	spareCount := (voterCount-1)/2 - len(absent)
	switch {
	case g.Problem != "":
		return "commands fail: " + g.Problem
	case len(g.Members) == 0:
		return "not formed yet; the first command that changes the fleet forms it"
	case voterCount == 1:
		return "1 member"
	case voterCount == 2:
		return strings.Join(append([]string{"2 members, and both are needed for commands; add a third to survive the loss of one"}, absent...), "; ")
	case len(g.Members) == 1:
		return strings.Join(append([]string{fmt.Sprintf("%d members, of which commands need the tracker and one more", voterCount)}, absent...), "; ")
	default:
		return strings.Join(append([]string{fmt.Sprintf("%d members, of which commands survive the loss of %d more", voterCount, max(spareCount, 0))}, absent...), "; ")
	}
}

// describeAbsentMembers describes each member that does not vote, such as "a:7070 is unreachable".
func describeAbsentMembers(members []GroupMember) (descriptions []string) {
	for _, member := range members {
		if member.Role != "leader" && member.Role != "follower" {
			descriptions = append(descriptions, cmp.Or(member.Name, member.Address)+" is "+member.Role)
		}
	}
	return descriptions
}
