package order

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/wakeup"
	"rackswarm/test/e2e"
	"rackswarm/test/synthetic"
)

const (
	// The delta of a model has about 0.3 of its size, and takes over a minute at rolloutCap.
	modelSize  = 16 << 20
	rolloutCap = "500kbit"
	// lowRolloutCap is for a test that removes the cap before the download ends.
	lowRolloutCap = "200kbit"
	// symlinkPollInterval is the time between two reads of each current symlink.
	symlinkPollInterval = 5 * time.Millisecond
)

var _ = flag.String("third-version", "", "absolute `PATH` of a binary that writes version 3 records, for the tests that run it")

// expectedActivations lists the releases that every server of rollingUpgrade activates, by channel.
var expectedActivations = map[string][]string{"default": {"v0", "v1", "v2", "v0"}, "tts": {"voice-1", "voice-2"}}

// blamePattern matches the log lines of a node that has misread its peer or its own disk.
const blamePattern = `(?i)level=ERROR|corrupt|mismatch|damage|invalid|malformed|violat|panic|two histories|another fleet`

// refusalOfNewRecord is part of the error with which an earlier version refuses a later record.
const refusalOfNewRecord = "unsupported payload type"

// failureOfBadRelease is part of the log line for a hook that a test has made fail.
const failureOfBadRelease = `msg="activation hook failed" release=bad`

// rollingUpgrade is a fleet that starts with the binary of an earlier version.
type rollingUpgrade struct {
	*fleet

	newBinary string
	sources   map[string]string // by release name
	// resumedBytes has the verified bytes of v2 that each server reported before its upgrade.
	resumedBytes map[string]int64
}

// getOldBinary returns the value of the flag called versionFlag, and skips the test if it is empty.
func getOldBinary(t *testing.T, versionFlag string) string {
	t.Helper()
	path := flag.Lookup(versionFlag).Value.String()
	if path == "" {
		t.Skip("needs -" + versionFlag)
	}
	return path
}

// runForEachVersion runs check in parallel with the flag of each released version that has a tracker group.
func runForEachVersion(t *testing.T, check func(t *testing.T, versionFlag string)) {
	t.Helper()
	for _, versionFlag := range []string{"second-version", "third-version", "fourth-version", "fifth-version"} {
		t.Run(versionFlag, func(t *testing.T) {
			t.Parallel()
			check(t, versionFlag)
		})
	}
}

// newRollingUpgrade uses the binary of the flag called versionFlag.
func newRollingUpgrade(t *testing.T, versionFlag string, plan layout) *rollingUpgrade {
	t.Helper()
	oldBinary := getOldBinary(t, versionFlag)
	u := &rollingUpgrade{fleet: newFleet(t, plan), sources: map[string]string{}, resumedBytes: map[string]int64{}}
	u.newBinary, u.binary = u.binary, oldBinary
	return u
}

// startRollingUpgrade returns a fleet in the middle of a capped delta rollout of v2. It runs v1, and retains v0. Its
// channel tts runs voice-1, has voice-2 staged and active on one canary, and has an upload whose publisher was killed.
func startRollingUpgrade(t *testing.T, versionFlag, rackIngressCap string) *rollingUpgrade {
	t.Helper()
	u := newRollingUpgrade(t, versionFlag, layout{siteCount: 2, trackerCount: 3, originCount: 1, agentsPerSite: 3})
	for _, agent := range u.agents {
		// The hook fails while another server of the rack runs that of the same channel.
		hook := fmt.Sprintf(`echo "$1" >> '%s'."$3" && flock --nonblock '%s'."$3" sleep 0.2`, u.getPath(agent.name+".hooks"), u.getPath(fmt.Sprint("lock-", agent.site)))
		agent.args = append(agent.args, "--channel", "default", "--channel", "tts", "--retain-releases", "3", "--activation-hook", hook)
	}
	startNodes(u.listNodes()...)
	u.waitUntilRegistered()
	u.watchSymlinks()

	u.startPublication("v0", e2e.GenerateBytes(0, 1<<20), "--wait").Wait().RequireSuccess(t)
	u.startPublication("v1", synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1), "--wait").Wait().RequireSuccess(t)
	u.startPublication("voice-1", e2e.GenerateBytes(1, 1<<20), "--channel", "tts", "--wait").Wait().RequireSuccess(t)
	u.startPublication("voice-2", e2e.GenerateBytes(2, 1<<20), "--channel", "tts", "--stage", "--wait").Wait().RequireSuccess(t)
	u.runCommand(0, "activate", "voice-2", "--channel", "tts", "--server", u.agents[0].name, "--wait").RequireSuccess(t)
	u.runCommand(0, "limit", "--rack-ingress", rackIngressCap).RequireSuccess(t)

	successor := synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1, synthetic.ChangeLight)
	require.Contains(t, u.startPublication("v2", successor, "--copies", "1", "--json").Wait().RequireSuccess(t).Stdout, `"delta_base": "v1"`)
	abandoned := u.startPublication("voice-3", e2e.GenerateBytes(3, 4<<20), "--channel", "tts", "--upload-rate", "100kbit")
	u.waitForStatus("voice-3")
	abandoned.Kill()
	u.waitForProgress()
	return u
}

func (u *rollingUpgrade) startPublication(name string, model []byte, args ...string) *e2e.Process {
	u.sources[name] = e2e.WriteFiles(u.tb, map[string][]byte{"name": []byte(name), "model.safetensors": model})
	return u.startCommand(0, 0, append([]string{"publish", u.sources[name], "--name", name, "--piece-size", "64KiB", "--allow-incomplete"}, args...)...)
}

func (n *node) getCurrentPath(channel string) string {
	if channel == "default" {
		return n.fleet.getPath(n.name, "current")
	}
	return n.fleet.getPath(n.name, "channels", channel, "current")
}

// watchSymlinks requires, at the end of the test, that each current symlink has led to expectedActivations and to nothing else.
func (u *rollingUpgrade) watchSymlinks() {
	ctx, cancel := context.WithCancel(u.tb.Context())
	var watchers sync.WaitGroup
	u.tb.Cleanup(func() { cancel(); watchers.Wait() })
	for _, agent := range u.agents {
		for channel, expected := range expectedActivations {
			watchers.Go(func() {
				observed := []string{""}
				for isRunning := true; isRunning; {
					isRunning = wakeup.Sleep(ctx, symlinkPollInterval)
					name, _ := os.ReadFile(agent.getCurrentPath(channel) + "/name") // empty if the symlink is missing or dangling
					observed = slices.Compact(append(observed, string(name)))
				}
				assert.Equal(u.tb, expected, observed[1:], "current of channel %s on %s", channel, agent.name)
			})
		}
	}
}

// getServers returns the status of the servers by name.
func (u *rollingUpgrade) getServers() map[string]e2e.ServerStatus {
	servers := map[string]e2e.ServerStatus{}
	for _, server := range u.getStatus().Servers {
		servers[server.Name] = server
	}
	return servers
}

// waitForProgress returns once every server has verified more of v2, and requires a status that says so.
func (u *rollingUpgrade) waitForProgress() {
	u.tb.Helper()
	before := u.getServers()
	e2e.WaitUntil(u.tb, "every server has verified more of v2", func() bool {
		servers := u.getStatus().Servers
		require.Len(u.tb, servers, len(u.agents))
		return !slices.ContainsFunc(servers, func(server e2e.ServerStatus) bool {
			require.Equal(u.tb, "v1", server.ActiveRelease, server.Name)
			require.NotEqual(u.tb, "failed", server.State, "%+v", server)
			return server.State != "downloading" || server.VerifiedBytes <= max(before[server.Name].VerifiedBytes, u.resumedBytes[server.Name])
		})
	})
}

// upgradeNodes restarts nodes with the new binary, one at a time.
func (u *rollingUpgrade) upgradeNodes(nodes ...*node) {
	operatorBinary := u.binary
	for _, upgraded := range nodes {
		previous, isServer := u.getServers()[upgraded.name]
		u.resumedBytes[upgraded.name] = previous.VerifiedBytes
		upgraded.Stop()
		upgraded.requireNoBlame()
		u.binary = u.newBinary
		startNodes(upgraded)
		u.binary = operatorBinary
		upgraded.WaitForStderr("caught up")
		if isServer {
			u.requireResumed(upgraded, previous)
		}
	}
}

// openedModelPattern matches the log line that opens v1 or v2, the only releases with 100 pieces or more.
var openedModelPattern = regexp.MustCompile(`"release opened" release_id=\w+ piece_count=\d{3} held_piece_count=\d+ held_bytes=(\d+)\n`)

// requireResumed requires that the new process of agent had previous.VerifiedBytes before its first download.
// The status cannot show that, since DownloadedBytes also counts duplicates and the pieces of other releases.
func (u *rollingUpgrade) requireResumed(agent *node, previous e2e.ServerStatus) {
	expectedCount := 2
	if previous.TotalBytes < modelSize { // The fleet is not in the rollout of startRollingUpgrade.
		expectedCount = 0
	} else if previous.ActiveRelease == "v2" {
		expectedCount = 1
	}
	var matches [][]string
	e2e.WaitUntil(u.tb, agent.name+" has opened v2 and reported its verified bytes", func() bool {
		matches = openedModelPattern.FindAllStringSubmatch(agent.ReadStderr(), -1)
		server := u.getServers()[agent.name]
		return len(matches) >= expectedCount && server.State != "unreachable" && server.VerifiedBytes >= previous.VerifiedBytes
	})
	for _, match := range matches {
		heldBytes, err := strconv.ParseInt(match[1], 10, 64)
		require.NoError(u.tb, err)
		require.GreaterOrEqual(u.tb, heldBytes, previous.VerifiedBytes, "held_bytes of %s after its upgrade", agent.name)
	}
}

func (n *node) requireNoBlame() {
	for line := range strings.Lines(n.ReadStderr()) {
		if !strings.Contains(line, refusalOfNewRecord) && !strings.Contains(line, failureOfBadRelease) {
			assert.NotRegexp(n.fleet.tb, blamePattern, line, n.name)
		}
	}
}

// upgradeControlPlane upgrades the trackers, the origin and the operator's binary. The rollout must continue after each step.
func (u *rollingUpgrade) upgradeControlPlane() {
	for _, upgraded := range slices.Concat(u.trackers, u.origins) {
		u.upgradeNodes(upgraded)
		u.waitForProgress()
	}
	u.binary = u.newBinary
	u.waitForProgress()
}

// requireCompletion finishes every rollout of the upgraded fleet, and requires that it has lost and repeated nothing.
func (u *rollingUpgrade) requireCompletion() {
	u.runCommand(0, "limit", "--rack-ingress", "unlimited").RequireSuccess(u.tb)
	u.runCommand(0, "activate", "v2", "--wait").RequireSuccess(u.tb)
	u.requireContent("default", "v2")
	for name, server := range u.getServers() { // duplicate fetches are far fewer than half of the resumed pieces
		assert.Less(u.tb, server.DownloadedBytes, server.TotalBytes-u.resumedBytes[name]/2, "%s has started the download of v2 again", name)
	}

	u.origins[0].Stop()
	downloaded := u.getServers()
	u.runCommand(0, "activate", "voice-2", "--channel", "tts", "--wait").RequireSuccess(u.tb)
	u.requireContent("tts", "voice-2")
	u.runCommand(0, "rollback", "v0", "--wait").RequireSuccess(u.tb)
	u.requireContent("default", "v0")
	for name, server := range u.getServers() {
		assert.Equal(u.tb, downloaded[name].DownloadedBytes, server.DownloadedBytes, "%s has lost a staged or retained release", name)
	}
	for _, agent := range u.agents {
		for channel, expected := range expectedActivations {
			assert.Equal(u.tb, expected, agent.listHookRuns(channel), "hooks of channel %s on %s", channel, agent.name)
		}
	}
	u.origins[0].requireNoBlame()
	startNodes(u.origins...)
	u.waitUntilRegistered()
	u.runCommand(0, "publish", u.sources["voice-3"], "--name", "voice-3", "--allow-incomplete", "--channel", "tts", "--stage", "--wait").RequireSuccess(u.tb)
	u.requireHolders("default", "v0", "v1", "v2")
	u.requireHolders("tts", "voice-1", "voice-2")
	for _, checked := range u.listNodes() {
		checked.requireNoBlame()
	}
}

func (u *rollingUpgrade) requireContent(channel, name string) {
	expected, err := e2e.DescribeTree(u.sources[name])
	require.NoError(u.tb, err)
	for _, agent := range u.agents {
		actual, err := e2e.DescribeTree(agent.getCurrentPath(channel))
		require.NoError(u.tb, err)
		require.Equal(u.tb, expected, actual, "channel %s on %s", channel, agent.name)
	}
}

// requireHolders requires that every server and origin holds the releases of channel with names.
func (u *rollingUpgrade) requireHolders(channel string, names ...string) {
	type entry struct {
		Name        string
		HolderCount int `json:"holder_count"`
	}
	var history struct{ Releases []entry }
	require.NoError(u.tb, json.Unmarshal([]byte(u.runCommand(0, "releases", "--json", "--channel", channel).RequireSuccess(u.tb).Stdout), &history))
	for _, name := range names {
		assert.Contains(u.tb, history.Releases, entry{name, len(u.agents) + len(u.origins)})
	}
}

func TestRolloutContinuesWhileTheFleetIsUpgraded(t *testing.T) {
	t.Parallel()
	runForEachVersion(t, checkRolloutDuringUpgrade)
}

func checkRolloutDuringUpgrade(t *testing.T, versionFlag string) {
	t.Helper()
	u := startRollingUpgrade(t, versionFlag, rolloutCap)
	u.upgradeControlPlane()
	// Each rack has both versions until the rollout has ended.
	for _, index := range []int{0, 1, 5} {
		u.upgradeNodes(u.agents[index])
		u.waitForProgress()
	}
	// The rest can take longer than one e2e.DefaultTimeout at rolloutCap.
	e2e.WaitUntil(t, "every server has three fifths of v2", func() bool {
		return !slices.ContainsFunc(u.getStatus().Servers, func(server e2e.ServerStatus) bool { return server.VerifiedBytes < modelSize*3/5 })
	})
	u.waitForStatus("active: activated on 6 of 6 servers")
	e2e.WaitUntil(t, "the abandoned upload has lapsed", func() bool { return !strings.Contains(u.runCommand(0, "status").RequireSuccess(t).Stdout, "voice-3") })
	u.upgradeNodes(u.agents[2:5]...)
	u.requireCompletion()
}

func TestHaltOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForEachVersion(t, checkHaltDuringUpgrade)
}

func checkHaltDuringUpgrade(t *testing.T, versionFlag string) {
	t.Helper()
	u := newRollingUpgrade(t, versionFlag, layout{siteCount: 1, trackerCount: 3, originCount: 1, agentsPerSite: 4})
	for _, agent := range u.agents {
		agent.args = append(agent.args, "--activation-hook", `[ "$1" != bad ]`)
	}
	u.startWithFirstRelease()
	u.publish(0, "bad").RequireSuccess(t)
	requireHalt := func() {
		u.waitForStatus("halted: 2 of 4 servers")
		u.waitForStatus("2 staged, 2 failed")
		require.Len(t, slices.DeleteFunc(slices.Clone(u.agents), func(agent *node) bool { return agent.readActive() != "v1" }), 2)
	}
	requireHalt()
	u.binary = u.newBinary
	for _, upgraded := range u.listNodes() {
		upgraded.Stop()
		startNodes(upgraded)
		upgraded.WaitForStderr("caught up")
		requireHalt()
	}
	u.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
}

func TestCommandThatIsNotUpgradedChangesNothing(t *testing.T) {
	t.Parallel()
	u := newRollingUpgrade(t, "second-version", layout{siteCount: 1, trackerCount: 3, originCount: 1, agentsPerSite: 1})
	u.startWithFirstRelease()
	publisher := u.startPublication("v2", e2e.GenerateBytes(2, 2<<20), "--upload-rate", "500kbit")
	u.waitForStatus("v2")
	u.upgradeNodes(slices.Concat(u.trackers, u.origins)...)
	u.runCommand(0, "pause").RequireFailure(t, 1, "nothing was changed", "another version")
	publisher.Wait().RequireFailure(t, 1, "no application protocol")

	u.binary = u.newBinary
	require.Equal(t, "v1", u.getStatus().TargetRelease)
	u.upgradeNodes(u.agents...)
	u.agents[0].WaitForStderr("piece_count=1 held_piece_count=1 held_bytes=2\n") // It has opened v1 without a download.
	u.runCommand(0, "publish", u.sources["v2"], "--name", "v2", "--allow-incomplete", "--wait").RequireSuccess(t)
	u.requireContent("default", "v2")
}

func TestServerThatIsNotUpgradedIsReportedAndAwaited(t *testing.T) {
	t.Parallel()
	runForEachVersion(t, checkPartialUpgrade)
}

func checkPartialUpgrade(t *testing.T, versionFlag string) {
	t.Helper()
	u := startRollingUpgrade(t, versionFlag, lowRolloutCap)
	u.upgradeControlPlane()
	old := []*node{u.agents[0], u.agents[len(u.agents)-1]}
	u.upgradeNodes(u.agents[1 : len(u.agents)-1]...)
	if versionFlag == "fifth-version" { // It reads today's records.
		u.runCommand(0, "activate", "voice-2", "--channel", "tts", "--wait").RequireSuccess(t)
		u.upgradeNodes(old...)
		u.requireCompletion()
		return
	}

	// The old canary already runs voice-2, so only the other old server is unfinished.
	u.runCommand(0, "activate", "voice-2", "--channel", "tts", "--wait", "--max-unavailable", "2", "--timeout", "10s").RequireFailure(t, 3, old[1].name, refusalOfNewRecord)
	for name, server := range u.getServers() {
		isOld := name == old[0].name || name == old[1].name
		require.Equal(t, isOld, strings.Contains(server.Reason, refusalOfNewRecord), "%+v", server)
	}
	u.upgradeNodes(old...)
	u.requireCompletion()
}
