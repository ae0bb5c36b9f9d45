package storage

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestIndexFormatIsStable(t *testing.T) {
	digest, durable := manifest.Digest{0xab}, bitset.New(70).Set(0).Set(69)
	encoded := encodeIndex(digest, durable)
	expected := "5253494e44455801" + "ab" + strings.Repeat("00", 31) + "0100000000000000" + "2000000000000000"
	require.Equal(t, expected, hex.EncodeToString(encoded[:len(encoded)-crc32.Size]))
	actual, err := parseIndex(encoded, digest, 70)
	require.NoError(t, err)
	require.True(t, durable.Equal(actual))
}

func TestParseIndexRejectsDamage(t *testing.T) {
	digest := manifest.Digest{1}
	encoded := encodeIndex(digest, bitset.New(70).Set(69))
	for position := range encoded {
		_, err := parseIndex(encoded[:position], digest, 70)
		require.Error(t, err)
		flipped := slices.Clone(encoded)
		flipped[position] ^= 1
		_, err = parseIndex(flipped, digest, 70)
		require.Error(t, err)
	}
	_, err := parseIndex(encoded, manifest.Digest{2}, 70)
	require.ErrorContains(t, err, "another release")
	_, err = parseIndex(encoded, digest, 69)
	require.ErrorContains(t, err, "beyond the last")
}

func FuzzParseIndex(f *testing.F) {
	var digest manifest.Digest
	seed := encodeIndex(digest, bitset.New(70).Set(3))
	f.Add(seed[:len(seed)-crc32.Size], uint16(70))
	f.Fuzz(func(t *testing.T, body []byte, extentCount uint16) {
		// A valid checksum lets the fuzzer reach the checks behind it.
		encoded := binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.ChecksumIEEE(body))
		if durable, err := parseIndex(encoded, digest, int(extentCount)); err == nil {
			require.LessOrEqual(t, durable.Count(), uint(extentCount))
			require.Equal(t, encoded, encodeIndex(digest, durable))
		}
	})
}
