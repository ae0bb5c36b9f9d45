package e2e

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
)

// A fixture is an archive of the data directories of a tracker, an origin and an
// agent, with credentials that protect nothing else. Later versions must read
// every fixture, so none is ever replaced. After a format changes, add one:
//
//	go test ./test/e2e -run TestStoredFormats -add-fixture NAME
var addedFixtureName = flag.String("add-fixture", "", "write testdata/fixtures/`NAME`.tar.gz from the current code")

const (
	fixtureDirectory   = "testdata/fixtures"
	fixtureReleaseSize = 3000
	// fixtureAddress is every node's stored address. No socket can listen on port 0.
	fixtureAddress = "127.0.0.1:0"
)

func TestStoredFormatsRemainReadable(t *testing.T) {
	t.Parallel()
	if *addedFixtureName != "" {
		writeFixture(t, filepath.Join(fixtureDirectory, *addedFixtureName+".tar.gz"))
	}
	archives, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.tar.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			checkFixture(t, archive)
		})
	}
}

// checkFixture uses each role while no other node could supply its state.
func checkFixture(t *testing.T, archive string) {
	t.Helper()
	fleet := newFleetIn(t, CreateDirectory(t))
	runTar(t, "-xzf", archive, "-C", fleet.directory, "--no-same-owner")
	first := WriteRelease(t, 1, fixtureReleaseSize)
	Run(t, "verify", "--data-dir", filepath.Join(fleet.directory, "agent-1"), "--credentials", fleet.NodeCredentials).RequireSuccess(t)

	fleet.StartTracker()
	status := fleet.GetStatus()
	require.Equal(t, "v2", status.TargetRelease)
	require.Len(t, status.Servers, 1)
	require.Equal(t, "v2", status.Servers[0].ActiveRelease)
	require.Contains(t, fleet.MustRun("releases").Stdout, "v1")
	require.Contains(t, fleet.MustRun("limit").Stdout, "500 Mbit/s")

	agent := fleet.StartAgent("ams", "r1")
	agent.RequireActive(WriteRelease(t, 2, fixtureReleaseSize))
	fleet.MustRun("rollback", "v1", "--wait")
	agent.RequireActive(first)
	spare := fleet.startSpareVoter()
	agent.Stop()

	fleet.waitUntilVoting(fleet.StartOrigin("ams"))
	spare.Stop()
	newAgent := fleet.StartAgent("ams", "r2")
	fleet.WaitUntilServers("has activated v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
	newAgent.RequireActive(first)

	agent.Start()
	third := WriteRelease(t, 3, fixtureReleaseSize)
	fleet.Run("publish", third, "--name", "v2").RequireFailure(t, 1, "different content")
	fleet.MustRun("publish", third, "--name", "v3", "--wait")
	fleet.RequireActive(third)
}

func writeFixture(t *testing.T, archive string) {
	t.Helper()
	require.NoFileExists(t, archive)
	fleet := newFleetIn(t, CreateDirectory(t))
	writeLongLivedCredentials(t, fleet)
	tracker := fleet.StartTracker()
	peers := []*Node{fleet.StartOrigin("ams"), fleet.StartAgent("ams", "r1")}
	fleet.WaitUntilRegistered()
	fleet.MustRun("limit", "--rack-uplink", "500Mbit")
	fleet.MustRun("publish", WriteRelease(t, 1, fixtureReleaseSize), "--name", "v1", "--piece-size", "1KiB", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, fixtureReleaseSize), "--name", "v2", "--wait")

	for _, node := range peers {
		node.Stop()
		node.Args = append(node.Args, "--advertise", fixtureAddress)
		node.Start()
	}
	WaitUntil(t, "no file holds a real address", func() bool {
		return !slices.ContainsFunc(peers, func(node *Node) bool { return isStoredInTree(fleet.directory, node.Address) })
	})
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
	for _, node := range append(peers, tracker) {
		node.Stop()
	}
	require.NoError(t, os.MkdirAll(fixtureDirectory, 0o755))
	runTar(t, "-czf", archive, "-C", fleet.directory, "--owner=0", "--group=0", "--numeric-owner", "--sort=name", ".")
}

// writeLongLivedCredentials makes the certificates valid from 2000, when the clock of synctest starts, to 2098.
func writeLongLivedCredentials(t *testing.T, fleet *Fleet) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, credentials.Init(filepath.Dir(fleet.OperatorCredentials)))
		authority, err := credentials.LoadAuthority(fleet.OperatorCredentials, "")
		require.NoError(t, err)
		for _, directory := range []string{fleet.OperatorCredentials, fleet.NodeCredentials} {
			loaded, err := credentials.Load(directory)
			require.NoError(t, err)
			_, err = authority.ReplaceIdentity(directory, loaded.GetIdentity(), 36000*24*time.Hour)
			require.NoError(t, err)
		}
	})
}

func isStoredInTree(directory, text string) (isStored bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // directories and files that were just renamed have no content
		isStored = isStored || bytes.Contains(content, []byte(text))
		return nil
	})
	return isStored
}

func runTar(t *testing.T, args ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "tar", args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
