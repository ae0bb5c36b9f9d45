package chunking

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUncachedReaderReadsUnalignedRanges(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3<<20+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	for _, offset := range []int{0, 1, len(content) - 2<<20, len(content) - 100} {
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		actual, expected := make([]byte, 2<<20), content[offset:min(offset+2<<20, len(content))]
		readCount, err := uncachedReader{file}.ReadAt(actual, int64(offset))
		if len(expected) < len(actual) {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NoError(t, err)
		}
		require.True(t, bytes.Equal(expected, actual[:readCount]), "offset %d", offset)
	}
}
