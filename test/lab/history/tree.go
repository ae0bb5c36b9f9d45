package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// markerPrefix starts the name of the empty file that identifies a lab release.
const markerPrefix = "lab-release-"

// File is the content and type of one file.
type File struct {
	Size         int64
	Mode         fs.FileMode // the file type and the owner's executable bit
	ContentsHash [sha256.Size]byte
}

// Tree maps the relative path of every file below a directory to its content.
type Tree map[string]File

// HashTree reads every file below directory.
func HashTree(directory string) (Tree, error) {
	tree, root := Tree{}, os.DirFS(directory)
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		file := File{Mode: info.Mode() & (fs.ModeType | 0o100)}
		if info.Mode().IsRegular() {
			file.Size, file.ContentsHash, err = hashFile(root, path)
		}
		tree[path] = file
		return err
	})
	return tree, err
}

func hashFile(root fs.FS, path string) (size int64, sum [sha256.Size]byte, err error) {
	file, err := root.Open(path)
	if err != nil {
		return 0, sum, err
	}
	hash := sha256.New()
	size, err = io.Copy(hash, file)
	return size, [sha256.Size]byte(hash.Sum(nil)), errors.Join(err, file.Close())
}

// VerifyRelease checks that the target of link is exactly one of trees, which are keyed by release.
func VerifyRelease(link string, trees map[string]Tree) error {
	directory, err := filepath.EvalSymlinks(link)
	if err != nil {
		return err
	}
	release, err := readMarker(directory)
	if err != nil {
		return err
	}
	if err := trees[release].compare(directory); err != nil {
		return fmt.Errorf("release %s: %w", release, err)
	}
	return nil
}

// compare returns an error that names the first difference between directory and t.
func (t Tree) compare(directory string) error {
	actual, err := HashTree(directory)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(t)) {
		file, exists := actual[path]
		if !exists {
			return fmt.Errorf("file %q is missing", path)
		}
		if expected := t[path]; file != expected {
			return fmt.Errorf("file %q has %d bytes, mode %s and SHA-256 %.8x, expected %d bytes, mode %s and SHA-256 %.8x",
				path, file.Size, file.Mode, file.ContentsHash, expected.Size, expected.Mode, expected.ContentsHash)
		}
		delete(actual, path)
	}
	if len(actual) > 0 {
		return fmt.Errorf("files %q were not published", slices.Sorted(maps.Keys(actual)))
	}
	return nil
}

// GetSizeBytes returns the total size of the files.
func (t Tree) GetSizeBytes() int64 {
	var total int64
	for _, file := range t {
		total += file.Size
	}
	return total
}

// WriteMarker makes directory identify itself as release.
// The marker is an empty file, so it adds no bytes to distribute, and it
// identifies an activation without hashing during the timed part of a run.
func WriteMarker(directory, release string) error {
	return os.WriteFile(filepath.Join(directory, markerPrefix+release), nil, 0o600)
}

func readMarker(directory string) (release string, err error) {
	markers, err := fs.Glob(os.DirFS(directory), markerPrefix+"*")
	if err == nil && len(markers) != 1 {
		err = fmt.Errorf("%s holds the release markers %q, expected exactly one", directory, markers)
	}
	if err != nil {
		return "", err
	}
	return strings.TrimPrefix(markers[0], markerPrefix), nil
}
