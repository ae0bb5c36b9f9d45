package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// An entry of a NameTable is a prefix of the SHA-256 of channel and name, a value of the same
// size, and a big-endian tag. Unless the tag is one of those below, it is the piece size, and the
// value is a prefix of the manifest digest.
const (
	namePrefixSize = 8
	nameEntrySize  = 2*namePrefixSize + 4

	fingerprintTag = math.MaxUint32     // the value is Release.Fingerprint
	supersededTag  = math.MaxUint32 - 1 // the value is zero
)

// NameTable binds the names of the last MaxNameCount releases to their content, oldest first.
// Each record carries it, so it survives whenever any record does.
// It guards against an operator's mistakes, for which 64-bit prefixes suffice.
type NameTable []byte

// NameBinding is what a NameTable holds about one name.
type NameBinding struct {
	value uint64
	tag   uint32
}

// HasContent is false for the name of a publication that was superseded before its commit.
func (b NameBinding) HasContent() bool { return b.tag != supersededTag }

// GetPieceSize returns the largest piece size of a release that is known only by its manifest digest, or else 0.
func (b NameBinding) GetPieceSize() int {
	if b.tag == fingerprintTag || b.tag == supersededTag {
		return 0
	}
	return int(b.tag)
}

// Matches reports whether the name is bound to the content of release.
func (b NameBinding) Matches(release Release) bool {
	if b.tag == fingerprintTag {
		return b.value == release.Fingerprint
	}
	return b.HasContent() && b.value == binary.BigEndian.Uint64(release.ManifestDigest[:])
}

// FindBinding returns the binding of name in channel.
func (t NameTable) FindBinding(channel, name string) (binding NameBinding, isBound bool) {
	if offset := t.findEntry(computeNameKey(channel, name)); offset >= 0 {
		return decodeBinding(t[offset:]), true
	}
	return NameBinding{}, false
}

// Bind returns t with the name of release bound to its content, unless the name has content already.
func (t NameTable) Bind(channel string, release Release) NameTable {
	binding := NameBinding{value: release.Fingerprint, tag: fingerprintTag}
	if release.Fingerprint == 0 {
		binding = NameBinding{value: binary.BigEndian.Uint64(release.ManifestDigest[:]), tag: uint32(release.PieceSize)}
	}
	return t.Merge(binding.encodeEntry(channel, release.Name))
}

// MarkSuperseded returns t with name bound to no content, unless it is bound already.
func (t NameTable) MarkSuperseded(channel, name string) NameTable {
	return t.Merge(NameBinding{tag: supersededTag}.encodeEntry(channel, name))
}

// Merge returns t with the bindings of other whose names have no content in t.
// Beyond MaxNameCount, it drops the oldest.
func (t NameTable) Merge(other NameTable) NameTable {
	merged, offsets := slices.Clone(t), map[[namePrefixSize]byte]int{}
	for offset := 0; offset < len(t); offset += nameEntrySize {
		offsets[[namePrefixSize]byte(t[offset:])] = offset
	}
	for entry := range slices.Chunk(other, nameEntrySize) {
		if offset, isBound := offsets[[namePrefixSize]byte(entry)]; !isBound {
			merged = append(merged, entry...)
		} else if !decodeBinding(merged[offset:]).HasContent() {
			copy(merged[offset:], entry)
		}
	}
	return merged[max(len(merged)-MaxNameCount*nameEntrySize, 0):]
}

// findEntry returns the offset of the entry with key, or -1.
func (t NameTable) findEntry(key []byte) int {
	for offset := 0; offset < len(t); offset += nameEntrySize {
		if bytes.HasPrefix(t[offset:], key) {
			return offset
		}
	}
	return -1
}

func (b NameBinding) encodeEntry(channel, name string) NameTable {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(computeNameKey(channel, name), b.value), b.tag)
}

func decodeBinding(entry []byte) NameBinding {
	return NameBinding{value: binary.BigEndian.Uint64(entry[namePrefixSize:]), tag: binary.BigEndian.Uint32(entry[2*namePrefixSize:])}
}

func computeNameKey(channel, name string) []byte {
	digest := sha256.Sum256([]byte(channel + "/" + name))
	return digest[:namePrefixSize]
}

func (t NameTable) validate() error {
	if len(t)%nameEntrySize != 0 {
		return fmt.Errorf("name table of %d bytes is not a multiple of %d", len(t), nameEntrySize)
	}
	if count := len(t) / nameEntrySize; count > MaxNameCount {
		return fmt.Errorf("%d release names exceed the limit of %d", count, MaxNameCount)
	}
	return nil
}
