package pull

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

// getStatusIgnoringCase is os.Lstat on a file system that ignores letter case.
func getStatusIgnoringCase(path string) (fs.FileInfo, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if strings.EqualFold(entry.Name(), filepath.Base(path)) {
			return entry.Info()
		}
	}
	return nil, fs.ErrNotExist
}

func TestNamesThatTheFileSystemMergesAreRefused(t *testing.T) {
	for paths, isMerged := range map[[2]string]bool{
		{"README.md", "readme.md"}: true, {"Data/x", "data/y"}: true, {"a/README.md", "b/readme.md"}: false, {"data/x", "data/y"}: false,
		{"\u00e9", "e\u0301"}: false,
	} {
		described := &manifest.Manifest{Files: []manifest.File{{Path: paths[0]}, {Path: paths[1]}}}
		output := &outputDirectory{workPath: filepath.Join(t.TempDir(), workDirectoryName)}
		require.NoError(t, output.checkNamesAreDistinct(described, os.Lstat))
		if err := output.checkNamesAreDistinct(described, getStatusIgnoringCase); isMerged {
			require.ErrorContains(t, err, "does not distinguish the names")
		} else {
			require.NoError(t, err)
		}
		require.NoDirExists(t, output.workPath)
	}
	require.Len(t, groupSimilarPaths(&manifest.Manifest{EmptyDirectories: []string{"\u00c9", "e\u0301"}}), 1)
}
