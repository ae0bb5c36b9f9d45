package simulator

import (
	"cmp"
	"slices"
	"strings"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// selectServers resolves the nodes and except keys of step as the lab does.
func (s *simulation) selectServers(step scenario.Step) []*server {
	candidates := slices.DeleteFunc(slices.Clone(s.servers), func(machine *server) bool { return s.matchServer(step.Except, machine) })
	s.groups["busiest"] = s.findBusiestSenders(candidates)
	s.groups["schedulers"] = slices.DeleteFunc(slices.Clone(candidates), func(machine *server) bool {
		return machine.node == nil || !machine.node.IsScheduler()
	})
	if len(step.Nodes) == 0 {
		step.Nodes = []string{"s*"}
	}
	selected := slices.DeleteFunc(candidates, func(machine *server) bool { return !s.matchServer(step.Nodes, machine) })
	s.groups[step.Label] = append(s.groups[step.Label], selected...)
	return selected
}

func (s *simulation) matchServer(selectors []string, machine *server) bool {
	return testbed.MatchName(selectors, machine.Name) || slices.ContainsFunc(selectors, func(selector string) bool {
		label, isGroup := strings.CutPrefix(selector, "@")
		return isGroup && slices.Contains(s.groups[label], machine)
	})
}

// findBusiestSenders returns the tenth of each rack that has sent most.
func (s *simulation) findBusiestSenders(candidates []*server) []*server {
	var busiest []*server
	for _, r := range s.racks {
		mates := slices.DeleteFunc(slices.Clone(candidates), func(machine *server) bool { return machine.rack != r || machine.IsOrigin })
		slices.SortStableFunc(mates, func(a, b *server) int { return cmp.Compare(s.countBytes(b.port.out), s.countBytes(a.port.out)) })
		if len(mates) > 1 {
			busiest = append(busiest, mates[:(len(mates)+9)/10]...)
		}
	}
	return busiest
}
