package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	lifeCycleSeedCount = flag.Int("life-cycle-seeds", 3, "number of seeds of TestRandomLifeCycle")
	lifeCycleStepCount = flag.Int("life-cycle-steps", 16, "number of steps of each seed of TestRandomLifeCycle")
)

const (
	shardCount = 3
	shardSize  = 2 << 20
	treeSize   = shardCount * shardSize
	// maxDocumentBytes bounds the drafts, hashes and manifests that a server downloads in one step.
	maxDocumentBytes = 32 << 10
)

// modelRelease is a published tree.
type modelRelease struct {
	name   string
	files  map[string][]byte
	source string
}

// modelChannel is the state that a channel is expected to have.
type modelChannel struct {
	name                     string
	previous, active, staged *modelRelease
	// hasOrphan is set while a killed publisher may have a lease, for which servers may download.
	hasOrphan bool
}

// lifeCycle applies random commands and faults to a fleet whose disks are nearly full.
type lifeCycle struct {
	*Fleet

	t            *testing.T
	generator    *rand.ChaCha8
	random       *rand.Rand
	channels     []*modelChannel
	releaseCount int
	// baselineBytes is subtracted from a server's counter to get what it has downloaded in this step.
	baselineBytes map[string]int64
}

func TestRandomLifeCycle(t *testing.T) {
	t.Parallel()
	for seed := range *lifeCycleSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := &lifeCycle{
				Fleet: StartFleet(t, len(volumeKinds), "--channel", "a", "--channel", "b"), t: t,
				generator: rand.NewChaCha8([32]byte{byte(seed), 1}), channels: []*modelChannel{{name: "a"}, {name: "b"}},
			}
			c.random = rand.New(c.generator)
			// Each channel has an active and a staged release, and one more is in progress. The origin also keeps its base.
			restartOnVolume(t, c.Origins[0], volumeKinds[seed%len(volumeKinds)]).limitSpace(treeSize * 13 / 2)
			for index, agent := range c.Agents {
				restartOnVolume(t, agent, volumeKinds[index]).limitSpace(treeSize * 11 / 2)
			}
			for range *lifeCycleStepCount {
				c.runStep(c.channels[c.random.IntN(len(c.channels))])
			}
			t.Log("drafts that the last process of agent-1 has opened:", strings.Count(c.Agents[0].ReadStderr(), "draft opened"))
		})
	}
}

func (c *lifeCycle) runStep(channel *modelChannel) {
	c.waitUntilConverged()
	c.baselineBytes = c.getDownloadedBytes()
	maxBytes := int64(maxDocumentBytes)
	for _, other := range c.channels {
		if other.hasOrphan {
			maxBytes += treeSize
		}
	}
	switch choice := c.random.IntN(10); {
	case choice == 0:
		c.restartNode((*Process).Kill)
	case choice <= 2 && channel.staged != nil:
		c.t.Log("activate", channel.staged.name)
		c.MustRun("activate", channel.staged.name, "--channel", channel.name)
		channel.previous, channel.active, channel.staged = channel.active, channel.staged, nil
	case choice == 3 && channel.previous != nil:
		maxBytes += c.rollBack(channel)
	default:
		maxBytes += c.publishRelease(channel) * 105 / 100
	}
	c.waitUntilConverged()
	for name, total := range c.getDownloadedBytes() {
		require.LessOrEqual(c.t, total-c.baselineBytes[name], maxBytes, "bytes that %s has downloaded", name)
	}
	for _, agent := range c.Agents {
		c.checkAgent(agent)
	}
}

func (c *lifeCycle) listServers(channel *modelChannel) []ServerStatus {
	var status Status
	require.NoError(c.t, json.Unmarshal([]byte(c.MustRun("status", "--json", "--channel", channel.name).Stdout), &status))
	return status.Servers
}

// waitUntilConverged returns once every node holds each active and staged release, and every server runs the former.
func (c *lifeCycle) waitUntilConverged() {
	for _, channel := range c.channels {
		WaitUntil(c.t, "channel "+channel.name+" has converged", func() bool {
			servers, held := c.listServers(channel), listHeldReleases(c.t, c.Fleet, channel.name, len(c.Agents)+1)
			isMissing := func(release *modelRelease) bool { return release != nil && !slices.Contains(held, release.name) }
			return len(servers) == len(c.Agents) && !isMissing(channel.active) && !isMissing(channel.staged) && !slices.ContainsFunc(servers, func(server ServerStatus) bool {
				return channel.active != nil && server.ActiveRelease != channel.active.name ||
					!channel.hasOrphan && (server.Reason != "" || !slices.Contains([]string{"idle", "staged", "active"}, server.State))
			})
		})
	}
}

func (c *lifeCycle) checkAgent(agent *Node) {
	for _, channel := range c.channels {
		if channel.active == nil {
			continue
		}
		requireChannelActive(c.t, agent, channel.name, channel.active.source)
		for path := range channel.active.files {
			info, err := os.Stat(filepath.Join(agent.DataDirectory, "channels", channel.name, "current", path))
			require.NoError(c.t, err)
			require.EqualValues(c.t, 1, info.Sys().(*syscall.Stat_t).Nlink)
		}
	}
	var status unix.Statfs_t
	require.NoError(c.t, unix.Statfs(agent.DataDirectory, &status))
	require.Greater(c.t, status.Bavail, status.Blocks*45/1000, "%s leaves the reserve, less its own records", agent.Name)
}

// restartNode restarts a random node. It ends a server with stopServer, and kills the origin.
func (c *lifeCycle) restartNode(stopServer func(*Process)) {
	node := slices.Concat(c.Agents, c.Origins)[c.random.IntN(len(c.Agents)+1)]
	c.t.Log("restart", node.Name)
	earlierBytes, isServer := c.getDownloadedBytes()[node.Name]
	if isServer {
		stopServer(node.Process)
	}
	node.Kill()
	node.Start()
	node.WaitForStderr("caught up")
	c.baselineBytes[node.Name] -= earlierBytes
}

func (c *lifeCycle) getDownloadedBytes() map[string]int64 {
	return getDownloadedBytes(c.t, c.Fleet, c.channels[0].name)
}

// rollBack returns the most that a server has to download.
func (c *lifeCycle) rollBack(channel *modelChannel) (maxBytes int64) {
	target := channel.previous
	c.t.Log("rollback", target.name)
	if !slices.Contains(listHeldReleases(c.t, c.Fleet, channel.name, 1), target.name) {
		c.Run("rollback", target.name, "--channel", channel.name).RequireFailure(c.t, 1, "hold")
		return 0
	}
	if !slices.Contains(listHeldReleases(c.t, c.Fleet, channel.name, len(c.Agents)+1), target.name) {
		maxBytes = treeSize * 105 / 100
	}
	c.MustRun("rollback", target.name, "--channel", channel.name)
	*channel = modelChannel{name: channel.name, previous: channel.active, active: target}
	return maxBytes
}

// generateRelease returns a new release, and the arguments that publish its newBytes.
func (c *lifeCycle) generateRelease(channel *modelChannel) (release *modelRelease, args []string, newBytes int64) {
	c.releaseCount++
	release = &modelRelease{name: fmt.Sprint(channel.name, c.releaseCount), files: map[string][]byte{}}
	shards, changed := c.random.Perm(shardCount), map[string][]byte{}
	if base := []*modelRelease{nil, channel.active, channel.staged}[c.random.IntN(3)]; base != nil {
		release.files, shards, args = maps.Clone(base.files), shards[:1+c.random.IntN(2)], []string{"--base", base.name}
	}
	for _, index := range shards {
		shard := make([]byte, shardSize)
		_, _ = c.generator.Read(shard) // never fails
		changed[fmt.Sprint("shard", index)] = shard
	}
	maps.Copy(release.files, changed)
	release.source = WriteFiles(c.t, release.files)
	return release, append(args, WriteFiles(c.t, changed), "--name", release.name, "--channel", channel.name), int64(len(changed) * shardSize)
}

// publishRelease returns the bytes that the fleet lacked.
func (c *lifeCycle) publishRelease(channel *modelChannel) (newBytes int64) {
	release, args, newBytes := c.generateRelease(channel)
	isStaged, fault := c.random.IntN(3) == 0, c.random.IntN(6)
	if isStaged {
		args = append(args, "--stage")
	}
	c.t.Log("publish", args, "with fault", fault)
	rollbackPaths := c.listRollbackPaths()
	publish := startPartialUploadWith(c.t, c.Fleet, newBytes/3, c.delayHashing, args...)
	if fault < 3 {
		signal := []syscall.Signal{syscall.SIGINT, syscall.SIGKILL}[c.random.IntN(2)]
		publish.SendSignal(signal)
		publish.SendSignal(syscall.SIGCONT)
		require.NotZero(c.t, publish.Wait().ExitCode)
		channel.hasOrphan = channel.hasOrphan || signal == syscall.SIGKILL
		c.waitUntilConverged()
		require.Subset(c.t, c.listRollbackPaths(), rollbackPaths, "an interrupted publication evicts no release from a server")
		if fault < 2 {
			return newBytes
		}
		publish = c.StartCommand(append([]string{"publish"}, args...)...)
	} else if fault < 5 {
		c.restartNode((*Process).Stop) // A killed server may lose the pieces that it has yet to sync.
	}
	publish.SendSignal(syscall.SIGCONT)
	publish.Wait().RequireSuccess(c.t)
	if channel.staged = release; !isStaged {
		channel.previous, channel.active, channel.staged = channel.active, release, nil
	}
	channel.hasOrphan = false
	return newBytes
}

// delayHashing stops two of three publishers while they hash, so that they announce a draft, as for a large source.
func (c *lifeCycle) delayHashing(publish *Process) {
	for isDelayed := c.random.IntN(3) > 0; isDelayed && publish.IsRunning(); {
		if readIOCounter(publish, "rchar") > shardSize/2 {
			publish.SendSignal(syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			publish.SendSignal(syscall.SIGCONT)
			return
		}
		time.Sleep(200 * time.Microsecond)
	}
}

// readIOCounter returns a line of /proc/PID/io, or 0 once process has exited.
func readIOCounter(process *Process, name string) (byteCount int) {
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.command.Process.Pid))
	_, value, _ := strings.Cut(string(counters), name+":")
	_, _ = fmt.Sscan(value, &byteCount)
	return byteCount
}

// listRollbackPaths returns the directories in which servers store the previous release of a channel.
func (c *lifeCycle) listRollbackPaths() (paths []string) {
	for _, channel := range c.channels {
		if channel.previous == nil {
			continue
		}
		expected, err := DescribeTree(channel.previous.source)
		require.NoError(c.t, err)
		for _, agent := range c.Agents {
			for _, path := range listStoredReleases(c.t, agent) {
				if actual, _ := DescribeTree(path); maps.Equal(expected, actual) { // Another tree may be deleted meanwhile.
					paths = append(paths, path)
				}
			}
		}
	}
	return paths
}
