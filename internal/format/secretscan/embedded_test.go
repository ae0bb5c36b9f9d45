package secretscan

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
)

// listUnparsedArchives returns content in the streams of each format, with zeros in place of the other fields.
func listUnparsedArchives(t *testing.T, content []byte) map[string][]byte {
	t.Helper()
	content = append(make([]byte, 1000), content...)
	newZlibWriter := func(output io.Writer) (*zlib.Writer, error) { return zlib.NewWriter(output), nil }
	rawLZMA := compressContent(t, lzma.NewWriter, content)[lzma.HeaderLen:]
	return map[string][]byte{
		"lzip":       slices.Concat([]byte("LZIP\x01\x17"), rawLZMA),
		"Git bundle": slices.Concat([]byte("# v2 git bundle\n\nPACK\x00\x00\x00\x02"), compressContent(t, newZlibWriter, nil), []byte{0x30}, compressContent(t, newZlibWriter, content)),
		"RPM":        slices.Concat([]byte("\xed\xab\xee\xdb"), make([]byte, 100_000), compressContent(t, newGzipWriter, content)),
		"SquashFS":   slices.Concat([]byte("hsqs"), make([]byte, 92), compressContent(t, xz.NewWriter, content), generateRandomBytes(1<<20)),
	}
}

func TestAllowedUnparsedArchivesAreSearchedForTheFleetsKeys(t *testing.T) {
	scanner, own := createScannedFleet(t)
	for name, content := range listUnparsedArchives(t, own["operator/authority.key"]) {
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, name)
	}
	for name, content := range listUnparsedArchives(t, []byte("weights")) {
		require.ErrorIs(t, checkEncodedContent(scanner, content), ErrSecret, name)
		require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), content), name)
	}
}

// encodeLZW returns content in the format of compress(1). Each group has up to seven literals, and clears the table.
func encodeLZW(content []byte) []byte {
	encoded := []byte(compressMagic)
	for literals := range slices.Chunk(content, codeGroupSize-1) {
		var group [minCodeWidth]byte
		for index, literal := range literals {
			group[index] |= literal << index
			group[index+1] |= literal >> (8 - index)
		}
		group[len(literals)+1] |= 1 << len(literals)
		encoded = append(encoded, group[:]...)
	}
	return encoded
}

// encodeRAR returns a RAR 5 archive with content in one block of Huffman-coded literals, which no byte boundary aligns with.
func encodeRAR(content []byte) []byte {
	const symbolCount = 430
	// Of the code lengths, 0 has the code 0, 7 has 10, and 8 has 11. A symbol has a length of 8 if it is a literal.
	bits := []byte("0001" + strings.Repeat("0000", 6) + "00100010" + strings.Repeat("0000", 11) + strings.Repeat("11", 256) + strings.Repeat("0", symbolCount-256))
	for _, literal := range content {
		bits = fmt.Appendf(bits, "%08b", literal)
	}
	data := make([]byte, (len(bits)+7)/8)
	for index, bit := range bits {
		data[index/8] |= (bit - '0') << (7 - index%8)
	}
	flags, sizeLow, sizeHigh := 0xc8|byte((len(bits)-1)%8), byte(len(data)), byte(len(data)>>8)
	block := append([]byte{flags, 0x5a ^ flags ^ sizeLow ^ sizeHigh, sizeLow, sizeHigh}, data...)
	encodeHeader := func(fields ...int) []byte {
		header := []byte{0}
		for _, field := range fields {
			header = binary.AppendUvarint(header, uint64(field))
		}
		header[0] = byte(len(header) - 1)
		return append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(header)), header...)
	}
	return slices.Concat([]byte("Rar!\x1a\x07\x01\x00"), encodeHeader(1, 0, 0), encodeHeader(2, 2, len(block), 0, len(content), 0, 3<<7, 1, 1, 'a'), block, encodeHeader(5, 0, 0))
}

func TestFleetKeyIsFoundInAnAllowedUnsearchableArchive(t *testing.T) {
	scanner, own := createScannedFleet(t)
	for name, encodeArchive := range map[string]func([]byte) []byte{"compress": encodeLZW, "RAR": encodeRAR} {
		t.Run(name, func(t *testing.T) {
			archive := encodeArchive(own["operator/authority.key"])
			require.ErrorContains(t, checkEncodedContent(scanner, archive), "cannot be searched")
			require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), archive), ErrFleetKey)
			require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), encodeArchive([]byte("weights"))))
		})
	}
}

func TestLZWReaderDecodesTheOutputOfCompress(t *testing.T) {
	command := exec.CommandContext(t.Context(), "compress", "-cf")
	if command.Err != nil {
		t.Skip(command.Err)
	}
	// The random part fills the table and lowers the ratio, so that compress clears it.
	expected := slices.Concat(make([]byte, 100_000), fmt.Appendf(nil, "%x", generateRandomBytes(300_000)), generateRandomBytes(300_000), []byte("end"))
	command.Stdin = bytes.NewReader(expected)
	encoded, err := command.Output()
	require.NoError(t, err)
	actual, err := io.ReadAll(newLZWReader(bufio.NewReader(bytes.NewReader(encoded[compressHeaderSize:]))))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func FuzzLZWReader(f *testing.F) {
	f.Add(encodeLZW([]byte("some weights"))[compressHeaderSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = io.CopyN(io.Discard, newLZWReader(bufio.NewReader(bytes.NewReader(data))), 1<<20) // It must not panic.
		actual, err := io.ReadAll(newLZWReader(bufio.NewReader(bytes.NewReader(encodeLZW(data)[compressHeaderSize:]))))
		require.NoError(t, err)
		require.Equal(t, string(data), string(actual))
	})
}

func TestExampleKeysOfTheAWSDocumentationAreNoSecrets(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for suffix, expectedErr := range map[string]error{"EXAMPLEKEY": nil, "0123456789": ErrSecret} {
		require.ErrorIs(t, checkEncodedContent(scanner, fmt.Appendf(nil, `{"SecretAccessKey": "%s%s"}`, strings.Repeat("aB3", 10), suffix)), expectedErr)
	}
}

func TestFleetKeyIsFoundInALaterMemberOfAnAllowedLzipFile(t *testing.T) {
	scanner, own := createScannedFleet(t)
	members := slices.Concat(listUnparsedArchives(t, []byte("weights"))["lzip"], make([]byte, 20), listUnparsedArchives(t, own["operator/authority.key"])["lzip"])
	require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), members), ErrFleetKey)
}
