package origin

import (
	"sync"
	"time"
)

// An upload that is much faster than the swarm shortens no rollout. It saturates the
// origin's cores, and receivers take the resulting delays for a queue. See journal/upload-rate.md.
const (
	// An upload may run at uploadRateGain times the rate at which the origin sends pieces, or times minSwarmRate.
	uploadRateGain = 1.2
	minSwarmRate   = 25e9 / 8 // bytes per second
	// swarmRateInterval is the period over which the origin's sending rate is measured.
	swarmRateInterval = 100 * time.Millisecond
	// maxUploadBurst is how much unused time an upload may make up.
	maxUploadBurst = 20 * time.Millisecond
)

// uploadPacer limits the rate of one upload, in decoded bytes. It is safe for concurrent use.
type uploadPacer struct {
	getSentBytes func() int64 // to all peers, ever

	mutex              sync.Mutex
	sampledAt, readyAt time.Time
	sampledBytes       int64
	swarmRate          float64
}

// reserveBytes returns how long to wait after a piece of sizeBytes has been written.
func (p *uploadPacer) reserveBytes(now time.Time, sizeBytes int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.sampledAt); elapsed >= swarmRateInterval {
		sentBytes := p.getSentBytes()
		p.swarmRate, p.sampledAt, p.sampledBytes = float64(sentBytes-p.sampledBytes)/elapsed.Seconds(), now, sentBytes
	}
	delay := max(p.readyAt.Sub(now), -maxUploadBurst)
	seconds := float64(sizeBytes) / (uploadRateGain * max(p.swarmRate, minSwarmRate))
	p.readyAt = now.Add(delay + time.Duration(seconds*float64(time.Second)))
	return max(delay, 0)
}
