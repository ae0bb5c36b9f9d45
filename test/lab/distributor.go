package lab

import (
	"context"
	"os/exec"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// Distributor is software under test. A server has finished when its distributor
// has renamed a symlink to the complete release to `current` in the server's data directory.
type Distributor interface {
	// BuildCommand returns the long-running process of node, or nil if it has none.
	// args come from the scenario's start step.
	BuildCommand(node *testbed.Node, args []string) *exec.Cmd
	// WaitReady returns once the started nodes can take part in a rollout. It is not timed.
	WaitReady(ctx context.Context) error
	// Publish starts the rollout of release, and may return before it ends. It is
	// timed.
	Publish(ctx context.Context, release *Release, step scenario.Step) error
}

// Release is a directory of generated files.
type Release struct {
	Name      string
	Directory string
	Tree      history.Tree
	// Partial is set if the release is published against its parent.
	Partial *PartialRelease
}

// newDistributor prepares a distributor for a testbed whose nodes have not started.
type newDistributor func(ctx context.Context, bed *testbed.Testbed, options Options) (Distributor, error)

// distributors holds the values of the scenario key fleet.distributor.
var distributors = map[string]newDistributor{
	"rackswarm":          newRackswarm,
	"libtorrent-gateway": buildTorrentConstructor(arrangeGateways),
	"libtorrent-utp":     buildTorrentConstructor(arrangeGateways, "--utp"),
	"libtorrent-random":  buildTorrentConstructor(arrangeRandomly),
	"http":               newHTTPFleet,
}
