package chunking

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestStoredZipMemberIsComparedWithItsChecksum(t *testing.T) {
	var archive, outer bytes.Buffer
	writer, random := zip.NewWriter(&archive), rand.NewChaCha8([32]byte{})
	for name, size := range map[string]int{"model/data/0": 3*blockSize + 1, "model/data/1": 100, "model/data/2": 0, "model/data/3": blockSize} {
		content := make([]byte, size)
		_, _ = random.Read(content)
		member, err := writer.CreateHeader(&zip.FileHeader{Name: name})
		require.NoError(t, err)
		_, err = member.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	outerWriter := tar.NewWriter(&outer)
	require.NoError(t, outerWriter.AddFS(fstest.MapFS{"model.ckpt": {Data: archive.Bytes()}}))
	require.NoError(t, outerWriter.Close())

	for name, content := range map[string][]byte{"model.pt": archive.Bytes(), "model.nemo": outer.Bytes()} {
		hashFile := func(options ListOptions) error {
			listing, _ := listPaths(t, writeTree(t, map[string][]byte{name: content}), options)
			_, err := listing.hashSource(t.Context(), CutOptions{}, nil)
			return err
		}
		require.NoError(t, hashFile(ListOptions{}), name)
		content[len(content)/2] ^= 1
		err := hashFile(ListOptions{})
		require.ErrorIs(t, err, ErrIncomplete, name)
		require.ErrorContains(t, err, `member "model/data/0"`)
		require.NoError(t, hashFile(ListOptions{AllowsIncomplete: true}), name)
	}
}
