package swarm

import "time"

const (
	queueTarget = 100 * time.Millisecond
	minDepth    = 3
)

// A pipeline limits the requests for leased pieces on one connection.
type pipeline struct {
	requestCount int
	depth        float64
	baseLatency  time.Duration
	hasQueued    bool
}

func (p *pipeline) hasRoom() bool {
	return p.depth == 0 && p.requestCount < 3 || p.requestCount < int(p.depth)
}

func (p *pipeline) observeLatency(now time.Time, latency time.Duration) {
	if p.depth == 0 {
		p.depth, p.baseLatency = 3, latency
	}
	p.baseLatency = min(p.baseLatency, latency)
	switch {
	case latency > p.baseLatency+queueTarget:
		p.depth = max(p.depth-0.5, minDepth)
	case p.requestCount >= int(p.depth):
		p.depth += 0.5
	}
}
