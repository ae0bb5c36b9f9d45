package credentials

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"io"
	"regexp"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
)

func compressContent[W io.WriteCloser](tb testing.TB, newWriter func(io.Writer) (W, error), content []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	writer, err := newWriter(&buffer)
	require.NoError(tb, err)
	_, err = writer.Write(content)
	require.NoError(tb, err)
	require.NoError(tb, writer.Close())
	return buffer.Bytes()
}

func newGzipWriter(output io.Writer) (*gzip.Writer, error) {
	return gzip.NewWriterLevel(output, gzip.BestSpeed)
}

// encodeZip returns an archive that has content after a large array.
func encodeZip(tb testing.TB, content []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for _, data := range [][]byte{make([]byte, maxMemberSize+1), content} {
		member, err := archive.Create("member")
		require.NoError(tb, err)
		_, err = member.Write(data)
		require.NoError(tb, err)
	}
	require.NoError(tb, archive.Close())
	return buffer.Bytes()
}

// listEncodings returns content in each form that CheckEncoded searches.
func listEncodings(tb testing.TB, content []byte) map[string][]byte {
	tb.Helper()
	text := base64.StdEncoding.AppendEncode(nil, content)
	secret := slices.Concat([]byte("data:\n  key: "), text, []byte("\nkind: Secret\n"))
	compressed := compressContent(tb, newGzipWriter, content)
	return map[string][]byte{
		"gzip":           compressed,
		"truncated gzip": compressed[:len(compressed)-4],
		"xz":             compressContent(tb, xz.NewWriter, content),
		"zstd":           compressContent(tb, func(output io.Writer) (*zstd.Encoder, error) { return zstd.NewWriter(output) }, content),
		"ZIP":            encodeZip(tb, content),
		"secret":         secret,
		"wrapped base64": regexp.MustCompile(`.{76}`).ReplaceAll(text, []byte("$0\n")),
		"nested":         encodeZip(tb, compressContent(tb, newGzipWriter, secret)),
	}
}

func checkEncodedContent(scanner *KeyScanner, content []byte) error {
	return scanner.CheckEncoded(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

func TestKeyScannerFindsOnlyTheFleetsKeysInEncodedContent(t *testing.T) {
	scanner, own := createScannedFleet(t)
	_, foreign := createScannedFleet(t)
	for _, path := range []string{"operator/authority.key", "issued/identity.pem"} {
		for name, content := range listEncodings(t, own[path]) {
			require.ErrorIs(t, checkEncodedContent(scanner, content), ErrPrivateKey, "%s as %s", path, name)
		}
	}
	for name, content := range listEncodings(t, foreign["node/identity.pem"]) {
		require.NoError(t, checkEncodedContent(scanner, content), name)
	}
	require.NoError(t, checkEncodedContent(scanner, nil))
}

func TestKeyScannerDecompressesABoundedAmount(t *testing.T) {
	scanner, own := createScannedFleet(t)
	content := compressContent(t, newGzipWriter, append(make([]byte, maxDecodedSize), own["operator/authority.key"]...))
	require.NoError(t, checkEncodedContent(scanner, content))
}

func FuzzKeyScannerOnEncodedContent(f *testing.F) {
	scanner, _ := createScannedFleet(f)
	_, foreign := createScannedFleet(f)
	for _, content := range listEncodings(f, foreign["node/identity.pem"]) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) { require.NoError(t, checkEncodedContent(scanner, content)) })
}
