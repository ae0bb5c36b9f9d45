package exchange

import (
	"maps"

	"rackswarm/internal/format/topology"
)

// Statistics is a snapshot of an Exchange. Counters start with the process.
type Statistics struct {
	// DownloadedBytes is the uncompressed size of every piece received in
	// full, duplicates and corrupt pieces included.
	DownloadedBytes int64
	// UploadedBytes is the uncompressed size of every piece sent.
	UploadedBytes int64
	// Traffic holds the piece bytes on the wire, by location of the peer.
	Traffic map[topology.Location]Traffic

	CorruptPieces   int64 // received pieces that failed decoding or verification
	RefusedRequests int64 // requests that this node answered with busy
	CacheHits       int64 // uploads served from memory
	CacheMisses     int64 // uploads that read the disk

	ControlConnections int
	DataConnections    int
	IsScheduler        bool
}

// Traffic counts piece bytes as transferred, after compression.
type Traffic struct {
	ReceivedBytes int64
	SentBytes     int64
}

// GetStatistics returns the current statistics.
func (e *Exchange) GetStatistics() Statistics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	statistics := e.statistics
	statistics.Traffic = maps.Clone(statistics.Traffic)
	statistics.ControlConnections = len(e.sessions)
	statistics.DataConnections = len(e.downloaders) + len(e.uploaders)
	statistics.IsScheduler = e.node.IsScheduler()
	return statistics
}

// addTraffic adds delta to the traffic with peer. A peer outside the known
// membership counts under the zero Location. The caller holds e.mutex.
func (e *Exchange) addTraffic(peer string, delta Traffic) {
	member, _ := e.fleet.FindMember(peer)
	total := e.statistics.Traffic[member.Location]
	total.ReceivedBytes += delta.ReceivedBytes
	total.SentBytes += delta.SentBytes
	e.statistics.Traffic[member.Location] = total
}
