package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestPublishDeliversEveryKindOfFile(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3)
	source := WriteFiles(t, map[string][]byte{
		"model.bin": GenerateBytes(1, largeSize), "empty": nil, "a/b/c/nested.txt": []byte("nested"),
		"modèle français.txt": []byte("accents"), "run.sh": []byte("#!/bin/sh\n"),
	})
	require.NoError(t, os.Chmod(filepath.Join(source, "run.sh"), 0o755))
	require.NoError(t, os.Symlink(filepath.Join(WriteRelease(t, 2, smallSize), "model.bin"), filepath.Join(source, "linked.bin")))

	result := fleet.MustRun("publish", source, "--name", "v1 é/$(x)", "--wait")
	fleet.RequireActive(source)
	require.Contains(t, result.Stdout, "Release v1 é/$(x) is active on 3 servers")
	require.Contains(t, result.Stderr, "Followed symlink linked.bin")
	require.NotRegexp(t, "[\r\x1b]", result.Stderr, "piped output is plain")
}

func TestSourceMayBeDeletedAfterPublish(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1")
	require.NoError(t, os.RemoveAll(source))
	fleet.Origins[0].Kill()
	fleet.Origins[0].Start()

	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("has activated v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
	fleet.RequireActive(WriteRelease(t, 1, largeSize))
}

func TestPublishUploadsOnlyNewPieces(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	model := GenerateBytes(1, largeSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"old.bin": model}), "--name", "v1", "--piece-size", "128KiB")
	model[0]++
	fixed := WriteFiles(t, map[string][]byte{"renamed.bin": model})
	require.Contains(t, fleet.MustRun("publish", fixed, "--name", "v2", "--wait").Stderr, "Uploaded 131 kB of 4.2 MB")
	fleet.RequireActive(fixed)
}

func TestRepeatedReleaseName(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", first, "--name", "v1", "--piece-size", "4KiB", "--wait")
	history := fleet.MustRun("releases", "--json").Stdout
	require.Contains(t, fleet.MustRun("publish", first, "--name", "v1", "--wait").Stderr, "0 B of")
	fleet.Run("publish", second, "--name", "v1").RequireFailure(t, 1, `"v1" already exists with different content`)
	require.Equal(t, history, fleet.MustRun("releases", "--json").Stdout)

	for index := range record.MaxRecentCount {
		fleet.MustRun("publish", second, "--name", fmt.Sprint("later-", index))
	}
	fleet.Run("publish", first, "--name", "v1").RequireFailure(t, 1, "superseded", "use rollback")
	fleet.Origins[0].Kill()
	fleet.Origins[0].EraseDataDirectory()
	fleet.Origins[0].Start()
	fleet.Run("publish", second, "--name", "v1").RequireFailure(t, 1, "different content")

	// No node may hold the content any longer, so publish supplies it again.
	fleet.MustRun("rollback", "v1")
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	fleet.RequireActive(first)
}

func TestConcurrentPublishesConverge(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	sources, processes := map[string]string{}, map[string]*Process{}
	for index := range 4 {
		sources[fmt.Sprint("v", index)] = WriteRelease(t, byte(index), largeSize)
	}
	for name, source := range sources {
		processes[name] = fleet.StartCommand("publish", source, "--name", name)
	}
	var published []string
	for name, process := range processes {
		if result := process.Wait(); result.ExitCode == 0 {
			published = append(published, name)
		} else {
			result.RequireFailure(t, 1, "superseded")
		}
	}
	target := fleet.GetStatus().TargetRelease
	require.Contains(t, published, target)
	fleet.WaitUntilServers("has activated "+target, func(server ServerStatus) bool { return server.ActiveRelease == target })
	fleet.RequireActive(sources[target])
}

func TestUrgentFixSupersedesSlowUpload(t *testing.T) {
	t.Parallel()
	fleet, _ := startGatedFleet(t)
	slow := startGatedPublish(fleet, WriteRelease(t, 1, largeSize), "slow")
	fix := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", fix, "--name", "fix", "--wait")
	slow.Wait().RequireFailure(t, 1, `superseded by release "fix"`)
	fleet.RequireActive(fix)
}

func TestInterruptedPublishIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			fleet, openGate := startGatedFleet(t)
			first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, largeSize)
			fleet.MustRun("publish", first, "--name", "v1", "--wait")
			publish := startGatedPublish(fleet, second, "v2")
			publish.SendSignal(signal)
			if result := publish.Wait(); signal == syscall.SIGINT {
				result.RequireFailure(t, 130, "outcome is unknown", "safe to repeat")
			}

			fleet.StartAgent("ams", "r1")
			fleet.WaitUntilServers("has v1 despite the abandoned upload", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
			fleet.RequireActive(first)
			openGate()
			require.NotContains(t, fleet.MustRun("publish", second, "--name", "v2", "--wait").Stderr, "Uploaded 4.2 MB of", "the upload resumes")
			fleet.RequireActive(second)
		})
	}
}

func TestPublishKilledAfterEachStageIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	for index, lastOutput := range []string{"", "Hashed", "Uploaded"} {
		source, name := WriteRelease(t, byte(index), 4*largeSize), fmt.Sprint("v", index)
		publish := fleet.StartCommand("publish", source, "--name", name, "--wait")
		publish.WaitForStderr(lastOutput)
		publish.Kill()
		fleet.MustRun("publish", source, "--name", name, "--wait")
		fleet.RequireActive(source)
	}
}

func TestCommandsNeedOnlyAMajorityOfTrackers(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	for range 3 {
		fleet.StartTracker()
	}
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	first := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	fleet.Trackers[0].SendSignal(syscall.SIGSTOP)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")

	// The first tracker returns with an old record.
	fleet.Trackers[0].Kill()
	fleet.Trackers[1].Kill()
	fleet.Trackers[0].Start()
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(first)
}

func TestPublishSurvivesOriginRestart(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	source := WriteRelease(t, 1, largeSize)
	publish := startGatedPublish(fleet, source, "v1")
	fleet.Origins[0].Kill()
	openGate()
	publish.WaitForStderr("Retrying")
	fleet.Origins[0].Start()
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

func TestPublishFailsOverToSecondOrigin(t *testing.T) {
	t.Parallel()
	fleet, _ := startGatedFleet(t)
	fleet.StartOrigin("fra")
	fleet.WaitUntilRegistered()
	source := WriteRelease(t, 1, largeSize)
	publish := startGatedPublish(fleet, source, "v1")
	fleet.Origins[0].Kill()
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

func TestSourceChangedDuringPublish(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	source := WriteRelease(t, 1, largeSize)
	publish := startGatedPublish(fleet, source, "v1")
	require.NoError(t, os.WriteFile(filepath.Join(source, "model.bin"), GenerateBytes(2, largeSize), 0o644))
	openGate()
	publish.Wait().RequireFailure(t, 1, "model.bin", "changed during publication")
	require.NoFileExists(t, filepath.Join(fleet.Agents[0].DataDirectory, "current"))

	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestPublishAfterOriginAndTrackerLoseState(t *testing.T) {
	t.Parallel()
	for name, isRestored := range map[string]bool{"empty disks": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 2)
			nodes, backups := []*Node{fleet.Origins[0], fleet.Trackers[0]}, map[*Node]string{}
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
			for _, node := range nodes {
				backups[node] = copyDataDirectory(t, node)
			}
			fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
			fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--wait")
			for _, node := range nodes {
				node.Kill()
				if node.EraseDataDirectory(); isRestored {
					require.NoError(t, os.Rename(backups[node], node.DataDirectory))
				}
			}
			for _, node := range nodes {
				node.Start()
			}
			fleet.MustRun("trackers", "recover")
			next := WriteRelease(t, 4, smallSize)
			fleet.MustRun("publish", next, "--name", "v4", "--wait")
			fleet.RequireActive(next)
		})
	}
}

func TestUploadRateCapsTheUpload(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	source := WriteRelease(t, 1, 2_000_000)
	start := time.Now()
	fleet.MustRun("publish", source, "--name", "v1", "--upload-rate", "8Mbit", "--wait")
	require.Greater(t, time.Since(start), 1950*time.Millisecond)
	fleet.RequireActive(source)
	fleet.Run("publish", WriteRelease(t, 2, 2_000_000), "--name", "v2", "--upload-rate", "8kbit", "--timeout", "2s").RequireFailure(t, 3, "--timeout")
}

func TestPublishDeliversManySmallFiles(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	files := map[string][]byte{}
	for index := range 1200 {
		files[fmt.Sprintf("%d/%d", index%10, index)] = fmt.Append(nil, index)
	}
	source := WriteFiles(t, files)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)
}

// copyDataDirectory restarts node, and returns a copy of its data directory.
func copyDataDirectory(t *testing.T, node *Node) string {
	t.Helper()
	directory := filepath.Join(CreateDirectory(t), node.Name)
	node.Stop()
	require.NoError(t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	node.Start()
	return directory
}
