package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// Overlay is a Network whose routers and hosts each have a machine of their
// own, joined by VXLAN. Every machine describes the whole overlay with the same
// calls, which create nothing, and then starts its own part with StartMachine.
//
// Each bridge and each site link is one VXLAN segment with static forwarding and
// ARP entries, so the machines need neither broadcast nor multicast. A rack's
// gateway is attached to the rack's bridge and to that of the site's core, and
// shapes both directions of the uplink. A site's router therefore carries only
// the site links, and its load does not grow with the number of racks.
type Overlay struct {
	// Network lists the switches, links and hosts. It has no devices, so only
	// its fields and ListLinks are usable.
	Network *Network

	machines []*Machine
	segments map[string]*segment // by the name of the switch or site link
}

// segment is a layer 2 network.
type segment struct {
	id        int // from 1
	endpoints []*endpoint
}

// endpoint is a machine's device on a segment.
type endpoint struct {
	machine *Machine
	segment *segment
	prefix  netip.Prefix
	device  *device // nil except on the local machine

	// link, if not nil, limits and counts what the endpoint sends, in the direction that isForward gives.
	link      *Link
	isForward bool
	// rackPrefix, if valid, is the subnet that the segment's other endpoints reach through this one.
	rackPrefix netip.Prefix
}

type route struct {
	destination   netip.Prefix
	local, remote *endpoint
}

// NewOverlay returns an empty overlay. It does not support rack pools.
func NewOverlay(config Config) (*Overlay, error) {
	if config.RackPoolRate != 0 {
		return nil, errors.New("separate machines do not support rack pools")
	}
	return &Overlay{Network: New(config), segments: map[string]*segment{}}, nil
}

// ListMachineNames returns the name of each machine's switch or host, in order of addition.
func (o *Overlay) ListMachineNames() []string {
	names := make([]string, len(o.machines))
	for index, machine := range o.machines {
		names[index] = machine.Name
	}
	return names
}

func (o *Overlay) addMachine(name string, host *Host) *Machine {
	machine := &Machine{Name: name, index: len(o.machines), host: host, config: o.Network.config}
	o.machines = append(o.machines, machine)
	return machine
}

func (o *Overlay) addSegment(name string) *segment {
	added := &segment{id: len(o.segments) + 1}
	o.segments[name] = added
	return added
}

func (s *segment) attachMachine(machine *Machine, prefix netip.Prefix) *endpoint {
	attached := &endpoint{machine: machine, segment: s, prefix: prefix}
	s.endpoints, machine.endpoints = append(s.endpoints, attached), append(machine.endpoints, attached)
	return attached
}

func (e *endpoint) addRoute(destination netip.Prefix, via *endpoint) {
	e.machine.routes = append(e.machine.routes, route{destination: destination, local: e, remote: via})
}

// getGateway returns the router's endpoint on the bridge of parent.
func (o *Overlay) getGateway(parent *Switch) *endpoint {
	return o.segments[parent.Name].endpoints[0]
}

func (o *Overlay) addSwitch(name string, subnet [2]byte) *Switch {
	added := &Switch{Name: name, subnet: subnet}
	o.addSegment(name).attachMachine(o.addMachine(name, nil), added.getPrefix(gatewayOctet))
	return added
}

// AddSite is like Network.AddSite.
func (o *Overlay) AddSite(name string) (*Switch, error) {
	site := o.addSwitch(name, [2]byte{byte(len(o.Network.Sites) + 1), 0})
	site.Site = site
	o.Network.Sites = append(o.Network.Sites, site)
	return site, nil
}

// AddRack is like Network.AddRack.
func (o *Overlay) AddRack(site *Switch, name string, uplinkRate int64) (*Switch, error) {
	if err := site.reserveRackSubnet(); err != nil {
		return nil, err
	}
	rack := o.addSwitch(name, [2]byte{site.subnet[0], byte(site.rackCount)})
	rack.Site, rack.Uplink = site, &Link{Name: name, BitsPerSecond: uplinkRate}
	rackEnd := o.getGateway(rack)
	rackEnd.machine.rack, rackEnd.link, rackEnd.isForward = rack, rack.Uplink, true
	// On the core's bridge, gateways take the addresses below the router's, and hosts those from 1.
	coreEnd := o.segments[site.Name].attachMachine(rackEnd.machine, site.getPrefix(gatewayOctet-byte(site.rackCount)))
	coreEnd.link, coreEnd.rackPrefix = rack.Uplink, rack.getPrefix(0)
	coreEnd.addRoute(defaultRoute, o.getGateway(site))
	o.Network.Racks = append(o.Network.Racks, rack)
	return rack, nil
}

// AddSiteLink is like Network.AddSiteLink, but the round trip is that of the machines' own network.
func (o *Overlay) AddSiteLink(a, b *Switch, rate int64, _ time.Duration) error {
	link := &Link{Name: a.Name + ":" + b.Name, BitsPerSecond: rate}
	joining := o.addSegment(link.Name)
	address := getLinkAddress(joining.id)
	endA := joining.attachMachine(o.getGateway(a).machine, netip.PrefixFrom(address, 31))
	endB := joining.attachMachine(o.getGateway(b).machine, netip.PrefixFrom(address.Next(), 31))
	endA.link, endB.link, endA.isForward = link, link, true
	o.Network.SiteLinks = append(o.Network.SiteLinks, &SiteLink{Link: link, A: a, B: b})
	return nil
}

// UpdateRoutes plans the routes between sites. It has no effect after StartMachine.
func (o *Overlay) UpdateRoutes() error {
	return o.Network.visitSiteRoutes(func(destination netip.Prefix, link *SiteLink, from *Switch) error {
		ends := slices.Clone(o.segments[link.Name].endpoints)
		if from == link.B {
			slices.Reverse(ends)
		}
		ends[0].addRoute(destination, ends[1])
		return nil
	})
}

// AddHost is like Network.AddHost. The host gets its Namespace from StartMachine, on its own machine only.
// A shaped port limits only what the host sends.
func (o *Overlay) AddHost(parent *Switch, name string, portRate int64, isPortShaped bool) (*Host, error) {
	prefix, gateway := parent.getPrefix(byte(len(parent.Hosts)+1)), o.getGateway(parent)
	host := &Host{Name: name, Address: prefix.Addr(), Switch: parent}
	port := gateway.segment.attachMachine(o.addMachine(name, host), prefix)
	port.addRoute(defaultRoute, gateway)
	if isPortShaped {
		port.link = &Link{Name: name, BitsPerSecond: portRate}
	}
	parent.Hosts = append(parent.Hosts, host)
	return host, nil
}

// StartMachine creates the namespace and devices of the machine at index.
// addresses holds the IPv4 address of every machine, and mtu is that of the
// overlay, at least 50 bytes below the machines' own. The caller must close the result.
func (o *Overlay) StartMachine(index int, addresses []netip.Addr, mtu int) (*Machine, error) {
	if len(addresses) < len(o.machines) || index < 0 || index >= len(o.machines) {
		return nil, fmt.Errorf("the topology has %d machines, but the index is %d and there are %d addresses", len(o.machines), index, len(addresses))
	}
	machine := o.machines[index]
	if err := machine.start(addresses, mtu); err != nil {
		return nil, fmt.Errorf("set up the network of %s: %w", machine.Name, err)
	}
	return machine, nil
}
