package chunking

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const watchedFileSize = 2 * smallFileSize

// openTmpfsSource returns an idle Reader of one file on tmpfs.
func openTmpfsSource(t *testing.T) (_ *Reader, filePath string) {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "") //nolint:usetesting // It needs a certain file system.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	writeFile(t, directory+"/model", strings.Repeat("x", watchedFileSize))
	require.NoError(t, os.Chtimes(directory+"/model", time.Time{}, time.Unix(1, 0)))
	listing, err := ListDirectory(t.Context(), directory, ListOptions{})
	require.NoError(t, err)
	source, err := listing.OpenSource(t.Context(), CutOptions{}, nil)
	require.NoError(t, err)
	return source.NewReader(), directory + "/model"
}

// Pinned pages, such as the registered buffers of io_uring, can be written without a descriptor or a mapping.
func TestFileOnTmpfsWithoutAWriterIsReadTwice(t *testing.T) {
	reader, _ := openTmpfsSource(t)
	require.NoError(t, reader.Run(t.Context()))
	if reader.source.listing.files[0].storage != storageUntracked {
		t.Skip("/dev/shm is not a tmpfs")
	}
	require.NoError(t, reader.CheckUnchanged(t.Context()))
	reader.hashes[0][0]++ // The second read then differs from the first.
	require.ErrorIs(t, reader.CheckUnchanged(t.Context()), ErrSourceChanged)
}

func TestWriteThroughAMappingOnTmpfsIsDetected(t *testing.T) {
	for name, test := range map[string]struct{ mapsBeforeRun, unmapsBeforeCheck bool }{
		"mapped throughout":      {true, false},
		"mapped during the read": {true, true},
		"mapped after the read":  {false, false},
		"mapped in between":      {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			reader, filePath := openTmpfsSource(t)
			if !test.mapsBeforeRun {
				require.NoError(t, reader.Run(t.Context()))
			}
			file, err := os.OpenFile(filePath, os.O_RDWR, 0)
			require.NoError(t, err)
			mapped, err := unix.Mmap(int(file.Fd()), 0, watchedFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			if test.mapsBeforeRun {
				require.NoError(t, reader.Run(t.Context()))
			}
			mapped[0]++ // The page is mapped already, so no timestamp changes.
			if test.unmapsBeforeCheck {
				require.NoError(t, unix.Munmap(mapped))
			} else {
				t.Cleanup(func() { require.NoError(t, unix.Munmap(mapped)) })
			}
			require.ErrorIs(t, reader.CheckUnchanged(t.Context()), ErrSourceChanged)
		})
	}
}
