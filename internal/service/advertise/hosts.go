package advertise

import (
	"net"
	"net/netip"
	"strings"

	"rackswarm/internal/format/topology"
)

// parseHost returns the host of HOST:PORT, or an invalid Addr if it is a name.
func parseHost(address string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address)
	return parsed.Addr().Unmap()
}

// listLocalHosts returns the addresses of every interface, or nil if the system withholds them.
func listLocalHosts() []netip.Addr {
	addresses, _ := net.InterfaceAddrs()
	var hosts []netip.Addr
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			hosts = append(hosts, prefix.Addr())
		}
	}
	return hosts
}

// findSourceHost returns the local address of the route to destination, or an
// invalid Addr if there is none. Connecting a UDP socket sends no packet.
func findSourceHost(destination netip.Addr) netip.Addr {
	if !destination.IsValid() {
		return netip.Addr{}
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(destination, 1)))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return parseHost(socket.LocalAddr().String())
}

// findFarthestPeer returns a peer whose address is not a loopback one, or else any peer.
func findFarthestPeer(fleet *topology.Fleet, selfName string) (peer topology.Member, isRemote bool) {
	for _, member := range fleet.ListMembers() {
		if member.Name == selfName || !member.HasHost() {
			continue
		}
		if peer = member; !parseHost(member.Address).IsLoopback() && !strings.HasPrefix(member.Address, "localhost:") {
			return peer, true
		}
	}
	return peer, false
}
