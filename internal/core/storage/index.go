package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// indexMagic starts a piece index; its last byte is the format version. The manifest
// digest, one bit per extent and a CRC-32 follow.
const indexMagic = "RSINDEX\x01"

const (
	indexHeaderSize = len(indexMagic) + len(manifest.Digest{})
	bytesPerWord    = 8
	bitsPerWord     = 64
)

func encodeIndex(digest manifest.Digest, durable *bitset.BitSet) []byte {
	encoded := make([]byte, 0, indexHeaderSize+len(durable.Words())*bytesPerWord+crc32.Size)
	encoded = append(append(encoded, indexMagic...), digest[:]...)
	for _, word := range durable.Words() {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// parseIndex returns the durable extents of the release with the given digest.
func parseIndex(encoded []byte, digest manifest.Digest, extentCount int) (*bitset.BitSet, error) {
	wordCount := (extentCount + bitsPerWord - 1) / bitsPerWord
	checksumOffset := indexHeaderSize + wordCount*bytesPerWord
	switch {
	case len(encoded) != checksumOffset+crc32.Size:
		return nil, fmt.Errorf("piece index has %d bytes, expected %d", len(encoded), checksumOffset+crc32.Size)
	case !bytes.HasPrefix(encoded, []byte(indexMagic)):
		return nil, fmt.Errorf("piece index starts with %q, expected %q", encoded[:len(indexMagic)], indexMagic)
	case crc32.ChecksumIEEE(encoded[:checksumOffset]) != binary.LittleEndian.Uint32(encoded[checksumOffset:]):
		return nil, errors.New("piece index fails its checksum")
	case manifest.Digest(encoded[len(indexMagic):indexHeaderSize]) != digest:
		return nil, errors.New("piece index belongs to another release")
	}
	words := make([]uint64, wordCount)
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(encoded[indexHeaderSize+index*bytesPerWord:])
	}
	if usedBits := extentCount % bitsPerWord; usedBits != 0 && words[wordCount-1]>>usedBits != 0 {
		return nil, fmt.Errorf("piece index names an extent beyond the last of %d", extentCount)
	}
	return bitset.FromWithLength(uint(extentCount), words), nil
}
