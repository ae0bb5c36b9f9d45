package chunking

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// skippedNames are never published, at any depth. Version-control metadata can
// hold credentials and a second copy of every file. A linked worktree's .git is a file.
var skippedNames = []string{".git", ".hg", ".svn", ".bzr", "_darcs", ".jj", ".pijul", ".dvc", ".sl", ".repo", "CVS", ".fslckout", "_FOSSIL_", "lost+found"}

func isSkippedName(name string) bool { return slices.Contains(skippedNames, name) }

// isGitDirectory recognizes a bare repository, or a .git directory under another name, as Git does.
func isGitDirectory(findEntry func(name string) (isDirectory, exists bool)) bool {
	return !slices.ContainsFunc([]string{"HEAD", "objects", "refs"}, func(name string) bool {
		isDirectory, exists := findEntry(name)
		return !exists || !isDirectory && name != "HEAD"
	})
}

// ValidatePattern checks a pattern for ListOptions.Excludes. As in .gitignore, a
// pattern without a slash matches a name at any depth, and any other a path from
// the top; "**" spans directories, and a trailing slash matches only directories.
func ValidatePattern(pattern string) error {
	if strings.HasPrefix(pattern, "!") {
		return fmt.Errorf("pattern %q: negation is not supported", pattern)
	}
	if strings.Trim(pattern, "/") == "" || !doublestar.ValidatePattern(pattern) {
		return fmt.Errorf("%q is not a valid glob pattern", pattern)
	}
	return nil
}

// MatchPatterns reports whether one of patterns matches the file at filePath, or a directory above it.
func MatchPatterns(patterns []string, filePath string) bool {
	for entryPath := filePath; len(patterns) > 0 && entryPath != "."; entryPath = path.Dir(entryPath) {
		if findPattern(patterns, entryPath, entryPath != filePath) >= 0 {
			return true
		}
	}
	return false
}

// findPattern returns the index of the first pattern that matches, or -1.
func findPattern(patterns []string, relativePath string, isDirectory bool) int {
	return slices.IndexFunc(patterns, func(pattern string) bool {
		pattern, requiresDirectory := strings.CutSuffix(pattern, "/")
		if requiresDirectory && !isDirectory {
			return false
		}
		if !strings.Contains(pattern, "/") {
			return doublestar.MatchUnvalidated(pattern, path.Base(relativePath))
		}
		return doublestar.MatchUnvalidated(strings.TrimPrefix(path.Clean(pattern), "/"), relativePath)
	})
}
