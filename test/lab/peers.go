package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"rackswarm/test/lab/peers"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const (
	// pythonPath is the interpreter for which Debian installs python3-libtorrent.
	pythonPath = "/usr/bin/python3"
	// A torrent has about torrentPieceCount pieces, within these sizes.
	torrentPieceCount                        = 2048
	minTorrentPieceSize, maxTorrentPieceSize = 256 << 10, 4 << 20
	// A peer requests one 16 KiB block at a time from a neighbor for each
	// uplinkRatePerRequest bit/s, within these limits. The upper is libtorrent's default.
	uplinkRatePerRequest             = 1_250_000
	minRequestCount, maxRequestCount = 16, 500
	// Each peer opens this many connections, and accepts about as many.
	randomNeighborCount, rackNeighborCount = 25, 4
)

// peerFleet is what the distributors of package peers have in common. They run
// no tracker, and their origin serves the source directory without an upload.
type peerFleet struct {
	bed *testbed.Testbed
}

func (f peerFleet) getAnnouncementPath() string {
	return filepath.Join(f.bed.Directory, "announcement")
}

func (f peerFleet) getSourcesDirectory() string {
	return filepath.Join(f.bed.Directory, sourcesDirectoryName)
}

func (f peerFleet) WaitReady(ctx context.Context) error {
	return waitUntil(ctx, pollInterval, func() error {
		for _, node := range f.bed.Nodes {
			if _, err := os.Stat(filepath.Join(node.BackingDirectory, peers.ReadyFile)); err != nil && node.IsRunning() {
				return fmt.Errorf("%s is not ready: %w", node.Name, err)
			}
		}
		return nil
	})
}

// httpFleet has every server download from the origin.
type httpFleet struct {
	peerFleet
}

func newHTTPFleet(_ context.Context, bed *testbed.Testbed, _ Options) (Distributor, error) {
	return httpFleet{peerFleet{bed}}, nil
}

func (f httpFleet) BuildCommand(node *testbed.Node, _ []string) *exec.Cmd {
	args := []string{"http-node", node.DataDirectory, f.getAnnouncementPath(), netip.AddrPortFrom(f.bed.Origin.Address, peerPort).String()}
	switch node.Role {
	case testbed.RoleOrigin:
		return exec.Command("/proc/self/exe", append(args, "--serve", f.getSourcesDirectory())...)
	case testbed.RoleServer:
		command := exec.Command("/proc/self/exe", args...)
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(f.bed.Scenario.Fleet.AgentThreads))
		return command
	default:
		return nil
	}
}

func (f httpFleet) Publish(_ context.Context, release *Release, _ scenario.Step) error {
	announcement := peers.Announcement{Release: release.Name, Modes: map[string]fs.FileMode{}}
	for path, file := range release.Tree {
		announcement.Modes[path] = file.Mode
	}
	encoded, err := json.Marshal(announcement)
	if err != nil {
		return err
	}
	return renameio.WriteFile(f.getAnnouncementPath(), encoded, 0o600)
}

// torrentFleet runs libtorrent on a fixed graph of connections.
type torrentFleet struct {
	peerFleet

	neighbors map[*testbed.Node][]*testbed.Node
	peerArgs  []string
}

// arrangement returns the nodes that each server connects to.
type arrangement func(bed *testbed.Testbed, random *rand.Rand) map[*testbed.Node][]*testbed.Node

// arrangeRandomly connects peers as a tracker without topology does.
func arrangeRandomly(bed *testbed.Testbed, random *rand.Rand) map[*testbed.Node][]*testbed.Node {
	neighbors := map[*testbed.Node][]*testbed.Node{}
	for _, node := range append(slices.Clone(bed.Servers), bed.Origin) {
		neighbors[node] = sampleOtherNodes(bed.Servers, node, randomNeighborCount, random)
	}
	return neighbors
}

// arrangeGateways lets only the first server of each rack connect across its
// uplink: to the origin and to every other such gateway.
func arrangeGateways(bed *testbed.Testbed, random *rand.Rand) map[*testbed.Node][]*testbed.Node {
	neighbors := map[*testbed.Node][]*testbed.Node{}
	var gateways []*testbed.Node
	for _, rack := range bed.Network.Racks {
		servers := slices.DeleteFunc(slices.Clone(bed.Servers), func(server *testbed.Node) bool { return server.Switch != rack })
		gateway, rackPeers := servers[0], servers[1:]
		neighbors[gateway] = slices.Clone(gateways)
		gateways = append(gateways, gateway)
		// An origin inside a rack is one of its servers, and reaches other racks through the gateway.
		if bed.Origin.GetRack() == "" || bed.Origin.Switch == rack {
			neighbors[gateway] = append(neighbors[gateway], bed.Origin)
		}
		for _, rackPeer := range rackPeers {
			neighbors[rackPeer] = append(sampleOtherNodes(rackPeers, rackPeer, rackNeighborCount, random), gateway)
		}
	}
	return neighbors
}

func sampleOtherNodes(nodes []*testbed.Node, self *testbed.Node, count int, random *rand.Rand) []*testbed.Node {
	others := slices.DeleteFunc(slices.Clone(nodes), func(node *testbed.Node) bool { return node == self })
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(count, len(others))]
}

func buildTorrentConstructor(arrange arrangement, peerArgs ...string) newDistributor {
	return func(ctx context.Context, bed *testbed.Testbed, _ Options) (Distributor, error) {
		if err := CheckLibtorrent(ctx); err != nil {
			return nil, err
		}
		fleet := torrentFleet{peerFleet{bed}, arrange(bed, rand.New(rand.NewPCG(1, 1))), peerArgs}
		return fleet, os.WriteFile(fleet.getScriptPath(), peers.LibtorrentScript, 0o600)
	}
}

// CheckLibtorrent returns an error if the libtorrent distributors cannot run on this machine.
func CheckLibtorrent(ctx context.Context) error {
	if output, err := exec.CommandContext(ctx, pythonPath, "-c", "import libtorrent").CombinedOutput(); err != nil {
		return fmt.Errorf("%s cannot import libtorrent; install python3-libtorrent: %w: %s", pythonPath, err, output)
	}
	return nil
}

func (f torrentFleet) getScriptPath() string {
	return filepath.Join(f.bed.Directory, "libtorrent_peer.py")
}

func (f torrentFleet) BuildCommand(node *testbed.Node, _ []string) *exec.Cmd {
	requestCount := min(max(int(f.bed.Scenario.Topology.UplinkRate/uplinkRatePerRequest), minRequestCount), maxRequestCount)
	args := []string{
		f.getScriptPath(), "--announcement", f.getAnnouncementPath(), "serve", node.DataDirectory, "--max-requests", strconv.Itoa(requestCount),
	}
	if node.Role == testbed.RoleOrigin {
		args = append(args, "--seed-directory", f.getSourcesDirectory())
	} else if node.Role != testbed.RoleServer {
		return nil
	}
	for _, neighbor := range f.neighbors[node] {
		args = append(args, "--neighbor", neighbor.Address.String()+"="+neighbor.BackingDirectory)
	}
	return exec.Command(pythonPath, append(args, f.peerArgs...)...)
}

func (f torrentFleet) Publish(ctx context.Context, release *Release, _ scenario.Step) error {
	pieceSize := int64(minTorrentPieceSize)
	for pieceSize < maxTorrentPieceSize && release.Tree.GetSizeBytes() > pieceSize*torrentPieceCount {
		pieceSize *= 2
	}
	var stderr strings.Builder
	command := exec.CommandContext(ctx, pythonPath, f.getScriptPath(), "--announcement", f.getAnnouncementPath(),
		"create", release.Directory, "--piece-size", strconv.FormatInt(pieceSize, 10))
	command.Stderr = &stderr
	if err := f.bed.Operator.StartCommand(command); err != nil {
		return err
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("create the torrent: %w: %s", err, &stderr)
	}
	return nil
}
