package simulator

import (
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
		FindSchedulers: func(candidates []*server) ([]*server, error) {
			return slices.DeleteFunc(slices.Clone(candidates), func(machine *server) bool {
				return machine.node == nil || !machine.node.IsScheduler()
			}), nil
		},
	})
	return selected
}
