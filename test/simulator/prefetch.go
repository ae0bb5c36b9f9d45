package simulator

import "time"

// prefetchPackets reads what the packets that are due until end will access. A large simulation
// waits mostly for memory, and these loops overlap their cache misses, unlike the timers.
func (s *shard) prefetchPackets(end time.Duration) {
	due, sum := s.duePackets[:0], 0
	for index := range s.timers {
		if t := &s.timers[index]; t.dueAt <= end {
			if p, isPacket := t.handler.(*packet); isPacket {
				due = append(due, p)
			}
		}
	}
	for _, p := range due {
		sum += len(p.path) + int(p.stalledFor) + p.inFlightBytes
	}
	for _, p := range due {
		switch {
		case len(p.path) > 0:
			sum += int(p.path[0].busyUntil)
		case p.kind == packetSegment:
			sum += len(p.connection.paths[0]) + len(p.download.requests) + int(p.download.baseRoundTrip) + p.request.receivedBytes
		case p.kind == packetAcknowledgement:
			sum += len(p.connection.paths[0]) + len(p.download.unsent) + p.download.transitBytes
		default:
			sum += len(p.connection.paths[0]) + p.connection.streams[p.senderEnd].deliveredCount
		}
	}
	for _, p := range due {
		if len(p.path) > 1 {
			sum += int(p.path[1].delay)
		} else if len(p.path) == 0 {
			sum += int(p.connection.ends[1-p.senderEnd].timerAt + p.connection.paths[1-p.senderEnd][0].busyUntil)
		}
	}
	s.duePackets, s.prefetchedSum = due, sum
}
