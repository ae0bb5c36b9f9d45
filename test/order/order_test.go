package order

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/test/e2e"
)

// requireRefused requires that a command fails, and says that it had no effect.
func requireRefused(t *testing.T, result e2e.Result, texts ...string) {
	t.Helper()
	result.RequireFailure(t, 1, append(texts, "nothing was changed")...)
	require.NotContains(t, result.Stderr, "the outcome is unknown")
}

// requireUnconfirmed requires that a command fails while its tracker loses the majority. A leader that has not noticed
// yet accepts the record, so the outcome may be unknown.
func requireUnconfirmed(t *testing.T, result e2e.Result, texts ...string) {
	t.Helper()
	result.RequireFailure(t, 1, texts...)
	require.Regexp(t, "nothing was changed|the outcome is unknown", result.Stderr)
}

// requireFinal requires that the healed fleet accepts a command, and then has name active everywhere.
func (f *fleet) requireFinal(name string) {
	f.tb.Helper()
	f.waitUntilRegistered()
	f.runCommand(0, "limit", "--rack-egress", "9Gbit").RequireSuccess(f.tb)
	require.Equal(f.tb, name, f.getStatus().TargetRelease)
	f.waitUntilActive(name, f.agents...)
}

func TestRollbackToTheActiveReleaseStopsAnUpload(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	publish := f.startCommand(0, 0, "publish", e2e.WriteRelease(t, 1, 4<<20), "--name", "bad", "--upload-rate", "4Mbit")
	e2e.WaitUntil(t, "the servers download", func() bool { return f.getStatus().Servers[0].DownloadedBytes > 100<<10 })
	f.runCommand(0, "rollback", "v1").RequireSuccess(t)
	publish.Wait().RequireFailure(t, 1, "superseded")
	f.requireFinal("v1")
}

func TestRollbackStopsAPublicationThatIsStillReading(t *testing.T) {
	t.Parallel()
	testCommandWhileReading(t, "v1", func(f *fleet) e2e.Result { return f.runCommand(0, "rollback", "v1") })
}

func TestLaterPublicationWinsOverOneThatIsStillReading(t *testing.T) {
	t.Parallel()
	testCommandWhileReading(t, "fix", func(f *fleet) e2e.Result { return f.publish(0, "fix") })
}

// testCommandWhileReading suspends a publication as soon as it has read from its source.
func testCommandWhileReading(t *testing.T, expected string, runLater func(*fleet) e2e.Result) {
	t.Helper()
	f, source := startFleet(t, oneSite), e2e.WriteRelease(t, 1, 16<<20)
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	watch := os.NewFile(uintptr(events), "inotify")
	defer watch.Close()
	_, err = unix.InotifyAddWatch(events, filepath.Join(source, "model.bin"), unix.IN_OPEN)
	require.NoError(t, err)
	publish := f.startCommand(0, 0, "publish", source, "--name", "v2", "--upload-rate", "40Mbit")
	require.NoError(t, watch.SetReadDeadline(time.Now().Add(e2e.DefaultTimeout)))
	_, err = watch.Read(make([]byte, 4096))
	require.NoError(t, err)

	publish.SendSignal(syscall.SIGSTOP)
	runLater(f).RequireSuccess(t)
	publish.SendSignal(syscall.SIGCONT)
	publish.Wait().RequireFailure(t, 1, "superseded")
	f.requireFinal(expected)
}

func TestIsolatedSiteCannotPublish(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clockOffset  time.Duration
		runElsewhere func(*fleet)
		expected     string
	}{
		"against a staged release": {0, func(f *fleet) {
			f.publish(1, "v3", "--stage").RequireSuccess(f.tb)
			f.runCommand(1, "activate", "v3").RequireSuccess(f.tb)
		}, "v3"},
		"from a clock that is ahead": {time.Minute, func(f *fleet) { f.publish(1, "v3").RequireSuccess(f.tb) }, "v3"},
		"against a rollback":         {0, func(f *fleet) { f.runCommand(1, "rollback", "v1").RequireSuccess(f.tb) }, "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, threeSites)
			f.isolateSites(0)
			isolated := f.startCommand(0, test.clockOffset, f.listPublishArgs("v2")...).Wait()
			test.runElsewhere(f)
			f.waitUntilActive(test.expected, f.agents[2:]...)
			f.healNetwork()
			f.requireFinal(test.expected)
			requireUnconfirmed(t, isolated, f.trackers[1].address, f.trackers[2].address)
		})
	}
}

func TestPartitionDoesNotSplitTheFleetOverAStagedRelease(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeSites)
	f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
	f.isolateSites(0)
	isolated := f.publish(0, "v3")
	f.runCommand(1, "activate", "v2").RequireSuccess(t)
	f.healNetwork()
	requireUnconfirmed(t, isolated)
	f.requireFinal("v2")
}

func TestRevocationOutlastsAPartition(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeSites)
	revoked, directory := f.agents[len(f.agents)-1], f.getPath(f.agents[len(f.agents)-1].name+".credentials")
	issued := f.startProcess(0, 0, "certificate", "issue", revoked.name, "--output-dir", directory, "--credentials", f.getPath("credentials", "operator"))
	serial := serialPattern.FindStringSubmatch(issued.Wait().RequireSuccess(t).Stdout)[1]
	revoked.args[slices.Index(revoked.args, "--credentials")+1] = filepath.Join(directory, revoked.name)
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	f.publish(0, "v1", "--wait").RequireSuccess(t)

	f.isolateSites(0)
	f.runCommand(1, "certificate", "revoke", serial).RequireFailure(t, 1, f.trackers[0].address, "--force")
	f.runCommand(1, "certificate", "revoke", serial, "--force").RequireSuccess(t)
	isolated := f.publish(0, "v2")
	f.healNetwork()
	requireUnconfirmed(t, isolated)
	f.publish(0, "v3").RequireSuccess(t)
	f.waitUntilActive("v3", f.agents[:len(f.agents)-1]...)
	require.NotContains(t, f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout, `"v2"`)
	revoked.WaitForStderr("refused this certificate")
	require.Equal(t, "v1", revoked.readActive())
}

var serialPattern = regexp.MustCompile(`serial ([0-9a-f]+)`)

func TestLimitsOutlastARollbackOnTheMinoritySide(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeSites)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.isolateSites(0)
	isolated := f.runCommand(0, "rollback", "v1")
	f.runCommand(1, "pause").RequireSuccess(t)
	f.runCommand(1, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	f.healNetwork()
	f.requireFinal("v2")
	actual := f.runCommand(0, "limit").RequireSuccess(t).Stdout
	require.Contains(t, actual, "paused")
	require.Equal(t, "500 Mbit/s", parseLimits(actual).siteLink)
	requireUnconfirmed(t, isolated)
}

func TestConcurrentCommandsAllHoldWithoutAnOrigin(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1})
	killNodes(f.origins...)
	for round := range 20 {
		rate := fmt.Sprint(100+round, " Mbit/s")
		var commands []*e2e.Process
		for _, option := range []string{"--rack-ingress", "--rack-egress", "--site-link"} {
			commands = append(commands, f.startCommand(0, 0, "limit", option, rate))
		}
		for _, command := range commands {
			command.Wait().RequireSuccess(t)
		}
		require.Equal(t, 3, strings.Count(f.runCommand(0, "limit").RequireSuccess(t).Stdout, rate))
	}
}

func TestRestoredTrackerAndOriginRefuseCommandsUntilARecovery(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	restored := slices.Concat(f.trackers, f.origins)
	for _, saved := range restored {
		saved.Stop()
		saved.backUpDisk()
		startNodes(saved)
	}
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.publish(0, "v3", "--wait").RequireSuccess(t)
	killNodes(f.listNodes()...)
	for _, saved := range restored {
		saved.restoreDisk()
		startNodes(saved)
	}
	repeated := f.publish(0, "v2")
	startNodes(f.agents...)
	f.recoverGroup()
	f.requireFinal("v3")
	requireRefused(t, repeated, "trackers recover")
}

func TestRollbackNeedsAHolder(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.origins[0].Kill() // It would refill v1 from a server.
	for _, erased := range slices.Concat(f.agents, f.origins) {
		f.waitForVoters(2)
		erased.Kill()
		erased.eraseDisk()
		startNodes(erased)
		f.waitUntilActive("v2", f.agents...)
	}
	f.waitUntilRegistered()
	f.runCommand(0, "rollback", "v1").RequireFailure(t, 1, "no node", "publish --stage")
	f.requireFinal("v2")

	f.publish(0, "v1", "--stage").RequireSuccess(t)
	f.runCommand(0, "activate", "v1", "--wait").RequireSuccess(t)
}

func TestRollbackWorksOnAFullTrackerDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	directory := f.getPath(f.trackers[0].name)
	require.NoError(t, os.Mkdir(directory, 0o750))
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	metricsAddress := e2e.ReserveAddress(t)
	f.trackers[0].args = append(f.trackers[0].args, "--metrics-listen", metricsAddress)
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	f.publish(0, "v1", "--wait").RequireSuccess(t)
	f.publish(0, "v2", "--wait").RequireSuccess(t)

	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 1<<20), 0o600), unix.ENOSPC)
	f.runCommand(0, "rollback", "v1", "--wait", "--timeout", "20s").RequireSuccess(t)

	// A disk that takes no write at all makes commands fail, and the tracker unready.
	require.NoError(t, unix.MountSetattr(unix.AT_FDCWD, bindRecords(t, directory), 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
	requireUnknown(t, f.runCommand(0, "rollback", "v2", "--json"), "read-only file system")
	response, err := http.Get("http://" + metricsAddress + "/readyz") //nolint:noctx // a test on loopback
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Equal(t, "v1", f.getStatus().TargetRelease)

	require.NoError(t, unix.Unmount(filepath.Join(directory, "records"), unix.MNT_DETACH)) // The tracker may be retrying its write.
	f.runCommand(0, "rollback", "v2", "--wait").RequireSuccess(t)
}

// bindRecords mounts the tracker's records over themselves, and returns the mount point.
func bindRecords(t *testing.T, directory string) string {
	t.Helper()
	records := filepath.Join(directory, "records")
	require.NoError(t, unix.Mount(records, records, "", unix.MS_BIND, ""))
	return records
}

func TestAbortedCanaryCanBeStagedAgain(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	for range 2 {
		f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
		f.runCommand(0, "activate", "v2", "--server", f.agents[0].name, "--wait").RequireSuccess(t)
		require.Equal(t, []string{"v2", "v1"}, []string{f.agents[0].readActive(), f.agents[1].readActive()})
		f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	}
	f.requireFinal("v1")
}

func TestActivateTakesEveryRepeatedSelector(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 3, trackerCount: 1, originCount: 1, agentsPerSite: 1})
	f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
	f.runCommand(0, "activate", "v2", "--site", "s0", "--site", "s1", "--wait").RequireSuccess(t)
	require.Equal(t, []string{"v2", "v2", "v1"}, []string{f.agents[0].readActive(), f.agents[1].readActive(), f.agents[2].readActive()})
	f.runCommand(0, "activate", "v2", "--percent", "1", "--percent", "100").RequireFailure(t, 2, "--percent is repeated")
}

func TestEmptiedServerActivatesWithoutTheTrackerOnceTheOtherVotersRun(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	voters, others := f.waitForVoters(2)
	for _, stopped := range f.listNodes() {
		stopped.Stop()
	}
	others[0].eraseDisk()
	startNodes(append(others, voters[1])...)
	others[0].WaitForStderr("not activating until caught up")
	require.Empty(t, others[0].readActive())

	startNodes(voters[0])
	f.waitUntilActive("v1", others[0])
}
