package scenario

import (
	"cmp"
	"slices"
	"strings"
)

// busiestDivisor sizes the group @busiest: a tenth of each rack, rounded up.
const busiestDivisor = 10

// Selector resolves the node selectors of steps, and remembers their labels. N is a node.
type Selector[N comparable] struct {
	Nodes   []N
	GetName func(N) string

	groups map[string][]N
}

// Probes observe the fleet for the groups @busiest, @schedulers and @relays.
type Probes[N comparable] struct {
	// ReadSentBytes returns what each node has sent since the clock started.
	ReadSentBytes func() (map[N]int64, error)
	// FindSchedulers returns the site schedulers among candidates.
	FindSchedulers func(candidates []N) ([]N, error)
	// RankRelays returns the servers among candidates, those that others depend on most first. Only the simulator has it.
	RankRelays func(candidates []N) []N
}

// SelectNodes resolves the nodes and except keys of step. The default is every server.
func (s *Selector[N]) SelectNodes(step Step, probes Probes[N]) (selected []N, err error) {
	if s.groups == nil {
		s.groups = map[string][]N{}
	}
	candidates := slices.DeleteFunc(slices.Clone(s.Nodes), func(node N) bool { return s.MatchNode(step.Except, node) })
	selectors := step.Nodes
	if len(selectors) == 0 {
		selectors = []string{"s*"}
	}
	if slices.Contains(selectors, "@busiest") {
		sentBytes, err := probes.ReadSentBytes()
		if err != nil {
			return nil, err
		}
		s.groups["busiest"] = s.findBusiestSenders(candidates, sentBytes)
	}
	if slices.Contains(selectors, "@schedulers") {
		if s.groups["schedulers"], err = probes.FindSchedulers(candidates); err != nil {
			return nil, err
		}
	}
	if step.RelayCount > 0 && probes.RankRelays != nil {
		ranked := probes.RankRelays(candidates)
		s.groups["relays"] = ranked[:min(step.RelayCount, len(ranked))]
	}
	selected = slices.DeleteFunc(candidates, func(node N) bool { return !s.MatchNode(selectors, node) })
	if step.Label != "" {
		s.groups[step.Label] = append(s.groups[step.Label], selected...)
	}
	return selected, nil
}

// MatchNode reports whether node matches a name pattern, or is in an @group, among selectors.
func (s *Selector[N]) MatchNode(selectors []string, node N) bool {
	return MatchName(selectors, s.GetName(node)) || slices.ContainsFunc(selectors, func(selector string) bool {
		label, isGroup := strings.CutPrefix(selector, "@")
		return isGroup && slices.Contains(s.groups[label], node)
	})
}

// findBusiestSenders returns the servers of each rack that have sent most. It
// leaves at least one candidate in every rack.
func (s *Selector[N]) findBusiestSenders(candidates []N, sentBytes map[N]int64) []N {
	var rackNames []string
	racks := map[string][]N{}
	for _, node := range candidates {
		if name := s.GetName(node); MatchName([]string{"s*"}, name) {
			rackName := name[:strings.LastIndex(name, "-")]
			rackNames, racks[rackName] = append(rackNames, rackName), append(racks[rackName], node)
		}
	}
	var busiest []N
	for _, rackName := range slices.Compact(rackNames) {
		if servers := racks[rackName]; len(servers) > 1 {
			slices.SortStableFunc(servers, func(a, b N) int { return cmp.Compare(sentBytes[b], sentBytes[a]) })
			busiest = append(busiest, servers[:(len(servers)+busiestDivisor-1)/busiestDivisor]...)
		}
	}
	return busiest
}
