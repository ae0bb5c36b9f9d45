package operator

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

// hostLookupTimeout bounds the sum of a command's lookups, of which it needs about one for each copy.
const hostLookupTimeout = 5 * time.Second

// hostResolver tells which nodes share a machine.
type hostResolver struct {
	lookupIP   func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookupTime time.Duration
	aliases    map[string][]string // by host name
}

func newHostResolver() *hostResolver {
	return &hostResolver{lookupIP: net.DefaultResolver.LookupNetIP, aliases: map[string][]string{}}
}

// selectDistinct returns up to maxCount of nodes, no two of which have a machine ID, a host name or an IP address in common.
func (r *hostResolver) selectDistinct(nodes []*fleetstatus.NodeStatus, maxCount int) (selected []*fleetstatus.NodeStatus) {
	isUsed := map[string]bool{}
	for _, node := range nodes {
		if len(selected) == maxCount {
			break
		}
		aliases := r.listAliases(node)
		if !slices.ContainsFunc(aliases, func(alias string) bool { return isUsed[alias] }) {
			selected = append(selected, node)
		}
		for _, alias := range aliases {
			isUsed[alias] = true
		}
	}
	return selected
}

// listAliases returns the node's machine ID, the host of its address, and the IP addresses of that name. A fleet
// on loopback addresses is a trial, in which each node stands for a machine.
func (r *hostResolver) listAliases(node *fleetstatus.NodeStatus) (aliases []string) {
	if isOnLoopback(node) {
		return []string{"node " + node.Name}
	}
	if node.Report.MachineID != 0 {
		aliases = append(aliases, fmt.Sprint("machine ", node.Report.MachineID))
	}
	host, _, _ := net.SplitHostPort(node.Address)
	if address, err := netip.ParseAddr(host); err == nil {
		return append(aliases, address.Unmap().String())
	}
	if r.aliases[host] == nil {
		r.aliases[host] = append(r.lookupAddresses(host), strings.ToLower(strings.TrimSuffix(host, ".")))
	}
	return append(aliases, r.aliases[host]...)
}

func isOnLoopback(node *fleetstatus.NodeStatus) bool {
	host, _, _ := net.SplitHostPort(node.Address)
	address, _ := netip.ParseAddr(host)
	return host == "" || address.IsLoopback()
}

// lookupAddresses returns none for a name that does not resolve in time.
func (r *hostResolver) lookupAddresses(host string) (aliases []string) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), hostLookupTimeout-r.lookupTime)
	defer cancel()
	addresses, _ := r.lookupIP(ctx, "ip", host)
	r.lookupTime += time.Since(startTime)
	for _, address := range addresses {
		aliases = append(aliases, address.Unmap().String())
	}
	// Debian resolves a machine's own name to 127.0.1.1.
	if slices.ContainsFunc(addresses, netip.Addr.IsLoopback) {
		prefixes, _ := net.InterfaceAddrs()
		for _, prefix := range prefixes {
			address, _, _ := strings.Cut(prefix.String(), "/")
			aliases = append(aliases, address)
		}
	}
	return aliases
}
