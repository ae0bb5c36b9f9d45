package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/network"
)

// hostFleet is a fleet whose nodes listen on every address of their own network namespaces.
// The tracker, the origin and the operator share the first host.
type hostFleet struct {
	*Fleet

	t     *testing.T
	hosts []*network.Host
}

func newHostFleet(t *testing.T, agentCount int) *hostFleet {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	t.Parallel()
	lan := network.New(network.Config{Queue: time.Second})
	t.Cleanup(func() { require.NoError(t, lan.Close()) })
	site, err := lan.AddSite("ams")
	require.NoError(t, err)
	for index := range agentCount + 1 {
		_, err := lan.AddHost(site, fmt.Sprint("host", index), 0, false)
		require.NoError(t, err)
	}
	fleet := &hostFleet{Fleet: NewFleet(t), t: t, hosts: site.Hosts}
	fleet.startOnHost(&fleet.Trackers, 0, "tracker", "--listen", "0.0.0.0:7070")
	fleet.Trackers[0].Address = "127.0.0.1:7070"
	return fleet
}

// runOnHost runs operation, and the processes that it starts, on the host at index.
func (f *hostFleet) runOnHost(index int, operation func()) {
	require.NoError(f.t, f.hosts[index].Run(func() error {
		operation()
		return nil
	}))
}

func (f *hostFleet) runIP(index int, arguments string) {
	f.runOnHost(index, func() {
		output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput()
		require.NoError(f.t, err, string(output))
	})
}

func (f *hostFleet) startOnHost(nodes *[]*Node, index int, role string, args ...string) {
	node := &Node{Name: fmt.Sprint(role, "-", index), tb: f.t}
	node.DataDirectory = filepath.Join(f.directory, node.Name)
	node.Args = slices.Concat([]string{role, "--data-dir", node.DataDirectory, "--credentials", f.NodeCredentials}, args)
	if role != "tracker" {
		node.Args = append(node.Args, "--listen", "0.0.0.0:7071", "--node-name", node.Name, "--site", "ams")
	}
	*nodes = append(*nodes, node)
	f.runOnHost(index, node.Start)
}

// startNodes starts the origin, which reaches the tracker at trackerHost, and one agent on each other host.
func (f *hostFleet) startNodes(trackerHost string) {
	f.startOnHost(&f.Origins, 0, "origin", "--tracker", trackerHost+":7070")
	for index := 1; index < len(f.hosts); index++ {
		f.startOnHost(&f.Agents, index, "agent", "--rack", fmt.Sprint("r", index), "--tracker", f.hosts[0].Address.String()+":7070")
	}
	f.runOnHost(0, f.WaitUntilRegistered)
}

func (f *hostFleet) rollOut() (source string) {
	source = WriteRelease(f.t, 1, 1<<20)
	f.runOnHost(0, func() { f.MustRun("publish", source, "--name", "v1", "--wait") })
	f.RequireActive(source)
	return source
}

func TestOriginThatReachesTrackerOverLoopbackIsReachable(t *testing.T) {
	fleet := newHostFleet(t, 2)
	fleet.startNodes("127.0.1.1")
	fleet.rollOut()
}

func TestOriginLeavesAnAddressThatPeersCannotReach(t *testing.T) {
	fleet := newHostFleet(t, 2)
	fleet.runIP(0, "address add 10.99.0.1/32 dev lo")
	fleet.startNodes("10.99.0.1")
	fleet.rollOut()
}

func TestOnlyHolderFollowsItsNewAddress(t *testing.T) {
	fleet := newHostFleet(t, 2)
	fleet.startNodes("127.0.0.1")
	source := fleet.rollOut()
	fleet.Origins[0].Kill()
	fleet.Agents[1].Kill()
	fleet.Agents[1].EraseDataDirectory()

	fleet.runIP(1, "address flush dev eth0")
	fleet.runIP(1, "address add 10.1.0.99/24 dev eth0")
	fleet.runOnHost(2, fleet.Agents[1].Start)
	waitUntilCurrentExists(t, fleet.Agents[1])
	fleet.RequireActive(source)
}

func TestRestartedHolderSuppliesEmptyPeersWithoutTracker(t *testing.T) {
	fleet := newHostFleet(t, 3)
	fleet.startNodes("127.0.0.1")
	source := fleet.rollOut()
	for _, node := range slices.Concat(fleet.Trackers, fleet.Agents, fleet.Origins) { // The first server stays a voter.
		node.Stop()
	}

	for index, agent := range fleet.Agents {
		if index > 0 {
			agent.EraseDataDirectory()
		}
		fleet.runOnHost(index+1, agent.Start)
	}
	for _, agent := range fleet.Agents[1:] {
		agent.WaitForStderr("release sealed")
	}
	fleet.runOnHost(0, fleet.Trackers[0].Start) // The origin alone may have confirmed a later command.
	for _, agent := range fleet.Agents {
		waitUntilCurrentExists(t, agent)
	}
	fleet.RequireActive(source)
}

func waitUntilCurrentExists(t *testing.T, agent *Node) {
	t.Helper()
	WaitUntil(t, agent.Name+" has activated a release", func() bool {
		_, err := os.Stat(filepath.Join(agent.DataDirectory, "current"))
		return err == nil
	})
}

func TestStatusNamesAnAdvertisedAddressThatDoesNotWork(t *testing.T) {
	t.Parallel()
	fleet, closedAddress := NewFleet(t), ReserveAddress(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--advertise", closedAddress)
	reachable := fleet.StartAgent("ams", "r1")
	fleet.StartAgent("ams", "r1", "--advertise", reachable.Address)

	WaitUntil(t, "status names both addresses", func() bool {
		status, document := fleet.GetStatus(), fleet.MustRun("status", "--json").Stdout
		return len(status.Origins) == 1 && !status.Origins[0].IsReady &&
			strings.Contains(document, "cannot reach the advertised address "+closedAddress) &&
			strings.Contains(document, `node \"agent-1\" answers there`)
	})
}

func TestSiteThatOnlyDialsOutSuppliesAnother(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--advertise", ReserveAddress(t))
	source := publishEverywhere(t, fleet, "v1", 1)
	fleet.Origins[0].Stop()
	second := fleet.StartAgent("fra", "r1")
	WaitUntil(t, "the second server has a release", func() bool { return hasCurrentSymlink(second) })
	second.RequireActive(source)
}
