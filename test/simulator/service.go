package simulator

import (
	"time"

	"rackswarm/test/lab/scenario"
)

// maxServiceShare is the most of a link that the service takes, however often its load is added.
const maxServiceShare = 0.95

// A competingLoad is the service's traffic on one link.
type competingLoad struct {
	streamShare float64 // of the link's rate
	// competingDelay is the queue of a greedy flow. That flow takes whatever
	// rate the rollout's windows leave, so only its delay is modelled.
	competingDelay time.Duration
}

// addServiceLoad adds the scenario's service to the uplinks. Uploads count with their mean rate.
func (s *simulation) addServiceLoad() {
	for _, r := range s.racks {
		if !scenario.MatchName(s.Service.Racks, r.name) {
			continue
		}
		loaded := r.uplink.in
		if s.Service.Direction == scenario.DirectionOut {
			loaded = r.uplink.out
		}
		loaded.streamShare = min(loaded.streamShare+s.Service.StreamShare+s.Service.UploadShare, maxServiceShare)
		if s.Service.GreedyFlows > 0 {
			loaded.competingDelay = s.Topology.Queue.Duration
		}
	}
}
