package swarm

import (
	"slices"

	"rackswarm/internal/format/topology"
)

// maxDrawCount is how many random members chooseMember tests before it tests all.
const maxDrawCount = 8

// chooseMember returns a uniformly random member of lists that isEligible accepts.
// Its time does not grow with their lengths if most members are eligible.
func (n *Node) chooseMember(isEligible func(topology.Member) bool, lists ...[]topology.Member) (_ topology.Member, isFound bool) {
	memberCount := 0
	for _, members := range lists {
		memberCount += len(members)
	}
	for range min(maxDrawCount, memberCount) {
		listIndex, index := 0, n.Random.IntN(memberCount)
		for ; index >= len(lists[listIndex]); listIndex++ {
			index -= len(lists[listIndex])
		}
		if member := lists[listIndex][index]; isEligible(member) {
			return member, true
		}
	}
	eligible := slices.DeleteFunc(slices.Concat(lists...), func(member topology.Member) bool { return !isEligible(member) })
	if len(eligible) == 0 {
		return topology.Member{}, false
	}
	return eligible[n.Random.IntN(len(eligible))], true
}
