package chunking

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"

	"rackswarm/internal/format/manifest"
)

func TestDownloadMetadataIsSkipped(t *testing.T) {
	contents := map[string]string{
		"config.json": "{}", ".cache/huggingface/.gitignore": "*", ".cache/huggingface/download/config.json.metadata": "1799475000.1",
		".cache/huggingface/download/config.json.lock": "", "vad/model": "x", "vad/.huggingface/download/model.metadata": "1", "vad/.msc": "1",
	}
	directory, paths := listPaths(t, writeTree(t, contents), ListOptions{})
	require.Equal(t, []string{"config.json", "vad/model"}, paths)
	bucket, err := ListBucket(t.Context(), &memoryBucket{contents: contents}, ListOptions{})
	require.NoError(t, err)
	for _, listing := range []*Listing{directory, bucket} {
		require.Equal(t, []string{".cache/huggingface/.gitignore", ".cache/huggingface/download", "vad/.huggingface/download", "vad/.msc"}, listing.SkippedPaths)
		require.Empty(t, listing.emptyDirectories)
		require.EqualValues(t, 3, listing.sizeBytes)
	}
}

func TestModelsInAHubCacheAreNoDownloadMetadata(t *testing.T) {
	_, paths := listPaths(t, writeTree(t, map[string]string{".cache/huggingface/hub/models--a--b/blobs/4d7a": "x", ".cache/huggingface/hub/.locks/models--a--b/4d7a.lock": ""}), ListOptions{})
	require.Equal(t, []string{".cache/huggingface/hub/models--a--b/blobs/4d7a"}, paths)
}

func TestUnfinishedFileAmongDownloadMetadataIsRefused(t *testing.T) {
	for _, name := range []string{".cache/huggingface/download/Xk9z=.4d7a.incomplete", "._____temp/model.safetensors"} {
		directory := writeTree(t, map[string]string{"config.json": "{}", name: "x"})
		require.ErrorIs(t, scanAndCheck(t, directory), ErrIncomplete, name)
		source := scanDirectory(t, directory, Options{ListOptions: ListOptions{AllowsIncomplete: true}})
		require.Len(t, source.Manifest.Files, 1)
		require.NoError(t, source.CheckUnchanged(t.Context()))
	}
}

func TestBaseSuppliesNoDownloadMetadata(t *testing.T) {
	listing, _ := listPaths(t, writeTree(t, map[string]string{"fix": "x"}), ListOptions{})
	base := &Base{Manifest: &manifest.Manifest{Files: []manifest.File{{Path: ".cache/huggingface/download/fix.lock"}}}, OpenFile: func(int) io.ReaderAt { return nil }}
	for _, base.DeletedPaths = range [][]string{nil, {".cache"}} {
		source, err := listing.OpenSource(t.Context(), CutOptions{}, base)
		require.NoError(t, err)
		require.Len(t, source.Layout.Files, 1)
		require.Empty(t, source.Layout.EmptyDirectories)
	}
}

func TestIndexOfAnotherLayoutOrVariantIsUnused(t *testing.T) {
	for _, name := range []string{"consolidated.safetensors", "model.fp16.safetensors"} {
		contents := map[string]string{"model.safetensors.index.json": formatShardIndex("safetensors"), name: smallSafetensors}
		require.NoError(t, cutTree(t, contents, ListOptions{}, CutOptions{}), name)
		contents["1.safetensors"] = smallSafetensors
		require.ErrorContains(t, cutTree(t, contents, ListOptions{}, CutOptions{}), `"2.safetensors" is missing`, name)
	}
}

func TestUnfinishedOrbaxCheckpointIsRefused(t *testing.T) {
	for _, name := range []string{"200.orbax-checkpoint-tmp-1799475000", "200.orbax-checkpoint-tmp"} {
		directory := writeTree(t, map[string]string{"100/params/manifest.ocdbt": "x", name + "/params/manifest.ocdbt": "x"})
		for _, source := range []string{"", name, name + "/params"} {
			require.ErrorIs(t, scanAndCheck(t, directory+"/"+source), ErrIncomplete, source)
		}
		require.NoError(t, scanAndCheck(t, directory+"/100"))
	}
}

func TestExcludeAndLinkedWorkingDirectoryHideNoUncommittedOrbaxCheckpoint(t *testing.T) {
	directory := writeTree(t, map[string]string{"run/1000/params/chunk": "x", "run/1000/_CHECKPOINT_METADATA": `{"commit_timestamp_nsecs": null}`, "run/model/config": "x"})
	require.NoError(t, os.Symlink("../1000/params", directory+"/run/model/params"))
	require.NoError(t, os.Symlink("run/model", directory+"/latest"))
	t.Chdir(directory + "/latest")
	_, err := ListDirectory(t.Context(), "..", ListOptions{Excludes: []string{"1000/*", "model"}})
	require.NoError(t, err, "every file of the checkpoint is excluded")
	for _, expectedError := range []error{ErrIncomplete, nil} {
		for _, source := range []string{".", directory + "/run/1000"} {
			if _, err := ListDirectory(t.Context(), source, ListOptions{Excludes: []string{"_*"}}); !errors.Is(err, expectedError) {
				t.Errorf("source %q: error %v, expected %v", source, err, expectedError)
			}
		}
		require.NoError(t, os.WriteFile(directory+"/run/1000/commit_success.txt", nil, 0o600))
	}
}

func TestPartOfAnUncommittedOrbaxCheckpointIsRefused(t *testing.T) {
	directory := writeTree(t, map[string]string{"1000/params/d/chunk": "x", "1000/_CHECKPOINT_METADATA": `{"commit_timestamp_nsecs": null}`, "model/config": "x"})
	require.NoError(t, os.Symlink("../1000/params", directory+"/model/params"))
	for _, expectedError := range []error{ErrIncomplete, nil} {
		for _, source := range []string{"1000/params", "1000/params/d", "1000/params/d/chunk", "model"} {
			require.ErrorIs(t, scanAndCheck(t, directory+"/"+source), expectedError, source)
		}
		require.NoError(t, os.WriteFile(directory+"/1000/commit_success.txt", nil, 0o600))
	}
}

func TestCommitMarkerOfAnotherDirectoryCommitsNoCheckpoint(t *testing.T) {
	const uncommitted = `{"commit_timestamp_nsecs": null}`
	base := CutOptions{BaseFiles: []layout.File{{Path: orbaxCommitName, Size: 1}}}
	require.ErrorContains(t, cutTree(t, map[string]string{orbaxMetadataName: uncommitted}, ListOptions{}, base), checkpointDefect)

	files := map[string]string{orbaxCommitName: "x", "a/" + orbaxMetadataName: uncommitted, "b/" + orbaxMetadataName: uncommitted, "b/" + orbaxCommitName: "x"}
	listing, err := ListDirectory(t.Context(), writeTree(t, files), ListOptions{})
	require.NoError(t, err)
	for directory, expectedError := range map[string]error{"a": ErrIncomplete, "b": nil} {
		variant, err := listing.SelectVariant(directory, []string{"a", "b"})
		require.NoError(t, err)
		_, err = variant.inspectFiles(t.Context(), CutOptions{})
		require.ErrorIs(t, err, expectedError, directory)
	}
}

func TestZipMemberWithADamagedHeaderIsRefused(t *testing.T) {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(fstest.MapFS{"a.npy": {Data: []byte("a")}, "b.npy": {Data: []byte("b")}}))
	require.NoError(t, writer.Close())
	content := archive.Bytes()
	require.NoError(t, cutTree(t, map[string]string{"model.npz": string(content)}, ListOptions{}, CutOptions{}))
	content[bytes.LastIndex(content, []byte("PK\x03\x04"))] ^= 1
	require.ErrorContains(t, cutTree(t, map[string]string{"model.npz": string(content)}, ListOptions{}, CutOptions{}), "damaged header")
}
