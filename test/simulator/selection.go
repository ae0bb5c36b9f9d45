package simulator

import (
	"cmp"
	"slices"

	"rackswarm/test/lab/scenario"
)

// selectServers resolves the nodes and except keys of step.
func (s *simulation) selectServers(step scenario.Step) []*server {
	selected, _ := s.selector.SelectNodes(step, scenario.Probes[*server]{ // These probes return no error.
		ReadSentBytes: func() (map[*server]int64, error) {
			sentBytes := map[*server]int64{}
			for _, machine := range s.servers {
				sentBytes[machine] = s.countBytes(machine.port.out)
			}
			return sentBytes, nil
		},
		RankRelays: s.rankRelays,
		FindSchedulers: func(candidates []*server) ([]*server, error) {
			return slices.DeleteFunc(slices.Clone(candidates), func(machine *server) bool {
				return machine.node == nil || !machine.node.IsScheduler()
			}), nil
		},
	})
	return selected
}

// rankRelays takes turns among the running servers with the most bytes to and from
// other sites, the most CPU time (the schedulers), and the most bytes sent.
func (s *simulation) rankRelays(candidates []*server) []*server {
	ranked := slices.DeleteFunc(slices.Clone(candidates), func(machine *server) bool { return machine.node == nil || machine.IsOrigin })
	metrics := []func(*server) int64{
		func(machine *server) int64 { return machine.crossSiteBytes },
		func(machine *server) int64 { return int64(machine.cpuTime) },
		func(machine *server) int64 { return s.countBytes(machine.port.out) },
	}
	scores := map[*server]int{}
	for metricIndex, getMetric := range metrics {
		slices.SortStableFunc(ranked, func(a, b *server) int { return cmp.Compare(getMetric(a), getMetric(b)) })
		for index, machine := range ranked {
			scores[machine] = max(scores[machine], index*len(metrics)-metricIndex)
		}
	}
	slices.SortStableFunc(ranked, func(a, b *server) int { return scores[b] - scores[a] })
	return ranked
}
