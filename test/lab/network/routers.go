package network

import "errors"

// HideRouters makes every packet reach its host with the default TTL, as on a bridged network or through a tunnel.
// It needs the nft program.
func (n *Network) HideRouters() (err error) {
	for _, parent := range n.listSwitches() {
		err = errors.Join(err, parent.bridge.namespace.applyRules("a constant TTL in "+parent.Name,
			"table ip routers {\nchain hide {\ntype filter hook postrouting priority 0\nip ttl set 64\n}\n}\n"))
	}
	return err
}
