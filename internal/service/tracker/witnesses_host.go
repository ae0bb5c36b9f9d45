package tracker

import (
	"net"

	"rackswarm/internal/format/trackerpb"
)

func extractHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// recordHost notes whether the host that member advertises is the tracker's, given the addresses of its connection.
func (t *Tracker) recordHost(member *trackerpb.Member, localAddress, remoteAddress string) {
	t.lockWithLowPriority()
	defer t.mutex.Unlock()
	if host := extractHost(member.GetAddress()); trackerpb.IsLoopbackAddress(remoteAddress) || extractHost(localAddress) == extractHost(remoteAddress) {
		t.localHosts[host] = true
	} else {
		delete(t.localHosts, host)
	}
}

// isOnTrackerHost requires t.mutex.
func (t *Tracker) isOnTrackerHost(member *trackerpb.Member) bool {
	return t.localHosts[extractHost(member.GetAddress())] || trackerpb.IsLoopbackAddress(member.GetAddress())
}
