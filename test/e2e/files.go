package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CreateDirectory is tb.TempDir for trees that may contain read-only directories.
func CreateDirectory(tb testing.TB) string {
	tb.Helper()
	directory := tb.TempDir()
	tb.Cleanup(func() { RemoveTree(tb, directory) })
	return directory
}

// CopyTree replaces destination with a copy of source that keeps modes, links and times, as a backup does.
func CopyTree(tb testing.TB, source, destination string) {
	tb.Helper()
	require.NoError(tb, os.MkdirAll(destination, 0o700))
	RemoveTree(tb, destination)
	output, err := exec.CommandContext(tb.Context(), "cp", "-a", source, destination).CombinedOutput()
	require.NoError(tb, err, "%s", output)
}

// RemoveTree removes directory, which may contain read-only directories.
func RemoveTree(tb testing.TB, directory string) {
	tb.Helper()
	require.NoError(tb, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o700)
	}))
	require.NoError(tb, os.RemoveAll(directory))
}

// maxBufferSize bounds the buffers of a test. The race detector cannot be preempted while it
// processes a buffer, so a garbage collection meanwhile suspends every test of the package.
const maxBufferSize = 64 << 20

// GenerateBytes returns size incompressible bytes that depend only on seed.
func GenerateBytes(seed byte, size int) []byte {
	if size > maxBufferSize {
		panic(fmt.Sprintf("size %d exceeds maxBufferSize: use WriteRelease or generateStream", size))
	}
	data := make([]byte, size)
	_, _ = io.ReadFull(generateStream(seed, size), data) // never fails
	return data
}

// generateStream returns the bytes of GenerateBytes without a buffer.
func generateStream(seed byte, size int) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), int64(size))
}

// writeStream creates the file at path with content.
func writeStream(tb testing.TB, path string, content io.Reader) {
	tb.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(tb, err)
	_, err = io.Copy(file, content)
	require.NoError(tb, errors.Join(err, file.Close()))
}

// WriteFiles returns a new directory that holds files, keyed by slash-separated path.
func WriteFiles(tb testing.TB, files map[string][]byte) string {
	tb.Helper()
	directory := tb.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(tb, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(tb, os.WriteFile(path, content, 0o644))
	}
	return directory
}

// WriteRelease returns a new directory with a model.bin of size bytes and a small
// config.json. Releases with different seeds share no piece.
func WriteRelease(tb testing.TB, seed byte, size int) string {
	tb.Helper()
	directory := WriteFiles(tb, map[string][]byte{"config.json": fmt.Appendf(nil, `{"seed": %d}`, seed)})
	writeStream(tb, filepath.Join(directory, "model.bin"), generateStream(seed, size))
	return directory
}

// DescribeTree maps the path of each file under directory to its hash and its
// executable bit. It follows symlinks to files.
func DescribeTree(directory string) (map[string]string, error) {
	tree, descriptions := os.DirFS(directory), map[string]string{}
	return descriptions, fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := fs.Stat(tree, path)
		if err != nil {
			return err
		}
		file, err := tree.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		descriptions[path] = fmt.Sprintf("sha256=%x executable=%t", hash.Sum(nil), info.Mode()&0o100 != 0)
		return err
	})
}
