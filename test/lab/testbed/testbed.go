// Package testbed turns a scenario into named nodes: hosts on a shaped network,
// each with a data directory and at most one long-running process. It knows
// nothing about the software under test.
//
// Sites are called s1, s2 and so on, racks s1-r1, and servers s1-r1-01. The other
// nodes are origin-1, tracker-1 and operator-1. A Testbed is changed by one goroutine at a time.
package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
)

// Role is what a node does in a rollout.
type Role string

// The roles. The operator's host runs commands.
const (
	RoleServer   Role = "server"
	RoleOrigin   Role = "origin"
	RoleTracker  Role = "tracker"
	RoleOperator Role = "operator"
)

// Testbed is a network and its nodes.
type Testbed struct {
	Scenario *scenario.Scenario
	Network  *network.Network
	// Directory holds the data directories and any other file of the run. Close deletes it.
	Directory string

	Nodes    []*Node
	Servers  []*Node
	Trackers []*Node
	Origin   *Node
	Operator *Node
	// ServicePaths has one element per rack with service traffic.
	ServicePaths []ServicePath

	builder      networkBuilder
	logDirectory string
	isMounted    bool
}

// networkBuilder is Testbed.Network itself, or the network.Overlay that fills it.
type networkBuilder interface {
	AddSite(name string) (*network.Switch, error)
	AddRack(site *network.Switch, name string, uplinkRate int64) (*network.Switch, error)
	AddSiteLink(a, b *network.Switch, rate int64, roundTrip time.Duration) error
	UpdateRoutes() error
	AddHost(parent *network.Switch, name string, portRate int64, isPortShaped bool) (*network.Host, error)
}

// New builds the testbed with its files below parentDirectory and one log per
// node in logDirectory. It starts no process.
func New(description *scenario.Scenario, parentDirectory, logDirectory string) (*Testbed, error) {
	directory, err := os.MkdirTemp(parentDirectory, "rackswarm-lab-")
	if err != nil {
		return nil, err
	}
	local := network.New(buildNetworkConfig(description.Topology))
	bed := &Testbed{Scenario: description, Network: local, Directory: directory, builder: local, logDirectory: logDirectory}
	for _, stage := range []func() error{bed.mountStorage, bed.addSwitches, bed.addNodes, bed.addServiceHosts, local.InstallNeighbors, local.InstallImpairments, bed.installFirewalls, bed.hideRouters} {
		if err := stage(); err != nil {
			return nil, errors.Join(err, bed.Close())
		}
	}
	return bed, nil
}

func buildNetworkConfig(topology scenario.Topology) network.Config {
	return network.Config{
		RackPoolRate: int64(topology.GetRackPoolRate()), Queue: topology.Queue.Duration, CongestionControl: topology.CongestionControl,
		Impairments: network.Impairments{
			SiteJitter:     topology.SiteJitter.Duration,
			SiteLoss:       topology.SiteLoss,
			ConnectionRate: int64(topology.ConnectionShare * float64(topology.UplinkRate)),
			HostPairRate:   int64(topology.HostPairShare * float64(topology.UplinkRate)),
		},
	}
}

func (t *Testbed) hideRouters() error {
	if !t.Scenario.Topology.HidesRouters {
		return nil
	}
	return t.Network.HideRouters()
}

func (t *Testbed) mountStorage() error {
	if t.Scenario.Fleet.Storage != "tmpfs" {
		return nil
	}
	// The limit turns a scenario that is too large into full disks, not into an exhausted machine.
	if err := unix.Mount("rackswarm-lab", t.Directory, "tmpfs", unix.MS_NOATIME, "size=80%,huge=within_size"); err != nil {
		return fmt.Errorf("mount tmpfs on %s: %w", t.Directory, err)
	}
	t.isMounted = true
	return nil
}

func (t *Testbed) addSwitches() error {
	layout := t.Scenario.Topology.BuildLayout()
	for _, name := range layout.Sites {
		if _, err := t.builder.AddSite(name); err != nil {
			return err
		}
	}
	sites := t.Network.Sites
	for _, rack := range layout.Racks {
		if _, err := t.builder.AddRack(sites[rack.SiteIndex], rack.Name, int64(rack.UplinkRate)); err != nil {
			return err
		}
	}
	for _, link := range layout.SiteLinks {
		if err := t.builder.AddSiteLink(sites[link.A], sites[link.B], int64(link.Rate), link.RoundTrip); err != nil {
			return err
		}
	}
	return t.builder.UpdateRoutes()
}

func (t *Testbed) addNodes() (err error) {
	sites, racks := t.Network.Sites, t.Network.Racks
	for index := range t.Scenario.Fleet.Trackers {
		tracker, err := t.addNode(sites[index%len(sites)], RoleTracker, fmt.Sprintf("tracker-%d", index+1))
		if err != nil {
			return err
		}
		t.Trackers = append(t.Trackers, tracker)
	}
	for rackIndex, rack := range t.Scenario.Topology.BuildLayout().Racks {
		for _, name := range rack.Servers {
			server, err := t.addNode(racks[rackIndex], RoleServer, name)
			if err != nil {
				return err
			}
			t.Servers = append(t.Servers, server)
		}
	}
	topology := t.Scenario.Topology
	if t.Origin, err = t.addNodeAt(topology.Origin, RoleOrigin, scenario.OriginName); err != nil {
		return err
	}
	if t.Operator, err = t.addNodeAt(cmp.Or(topology.Operator, topology.Origin), RoleOperator, "operator-1"); err == nil && topology.HasOperatorOrigin {
		_, err = t.addNode(t.Operator.Switch, RoleOrigin, "origin-2")
	}
	return err
}

func (t *Testbed) addNodeAt(location string, role Role, name string) (*Node, error) {
	for _, candidate := range slices.Concat(t.Network.Sites, t.Network.Racks) {
		if candidate.Name == location {
			return t.addNode(candidate, role, name)
		}
	}
	return nil, fmt.Errorf("topology.%s is %q: expected a site such as s1 or a rack such as s1-r1", role, location)
}

func (t *Testbed) addHost(parent *network.Switch, name string) (*network.Host, error) {
	portRate, isPortShaped := t.Scenario.Topology.GetPortRate(name)
	return t.builder.AddHost(parent, name, int64(portRate), isPortShaped)
}

func (t *Testbed) addNode(parent *network.Switch, role Role, name string) (*Node, error) {
	host, err := t.addHost(parent, name)
	if err != nil {
		return nil, err
	}
	node := &Node{
		Host: host, Name: name, Role: role,
		DataDirectory: filepath.Join(t.Directory, "nodes", name),
		LogPath:       filepath.Join(t.logDirectory, name+".log"),
	}
	node.BackingDirectory = node.DataDirectory
	t.Nodes = append(t.Nodes, node)
	if err := os.MkdirAll(node.DataDirectory, 0o750); err != nil {
		return nil, err
	}
	if scenario.MatchName(t.Scenario.Fleet.FaultyDisks, name) {
		node.BackingDirectory += ".backing"
		node.Disk, err = mountFaultyDisk(node.BackingDirectory, node.DataDirectory)
	}
	return node, err
}

// Close kills every process and deletes the network and the files, except the logs.
func (t *Testbed) Close() error {
	err := KillNodes(t.Nodes)
	for _, node := range t.Nodes {
		if node.Disk != nil {
			err = errors.Join(err, node.Disk.unmount())
		}
	}
	if t.isMounted {
		err = errors.Join(err, unix.Unmount(t.Directory, unix.MNT_DETACH))
	}
	return errors.Join(err, t.Network.Close(), os.RemoveAll(t.Directory))
}
