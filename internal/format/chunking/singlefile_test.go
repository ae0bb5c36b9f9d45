package chunking

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSingleFileEqualsADirectoryWithIt(t *testing.T) {
	directory := writeTree(t, map[string]string{"model.gguf": smallGGUF})
	expected := scanDirectory(t, directory, Options{}).Manifest
	t.Chdir(directory)
	require.NoError(t, os.Mkdir("links", 0o755))
	require.NoError(t, os.Symlink("../model.gguf", "links/model.gguf"))
	for _, filePath := range []string{directory + "/model.gguf", "model.gguf", "links/model.gguf"} {
		require.Equal(t, expected, scanDirectory(t, filePath, Options{}).Manifest, filePath)
	}

	source := scanDirectory(t, "model.gguf", Options{})
	writeFile(t, "other", "x")
	require.NoError(t, source.CheckUnchanged(t.Context()))
	writeFile(t, "model.gguf", smallGGUF[:4000])
	require.ErrorIs(t, source.CheckUnchanged(t.Context()), ErrSourceChanged)
	require.ErrorIs(t, scanAndCheck(t, "model.gguf"), ErrIncomplete)
}

func TestSingleFileIsCheckedUnderItsWholePath(t *testing.T) {
	_, err := ListDirectory(t.Context(), writeTree(t, map[string]string{"private/config": "x"})+"/private/config", ListOptions{CheckLink: func(_, targetPath string) error {
		if strings.HasSuffix(targetPath, "/private/config") {
			return errMockKey
		}
		return nil
	}})
	require.ErrorIs(t, err, errMockKey)
}

func TestExcludedSingleFileIsRefused(t *testing.T) {
	_, err := ListDirectory(t.Context(), writeTree(t, map[string]string{"config": "x"})+"/config", ListOptions{Excludes: []string{"config"}})
	require.ErrorContains(t, err, "is excluded")
}

func TestLocationResolvesTheParentOfALinkedWorkingDirectory(t *testing.T) {
	directory, err := filepath.EvalSymlinks(writeTree(t, map[string]string{"real/work/file": "x", "real/source/model": "x", "source/other": "x"}))
	require.NoError(t, err)
	require.NoError(t, os.Symlink("real/work", directory+"/link"))
	t.Chdir(directory + "/link")
	listing, err := ListDirectory(t.Context(), "../source", ListOptions{})
	require.NoError(t, err)
	require.Equal(t, directory+"/real/source", listing.Location)
}
