package secretscan

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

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

// encodeZip returns an archive that has content after a large member.
func encodeZip(tb testing.TB, method uint16, name string, content []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for index, data := range [][]byte{bytes.Repeat([]byte(zipMagic+descriptorMagic), chunkSize/7), content} {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: []string{"model/data/0", name}[index], Method: method})
		require.NoError(tb, err)
		_, err = member.Write(data)
		require.NoError(tb, err)
	}
	require.NoError(tb, archive.Close())
	return buffer.Bytes()
}

// encodeTar returns an archive that has content after a member of paddingSize bytes.
func encodeTar(tb testing.TB, paddingSize int, name string, content []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	require.NoError(tb, archive.AddFS(fstest.MapFS{"a": {Data: make([]byte, paddingSize)}, "b/" + name: {Data: content}}))
	require.NoError(tb, archive.Close())
	return buffer.Bytes()
}

// listEncodings returns content in each form that CheckFile searches.
func listEncodings(tb testing.TB, content []byte) map[string][]byte {
	tb.Helper()
	text := base64.StdEncoding.AppendEncode(nil, content)
	secret := slices.Concat([]byte("data:\n  key: "), text, []byte("\nkind: Secret\n"))
	compressed := compressContent(tb, newGzipWriter, append(make([]byte, 1000), content...)) // Deflate would store the key alone as it is.
	return map[string][]byte{
		"gzip":               compressed,
		"truncated gzip":     compressed[:len(compressed)-4],
		"xz":                 compressContent(tb, xz.NewWriter, content),
		"zstd":               compressContent(tb, func(output io.Writer) (*zstd.Encoder, error) { return zstd.NewWriter(output) }, content),
		"ZIP":                encodeZip(tb, zip.Deflate, "member", content),
		"gzip in tar":        encodeTar(tb, 1<<17, "key.gz", compressed),
		"gzip in ZIP in tgz": compressContent(tb, newGzipWriter, encodeTar(tb, 1<<20, "inner.zip", encodeZip(tb, zip.Store, "key.gz", compressed))),
		"ZIP in ZIP":         encodeZip(tb, zip.Deflate, "inner.zip", encodeZip(tb, zip.Deflate, "member", content)),
		"zlib":               compressContent(tb, func(output io.Writer) (*zlib.Writer, error) { return zlib.NewWriter(output), nil }, append(make([]byte, 1000), content...)),
		"ZIP after a script": append([]byte("#!/usr/bin/python3\n"), encodeZip(tb, zip.Store, "key.gz", compressed)...),
		"concatenated ZIP":   append(encodeZip(tb, zip.Store, "key.gz", compressed), encodeZip(tb, zip.Store, "other", nil)...),
		"secret":             secret,
		"wrapped base64":     regexp.MustCompile(`.{76}`).ReplaceAll(text, []byte("$0\n")),
		"nested":             encodeZip(tb, zip.Deflate, "member", compressContent(tb, newGzipWriter, secret)),
	}
}

func checkEncodedContent(scanner *Scanner, content []byte) error {
	return scanner.CheckFile(context.Background(), "file", io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

func TestScannerFindsOnlyTheFleetsKeysInEncodedContent(t *testing.T) {
	scanner, own := createScannedFleet(t)
	_, foreign := createScannedFleet(t)
	for _, path := range []string{"operator/authority.key", "issued/identity.pem"} {
		for name, content := range listEncodings(t, own[path]) {
			require.ErrorIs(t, checkEncodedContent(scanner, content), ErrFleetKey, "%s as %s", path, name)
		}
	}
	for name, content := range listEncodings(t, foreign["node/identity.pem"]) {
		require.ErrorIs(t, checkEncodedContent(scanner, content), ErrSecret, name)
		require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), content), name)
	}
	require.NoError(t, checkEncodedContent(scanner, nil))
}

func TestScannerFindsKeyAtAnyOffsetOfCompressedFile(t *testing.T) {
	scanner, own := createScannedFleet(t)
	key := own["issued/identity.pem"]
	err := checkEncodedContent(scanner, compressContent(t, newGzipWriter, encodeTar(t, 40<<20, "identity.pem", key)))
	require.ErrorIs(t, err, ErrFleetKey)
	for offset := chunkSize - len(key); offset < chunkSize; offset += 13 {
		content := compressContent(t, newGzipWriter, append(make([]byte, offset), key...))
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, "offset %d", offset)
	}
}

func TestScannerNamesCredentialFilesInArchives(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for name, content := range map[string]string{".env": "PASSWORD=1", "train.sh": "export HF_TOKEN=hf_" + strings.Repeat("aB", 17)} {
		for _, archive := range [][]byte{encodeTar(t, 1<<20, name, []byte(content)), encodeZip(t, zip.Store, name, []byte(content)), encodeZip(t, zip.Deflate, name, []byte(content))} {
			for _, file := range [][]byte{archive, compressContent(t, newGzipWriter, archive)} {
				err := checkEncodedContent(scanner, file)
				require.ErrorIs(t, err, ErrSecret)
				require.ErrorContains(t, err, name)
				require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), file))
			}
		}
	}
	require.NoError(t, checkEncodedContent(scanner, []byte("token=hf_"+strings.Repeat("x", 34))))
}

func TestScannerRefusesWhatItCannotSearch(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	var nested []byte
	for range maxDepth {
		nested = compressContent(t, newGzipWriter, nested)
	}
	for _, variant := range []*Scanner{scanner, scanner.AllowSecrets()} {
		require.ErrorContains(t, checkEncodedContent(variant, nested), "nests more than")
	}
	for name, content := range map[string][]byte{
		"7-Zip":              []byte("7z\xbc\xaf\x27\x1c\x00\x04"),
		"cannot be searched": []byte("\x28\xb5\x2f\xfd\x00\xb0\x01\x00\x00"), // a window of 4 GiB
		"SquashFS":           compressContent(t, newGzipWriter, encodeTar(t, 1, "image", []byte("hsqs"))),
	} {
		require.ErrorContains(t, checkEncodedContent(scanner, content), name)
		expected := map[string]error{"7-Zip": ErrUnsearchable}[name]
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), expected, name)
	}
}

// limitedFile fails once remainingBytes have been read.
type limitedFile struct {
	content        []byte
	remainingBytes int
}

func (f *limitedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.remainingBytes -= len(data); f.remainingBytes < 0 {
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.content).ReadAt(data, offset)
}

func TestCheckFileReadsOnlyHeadersOfUncompressedModels(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	checkFile := func(content []byte) error {
		return scanner.CheckFile(t.Context(), "model", io.NewSectionReader(&limitedFile{content, 16 << 10}, 0, int64(len(content))))
	}
	weights := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(weights)
	require.NoError(t, checkFile(weights))
	require.NoError(t, checkFile(encodeTar(t, 1<<20, "model_weights.ckpt", encodeZip(t, zip.Store, "model/data/1", weights))))
	// A safetensors header of 376 bytes starts with the magic number of zlib.
	content := append([]byte("\x78\x01\x00\x00\x00\x00\x00\x00{"), weights...)
	require.NoError(t, scanner.CheckFile(t.Context(), "model", io.NewSectionReader(&limitedFile{content, 2 * chunkSize}, 0, int64(len(content)))))
	require.ErrorIs(t, checkFile(compressContent(t, newGzipWriter, weights)), syscall.EIO)
}

func FuzzScannerOnEncodedContent(f *testing.F) {
	scanner, _ := createScannedFleet(f)
	_, foreign := createScannedFleet(f)
	isDecodable := map[string]bool{}
	for _, content := range listEncodings(f, foreign["node/identity.pem"]) {
		f.Add(content)
		isDecodable[string(content)] = true
	}
	f.Add([]byte(sevenZipMagic + "\x00\x04"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := checkEncodedContent(scanner.AllowSecrets(), content); err != nil {
			require.False(t, isDecodable[string(content)], "a valid encoding is refused: %v", err)
			require.ErrorAs(t, err, new(undecodableError))
		}
	})
}
