package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	vxlanPort           = 4789
	ethernetHeaderBytes = 14
)

// Machine is one router or host of an Overlay. Its devices are in an anonymous
// namespace, so it changes nothing in the machine's own network.
type Machine struct {
	Name string

	index     int
	host      *Host   // nil for a router
	rack      *Switch // set for the gateway of a rack
	config    Config
	endpoints []*endpoint
	routes    []route
	namespace *Namespace
	mtu       int
}

func (m *Machine) start(addresses []netip.Addr, mtu int) (err error) {
	if m.namespace, err = createNamespace(m.host == nil); err != nil {
		return err
	}
	m.mtu = mtu
	if err := m.configureDevices(addresses); err != nil {
		return errors.Join(err, m.Close())
	}
	if m.host != nil {
		m.host.Namespace = m.namespace
	}
	return nil
}

func (m *Machine) configureDevices(addresses []netip.Addr) error {
	for _, local := range m.endpoints {
		if err := m.createTunnel(local, addresses); err != nil {
			return err
		}
		if err := m.shapeEndpoint(local, 1); err != nil {
			return err
		}
	}
	for _, route := range slices.Concat(m.routes, m.listRackRoutes()) {
		if err := route.local.device.replaceRoute(route.destination, route.remote.prefix.Addr(), m.config.CongestionControl); err != nil {
			return err
		}
	}
	return m.installImpairments()
}

// listRackRoutes returns a route to each rack whose gateway shares a segment with the machine.
func (m *Machine) listRackRoutes() []route {
	var routes []route
	for _, local := range m.endpoints {
		for _, remote := range local.segment.endpoints {
			if remote != local && remote.rackPrefix.IsValid() {
				routes = append(routes, route{destination: remote.rackPrefix, local: local, remote: remote})
			}
		}
	}
	return routes
}

// createTunnel creates the device from outside the namespace, which leaves its UDP socket on the machine's own network.
func (m *Machine) createTunnel(local *endpoint, addresses []netip.Addr) (err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = fmt.Sprintf("vxlan%d", local.segment.id), m.mtu
	attributes.Namespace = netlink.NsFd(m.namespace.descriptor)
	tunnel := &netlink.Vxlan{LinkAttrs: attributes, VxlanId: local.segment.id, Port: vxlanPort, UDPCSum: true}
	if err := netlink.LinkAdd(tunnel); err != nil {
		return fmt.Errorf("create device %s on UDP port %d: %w", attributes.Name, vxlanPort, err)
	}
	if local.device, err = enableDevice(m.namespace, attributes.Name); err != nil {
		return err
	}
	err = local.device.assignAddress(local.prefix, m.config.CongestionControl)
	for _, remote := range local.segment.endpoints {
		if remote == local || err != nil {
			continue
		}
		forwardingEntry := &netlink.Neigh{
			LinkIndex: local.device.link.Attrs().Index, Family: unix.AF_BRIDGE, Flags: netlink.NTF_SELF, State: netlink.NUD_PERMANENT,
			HardwareAddr: deriveMAC(remote.prefix.Addr()), IP: addresses[remote.machine.index].AsSlice(),
		}
		err = errors.Join(local.device.addNeighbor(remote.prefix.Addr()), m.namespace.netlink.NeighSet(forwardingEntry))
	}
	return err
}

// shapeEndpoint limits what local sends to share of its link's rate. It ignores an endpoint without a link.
func (m *Machine) shapeEndpoint(local *endpoint, share float64) error {
	link := local.link
	if link == nil {
		return nil
	}
	bitsPerSecond := share * float64(link.BitsPerSecond)
	// A token bucket that is smaller than a packet drops every packet of that size.
	if frameSize := m.mtu + ethernetHeaderBytes; share > 0 && frameSize > max(int(bitsPerSecond/8*burstDuration.Seconds()), frameBytes) {
		return fmt.Errorf("link %s at %.0f bit/s is too slow for an MTU of %d", link.Name, bitsPerSecond, m.mtu)
	}
	return local.device.shape(int64(bitsPerSecond), m.config.Queue)
}

// SetRateShare is like Link.SetRateShare, for the machine's ends of links. It ignores other links.
func (m *Machine) SetRateShare(links []*Link, share float64) (err error) {
	for _, local := range m.endpoints {
		if slices.Contains(links, local.link) {
			err = errors.Join(err, m.shapeEndpoint(local, share))
		}
	}
	return err
}

// ReadCounters returns the traffic of a host, or the directions of each link that a router shapes.
func (m *Machine) ReadCounters() (Counters, error) {
	if m.host != nil {
		return m.readPortCounters()
	}
	counters := Counters{}
	for _, local := range m.endpoints {
		if local.link == nil {
			continue
		}
		sent, err := local.device.readShapedCounter()
		if err != nil {
			return nil, fmt.Errorf("read the counters of link %s: %w", local.link.Name, err)
		}
		traffic := counters[local.link.Name]
		if local.isForward {
			traffic.Forward = sent
		} else {
			traffic.Reverse = sent
		}
		counters[local.link.Name] = traffic
	}
	return counters, nil
}

func (m *Machine) readPortCounters() (Counters, error) {
	link, err := m.namespace.netlink.LinkByIndex(m.endpoints[0].device.link.Attrs().Index)
	if err != nil {
		return nil, fmt.Errorf("read the counters of %s: %w", m.Name, err)
	}
	// A VXLAN device counts received packets without their Ethernet headers.
	port := link.Attrs().Statistics
	return Counters{m.Name: {
		Forward: newCounter(int64(port.RxBytes+port.RxPackets*ethernetHeaderBytes), int64(port.RxPackets), int64(port.RxDropped)),
		Reverse: newCounter(int64(port.TxBytes), int64(port.TxPackets), int64(port.TxDropped)),
	}}, nil
}

// Close deletes the machine's devices.
func (m *Machine) Close() error {
	// The kernel deletes a namespace asynchronously, which would keep the VXLAN identifiers from the next run.
	var err error
	for _, local := range m.endpoints {
		if local.device != nil {
			err = errors.Join(err, m.namespace.netlink.LinkDel(local.device.link))
		}
	}
	return errors.Join(err, m.namespace.close())
}
