package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	vxlanPort           = 4789
	ethernetHeaderBytes = 14
	// maxSegmentCount exceeds the number of sites, racks and site links of any network.
	maxSegmentCount = 1 << 12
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

// getNetworkID returns the VXLAN network identifier on which e receives. Machines
// with the same address share a kernel, so their identifiers must differ.
func (e *endpoint) getNetworkID(addresses []netip.Addr) int {
	id := e.segment.id
	for _, earlier := range addresses[:e.machine.index] {
		if earlier == addresses[e.machine.index] {
			id += maxSegmentCount
		}
	}
	return id
}

// createTunnel creates the device from outside the namespace, which leaves its UDP socket on the machine's own network.
func (m *Machine) createTunnel(local *endpoint, addresses []netip.Addr) (err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = fmt.Sprintf("vxlan%d", local.segment.id), m.mtu
	attributes.Namespace = netlink.NsFd(m.namespace.descriptor)
	tunnel := &netlink.Vxlan{LinkAttrs: attributes, VxlanId: local.getNetworkID(addresses), Port: vxlanPort, UDPCSum: true}
	if err := netlink.LinkAdd(tunnel); err != nil {
		return fmt.Errorf("create device %s on UDP port %d: %w", attributes.Name, vxlanPort, err)
	}
	if local.device, err = enableDevice(m.namespace, attributes.Name); err != nil {
		return err
	}
	err = local.device.assignAddress(local.prefix, m.config.CongestionControl)
	if own := addresses[m.index]; slices.Contains(addresses[slices.Index(addresses, own)+1:], own) {
		err = errors.Join(err, local.device.disableLocalBypass())
	}
	for _, remote := range local.segment.endpoints {
		if remote == local || err != nil {
			continue
		}
		forwardingEntry := &netlink.Neigh{
			LinkIndex: local.device.link.Attrs().Index, Family: unix.AF_BRIDGE, Flags: netlink.NTF_SELF, State: netlink.NUD_PERMANENT,
			HardwareAddr: deriveMAC(remote.prefix.Addr()), IP: addresses[remote.machine.index].AsSlice(), VNI: remote.getNetworkID(addresses),
		}
		err = errors.Join(local.device.addNeighbor(remote.prefix.Addr()), m.namespace.netlink.NeighSet(forwardingEntry))
	}
	return err
}

// disableLocalBypass makes a VXLAN device encapsulate the packets for its own machine too.
// The kernel's shortcut for them does not work between namespaces.
func (d *device) disableLocalBypass() error {
	request, message := nl.NewNetlinkRequest(unix.RTM_NEWLINK, unix.NLM_F_ACK), nl.NewIfInfomsg(unix.AF_UNSPEC)
	message.Index = int32(d.link.Attrs().Index)
	linkInfo := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	linkInfo.AddRtAttr(unix.IFLA_INFO_KIND, nl.NonZeroTerminated(d.link.Type()))
	linkInfo.AddRtAttr(unix.IFLA_INFO_DATA, nil).AddRtAttr(unix.IFLA_VXLAN_LOCALBYPASS, nl.Uint8Attr(0))
	request.AddData(message)
	request.AddData(linkInfo)
	return d.namespace.Run(func() error {
		if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
			return fmt.Errorf("run several indexes on one machine, which needs Linux 6.5: %w", err)
		}
		return nil
	})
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
