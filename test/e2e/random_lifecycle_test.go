package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	lifecycleSeed      = flag.Uint64("lifecycle-seed", 0, "first seed of TestRandomLifeCycle")
	lifecycleSeedCount = flag.Uint64("lifecycle-seeds", 3, "number of seeds of TestRandomLifeCycle")
	lifecycleStepCount = flag.Int("lifecycle-steps", 20, "steps for each seed of TestRandomLifeCycle")
)

const (
	shardSize          = 2 << 20
	shardCount         = 4
	shardedReleaseSize = shardSize * shardCount
	// streamingRate makes an upload last long enough to be interrupted.
	streamingRate = "50Mbit"
)

var lifecycleFileSystems = []string{"ext4", "xfs", "btrfs"}

// modelRelease is a release that the test has published, or tried to.
type modelRelease struct {
	name, manifestDigest string
	files                map[string][]byte
}

// modelChannel is the expected state of a channel.
type modelChannel struct {
	name                     string
	active, previous, staged *modelRelease
	committed                []*modelRelease
	abandonTime              time.Time // at which a publisher was killed; zero after a later command
}

// lifecycleModel drives a fleet whose disks hold little more than the releases that it must keep.
type lifecycleModel struct {
	*deltaFleet

	random       *rand.Rand
	channels     []*modelChannel
	releaseCount int
	// reportedBytes and receivedBytes are sums over all servers and the steps with stepLimits.isReported.
	reportedBytes, receivedBytes int64
	// allowedBytes and totalReceivedBytes also cover the disturbed publications, except for a server that they restart.
	allowedBytes, totalReceivedBytes int64
	// exitedBytes is what the earlier processes of each agent have reported as downloaded.
	exitedBytes map[string]int64
}

// stepLimits is what one step may do to a node.
type stepLimits struct {
	downloadBytes   int64
	isReported      bool // downloadBytes is what an undisturbed publish has reported
	isPublished     bool // the step has committed a publication
	restartedServer *Node
	isUncommitted   bool // the step may delete no last copy
	// serverSpaceBytes and originSpaceBytes are the space for which it may evict.
	serverSpaceBytes, originSpaceBytes int64
}

func TestRandomLifeCycle(t *testing.T) {
	t.Parallel()
	for seed := *lifecycleSeed; seed < *lifecycleSeed+*lifecycleSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := startLifecycleModel(t, seed)
			steps := []func(*modelChannel) stepLimits{
				m.publishRelease, m.publishRelease, m.publishRelease, m.publishRelease, m.publishRelease,
				m.interruptPublication, m.publishOversizedRelease, m.activateStagedRelease, m.rollBackChannel, m.restartIdleNode,
			}
			for index := range *lifecycleStepCount {
				step, channel := pickElement(m.random, steps), pickElement(m.random, m.channels)
				if index < 2*len(m.channels) {
					step, channel = m.publishRelease, m.channels[index%len(m.channels)]
				}
				before := m.observeFleet()
				m.checkRules(before, step(channel))
			}
			require.LessOrEqual(t, m.receivedBytes, m.reportedBytes*105/100)
			require.LessOrEqual(t, m.totalReceivedBytes, m.allowedBytes*105/100)
		})
	}
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func startLifecycleModel(t *testing.T, seed uint64) *lifecycleModel {
	t.Helper()
	m := &lifecycleModel{
		deltaFleet: &deltaFleet{Fleet: StartFleet(t, 0), t: t, metricsAddresses: map[*Node]string{}}, random: rand.New(rand.NewPCG(seed, 0)),
		channels: []*modelChannel{{name: "speech"}, {name: "diarization"}}, exitedBytes: map[string]int64{},
	}
	// Each channel names two releases. A server drops a staged one for its successor; an origin holds both.
	for index, fileSystemName := range lifecycleFileSystems {
		address := ReserveAddress(t)
		agent := m.StartAgent("ams", fmt.Sprint("r", index%2), "--channel", "speech", "--channel", "diarization", "--metrics-listen", address)
		m.metricsAddresses[agent] = address
		agent.WaitForStderr("node started")
		restartOnVolume(t, agent, fileSystemName).limitSpace(shardedReleaseSize * 9 / 2)
	}
	origin := m.Origins[0]
	originVolume := restartOnVolume(t, origin, lifecycleFileSystems[seed%uint64(len(lifecycleFileSystems))])
	originVolume.limitSpace(shardedReleaseSize * 11 / 2)
	m.WaitUntilRegistered()
	return m
}

// deriveRelease replaces changedCount shards of parent, which may be nil. It returns the changed files too.
func (m *lifecycleModel) deriveRelease(parent *modelRelease, changedCount int) (release *modelRelease, changed map[string][]byte) {
	m.releaseCount++
	release = &modelRelease{name: fmt.Sprint("v", m.releaseCount), files: map[string][]byte{}}
	changed = map[string][]byte{"name": []byte(release.name)}
	var shard []byte
	for _, index := range m.random.Perm(max(shardCount, changedCount))[:changedCount] {
		if shard == nil || m.random.IntN(8) > 0 { // Otherwise it repeats the last shard.
			shard = make([]byte, shardSize)
			_, _ = rand.NewChaCha8([32]byte{byte(m.releaseCount), byte(m.releaseCount >> 8), byte(index)}).Read(shard)
		}
		changed[fmt.Sprint("shard-", index)] = shard
	}
	if parent != nil {
		maps.Copy(release.files, parent.files)
	}
	maps.Copy(release.files, changed)
	return release, changed
}

func (m *lifecycleModel) publishRelease(channel *modelChannel) stepLimits {
	parent, changedCount := pickElement(m.random, []*modelRelease{nil, channel.active, channel.staged}), shardCount
	if parent != nil {
		changedCount = m.random.IntN(shardCount)
	}
	release, files := m.deriveRelease(parent, changedCount)
	args := []string{"--name", release.name, "--channel", channel.name, "--upload-rate", streamingRate, "--allow-eviction"}
	if parent != nil && m.random.IntN(2) == 0 {
		args = append(args, "--base", parent.name)
	} else {
		files = release.files
	}
	isStaged, disturbance := m.random.IntN(3) == 0, pickElement(m.random, []string{"none", "none", "none", "server restart", "origin restart", "killed first attempt"})
	if isStaged {
		args = append(args, "--stage")
	}
	if m.random.IntN(8) == 0 {
		args = append(args, "--skip-rehash")
	}
	m.t.Logf("publish %v with %d changed shards; disturbance: %s", args, changedCount, disturbance)
	args = append([]string{"publish", WriteFiles(m.t, files), "--wait", "--json"}, args...)
	publish := m.startPublisher(args...)
	m.sleepRandomly()
	limits := stepLimits{isReported: disturbance == "none", isPublished: true, serverSpaceBytes: shardedReleaseSize}
	switch disturbance {
	case "server restart":
		limits.restartedServer = pickElement(m.random, m.Agents)
		m.restartNode(limits.restartedServer)
	case "origin restart":
		m.restartNode(m.Origins[0])
	case "killed first attempt":
		publish.Kill()
		publish = m.startPublisher(args...)
	}
	var result struct {
		ManifestDigest string `json:"manifest_digest"`
		WireBytes      int64  `json:"wire_bytes"`
	}
	require.NoError(m.t, json.Unmarshal([]byte(publish.Wait().RequireSuccess(m.t).Stdout), &result))
	if disturbance == "killed first attempt" { // It may have committed, and then the second reports nothing to send.
		result.WireBytes = int64(changedCount * shardSize)
	}
	release.manifestDigest, channel.committed = result.ManifestDigest, append(channel.committed, release)
	if channel.staged, channel.abandonTime = release, (time.Time{}); !isStaged {
		channel.setActive(release)
	}
	limits.downloadBytes, limits.originSpaceBytes = result.WireBytes, result.WireBytes
	return limits
}

// startPublisher suspends most publishers while they hash, so that they announce a draft as for a large source.
func (m *lifecycleModel) startPublisher(args ...string) *Process {
	publish := m.StartCommand(args...)
	if m.random.IntN(4) == 0 {
		return publish
	}
	for readBytes := 0; readBytes < shardSize/4 && publish.IsRunning(); time.Sleep(200 * time.Microsecond) {
		counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", publish.command.Process.Pid)) // The process may have exited.
		_, _ = fmt.Sscanf(string(counters), "rchar: %d", &readBytes)
	}
	publish.SendSignal(syscall.SIGSTOP)
	time.Sleep(300 * time.Millisecond)
	publish.SendSignal(syscall.SIGCONT)
	return publish
}

func (c *modelChannel) setActive(release *modelRelease) {
	c.previous, c.active, c.staged = c.active, release, nil
}

// sleepRandomly lasts for up to the upload of one release at streamingRate.
func (m *lifecycleModel) sleepRandomly() {
	time.Sleep(time.Duration(m.random.IntN(1300)) * time.Millisecond)
}

func (m *lifecycleModel) interruptPublication(channel *modelChannel) stepLimits {
	release, files := m.deriveRelease(nil, shardCount)
	signal := pickElement(m.random, []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL})
	m.t.Logf("publish %s to %s, ended by signal %d", release.name, channel.name, signal)
	initialBytes, availableBytes := m.sumDownloadedBytes(), m.measureAvailableBytes(m.Origins[0])
	publish := m.startPublisher("publish", WriteFiles(m.t, files), "--name", release.name, "--channel", channel.name, "--upload-rate", "4Mbit")
	// A server without space downloads nothing, so the wait is bounded.
	for start := time.Now(); time.Since(start) < time.Second && maps.Equal(initialBytes, m.sumDownloadedBytes()); {
		time.Sleep(minPollDelay)
	}
	m.sleepRandomly()
	if err := publish.command.Process.Signal(signal); err != nil {
		require.Contains(m.t, publish.Wait().Stderr, "disk is full", "the command has ended before the signal")
	}
	result := publish.Wait()
	if require.NotZero(m.t, result.ExitCode); strings.Contains(result.Stderr, "disk is full") {
		// The only valid refusal is that of a release which fits only instead of a rollback release.
		require.Contains(m.t, result.Stderr, "releases delete")
		require.Less(m.t, availableBytes, int64(shardedReleaseSize+metadataSpaceBytes))
	}
	if signal == syscall.SIGKILL {
		channel.abandonTime = time.Now()
	}
	return stepLimits{downloadBytes: shardedReleaseSize, originSpaceBytes: shardSize, isUncommitted: true}
}

func (m *lifecycleModel) publishOversizedRelease(channel *modelChannel) stepLimits {
	release, files := m.deriveRelease(nil, 8*shardCount)
	m.t.Logf("publish oversized %s to %s", release.name, channel.name)
	m.startPublisher("publish", WriteFiles(m.t, files), "--name", release.name, "--channel", channel.name, "--allow-eviction").Wait().RequireFailure(m.t, 1, "disk is full")
	return stepLimits{downloadBytes: 8 * shardedReleaseSize}
}

func (m *lifecycleModel) activateStagedRelease(channel *modelChannel) stepLimits {
	if channel.staged == nil {
		return m.publishRelease(channel)
	}
	m.t.Logf("activate %s in %s", channel.staged.name, channel.name)
	m.MustRun("activate", channel.staged.name, "--channel", channel.name, "--wait")
	channel.setActive(channel.staged)
	return stepLimits{}
}

func (m *lifecycleModel) rollBackChannel(channel *modelChannel) stepLimits {
	target, limits := channel.previous, stepLimits{}
	if target == nil {
		return m.publishRelease(channel)
	}
	if !m.observeFleet().hasHolder(target) {
		m.Run("rollback", target.name, "--channel", channel.name).RequireFailure(m.t, 1, "cannot roll back")
		return m.publishRelease(channel)
	}
	if !slices.Contains(m.listHeldReleases(m.Origins[0]), target) {
		limits.originSpaceBytes = shardedReleaseSize
	}
	if slices.ContainsFunc(m.Agents, func(agent *Node) bool { return !slices.Contains(m.listHeldReleases(agent), target) }) {
		limits.downloadBytes, limits.serverSpaceBytes = shardedReleaseSize, shardedReleaseSize
	}
	m.t.Logf("roll %s back to %s", channel.name, target.name)
	m.MustRun("rollback", target.name, "--channel", channel.name, "--wait")
	channel.setActive(target)
	return limits
}

func (m *lifecycleModel) restartIdleNode(*modelChannel) stepLimits {
	node := pickElement(m.random, slices.Concat(m.Origins, m.Origins, m.Agents))
	isIdleServer := node != m.Origins[0] && !slices.ContainsFunc(m.channels, (*modelChannel).hasAbandonedLease)
	if m.restartNode(node); isIdleServer {
		for _, channel := range m.channels {
			m.checkStatus(channel)
		}
		require.Zero(m.t, m.countReceivedBytes(node), "%s has downloaded pieces again", node.Name)
	}
	return stepLimits{}
}

func (m *lifecycleModel) restartNode(node *Node) {
	isKilled := m.random.IntN(2) == 0
	m.t.Logf("restart %s; killed: %t", node.Name, isKilled)
	downloadedBytes := m.sumDownloadedBytes()[node.Name]
	if isKilled {
		node.Kill()
	} else {
		node.Stop()
	}
	m.exitedBytes[node.Name] = downloadedBytes
	m.sleepRandomly()
	node.Start()
	node.WaitForStderr("caught up")
	m.WaitUntilRegistered()
}
