package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout/layouttest"
)

func TestPublishNeverSendsTheFleetsKeys(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.MustRun("resume") // The first command writes fleet-started, which is in the source below.
	credentialsDirectory := filepath.Join(fleet.directory, "credentials")
	fleet.Run("publish", credentialsDirectory, "--name", "keys", "--allow-incomplete").RequireFailure(t, 1, "private key of this fleet", "--exclude")
	backupDirectory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-czf", filepath.Join(backupDirectory, "fleet.tgz"), "-C", credentialsDirectory, ".").Run())
	fleet.Run("publish", backupDirectory, "--name", "backup").RequireFailure(t, 1, `"fleet.tgz"`, "private key of this fleet")

	var keyLines [][]byte
	for _, path := range []string{"operator/authority.key", "operator/identity.pem", "node/identity.pem"} {
		content, err := os.ReadFile(filepath.Join(credentialsDirectory, path))
		require.NoError(t, err)
		archive := layouttest.EncodeTar([]layouttest.Tensor{{Name: "log", Data: slices.Concat(GenerateBytes(1, largeSize), content, GenerateBytes(2, largeSize))}})
		source := WriteFiles(t, map[string][]byte{"backup.tar": archive, "model.bin": GenerateBytes(3, smallSize)})
		fleet.Run("publish", source, "--name", "archive").RequireFailure(t, 1, `"backup.tar"`, "private key of this fleet")
		keyLines = append(keyLines, content[len(content)-60:][:30])
	}

	for _, node := range slices.Concat(fleet.Origins, fleet.Agents) {
		node.Stop()
		require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry os.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			require.False(t, slices.ContainsFunc(keyLines, func(line []byte) bool { return bytes.Contains(content, line) }), path)
			return err
		}))
	}
}

func TestPublishLeavesOutOrRefusesMistakes(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	files := map[string][]byte{"model.safetensors": []byte("version https://git-lfs.github.com/spec/v1\noid sha256:4d7a\nsize 9\n")}
	expected := WriteFiles(t, files)
	files[".git/config"], files["train.log"], files["a,b"] = []byte("token"), nil, nil
	source := WriteFiles(t, files)

	fleet.Run("publish", source, "--name", "v1").RequireFailure(t, 1, `"model.safetensors" is a Git LFS pointer`, "--allow-incomplete")
	fleet.Run("publish", source, "--name", "v1", "--exclude", "[").RequireFailure(t, 2, "--exclude")
	result := fleet.MustRun("publish", source, "--name", "v1", "--exclude", "*.log", "--exclude", "a,b", "--allow-incomplete", "--wait")
	require.Contains(t, result.Stderr, "Skipped .git")
	require.Contains(t, result.Stderr, "Excluded 1 path matching *.log")
	fleet.RequireActive(expected)
}

func TestPieceSizeFollowsHeldContentAcrossReleasesAndChannels(t *testing.T) {
	t.Parallel()
	const pieceSize = 128 << 10 // the default just above 512 MiB, and twice that of the model alone
	fleet, model := StartFleet(t, 0), GenerateBytes(1, largeSize)
	large := WriteFiles(t, map[string][]byte{"model.bin": model, "zeros": nil})
	require.NoError(t, os.Truncate(filepath.Join(large, "zeros"), 512<<20))
	mustPublish(t, fleet, large, "--name", "large")
	mustPublish(t, fleet, WriteRelease(t, 2, 1000), "--name", "tiny", "--stage")

	model[0]++
	fixed := WriteFiles(t, map[string][]byte{"renamed.bin": model})
	first := mustPublish(t, fleet, fixed, "--name", "fixed")
	require.EqualValues(t, pieceSize, first.UploadBytes)
	second := mustPublish(t, fleet, fixed, "--name", "copy", "--channel", "other")
	require.Zero(t, second.UploadBytes)
	require.Equal(t, first.ManifestDigest, second.ManifestDigest)
}

func TestEditedArchiveAndGGUFAreNotSentAgain(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	buildSource := func(metadata string, addedRow []byte) string {
		files := map[string][]byte{}
		for formatIndex, format := range layouttest.Formats {
			tensors := []layouttest.Tensor{
				{Name: "embedding", Data: append(GenerateBytes(byte(2*formatIndex), 512<<10), addedRow...), ColumnCount: 256},
				{Name: "weight", Data: GenerateBytes(byte(2*formatIndex+1), 512<<10), ColumnCount: 256},
			}
			for name, content := range format.EncodeFiles(metadata, tensors) {
				files[format.Name+"/"+name] = content
			}
		}
		return WriteFiles(t, files)
	}
	mustPublish(t, fleet, buildSource("", nil), "--name", "v1")
	edited := mustPublish(t, fleet, buildSource(strings.Repeat("x", 600), GenerateBytes(99, 512)), "--name", "v2")
	require.Less(t, edited.UploadBytes, int64(32<<10))
}
