package network

import (
	"fmt"
	"os/exec"
	"strings"
)

// BlockInboundConnections makes the host admit connections to port only from the site or rack inside, or from
// no other host if that is nil. It answers others with a reset if rejects is set, and else drops them. It needs the nft program.
func (h *Host) BlockInboundConnections(port int, inside *Switch, rejects bool) error {
	admitted, verdict := h.Address.String(), "drop"
	if inside != nil && inside == inside.Site {
		admitted = inside.getSitePrefix().String()
	} else if inside != nil {
		admitted = inside.getPrefix(0).String()
	}
	if rejects {
		verdict = "reject with tcp reset"
	}
	return h.applyRules("a firewall on "+h.Name,
		fmt.Sprintf("table ip firewall {\nchain inbound {\ntype filter hook input priority 0\ntcp dport %d ip saddr != %s %s\n}\n}\n", port, admitted, verdict))
}

// TranslateAddresses gives the connections that leave the site s the address of its router. It needs the nft program.
func (s *Switch) TranslateAddresses() error {
	return s.bridge.namespace.applyRules("address translation in "+s.Name, fmt.Sprintf(
		"table ip nat {\nchain outbound {\ntype nat hook postrouting priority 100\nip saddr %[1]s ip daddr != %[1]s snat to %[2]s\n}\n}\n",
		s.getSitePrefix().Masked(), s.getPrefix(gatewayOctet).Addr()))
}

// applyRules passes rules to nft. An error names them by description.
func (n *Namespace) applyRules(description, rules string) error {
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(rules)
	return n.Run(func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("set up %s with nftables: %w: %s", description, err, output)
		}
		return nil
	})
}
