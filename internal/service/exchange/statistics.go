package exchange

import (
	"maps"
	"time"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/topology"
)

// receivedRetention is how long Statistics.Received lists a removed content,
// so that a periodic reader sees its last bytes.
const receivedRetention = time.Minute

// Statistics is a snapshot of an Exchange. Counters start with the process.
type Statistics struct {
	// DownloadedBytes is the uncompressed size of every piece received in
	// full, duplicates and corrupt pieces included.
	DownloadedBytes int64
	// UploadedBytes is the uncompressed size of every piece sent.
	UploadedBytes int64
	// Traffic holds the piece bytes on the wire, by measured location of the peer.
	Traffic map[topology.Location]Traffic
	// Received divides the received piece bytes by content and location of the peer.
	Received map[ReceivedKey]ReceivedBytes

	CorruptPieces   int64 // received pieces that failed decoding or verification
	RefusedRequests int64 // requests that this node answered with busy
	CacheHits       int64 // uploads served from memory
	CacheMisses     int64 // uploads that read the disk

	ControlConnections int
	DataConnections    int // of the links in both directions
	IsScheduler        bool
}

// Traffic counts piece bytes as transferred, after compression.
type Traffic struct {
	ReceivedBytes int64
	SentBytes     int64
}

// ReceivedKey is a key of Statistics.Received.
type ReceivedKey struct {
	Content swarm.ContentID
	Source  topology.Location
}

// ReceivedBytes counts pieces as transferred and after decoding.
type ReceivedBytes struct {
	WireBytes, DecodedBytes int64

	updatedAt time.Time
}

// GetStatistics returns the current statistics.
func (e *Exchange) GetStatistics() Statistics {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.statistics.Received, func(key ReceivedKey, received ReceivedBytes) bool {
		return e.contents[key.Content] == nil && time.Since(received.updatedAt) > receivedRetention
	})
	statistics := e.statistics
	statistics.Traffic, statistics.Received = maps.Clone(statistics.Traffic), maps.Clone(statistics.Received)
	statistics.ControlConnections = len(e.sessions)
	for _, d := range e.downloaders {
		statistics.DataConnections += d.link.CountConnections()
	}
	for _, u := range e.uploaders {
		statistics.DataConnections += u.link.CountConnections()
	}
	statistics.IsScheduler = e.node.IsScheduler()
	return statistics
}

// countReceivedPiece accounts for one piece of content from peer. The caller holds e.mutex.
func (e *Exchange) countReceivedPiece(peer string, content swarm.ContentID, piece ReceivedBytes) {
	e.statistics.DownloadedBytes += piece.DecodedBytes
	e.addTraffic(peer, Traffic{ReceivedBytes: piece.WireBytes})
	if e.statistics.Received == nil {
		e.statistics.Received = map[ReceivedKey]ReceivedBytes{}
	}
	member, _ := e.fleet.FindMember(peer)
	key := ReceivedKey{Content: content, Source: locality.GetUplink(member)}
	total := e.statistics.Received[key]
	e.statistics.Received[key] = ReceivedBytes{total.WireBytes + piece.WireBytes, total.DecodedBytes + piece.DecodedBytes, time.Now()}
}

// addTraffic adds delta to the traffic with peer. A peer outside the known
// membership counts under the zero Location. The caller holds e.mutex.
func (e *Exchange) addTraffic(peer string, delta Traffic) {
	member, _ := e.fleet.FindMember(peer)
	uplink := locality.GetUplink(member)
	total := e.statistics.Traffic[uplink]
	total.ReceivedBytes += delta.ReceivedBytes
	total.SentBytes += delta.SentBytes
	e.statistics.Traffic[uplink] = total
}
