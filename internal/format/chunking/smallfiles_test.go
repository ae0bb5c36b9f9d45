package chunking

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

// writeBatchedFiles returns enough files for batches on any number of cores.
func writeBatchedFiles(t *testing.T) (directory string, contents map[string]string) {
	t.Helper()
	contents = map[string]string{"empty": "", "large": strings.Repeat("x", smallFileSize+1)}
	for index := range 3 * minBatchCountPerWorker * maxReadCount {
		contents[fmt.Sprint("file", index)] = strings.Repeat(fmt.Sprintf("<%d>", index), index+1)
	}
	return writeTree(t, contents), contents
}

func TestEachFileOfABatchHasItsOwnHash(t *testing.T) {
	directory, contents := writeBatchedFiles(t)
	release := scanDirectory(t, directory, Options{}).Manifest
	require.Len(t, release.Files, len(contents))
	for _, file := range release.Files {
		if file.Size > 0 {
			require.Equal(t, manifest.BLAKE3.HashPiece([]byte(contents[file.Path])), release.Pieces[file.Pieces[0]].Hash, file.Path)
		}
	}
}

func TestErrorInABatchNamesItsFile(t *testing.T) {
	directory, contents := writeBatchedFiles(t)
	for _, name := range []string{"file100", "file101", "file102"} {
		_, err := ScanDirectory(t.Context(), directory, Options{ListOptions: ListOptions{CheckRead: func(_ string, _ io.ReaderAt, _ int64, data []byte) error {
			if bytes.Equal(data, []byte(contents[name])) {
				return errors.New("refused")
			}
			return nil
		}}})
		require.ErrorContains(t, err, fmt.Sprintf("%q: refused", name))

		source := scanDirectory(t, directory, Options{})
		require.NoError(t, os.Remove(directory+"/"+name))
		require.EqualError(t, source.NewReader().HashAll(t.Context()), newChangedError(name, "removed").Error())
	}
}
