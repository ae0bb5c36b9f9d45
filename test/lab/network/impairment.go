package network

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// policerBurstDuration sizes the token bucket of a policer.
	policerBurstDuration = 50 * time.Millisecond
	// lossResolution is the modulus of the random number that selects the lost packets.
	lossResolution = 1_000_000
)

// Impairments drop or delay packets on their way into each rack. Policers, and loss on separate machines, need the nft program.
type Impairments struct {
	// SiteLoss is the probability that a packet from another site is dropped.
	SiteLoss float64
	// SiteJitter is the most that each direction of a site link with a round trip adds to its delay.
	SiteJitter time.Duration
	// ConnectionRate and HostPairRate police each TCP connection and each pair of addresses; 0 is unlimited.
	ConnectionRate, HostPairRate int64
}

// buildPolicerRules returns the nftables rules that police the traffic into rack. They count the packets
// of more than half of mtu, because nftables gives a limit in bytes a burst of at least one second.
func (i Impairments) buildPolicerRules(rack *Switch, mtu int) (rules []string) {
	for index, policer := range []struct {
		key           string
		bitsPerSecond int64
	}{
		{"ip saddr . tcp sport . ip daddr . tcp dport", i.ConnectionRate},
		{"ip saddr . ip daddr", i.HostPairRate},
	} {
		if policer.bitsPerSecond > 0 {
			packetRate := max(float64(policer.bitsPerSecond)/8/float64(mtu+ethernetHeaderBytes), 1)
			rules = append(rules, fmt.Sprintf("ip daddr %s meta length > %d meter policer%d { %s limit rate over %.0f/second burst %.0f packets } drop",
				rack.getPrefix(0), mtu/2, index, policer.key, packetRate, max(packetRate*policerBurstDuration.Seconds(), minQueueFrames)))
		}
	}
	return rules
}

// buildLossRules returns the nftables rules that drop packets from other sites to rack.
func (i Impairments) buildLossRules(rack *Switch) []string {
	if i.SiteLoss == 0 {
		return nil
	}
	return []string{fmt.Sprintf("ip daddr %s ip saddr != %s numgen random mod %d < %.0f drop",
		rack.getPrefix(0), rack.getSitePrefix(), lossResolution, i.SiteLoss*lossResolution)}
}

// filterForwarding applies rules to the packets that the namespace forwards, in a table of rack's own.
func (n *Namespace) filterForwarding(rack *Switch, rules []string) error {
	if len(rules) == 0 {
		return nil
	}
	return n.applyRules("loss or policers for "+rack.Name,
		fmt.Sprintf("table ip rack%d {\nchain impair {\ntype filter hook forward priority 0\n%s\n}\n}\n", rack.subnet[1], strings.Join(rules, "\n")))
}

// InstallImpairments applies the policers of Config.Impairments. Call it after adding the last host. They precede a rack's
// uplink, so that their drops use none of it. The devices that feed a rule send single segments, so that
// it drops one packet and not an offloaded batch.
func (n *Network) InstallImpairments() (err error) {
	impairments := n.config.Impairments
	if impairments.ConnectionRate == 0 && impairments.HostPairRate == 0 {
		return nil
	}
	for _, rack := range n.Racks {
		err = errors.Join(err, rack.Uplink.a.namespace.filterForwarding(rack, impairments.buildPolicerRules(rack, frameBytes-ethernetHeaderBytes)))
	}
	for _, sender := range n.listSiteRouterPeers() {
		err = errors.Join(err, sender.namespace.netlink.LinkSetGSOMaxSegs(sender.link, 1))
	}
	return err
}

// listSiteRouterPeers returns every device that sends to the router of a site.
func (n *Network) listSiteRouterPeers() (devices []*device) {
	for _, site := range n.Sites {
		for _, host := range site.Hosts {
			devices = append(devices, host.Port.b)
		}
	}
	for _, rack := range n.Racks {
		devices = append(devices, rack.Uplink.b)
	}
	for _, link := range n.SiteLinks {
		devices = append(devices, link.a, link.b)
	}
	return devices
}

// installImpairments applies Config.Impairments if the machine is the gateway of a rack.
func (m *Machine) installImpairments() error {
	impairments := m.config.Impairments
	if m.rack == nil || impairments == (Impairments{}) {
		return nil
	}
	err := m.namespace.filterForwarding(m.rack, append(impairments.buildLossRules(m.rack), impairments.buildPolicerRules(m.rack, m.mtu)...))
	for _, local := range m.endpoints { // Receive offload would merge packets before the rules.
		err = errors.Join(err, m.namespace.netlink.LinkSetGROMaxSize(local.device.link, m.mtu))
	}
	return err
}
