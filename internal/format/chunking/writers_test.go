package chunking

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/chunking/layout/layouttest"
)

func TestFileWithAnEarlierWriterIsReadAgain(t *testing.T) {
	for _, size := range []int{1, smallFileSize, 2 * smallFileSize} {
		directory := writeTree(t, map[string]string{"model": strings.Repeat("x", size)})
		writer, err := os.OpenFile(directory+"/model", os.O_WRONLY, 0)
		require.NoError(t, err)
		source := scanDirectory(t, directory, Options{})
		require.NoError(t, writer.Close())
		source.Listing.files[0].storage = storageDisk // Files on tmpfs are always read again.
		isUncertain, err := source.Listing.listUncertainFiles(t.Context())
		require.NoError(t, err)
		require.Equal(t, []bool{true}, isUncertain, "a file of %d bytes", size)
		require.NoError(t, source.CheckUnchanged(t.Context()), "an idle writer is no change")
	}
}

func TestModelWithAnUnwrittenRangeIsRefused(t *testing.T) {
	const tensorSize = 8 << 20
	data := bytes.Repeat([]byte{1}, tensorSize)
	content := layouttest.EncodeSafetensors("", []layouttest.Tensor{{Name: "a", Data: data}, {Name: "b", Data: data}, {Name: "c", Data: data}})
	for name, test := range map[string]struct {
		offset, size int64 // from the first tensor
		expectedErr  error
	}{
		"the last tensors":        {tensorSize, 2*tensorSize + 1<<20, ErrIncomplete},
		"only the last tensor":    {2 * tensorSize, tensorSize + 1<<20, ErrIncomplete},
		"parts of two tensors":    {tensorSize / 2, tensorSize, ErrIncomplete},
		"a whole tensor of zeros": {tensorSize, tensorSize, nil},
	} {
		directory := writeTree(t, map[string][]byte{"model.safetensors": content})
		writer, err := os.OpenFile(directory+"/model.safetensors", os.O_WRONLY, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Fallocate(int(writer.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(len(content))-3*tensorSize+test.offset, test.size))
		require.ErrorIs(t, scanAndCheck(t, directory), test.expectedErr, "%s, with a writer", name)
		require.NoError(t, writer.Close())
		require.ErrorIs(t, scanAndCheck(t, directory), test.expectedErr, name)
	}
}

func scanAndCheck(t *testing.T, directory string) error {
	t.Helper()
	source, err := ScanDirectory(t.Context(), directory, Options{})
	if err != nil {
		return err
	}
	return source.CheckUnchanged(t.Context())
}

func TestRangeReaderRefusesARangeBeyondTheFile(t *testing.T) {
	listing, _ := listPaths(t, writeTree(t, map[string]string{"model": "short"}), ListOptions{})
	for _, offset := range []int64{3, 1 << 20} {
		require.Error(t, listing.NewRangeReader(t.Context())("model", offset, make([]byte, 4)))
	}
}

func TestPreallocatedModelWithoutTensorsIsRefusedWhileCached(t *testing.T) {
	directory := writeTree(t, map[string]string{"model.plan": strings.Repeat("x", prefixSize)})
	file, err := os.OpenFile(directory+"/model.plan", os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, 16<<20), file.Close()))
	_, err = os.ReadFile(file.Name())
	require.NoError(t, err)
	require.ErrorIs(t, scanAndCheck(t, directory), ErrIncomplete)
}

func TestPreallocatedRangeIsRefusedWhileItIsCached(t *testing.T) {
	const partSize = 8 << 20
	content := layouttest.EncodeSafetensors("", []layouttest.Tensor{{Name: "a", Data: bytes.Repeat([]byte{1}, 3*partSize)}})
	directory := t.TempDir()
	writer, err := os.Create(directory + "/model.safetensors")
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, int64(len(content))))
	_, headErr := writer.Write(content[:partSize])
	_, tailErr := writer.WriteAt(content[2*partSize:], 2*partSize)
	require.NoError(t, errors.Join(headErr, tailErr, writer.Close()))
	_, err = os.ReadFile(writer.Name())
	require.NoError(t, err)
	require.ErrorIs(t, scanAndCheck(t, directory), ErrIncomplete)
}
