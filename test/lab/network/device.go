package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// device is a network device and the namespace that owns it.
type device struct {
	namespace *Namespace
	link      netlink.Link
	address   netip.Addr // invalid for a bridge port
	// burstBytes is the size of its token bucket, or zero if it is not shaped.
	burstBytes uint32
}

// deriveMAC returns the locally administered MAC address of an IPv4 address.
func deriveMAC(address netip.Addr) net.HardwareAddr {
	return append(net.HardwareAddr{0x02, 0x00}, address.AsSlice()...)
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

// enableDevice looks up the device called name and sets it up.
func enableDevice(namespace *Namespace, name string) (*device, error) {
	link, err := namespace.netlink.LinkByName(name)
	if err == nil {
		err = namespace.netlink.LinkSetUp(link)
	}
	if err != nil {
		return nil, fmt.Errorf("enable device %s: %w", name, err)
	}
	return &device{namespace: namespace, link: link}, nil
}

func createDevice(namespace *Namespace, link netlink.Link) (*device, error) {
	if err := namespace.netlink.LinkAdd(link); err != nil {
		return nil, fmt.Errorf("create %s device %s: %w", link.Type(), link.Attrs().Name, err)
	}
	return enableDevice(namespace, link.Attrs().Name)
}

// createVethPair joins two namespaces and returns the end in each.
func createVethPair(local *Namespace, localName string, remote *Namespace, remoteName string) (localEnd, remoteEnd *device, err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name = localName
	// The default is one queue per CPU, which makes creation several times slower.
	attributes.NumRxQueues, attributes.NumTxQueues = 1, 1
	veth := netlink.NewVeth(attributes)
	veth.PeerName, veth.PeerNamespace = remoteName, netlink.NsFd(remote.descriptor)
	if localEnd, err = createDevice(local, veth); err != nil {
		return nil, nil, err
	}
	remoteEnd, err = enableDevice(remote, remoteName)
	return localEnd, remoteEnd, err
}

// assignAddress sets the IP and MAC addresses and the route to the subnet.
func (d *device) assignAddress(prefix netip.Prefix, congestionControl string) error {
	d.address = prefix.Addr()
	handle := d.namespace.netlink
	err := errors.Join(
		handle.LinkSetHardwareAddr(d.link, deriveMAC(d.address)),
		handle.AddrAdd(d.link, &netlink.Addr{IPNet: convertPrefix(prefix), Flags: unix.IFA_F_NOPREFIXROUTE, Broadcast: net.IPv4zero}),
		handle.RouteAdd(&netlink.Route{
			LinkIndex: d.link.Attrs().Index, Dst: convertPrefix(prefix.Masked()),
			Scope: netlink.SCOPE_LINK, Congctl: congestionControl,
		}),
	)
	if err != nil {
		return fmt.Errorf("assign %s with congestion control %q: %w", prefix, congestionControl, err)
	}
	return nil
}

// addNeighbor installs a permanent ARP entry. Dynamic entries of all namespaces
// share one bounded table, which a fleet overflows.
func (d *device) addNeighbor(address netip.Addr) error {
	err := d.namespace.netlink.NeighSet(&netlink.Neigh{
		LinkIndex: d.link.Attrs().Index, State: netlink.NUD_PERMANENT,
		IP: address.AsSlice(), HardwareAddr: deriveMAC(address),
	})
	if err != nil {
		return fmt.Errorf("add neighbor %s to %s: %w", address, d.address, err)
	}
	return nil
}

func (d *device) replaceRoute(destination netip.Prefix, gateway netip.Addr, congestionControl string) error {
	err := d.namespace.netlink.RouteReplace(&netlink.Route{
		LinkIndex: d.link.Attrs().Index, Dst: convertPrefix(destination),
		Gw: gateway.AsSlice(), Congctl: congestionControl,
	})
	if err != nil {
		return fmt.Errorf("route %s via %s: %w", destination, gateway, err)
	}
	return nil
}

// redirectIngress sends every packet that arrives on d through the queue of the ifb device pool.
func (d *device) redirectIngress(pool *device) error {
	index := d.link.Attrs().Index
	err := errors.Join(
		d.namespace.netlink.QdiscAdd(&netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_INGRESS}}),
		d.namespace.netlink.FilterAdd(&netlink.U32{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.MakeHandle(0xffff, 0), Priority: 1, Protocol: unix.ETH_P_ALL},
			Actions:     []netlink.Action{netlink.NewMirredAction(pool.link.Attrs().Index)},
		}),
	)
	if err != nil {
		return fmt.Errorf("redirect port %s to the rack pool: %w", d.link.Attrs().Name, err)
	}
	return nil
}
