package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Fleet is a set of nodes that share credentials. Its methods, and those of its
// nodes, must be called from the goroutine of the test.
type Fleet struct {
	OperatorCredentials string
	NodeCredentials     string
	Trackers            []*Node
	Origins             []*Node
	Agents              []*Node

	tb        testing.TB
	directory string
}

// Node is a tracker, an origin or an agent. Process is its latest process.
type Node struct {
	*Process

	Name          string
	Address       string
	DataDirectory string
	Args          []string // the command line of the next Start

	tb testing.TB
}

// NewFleet runs init and returns a fleet without nodes.
func NewFleet(tb testing.TB) *Fleet {
	tb.Helper()
	fleet := newFleetIn(tb, CreateDirectory(tb))
	Run(tb, "init", filepath.Dir(fleet.OperatorCredentials)).RequireSuccess(tb)
	return fleet
}

// newFleetIn returns a fleet that keeps its credentials and data directories in directory.
func newFleetIn(tb testing.TB, directory string) *Fleet {
	tb.Helper()
	credentials := filepath.Join(directory, "credentials")
	return &Fleet{
		OperatorCredentials: filepath.Join(credentials, "operator"),
		NodeCredentials:     filepath.Join(credentials, "node"),
		tb:                  tb,
		directory:           directory,
	}
}

// StartFleet returns a registered fleet of one tracker, one origin and agentCount
// agents, which alternate between racks r1 and r2 of site ams and receive agentArgs.
func StartFleet(tb testing.TB, agentCount int, agentArgs ...string) *Fleet {
	tb.Helper()
	fleet := NewFleet(tb)
	fleet.StartTracker()
	fleet.StartOrigin("ams")
	for index := range agentCount {
		fleet.StartAgent("ams", fmt.Sprintf("r%d", index%2+1), agentArgs...)
	}
	fleet.WaitUntilRegistered()
	return fleet
}

// StartTracker starts tracker-N. Nodes use the trackers that were started before them.
func (f *Fleet) StartTracker(args ...string) *Node {
	f.tb.Helper()
	return f.startNode(&f.Trackers, "tracker", args)
}

// StartOrigin starts origin-N at the core of site.
func (f *Fleet) StartOrigin(site string, args ...string) *Node {
	f.tb.Helper()
	return f.startNode(&f.Origins, "origin", append([]string{"--site", site}, args...))
}

// StartAgent starts agent-N.
func (f *Fleet) StartAgent(site, rack string, args ...string) *Node {
	f.tb.Helper()
	return f.startNode(&f.Agents, "agent", append([]string{"--site", site, "--rack", rack}, args...))
}

func (f *Fleet) startNode(nodes *[]*Node, role string, args []string) *Node {
	f.tb.Helper()
	name := fmt.Sprintf("%s-%d", role, len(*nodes)+1)
	node := &Node{Name: name, Address: ReserveAddress(f.tb), DataDirectory: filepath.Join(f.directory, name), tb: f.tb}
	node.Args = []string{role, "--listen", node.Address, "--data-dir", node.DataDirectory, "--credentials", f.NodeCredentials}
	if role != "tracker" {
		node.Args = slices.Concat(node.Args, []string{"--node-name", name}, f.listTrackerArgs())
	}
	node.Args = append(node.Args, args...)
	*nodes = append(*nodes, node)
	node.Start()
	return node
}

func (f *Fleet) listTrackerArgs() []string {
	var args []string
	for _, tracker := range f.Trackers {
		args = append(args, "--tracker", tracker.Address)
	}
	return args
}

// Start starts a new process for the node, with the same address and data directory.
func (n *Node) Start() {
	n.tb.Helper()
	n.Process = Start(n.tb, n.Args...)
}

// EraseDataDirectory gives a stopped node an empty disk.
func (n *Node) EraseDataDirectory() {
	n.tb.Helper()
	RemoveTree(n.tb, n.DataDirectory)
}

// RequireActive fails the test unless current has exactly the files of sourceDirectory.
func (n *Node) RequireActive(sourceDirectory string) {
	n.tb.Helper()
	actual, err := DescribeTree(filepath.Join(n.DataDirectory, "current"))
	require.NoError(n.tb, err, "active release of %s", n.Name)
	expected, err := DescribeTree(sourceDirectory)
	require.NoError(n.tb, err)
	require.Equal(n.tb, expected, actual, "active release of %s", n.Name)
}

// RequireActive applies Node.RequireActive to every agent.
func (f *Fleet) RequireActive(sourceDirectory string) {
	f.tb.Helper()
	for _, agent := range f.Agents {
		agent.RequireActive(sourceDirectory)
	}
}

// StartCommand starts an operator command, appending --credentials and --tracker to args.
func (f *Fleet) StartCommand(args ...string) *Process {
	f.tb.Helper()
	return Start(f.tb, slices.Concat(args, []string{"--credentials", f.OperatorCredentials}, f.listTrackerArgs())...)
}

// Run runs an operator command until it exits.
func (f *Fleet) Run(args ...string) Result {
	f.tb.Helper()
	return f.StartCommand(args...).Wait()
}

// MustRun runs an operator command and requires exit code 0.
func (f *Fleet) MustRun(args ...string) Result {
	f.tb.Helper()
	return f.Run(args...).RequireSuccess(f.tb)
}

// Status has the fields of status --json that the command-line contract fixes.
type Status struct {
	TargetRelease string         `json:"target_release"`
	Origins       []OriginStatus `json:"origins"`
	Servers       []ServerStatus `json:"servers"`
}

// OriginStatus is one element of Status.Origins.
type OriginStatus struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	IsReady bool   `json:"is_ready"`
}

// ServerStatus is one element of Status.Servers.
type ServerStatus struct {
	Name            string `json:"name"`
	Site            string `json:"site"`
	Rack            string `json:"rack"`
	State           string `json:"state"`
	ActiveRelease   string `json:"active_release"`
	VerifiedBytes   int64  `json:"verified_bytes"`
	TotalBytes      int64  `json:"total_bytes"`
	DownloadedBytes int64  `json:"downloaded_bytes"`
	IsScheduler     bool   `json:"is_scheduler"`
	Reason          string `json:"reason"`
}

// GetStatus runs status --json.
func (f *Fleet) GetStatus() Status {
	f.tb.Helper()
	var status Status
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("status", "--json").Stdout), &status))
	return status
}

// WaitUntilServers returns once status lists every agent and each satisfies condition.
func (f *Fleet) WaitUntilServers(description string, condition func(ServerStatus) bool) {
	f.tb.Helper()
	WaitUntil(f.tb, "every server "+description, func() bool {
		servers := f.GetStatus().Servers
		return len(servers) == len(f.Agents) && !slices.ContainsFunc(servers, func(server ServerStatus) bool { return !condition(server) })
	})
}

// WaitUntilRegistered returns once every agent is reachable and every origin is ready.
func (f *Fleet) WaitUntilRegistered() {
	f.tb.Helper()
	f.WaitUntilServers("is reachable", func(server ServerStatus) bool { return server.State != "unreachable" })
	WaitUntil(f.tb, "every origin is ready", func() bool {
		origins := f.GetStatus().Origins
		return len(origins) == len(f.Origins) && !slices.ContainsFunc(origins, func(origin OriginStatus) bool { return !origin.IsReady })
	})
}
