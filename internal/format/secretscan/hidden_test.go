package secretscan

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"debug/elf"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// encodeProgram returns an ELF file of size bytes.
func encodeProgram(tb testing.TB, size int) []byte {
	tb.Helper()
	header := elf.Header64{Shoff: uint64(size - 64), Shnum: 1, Shentsize: 64}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	program := make([]byte, size)
	_, err := binary.Encode(program, binary.LittleEndian, header)
	require.NoError(tb, err)
	return program
}

// listUnmarkedEncodings returns content in forms that have no marker, and no common signature at their start.
func listUnmarkedEncodings(tb testing.TB, content []byte) map[string][]byte {
	tb.Helper()
	padded := append(make([]byte, 1000), content...) // Deflate would store the key alone as it is.
	compressed, text := compressContent(tb, newGzipWriter, padded), base64.StdEncoding.AppendEncode(nil, content)
	wrapText := func(width int, separator string) []byte {
		return bytes.Join(slices.Collect(slices.Chunk(text, width)), []byte(separator))
	}
	encodeAr := func(name string, member []byte) []byte {
		return fmt.Appendf(nil, "!<arch>\n%-48s%-10d`\n%s", name, len(member), member)
	}
	smallWindow := compressContent(tb, func(output io.Writer) (*zlib.Writer, error) { return zlib.NewWriter(output), nil }, padded)
	copy(smallWindow, "\x38\x8d")
	lines := []byte(strings.Repeat(`{"step": 1, "loss": 0.5}`+"\n", 100_000))
	return map[string][]byte{
		"16 columns":             wrapText(16, "\n"),
		"4 columns in a string":  slices.Concat(lines, wrapText(4, `\n  `)),
		"10 columns in a script": slices.Concat([]byte("#!/bin/sh\n"), wrapText(10, "\r\n")),
		"after a small program":  slices.Concat(encodeProgram(tb, 1000), compressed),
		"after a large program":  slices.Concat(encodeProgram(tb, 1<<20), []byte("PAYLOAD\n"), compressed),
		"ZIP after a program":    slices.Concat(encodeProgram(tb, 1<<20), encodeZip(tb, zip.Deflate, "a", padded)),
		"GNU ar":                 encodeAr("settings.gz/", compressed),
		"BSD ar":                 encodeAr("#1/11", append([]byte("settings.gz"), compressed...)),
		"small zlib window":      smallWindow,
		"in a large text":        slices.Concat(lines, []byte(`"`), base64.StdEncoding.AppendEncode(nil, compressed), []byte(`"`), lines),
	}
}

func TestFleetKeyIsFoundInUnmarkedEncodings(t *testing.T) {
	scanner, own := createScannedFleet(t)
	for name, content := range listUnmarkedEncodings(t, own["operator/authority.key"]) {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, checkEncodedContent(scanner, content), ErrFleetKey)
			require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey)
		})
	}
	for name, content := range listUnmarkedEncodings(t, []byte(strings.Repeat("public text\n", 10))) {
		require.NoError(t, checkEncodedContent(scanner, content), name)
	}
}

func TestSmallZipArchiveIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	archive := encodeZip(t, zip.Deflate, "vocabulary", generateRandomBytes(20_000))
	require.Less(t, len(archive), maxConfigurationSize)
	for _, expected := range []bool{false, true} {
		isDamaged, err := scanner.InspectFile(t.Context(), "tokenizer.zip", io.NewSectionReader(bytes.NewReader(archive), 0, int64(len(archive))))
		require.NoError(t, err)
		require.Equal(t, expected, isDamaged)
		archive[len(archive)/2] ^= 1
	}
}

func TestLargeDictionaryIsFilledOnlyIfSecretsAreAllowed(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	encodeZeros := func(sizeMebibytes int) []byte {
		const windowOf1GiB, runOf128KiB = "\x28\xb5\x2f\xfd\x00\xa0", "\x02\x00\x10\x00"
		return []byte(windowOf1GiB + strings.Repeat(runOf128KiB, 8*sizeMebibytes) + "\x01\x00\x00")
	}
	var header zstd.Header
	require.NoError(t, header.Decode(encodeZeros(1)))
	require.EqualValues(t, 1<<30, header.WindowSize)
	require.NoError(t, checkEncodedContent(scanner, encodeZeros(1)))
	require.ErrorContains(t, checkEncodedContent(scanner, encodeZeros(200)), "dictionary of more than 192 MiB")
	require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), encodeZeros(200)))
}
