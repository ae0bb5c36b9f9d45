package layout_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
)

func readTableOfBytes(t *testing.T, content []byte) layout.Table {
	t.Helper()
	table, err := layout.ReadTable(t.Context(), layout.File{Path: "model", Size: int64(len(content)), Reader: bytes.NewReader(content)})
	require.NoError(t, err)
	return table
}

func TestMalformedSafetensorsHeaderNeedsLessMemoryThanItsSize(t *testing.T) {
	const headerSize = 90_000_000
	for name, test := range map[string]struct{ prefix, separator, suffix string }{
		"many empty entries": {`{"`, `":{},"`, `":{}}`},
		"long shape":         {`{"a":{"dtype":"F16","data_offsets":[0,0],"shape":[`, ",", "0]}}"},
		"long name":          {`{"`, "-", `":0}`},
	} {
		content := append(make([]byte, 8, headerSize+100), test.prefix...)
		for index := int64(0); len(content) < headerSize; index++ {
			content = append(strconv.AppendInt(content, index, 10), test.separator...)
		}
		content = append(content, test.suffix...)
		binary.LittleEndian.PutUint64(content, uint64(len(content)-8))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Empty(t, readTableOfBytes(t, content).Tensors, name)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(headerSize), name)
	}
}

func TestCompressionOfZipDependsOnItsMembers(t *testing.T) {
	for method, expected := range map[uint16]string{zip.Store: "", zip.Deflate: "ZIP"} {
		var content bytes.Buffer
		archive := zip.NewWriter(&content)
		member, err := archive.CreateHeader(&zip.FileHeader{Name: "weights", Method: method})
		require.NoError(t, err)
		for index := range 10_000 {
			_, err = member.Write([]byte(strconv.Itoa(index * index)))
			require.NoError(t, err)
		}
		require.NoError(t, archive.Close())
		require.Equal(t, expected, readTableOfBytes(t, content.Bytes()).Compression)
	}
}

func TestConcatenatedZip64ArchivesAreNotTruncated(t *testing.T) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for index := range 1 << 16 { // This many members make the writer use ZIP64.
		_, err := archive.CreateRaw(&zip.FileHeader{Name: strconv.Itoa(index)})
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	concatenated := slices.Concat(content.Bytes()[:1000], content.Bytes())
	require.False(t, readTableOfBytes(t, concatenated).IsTruncated)
	require.True(t, readTableOfBytes(t, concatenated[:len(concatenated)-1]).IsTruncated)
}
