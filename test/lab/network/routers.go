package network

import (
	"fmt"
	"os/exec"
	"strings"
)

// HideRouters makes every packet reach its host with the default TTL, as on a bridged network or through a tunnel.
// It needs the nft program.
func (n *Network) HideRouters() error {
	for _, parent := range n.listSwitches() {
		command := exec.Command("nft", "--file", "-")
		command.Stdin = strings.NewReader("table ip routers {\nchain hide {\ntype filter hook postrouting priority 0\nip ttl set 64\n}\n}\n")
		err := parent.bridge.namespace.Run(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("hide the router of %s with nftables: %w: %s", parent.Name, err, output)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
