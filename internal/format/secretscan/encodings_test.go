package secretscan

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
)

func TestFleetKeyIsFoundInWrappedForms(t *testing.T) {
	scanner, own := createScannedFleet(t)
	key := own["operator/authority.key"]
	compressed := compressContent(t, newGzipWriter, append(make([]byte, 1000), key...))
	encodeLines := func(content []byte, separator string) []byte {
		return regexp.MustCompile(`.{76}`).ReplaceAll(base64.StdEncoding.AppendEncode(nil, content), []byte("${0}"+separator))
	}
	for name, content := range map[string][]byte{
		"escaped line breaks":        encodeLines(key, `\n`),
		"base64 at offset 1":         encodeLines(append([]byte("k"), key...), "\n  "),
		"base64 at offset 2":         encodeLines(append([]byte("k="), key...), ""),
		"gzip in base64":             encodeLines(compressed, "\n"),
		"gzip after a script":        append([]byte("#! /bin/sh\nexit\n"), compressed...),
		"second payload of a script": slices.Concat([]byte("#!/bin/sh\n"), encodeLines(compressContent(t, newGzipWriter, nil), "\n"), []byte("\nEND\n"), compressed),
		"second of two small tars":   slices.Concat(encodeTar(t, 1, "other", nil), make([]byte, 8192), encodeTar(t, 1, "key.gz", compressed)),
		"second of two large tars":   slices.Concat(encodeTar(t, 1<<20, "other", nil), encodeTar(t, 1, "key.gz", compressed)),
	} {
		assert.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, name)
	}
}

func TestFleetKeyIsFoundBehindAnXZFilter(t *testing.T) {
	if _, err := exec.LookPath("xz"); err != nil {
		t.Skip(err)
	}
	scanner, own := createScannedFleet(t)
	command := exec.CommandContext(t.Context(), "xz", "--x86", "--lzma2")
	command.Stdin = bytes.NewReader(append(make([]byte, 1000), own["operator/authority.key"]...))
	content, err := command.Output()
	require.NoError(t, err)
	require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey)
}

func TestOpaqueContainersAndPickledTokensAreRefused(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for expected, content := range map[string]string{
		"Git bundle":   "# v2 git bundle\n",
		"Hugging Face": "hf_" + strings.Repeat("aB", 17) + "q\x03",
		"AWS":          `{"SecretAccessKey": "` + strings.Repeat("aB", 20) + `"}`,
	} {
		assert.ErrorContains(t, checkEncodedContent(scanner, []byte(content)), expected)
	}
}

func TestTrailingBytesAreNoTruncation(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	content := append(compressContent(t, newGzipWriter, []byte("weights")), 0, 0)
	isTruncated, err := scanner.InspectFile(t.Context(), "file", io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	require.NoError(t, err)
	require.False(t, isTruncated)
}

func generateRandomBytes(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// listRareEncodings returns content in the forms that listEncodings lacks.
func listRareEncodings(t *testing.T, content []byte) map[string][]byte {
	t.Helper()
	compressed := compressContent(t, newGzipWriter, append(make([]byte, 1000), content...))
	encodeLines := func(content []byte, separator string) []byte {
		return bytes.Join(slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, content), 76)), []byte(separator))
	}
	archive, unrelated := encodeZip(t, zip.Deflate, "member", content), compressContent(t, xz.NewWriter, generateRandomBytes(300))
	large := compressContent(t, newGzipWriter, slices.Concat(generateRandomBytes(2<<20), make([]byte, 1<<17), content))
	longWindow := append([]byte("\x28\xb5\x2f\xfd\x00\x90"), byte(len(compressed)<<3|1), byte(len(compressed)>>5), 0) // 256 MiB, and one raw block
	return map[string][]byte{
		"LZMA":                     compressContent(t, lzma.NewWriter, content),
		"LZMA with a length":       compressContent(t, lzma.WriterConfig{Size: int64(len(content))}.NewWriter, content),
		"LZ4":                      compressContent(t, func(output io.Writer) (*lz4.Writer, error) { return lz4.NewWriter(output), nil }, compressed),
		"zstd with long window":    append(longWindow, compressed...),
		"Debian package":           fmt.Appendf(nil, "!<arch>\n%-48s%-10d`\n2.0\n%-48s%-10d`\n%s", "debian-binary", 3, "data.gz", len(compressed), compressed),
		"ZIP in base64":            encodeLines(archive, "\r\n"),
		"xz in base64":             encodeLines(compressContent(t, xz.NewWriter, content), ""),
		"gzip in tar in base64":    encodeLines(encodeTar(t, 1, "key.gz", compressed), "\n"),
		"ZIP in a JSON string":     fmt.Appendf(nil, `{"text": "%s", "backup": "%s"}`, strings.Repeat("word ", 30_000), encodeLines(archive, `\n`)),
		"second value in YAML":     fmt.Appendf(nil, "data:\n  a: %s\n  b: |\n    %s\nkind: Secret\n", encodeLines(unrelated, ""), encodeLines(compressed, "\n    ")),
		"tar after a script":       append([]byte("#!/bin/sh\nexit\n"), encodeTar(t, 1, "key.gz", compressed)...),
		"ZIP after a split marker": append([]byte("PK00"), encodeZip(t, zip.Store, "key.gz", compressed)...),
		"ZIP after a span marker":  append([]byte(descriptorMagic), archive...),
		"base64 after a digest":    fmt.Appendf(nil, "%x\n%s", generateRandomBytes(32), encodeLines(compressed, "\n")),
		"large file in base64":     encodeLines(large, "\n"),
		"large here-document":      fmt.Appendf(nil, "#!/bin/sh\nbase64 -d <<END\n%s\nEND\n", encodeLines(large, "\n")),
	}
}

func TestAllowedArchivesAreSearchedForTheFleetsKeys(t *testing.T) {
	scanner, own := createScannedFleet(t)
	for name, content := range listRareEncodings(t, own["operator/authority.key"]) {
		assert.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, name) //nolint:testifylint // Every form is reported.
	}
	for name, content := range listRareEncodings(t, []byte("weights")) {
		assert.NoError(t, checkEncodedContent(scanner, content), name)
	}
}

// delayedFile takes one second for each read of its last byte.
type delayedFile struct{ *bytes.Reader }

func (f delayedFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) >= f.Size() {
		time.Sleep(time.Second)
	}
	return f.Reader.ReadAt(data, offset)
}

func TestConcurrentSearchesBoundTheirDictionaries(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	content := compressContent(t, xz.WriterConfig{DictCap: 64 << 20}.NewWriter, generateRandomBytes(2*chunkSize))
	synctest.Test(t, func(t *testing.T) {
		startTime, results := time.Now(), make(chan error)
		for range 4 {
			go func() {
				results <- scanner.CheckFile(t.Context(), "file", io.NewSectionReader(delayedFile{bytes.NewReader(content)}, 0, int64(len(content))))
			}()
		}
		for range 4 {
			require.NoError(t, <-results)
		}
		require.Equal(t, 2*time.Second, time.Since(startTime), "two dictionaries of 64 MiB fit at once")
	})
}

func TestCompressedTarMustBeComplete(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	archive := encodeTar(t, 1<<20, "model", []byte("weights"))
	for _, size := range []int{len(archive), len(archive) / 2} {
		content := compressContent(t, newGzipWriter, archive[:size])
		isTruncated, err := scanner.InspectFile(t.Context(), "file", io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
		require.NoError(t, err)
		require.Equal(t, size < len(archive), isTruncated)
	}
}

func TestEncryptedZipMemberMustBeAllowed(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	const methodAES = 99
	for method, size := range map[uint16]int{zip.Store: 100, zip.Deflate: 2 * maxConfigurationSize, methodAES: 100} {
		var content bytes.Buffer
		archive := zip.NewWriter(&content)
		member, err := archive.CreateRaw(&zip.FileHeader{Name: "model", Flags: 1, Method: method, CompressedSize64: uint64(size)})
		require.NoError(t, err)
		_, err = member.Write(generateRandomBytes(size))
		require.NoError(t, err)
		require.NoError(t, archive.Close())
		require.ErrorContains(t, checkEncodedContent(scanner, content.Bytes()), "is encrypted")
		require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), content.Bytes()))
	}
}

func TestDamagedStreamEndsEarly(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	endsEarly := func(content []byte) bool {
		isTruncated, err := scanner.InspectFile(t.Context(), "file", io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
		require.NoError(t, err)
		return isTruncated
	}
	bzip2Content, err := base64.StdEncoding.DecodeString("QlpoOTFBWSZTWVOgKcMAAAMBgALgDIAgACIMm0IYA9shRdyRThQkFOgKcMA=") // "weights"
	require.NoError(t, err)
	for name, content := range map[string][]byte{"gzip": compressContent(t, newGzipWriter, generateRandomBytes(1000)), "bzip2": bzip2Content} {
		require.False(t, endsEarly(append(slices.Clip(content), "signature"...)), name)
		content[len(content)/2] ^= 1
		require.True(t, endsEarly(content), name)
	}
	require.True(t, endsEarly(compressContent(t, lzma.NewWriter, generateRandomBytes(1000))[:500]))
	require.True(t, endsEarly([]byte(gzipMagic+"\x00")))
	archive := encodeZip(t, zip.Deflate, "member", generateRandomBytes(1<<20))
	require.False(t, endsEarly(archive))
	archive[len(archive)/2] ^= 1
	require.True(t, endsEarly(archive))
	require.False(t, endsEarly([]byte("BZh is the first word of this text")))
}
