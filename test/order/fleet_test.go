package order

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
	"rackswarm/test/lab"
	"rackswarm/test/lab/network"
)

var binaryPath = flag.String("binary", "", "test the rackswarm binary at this absolute `PATH`, instead of a build whose clocks can be skewed")

const siteLinkRate = 1e9

// buildDirectory is created by TestMain.
var buildDirectory string

var getBinary = sync.OnceValues(func() (string, error) {
	if *binaryPath != "" {
		return *binaryPath, nil
	}
	if err := e2e.TrackSources(); err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "rackswarm")
	return path, lab.BuildProduct(context.Background(), path, true)
})

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "rackswarm-order-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	e2e.Main(m)
}

// layout describes a fleet. Site i has a tracker if i < trackerCount, and an origin if i < originCount.
type layout struct {
	siteCount, trackerCount, originCount, agentsPerSite int

	needsNamespaces bool
	roundTrip       time.Duration // between two sites
}

// threeSites is the recommended deployment.
var threeSites = layout{siteCount: 3, trackerCount: 3, originCount: 2, agentsPerSite: 2, needsNamespaces: true}

// oneSite is the smallest one.
var oneSite = layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 3}

// fleet has one host in each site. Its commands may run concurrently.
type fleet struct {
	tb        testing.TB
	binary    string
	directory string
	network   *network.Network // nil on loopback

	trackers, origins, agents []*node
}

type node struct {
	*e2e.Process

	fleet       *fleet
	name        string
	site        int
	address     string
	args        []string
	clockOffset time.Duration
}

// newFleet returns a fleet whose nodes have not started.
func newFleet(tb testing.TB, plan layout) *fleet {
	tb.Helper()
	if plan.needsNamespaces && os.Geteuid() != 0 {
		tb.Skip("partitions need network namespaces, which need root")
	}
	binary, err := getBinary()
	require.NoError(tb, err)
	f := &fleet{tb: tb, binary: binary, directory: e2e.CreateDirectory(tb)}
	if plan.needsNamespaces {
		f.createNetwork(plan)
	}
	f.startProcess(0, 0, "init", f.getPath("credentials")).Wait().RequireSuccess(tb)
	for site := range plan.trackerCount {
		f.addTracker(site)
	}
	for site := range plan.siteCount {
		if site < plan.originCount {
			f.addPeer(&f.origins, "origin", site)
		}
		for range plan.agentsPerSite {
			f.addPeer(&f.agents, "agent", site, "--rack", "r1")
		}
	}
	return f
}

// startFleet returns a fleet that has the release v1 on every server.
func startFleet(tb testing.TB, plan layout) *fleet {
	tb.Helper()
	f := newFleet(tb, plan)
	f.startWithFirstRelease()
	return f
}

func (f *fleet) startWithFirstRelease() {
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	f.publish(0, "v1", "--wait").RequireSuccess(f.tb)
}

func (f *fleet) createNetwork(plan layout) {
	f.network = network.New(network.Config{Queue: time.Second})
	f.tb.Cleanup(func() { require.NoError(f.tb, f.network.Close()) })
	for index := range plan.siteCount {
		site, err := f.network.AddSite(fmt.Sprint("s", index))
		require.NoError(f.tb, err)
		_, err = f.network.AddHost(site, fmt.Sprint("host", index), 0, false)
		require.NoError(f.tb, err)
		for _, other := range f.network.Sites[:index] {
			require.NoError(f.tb, f.network.AddSiteLink(other, site, siteLinkRate, plan.roundTrip))
		}
	}
	require.NoError(f.tb, f.network.InstallNeighbors())
	require.NoError(f.tb, f.network.UpdateRoutes())
}

// isolateSites cuts sites from all the others, and restores every other link.
func (f *fleet) isolateSites(sites ...int) {
	isIsolated := func(site *network.Switch) bool { return slices.Contains(sites, slices.Index(f.network.Sites, site)) }
	for _, link := range f.network.SiteLinks {
		share := 1.0
		if isIsolated(link.A) != isIsolated(link.B) {
			share = 0
		}
		require.NoError(f.tb, link.SetRateShare(share))
	}
}

func (f *fleet) healNetwork() { f.isolateSites() }

func (f *fleet) getPath(elements ...string) string {
	return filepath.Join(f.directory, filepath.Join(elements...))
}

func (f *fleet) listNodes() []*node { return slices.Concat(f.trackers, f.origins, f.agents) }

func (f *fleet) addNode(nodes *[]*node, role string, site int) *node {
	added := &node{fleet: f, name: fmt.Sprint(role, "-", len(*nodes)), site: site}
	if f.network == nil {
		added.address = e2e.ReserveAddress(f.tb)
	} else {
		added.address = netip.AddrPortFrom(f.network.Sites[site].Hosts[0].Address, uint16(7000+len(f.listNodes()))).String()
	}
	added.args = []string{role, "--listen", added.address, "--data-dir", f.getPath(added.name), "--credentials", f.getPath("credentials", "node")}
	*nodes = append(*nodes, added)
	return added
}

// addTracker adds a tracker that later commands list, and that the existing nodes do not.
func (f *fleet) addTracker(site int) *node { return f.addNode(&f.trackers, "tracker", site) }

func (f *fleet) addPeer(nodes *[]*node, role string, site int, args ...string) {
	added := f.addNode(nodes, role, site)
	added.args = slices.Concat(added.args, []string{"--node-name", added.name, "--site", fmt.Sprint("s", site)}, listTrackerArgs(f.trackers...), args)
}

func listTrackerArgs(trackers ...*node) []string {
	var args []string
	for _, tracker := range trackers {
		args = append(args, "--tracker", tracker.address)
	}
	return args
}

func (f *fleet) startProcess(site int, clockOffset time.Duration, args ...string) (process *e2e.Process) {
	options := e2e.StartOptions{BinaryPath: f.binary, Environment: []string{lab.ClockOffsetVariable + "=" + clockOffset.String()}}
	if f.network == nil {
		return e2e.StartWith(f.tb, options, args...)
	}
	require.NoError(f.tb, f.network.Sites[site].Hosts[0].Run(func() error {
		process = e2e.StartWith(f.tb, options, args...)
		return nil
	}))
	return process
}

func startNodes(nodes ...*node) {
	for _, started := range nodes {
		started.Process = started.fleet.startProcess(started.site, started.clockOffset, started.args...)
	}
}

// startTrackers returns once trackers listen. A discovery waits only 2 s for one that does not.
func startTrackers(trackers ...*node) {
	startNodes(trackers...)
	for _, tracker := range trackers {
		tracker.WaitForStderr("tracker started")
	}
}

func killNodes(nodes ...*node) {
	for _, killed := range nodes {
		killed.Kill()
	}
}

// restartWith restarts nodes with trackers in their --tracker flags.
func restartWith(trackers []*node, nodes ...*node) {
	for _, restarted := range nodes {
		restarted.Kill()
		for index := slices.Index(restarted.args, "--tracker"); index >= 0; index = slices.Index(restarted.args, "--tracker") {
			restarted.args = slices.Delete(restarted.args, index, index+2)
		}
		restarted.args = append(restarted.args, listTrackerArgs(trackers...)...)
		startNodes(restarted)
	}
}

// replaceTracker starts a tracker at a new address in site, and makes it the only one that commands list.
func (f *fleet) replaceTracker(site int) {
	f.trackers = []*node{f.addTracker(site)}
	startNodes(f.trackers...)
}

// copyCredentials returns the flags for a copy of the operator's keys, as a secret store would supply it.
func (f *fleet) copyCredentials() []string {
	directory := f.tb.TempDir()
	for _, name := range []string{"authority.crt", "authority.key", "identity.pem"} {
		contents, err := os.ReadFile(f.getPath("credentials", "operator", name))
		require.NoError(f.tb, err)
		require.NoError(f.tb, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
	return []string{"--credentials", directory}
}

// waitForStatus returns once the output of status contains text.
func (f *fleet) waitForStatus(text string) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, "status shows "+text, func() bool {
		return strings.Contains(f.runCommand(f.trackers[0].site, "status").Stdout, text)
	})
}

func (n *node) eraseDisk() { e2e.RemoveTree(n.fleet.tb, n.fleet.getPath(n.name)) }

// backUpDisk replaces the backup of the node, which must not be writing.
func (n *node) backUpDisk() {
	e2e.CopyTree(n.fleet.tb, n.fleet.getPath(n.name), n.fleet.getPath(n.name+".backup"))
}

func (n *node) restoreDisk() {
	e2e.CopyTree(n.fleet.tb, n.fleet.getPath(n.name+".backup"), n.fleet.getPath(n.name))
}

// readActive returns the name of the release that the server has active, or "".
func (n *node) readActive() string {
	name, _ := os.ReadFile(n.fleet.getPath(n.name, "current", "name"))
	return string(name)
}

// startCommand starts an operator's command in site. It lists every tracker, unless args list one.
func (f *fleet) startCommand(site int, clockOffset time.Duration, args ...string) *e2e.Process {
	if !slices.Contains(args, "--tracker") {
		args = slices.Concat(args, listTrackerArgs(f.trackers...))
	}
	if !slices.Contains(args, "--credentials") {
		args = slices.Concat(args, []string{"--credentials", f.getPath("credentials", "operator")})
	}
	return f.startProcess(site, clockOffset, args...)
}

func (f *fleet) runCommand(site int, args ...string) e2e.Result {
	return f.startCommand(site, 0, args...).Wait()
}

// listPublishArgs returns the command that publishes a release whose file "name" holds its name.
func (f *fleet) listPublishArgs(name string, args ...string) []string {
	return append([]string{"publish", e2e.WriteFiles(f.tb, map[string][]byte{"name": []byte(name)}), "--name", name}, args...)
}

func (f *fleet) publish(site int, name string, args ...string) e2e.Result {
	return f.runCommand(site, f.listPublishArgs(name, args...)...)
}

func (f *fleet) getStatus() (status e2e.Status) {
	require.NoError(f.tb, json.Unmarshal([]byte(f.runCommand(0, "status", "--json").RequireSuccess(f.tb).Stdout), &status))
	return status
}

func (f *fleet) waitUntilRegistered() {
	e2e.WaitUntil(f.tb, "every node reports", func() bool {
		status := f.getStatus()
		return len(status.Servers) == len(f.agents) && len(status.Origins) == len(f.origins) &&
			!slices.ContainsFunc(status.Servers, func(server e2e.ServerStatus) bool { return server.State == "unreachable" }) &&
			!slices.ContainsFunc(status.Origins, func(origin e2e.OriginStatus) bool { return !origin.IsReady })
	})
}

// waitUntilReachable returns once agent reports. The text of status names only the servers that need attention.
func (f *fleet) waitUntilReachable(agent *node) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, agent.name+" is reachable", func() bool {
		return slices.ContainsFunc(f.getStatus().Servers, func(server e2e.ServerStatus) bool { return server.Name == agent.name && server.State != "unreachable" })
	})
}

func (f *fleet) waitUntilActive(name string, agents ...*node) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, "the servers have activated "+name, func() bool {
		return !slices.ContainsFunc(agents, func(agent *node) bool { return agent.readActive() != name })
	})
}

// limits are the caps that the limit command prints.
type limits struct{ rackIngress, siteLink string }

func parseLimits(output string) (parsed limits) {
	for line := range strings.Lines(output) {
		if value, isMatch := strings.CutPrefix(line, "Rack ingress:"); isMatch {
			parsed.rackIngress = strings.TrimSpace(value)
		} else if value, isMatch := strings.CutPrefix(line, "Site link:"); isMatch {
			parsed.siteLink = strings.TrimSpace(value)
		}
	}
	return parsed
}
