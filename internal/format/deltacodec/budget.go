package deltacodec

import (
	"sync"
	"time"

	"rackswarm/internal/format/deltacodec/lowrank"
)

// The time of one core with vector kernels, in nanoseconds. journal/low-rank.md has the measurements.
// A model, unlike a clock, selects the same rank for a sample as for the rollout.
const (
	// Per element of a matrix with a term, whatever its rank.
	encodeElementTime, decodeElementTime = 3.5, 2.3
	// Per element and rank.
	encodeProductTime, decodeProductTime = 0.06, 0.015
	// Per value of a factor.
	encodeFactorTime, decodeFactorTime = 10, 3
	// portableSlowdown applies to all of them without vector kernels.
	portableSlowdown = 8
)

const (
	// defaultLinkBytesPerSecond is 1 Gbit/s.
	defaultLinkBytesPerSecond = 125e6
	// decoderCoreCount is the number of cores that a server is expected to have for decoding.
	decoderCoreCount = 1.5
	// rateInterval is the time over which the output rate is averaged.
	rateInterval = 2 * time.Second
)

// budget is the CPU time, in nanoseconds per encoded byte, within which coding keeps a link full.
// The zero value allows no low-rank term.
type budget struct{ encodeTime, decodeTime float64 }

// computeBudget leaves half of coreCount for receiving, hashing and sending.
func computeBudget(coreCount int, linkBytesPerSecond float64) budget {
	byteTime := float64(time.Second) / linkBytesPerSecond
	if !lowrank.IsVectorized() {
		byteTime /= portableSlowdown
	}
	return budget{encodeTime: float64(coreCount) / 2 * byteTime, decodeTime: decoderCoreCount * byteTime}
}

// allowsRank reports whether coding a matrix at rank takes less time than sending
// encodedSize bytes, which is its size at a lower rank.
func (b budget) allowsRank(header predictionHeader, rank int, encodedSize float64) bool {
	elementCount, factorCount := float64(header.rowCount*header.columnCount), float64(rank*(header.rowCount+header.columnCount))
	return elementCount*(encodeElementTime+encodeProductTime*float64(rank))+factorCount*encodeFactorTime <= b.encodeTime*encodedSize &&
		elementCount*(decodeElementTime+decodeProductTime*float64(rank))+factorCount*decodeFactorTime <= b.decodeTime*encodedSize
}

// rateMeter measures the output rate of an Encoder, which the links carry at least. On faster
// links the encoder uses more cores than its budget, so the rate rises and the ranks fall.
type rateMeter struct {
	mutex          sync.Mutex
	intervalStart  time.Time
	intervalBytes  int
	bytesPerSecond float64 // of the last interval
}

func (m *rateMeter) addBytes(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.intervalBytes += size
}

func (m *rateMeter) estimateLinkRate(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.intervalStart); elapsed >= rateInterval {
		m.bytesPerSecond = float64(m.intervalBytes) / elapsed.Seconds()
		m.intervalStart, m.intervalBytes = now, 0
	}
	return max(m.bytesPerSecond, defaultLinkBytesPerSecond)
}
