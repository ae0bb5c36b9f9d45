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
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(
		"table ip firewall {\nchain inbound {\ntype filter hook input priority 0\ntcp dport %d ip saddr != %s %s\n}\n}\n", port, admitted, verdict))
	return h.Run(func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("add a firewall to %s with nftables: %w: %s", h.Name, err, output)
		}
		return nil
	})
}
