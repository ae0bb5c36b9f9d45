package chunking

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeTree returns a new directory with the given files.
func writeTree[Content string | []byte](tb testing.TB, contents map[string]Content) string {
	tb.Helper()
	directory := tb.TempDir()
	for path, content := range contents {
		writeFile(tb, directory+"/"+path, string(content))
	}
	return directory
}

func listPaths(t *testing.T, directory string, options ListOptions) (*Listing, []string) {
	t.Helper()
	listing, err := ListDirectory(t.Context(), directory, options)
	require.NoError(t, err)
	var paths []string
	for _, file := range listing.files {
		paths = append(paths, file.path)
	}
	return listing, slices.Sorted(slices.Values(paths))
}

func TestListDirectorySkipsVersionControl(t *testing.T) {
	directory := writeTree(t, map[string]string{
		".git/config": "token", "module/.git": "gitdir: ../.git", "data/.svn/entries": "", "lost+found/#12": "", ".gitattributes": "", "module/model": "",
	})
	listing, paths := listPaths(t, directory, ListOptions{})
	require.Equal(t, []string{".gitattributes", "module/model"}, paths)
	require.Equal(t, []string{".git", "data/.svn", "lost+found", "module/.git"}, listing.SkippedPaths)
	require.Equal(t, []string{"data"}, listing.emptyDirectories)

	writeFile(t, directory+"/.git/index", "")
	_, err := listing.listUncertainFiles(t.Context())
	require.NoError(t, err, "a skipped path may change")
}

func TestListDirectoryAppliesExcludes(t *testing.T) {
	allPaths := []string{"a.log", "logs/b.log", "logs/old/c.txt", "sub/logs"}
	contents := map[string]string{}
	for _, path := range allPaths {
		contents[path] = ""
	}
	directory := writeTree(t, contents)
	for pattern, excludedPaths := range map[string][]string{
		"*.log":        {"a.log", "logs/b.log"},
		"/*.log":       {"a.log"},
		"./logs/*.log": {"logs/b.log"},
		"logs":         allPaths[1:],
		"logs/":        allPaths[1:3],
		"logs/*":       allPaths[1:3],
		"**/old/*.txt": {"logs/old/c.txt"},
		"*.t[a-x]t":    {"logs/old/c.txt"},
		"absent":       nil,
	} {
		require.NoError(t, ValidatePattern(pattern))
		listing, paths := listPaths(t, directory, ListOptions{Excludes: []string{pattern}})
		require.ElementsMatch(t, allPaths, slices.Concat(paths, excludedPaths), pattern)
		require.Equal(t, excludedPaths == nil, listing.ExcludedCounts[0] == 0, pattern)
	}
	for _, pattern := range []string{"", "/", "[a", "!keep"} {
		require.Error(t, ValidatePattern(pattern), pattern)
	}

	require.NoError(t, os.Symlink("absent", directory+"/dangling"))
	_, paths := listPaths(t, directory, ListOptions{Excludes: []string{"dangling"}})
	require.Equal(t, allPaths, paths)
}

func TestListDirectoryFollowsLinksToDirectories(t *testing.T) {
	root := writeTree(t, map[string]string{"shared/vocabulary": "", "source/model": ""})
	require.NoError(t, errors.Join(os.Symlink("../shared", root+"/source/a"), os.Symlink("a", root+"/source/b")))
	listing, paths := listPaths(t, root+"/source", ListOptions{})
	require.Equal(t, []string{"a/vocabulary", "b/vocabulary", "model"}, paths)
	require.Equal(t, []string{"a", "b"}, listing.FollowedSymlinks)

	for _, target := range []string{".", "../source", ".."} {
		require.NoError(t, os.Symlink(target, root+"/shared/link"))
		_, err := ListDirectory(t.Context(), root+"/source", ListOptions{})
		require.ErrorContains(t, err, `"a/link" forms a cycle`, target)
		require.NoError(t, os.Remove(root+"/shared/link"))
	}
}

func TestCheckReadSeesEveryByte(t *testing.T) {
	errRefused := errors.New("refused")
	options := ListOptions{CheckRead: func(_ string, _ io.ReaderAt, _ int64, data []byte) error {
		if slices.Contains(data, '!') {
			return errRefused
		}
		return nil
	}}
	listing, _ := listPaths(t, writeTree(t, map[string]string{"small": strings.Repeat(" ", 2000) + "!"}), options)
	_, err := listing.Cut(t.Context(), CutOptions{})
	require.ErrorIs(t, err, errRefused, "a small file is checked before any piece is read")

	_, err = ScanDirectory(t.Context(), writeTree(t, map[string]string{"large": strings.Repeat(" ", 1<<20) + "!"}), Options{ListOptions: options})
	require.ErrorIs(t, err, errRefused)
	require.ErrorContains(t, err, `"large"`)
}

func TestListDirectorySkipsAGitDirectoryUnderAnyName(t *testing.T) {
	directory := writeTree(t, map[string]string{
		"mirror/HEAD": "", "mirror/objects/a": "", "mirror/refs/a": "", "mirror/config": "token", "CVS/Root": "", "cache/refs/main": "",
	})
	listing, paths := listPaths(t, directory, ListOptions{})
	require.Equal(t, []string{"CVS", "mirror"}, listing.SkippedPaths)
	require.Equal(t, []string{"cache/refs/main"}, paths)
}
