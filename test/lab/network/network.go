// Package network builds a shaped network of sites, racks and hosts from Linux
// network namespaces. It needs root, and has no route to the machine's own network.
//
// Every host is a namespace attached to a bridge. Every rack is a router with
// one bridge and a shaped uplink to the router of its site, which has a bridge
// for the hosts at its core. Host h of rack r in site s has the address 10.s.r.h,
// where rack 0 is the core.
//
// A Network is changed by one goroutine at a time; counters may be read concurrently.
package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
)

// Limits of the addressing scheme.
const (
	MaxSiteCount      = 32
	MaxRacksPerSite   = 250
	MaxHostsPerSwitch = 250
)

const gatewayOctet = 254

var defaultRoute = netip.MustParsePrefix("0.0.0.0/0")

// Config holds what all links have in common. Every rate in this package is in bits per second.
type Config struct {
	RackPoolRate      int64 // shared by everything that the hosts of a rack send; 0 for none
	Queue             time.Duration
	CongestionControl string
	Impairments       Impairments
}

// Network is a set of sites.
type Network struct {
	Sites     []*Switch // the core of each site
	Racks     []*Switch
	SiteLinks []*SiteLink

	config     Config
	namespaces []*Namespace
	delayLines []*delayLine
	linkCount  int
}

// Switch is a router with a bridge: a rack, or the core of a site.
type Switch struct {
	Name   string
	Site   *Switch // the switch itself for a core
	Uplink *Link   // nil for a core
	Hosts  []*Host

	bridge    *device
	pool      *device
	subnet    [2]byte // the second and third octets
	rackCount int
}

// SiteLink is a link from site A to site B.
type SiteLink struct {
	*Link

	A, B *Switch
}

// Host is a namespace with one address.
type Host struct {
	*Namespace

	Name    string
	Address netip.Addr
	Port    *Link
	Switch  *Switch
}

// New returns an empty network. The caller must close it.
func New(config Config) *Network {
	return &Network{config: config}
}

// Close releases every namespace.
func (n *Network) Close() error {
	var err error
	for _, line := range n.delayLines {
		err = errors.Join(err, line.close())
	}
	for _, namespace := range n.namespaces {
		err = errors.Join(err, namespace.close())
	}
	return err
}

func (n *Network) addNamespace(isRouter bool) (*Namespace, error) {
	namespace, err := createNamespace(isRouter)
	if err == nil {
		n.namespaces = append(n.namespaces, namespace)
	}
	return namespace, err
}

func (s *Switch) getPrefix(hostOctet byte) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, s.subnet[0], s.subnet[1], hostOctet}), 24)
}

func (s *Switch) getSitePrefix() netip.Prefix {
	return netip.PrefixFrom(s.Site.getPrefix(0).Addr(), 16)
}

func (n *Network) createSwitch(name string, subnet [2]byte) (*Switch, error) {
	router, err := n.addNamespace(true)
	if err != nil {
		return nil, err
	}
	created := &Switch{Name: name, subnet: subnet}
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "bridge"}, MulticastSnooping: new(false)}
	if created.bridge, err = createDevice(router, bridge); err != nil {
		return nil, err
	}
	return created, created.bridge.assignAddress(created.getPrefix(gatewayOctet), n.config.CongestionControl)
}

// AddSite adds a site without links or hosts.
func (n *Network) AddSite(name string) (*Switch, error) {
	site, err := n.createSwitch(name, [2]byte{byte(len(n.Sites) + 1), 0})
	if err != nil {
		return nil, fmt.Errorf("add site %s: %w", name, err)
	}
	site.Site = site
	n.Sites = append(n.Sites, site)
	return site, nil
}

func (s *Switch) reserveRackSubnet() error {
	if s.rackCount++; s.rackCount > MaxRacksPerSite {
		return fmt.Errorf("site %s exceeds the limit of %d racks", s.Name, MaxRacksPerSite)
	}
	return nil
}

// AddRack adds a rack and its uplink to site.
func (n *Network) AddRack(site *Switch, name string, uplinkRate int64) (*Switch, error) {
	if err := site.reserveRackSubnet(); err != nil {
		return nil, err
	}
	rack, err := n.createSwitch(name, [2]byte{site.subnet[0], byte(site.rackCount)})
	if err == nil {
		rack.Site = site
		err = n.connectRack(rack, uplinkRate)
	}
	if err != nil {
		return nil, fmt.Errorf("add rack %s: %w", name, err)
	}
	n.Racks = append(n.Racks, rack)
	return rack, nil
}

func (n *Network) connectRack(rack *Switch, uplinkRate int64) (err error) {
	if rack.Uplink, err = n.joinRouters(rack.Name, rack.Site, rack, uplinkRate, 0); err != nil {
		return err
	}
	siteEnd, rackEnd := rack.Uplink.a, rack.Uplink.b
	err = errors.Join(
		siteEnd.replaceRoute(rack.getPrefix(0), rackEnd.address, ""),
		rackEnd.replaceRoute(defaultRoute, siteEnd.address, ""),
	)
	if err != nil || n.config.RackPoolRate == 0 {
		return err
	}
	pool := &netlink.Ifb{LinkAttrs: netlink.LinkAttrs{Name: "pool", TxQLen: 1000}}
	if rack.pool, err = createDevice(rack.bridge.namespace, pool); err != nil {
		return err
	}
	return rack.pool.shape(n.config.RackPoolRate, n.config.Queue)
}

// AddSiteLink joins two sites. Call UpdateRoutes after adding the last link.
func (n *Network) AddSiteLink(a, b *Switch, rate int64, roundTrip time.Duration) error {
	link, err := n.joinRouters(a.Name+":"+b.Name, a, b, rate, roundTrip)
	if err != nil {
		return fmt.Errorf("link sites %s and %s: %w", a.Name, b.Name, err)
	}
	n.SiteLinks = append(n.SiteLinks, &SiteLink{Link: link, A: a, B: b})
	return nil
}

// getLinkAddress returns the lower address of a link's /31, from 10.255.0.0/16.
func getLinkAddress(linkNumber int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 255, byte(linkNumber >> 7), byte(linkNumber << 1)})
}

// joinRouters creates a shaped point-to-point link.
func (n *Network) joinRouters(name string, a, b *Switch, bitsPerSecond int64, roundTrip time.Duration) (*Link, error) {
	n.linkCount++
	deviceName := strings.ReplaceAll(name, ":", "_")
	var endA, endB *device
	var err error
	if roundTrip > 0 || a.Site != b.Site && n.config.Impairments.SiteLoss > 0 {
		endA, endB, err = n.createDelayedPair([2]*Switch{a, b}, deviceName, roundTrip/2)
	} else {
		endA, endB, err = createVethPair(a.bridge.namespace, deviceName, b.bridge.namespace, deviceName)
	}
	if err != nil {
		return nil, err
	}
	addressA := getLinkAddress(n.linkCount)
	link := &Link{Name: name, BitsPerSecond: bitsPerSecond, RoundTrip: roundTrip, a: endA, b: endB, queue: n.config.Queue}
	return link, errors.Join(
		endA.assignAddress(netip.PrefixFrom(addressA, 31), n.config.CongestionControl),
		endB.assignAddress(netip.PrefixFrom(addressA.Next(), 31), n.config.CongestionControl),
		endA.addNeighbor(endB.address),
		endB.addNeighbor(endA.address),
		link.SetRateShare(1),
	)
}

// AddHost attaches a new host to a switch. The name has at most 15 bytes.
// An unshaped port costs no CPU, and can still be throttled later. Call
// InstallNeighbors after adding the last host.
func (n *Network) AddHost(parent *Switch, name string, portRate int64, isPortShaped bool) (*Host, error) {
	namespace, err := n.addNamespace(false)
	if err != nil {
		return nil, err
	}
	port, hostEnd, err := createVethPair(parent.bridge.namespace, name, namespace, "eth0")
	if err != nil {
		return nil, err
	}
	prefix := parent.getPrefix(byte(len(parent.Hosts) + 1))
	host := &Host{
		Namespace: namespace, Name: name, Address: prefix.Addr(), Switch: parent,
		Port: &Link{Name: name, BitsPerSecond: portRate, a: port, b: hostEnd, queue: n.config.Queue},
	}
	err = errors.Join(
		port.namespace.netlink.LinkSetMaster(port.link, parent.bridge.link),
		hostEnd.assignAddress(prefix, n.config.CongestionControl),
		hostEnd.replaceRoute(defaultRoute, parent.bridge.address, n.config.CongestionControl),
	)
	if err == nil && isPortShaped {
		err = host.Port.SetRateShare(1)
	}
	if err == nil && parent.pool != nil {
		err = port.redirectIngress(parent.pool)
	}
	if err != nil {
		return nil, fmt.Errorf("add host %s: %w", name, err)
	}
	parent.Hosts = append(parent.Hosts, host)
	return host, nil
}

func (n *Network) listSwitches() []*Switch {
	return slices.Concat(n.Sites, n.Racks)
}

// InstallNeighbors gives every device on a bridge a static ARP entry for every other.
func (n *Network) InstallNeighbors() error {
	var group errgroup.Group
	for _, parent := range n.listSwitches() {
		devices := []*device{parent.bridge}
		for _, host := range parent.Hosts {
			devices = append(devices, host.Port.b)
		}
		group.Go(func() error {
			for _, local := range devices {
				for _, remote := range devices {
					if local == remote {
						continue
					}
					if err := local.addNeighbor(remote.address); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// UpdateRoutes routes between sites along the shortest paths that avoid cut links.
// Routes to unreachable sites are left as they are. Nothing else changes a route.
func (n *Network) UpdateRoutes() error {
	return n.visitSiteRoutes(func(destination netip.Prefix, link *SiteLink, from *Switch) error {
		if from == link.A {
			return link.a.replaceRoute(destination, link.b.address, "")
		}
		return link.b.replaceRoute(destination, link.a.address, "")
	})
}

// visitSiteRoutes calls visit with the first link of the path from each site to each other site that it can reach.
func (n *Network) visitSiteRoutes(visit func(destination netip.Prefix, link *SiteLink, from *Switch) error) error {
	for _, destination := range n.Sites {
		prefix := destination.getSitePrefix()
		isRouted := map[*Switch]bool{destination: true}
		for queue := []*Switch{destination}; len(queue) > 0; queue = queue[1:] {
			for _, link := range n.SiteLinks {
				near, far := link.A, link.B
				if far == queue[0] {
					near, far = far, near
				}
				if near != queue[0] || isRouted[far] || link.isCut {
					continue
				}
				if err := visit(prefix, link, far); err != nil {
					return err
				}
				isRouted[far] = true
				queue = append(queue, far)
			}
		}
	}
	return nil
}

// ListLinks returns the uplinks, then the site links.
func (n *Network) ListLinks() []*Link {
	var links []*Link
	for _, rack := range n.Racks {
		links = append(links, rack.Uplink)
	}
	for _, siteLink := range n.SiteLinks {
		links = append(links, siteLink.Link)
	}
	return links
}
