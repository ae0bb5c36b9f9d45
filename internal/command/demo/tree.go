package demo

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
)

// writeRelease creates directory with releaseBytes of incompressible data.
func writeRelease(directory string) error {
	const tokenizerBytes = releaseBytes / 64
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	data := make([]byte, releaseBytes)
	_, _ = rand.Read(data) // never fails
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "tokenizer.model"), data[:tokenizerBytes], 0o644),
		os.WriteFile(filepath.Join(directory, "weights.bin"), data[tokenizerBytes:], 0o644),
	)
}

// compareTrees fails unless both directories hold the same files. It shares no
// code with the agent's own verification.
func compareTrees(expectedDirectory, actualDirectory string) error {
	expected, expectedErr := hashTree(expectedDirectory)
	actual, actualErr := hashTree(actualDirectory)
	if err := errors.Join(expectedErr, actualErr); err != nil {
		return err
	}
	if !maps.Equal(expected, actual) {
		return fmt.Errorf("the files in %s differ from those in %s", actualDirectory, expectedDirectory)
	}
	return nil
}

// hashTree returns the SHA-256 of each file below directory, by relative path.
func hashTree(directory string) (map[string][sha256.Size]byte, error) {
	tree, hashes := os.DirFS(directory), map[string][sha256.Size]byte{}
	err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(tree, path)
		hashes[path] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("hash %s: %w", directory, err)
	}
	return hashes, nil
}

// removeTree removes directory, which may hold read-only releases.
func removeTree(directory string) error {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o700)
	})
	return errors.Join(err, os.RemoveAll(directory))
}
