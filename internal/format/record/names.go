package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"rackswarm/internal/format/manifest"
)

// An entry of a NameTable is a key, which is a prefix of the SHA-256 of channel and name, and a value of two fields.
// A name has one entry with a prefix of the manifest digest and the piece size, or with zero and supersededTag.
// A second one, whose key also covers that prefix, may have Release.Fingerprint and the next bytes of the digest.
// With a tree digest, the second has computeTreeHash instead, and the first has treeTag, the fingerprint's algorithm
// and its low bits in place of the piece size. Earlier nodes refuse a publisher's record with any third entry.
const (
	namePrefixSize = 8
	nameTagSize    = 4
	nameEntrySize  = 2*namePrefixSize + nameTagSize

	supersededTag = math.MaxUint32
	// treeTag is the value of the bits of treeTagMask, which no piece size and no other tag has.
	treeTag, treeTagMask = 0b10 << 30, 0b11 << 30
	// shortFingerprintBitCount bits follow the one of the algorithm.
	shortFingerprintBitCount = 29
	shortFingerprintMask     = 1<<shortFingerprintBitCount - 1
	// removalKeyName is no release name. Its entry has the key of the release that was active when the channel was removed.
	removalKeyName = "\x02"
)

// fingerprintKeySeparators are part of no release name. The entries of version 3 have "\x00" and
// are never read, since their fingerprints reduced each file to its CRC-32C.
var fingerprintKeySeparators = [...]string{manifest.FingerprintSHA256: "\x01", manifest.FingerprintXXH3: "\x03"}

// NameTable binds the names of releases to their content, in up to MaxNameCount entries, oldest first.
// Each record carries it, so it survives whenever any record does.
type NameTable []byte

// NameBinding is what a NameTable holds about one name.
type NameBinding struct {
	// PieceSize is that of the release's largest pieces, or zero with HasTreeHash.
	PieceSize int
	// The next two fields are those of the Release. With HasTreeHash, Fingerprint has only the bits of shortFingerprintMask.
	Fingerprint          uint64
	FingerprintAlgorithm manifest.FingerprintAlgorithm
	digestPrefix         []byte
	treeHash             []byte
}

// HasTreeHash reports whether the name was bound with a tree digest.
func (b NameBinding) HasTreeHash() bool { return b.treeHash != nil }

// HasFingerprint reports whether the binding recognizes its files under other cuts.
func (b NameBinding) HasFingerprint() bool { return b.Fingerprint != 0 || b.HasTreeHash() }

// HasTreeDigest reports whether the name was bound with treeDigest.
func (b NameBinding) HasTreeDigest(treeDigest manifest.Digest) bool {
	return b.HasTreeHash() && bytes.Equal(b.treeHash, computeTreeHash(b.digestPrefix, treeDigest))
}

// computeTreeHash is salted with the bound manifest's digest, so that a birthday search over two trees finds no collision.
func computeTreeHash(manifestDigest []byte, treeDigest manifest.Digest) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("rackswarm name tree\x00"), manifestDigest[:namePrefixSize+nameTagSize], treeDigest[:]))
	return digest[:namePrefixSize]
}

// HasContent is false for the name of a publication that was superseded before its commit.
func (b NameBinding) HasContent() bool { return len(b.digestPrefix) > 0 }

// HasDigest reports whether the name is bound to the manifest with digest.
func (b NameBinding) HasDigest(digest manifest.Digest) bool {
	return b.HasContent() && bytes.HasPrefix(digest[:], b.digestPrefix)
}

// Matches reports whether the name is bound to the files of release, however those are cut.
// It detects only mistakes, so a new publication must also pass HasTreeDigest.
func (b NameBinding) Matches(release Release) bool {
	fingerprint := release.Fingerprint
	if b.HasTreeHash() {
		fingerprint &= shortFingerprintMask
	}
	return b.HasDigest(release.ManifestDigest) || b.HasFingerprint() && release.Fingerprint != 0 && b.Fingerprint == fingerprint
}

// FindBinding returns the binding of name in channel.
func (t NameTable) FindBinding(channel, name string) (binding NameBinding, isBound bool) {
	value := t.findValue(computeNameKey(channel, name))
	if value == nil || isSupersededValue(value) {
		return NameBinding{}, value != nil
	}
	tag := binary.BigEndian.Uint32(value[namePrefixSize:])
	if binding.digestPrefix = value[:namePrefixSize]; tag&treeTagMask == treeTag {
		algorithm := manifest.FingerprintAlgorithm(tag >> shortFingerprintBitCount & 1)
		if value := t.findValue(computeFingerprintKey(channel, name, algorithm, binding.digestPrefix)); value != nil {
			binding.Fingerprint, binding.FingerprintAlgorithm, binding.treeHash = uint64(tag&shortFingerprintMask), algorithm, value[:namePrefixSize]
			binding.digestPrefix = slices.Concat(binding.digestPrefix, value[namePrefixSize:])
		}
		return binding, true
	}
	binding.PieceSize = int(tag)
	for algorithm := range manifest.FingerprintAlgorithm(len(fingerprintKeySeparators)) {
		if value := t.findValue(computeFingerprintKey(channel, name, algorithm, binding.digestPrefix)); value != nil {
			binding.Fingerprint, binding.FingerprintAlgorithm = binary.BigEndian.Uint64(value), algorithm
			binding.digestPrefix = slices.Concat(binding.digestPrefix, value[namePrefixSize:])
			break
		}
	}
	return binding, true
}

// Bind returns t with the name of release bound to its content, unless the name has content already.
func (t NameTable) Bind(channel string, release Release) NameTable {
	return t.BindTree(channel, release, manifest.Digest{})
}

// BindTree is Bind for a release whose files have treeDigest, which is zero if it is unknown.
func (t NameTable) BindTree(channel string, release Release, treeDigest manifest.Digest) NameTable {
	if binding, _ := t.FindBinding(channel, release.Name); binding.HasContent() {
		return t
	}
	digest := release.ManifestDigest[:]
	tag, fingerprint := uint32(release.PieceSize), binary.BigEndian.AppendUint64(nil, release.Fingerprint)
	if release.Fingerprint != 0 && treeDigest != (manifest.Digest{}) {
		tag = treeTag | uint32(release.FingerprintAlgorithm)<<shortFingerprintBitCount | uint32(release.Fingerprint&shortFingerprintMask)
		fingerprint = computeTreeHash(digest, treeDigest)
	}
	entries := binary.BigEndian.AppendUint32(slices.Concat(computeNameKey(channel, release.Name), digest[:namePrefixSize]), tag)
	if release.Fingerprint != 0 {
		entries = slices.Concat(entries, computeFingerprintKey(channel, release.Name, release.FingerprintAlgorithm, digest), fingerprint, digest[namePrefixSize:][:nameTagSize])
	}
	return t.Merge(entries)
}

// MarkSuperseded returns t with name bound to no content, unless it is bound already.
func (t NameTable) MarkSuperseded(channel, name string) NameTable {
	return t.Merge(binary.BigEndian.AppendUint32(slices.Concat(computeNameKey(channel, name), make([]byte, namePrefixSize)), supersededTag))
}

// UnmarkSuperseded is the inverse of MarkSuperseded.
func (t NameTable) UnmarkSuperseded(channel, name string) NameTable {
	if offset := t.findEntry(computeNameKey(channel, name)); offset >= 0 && isSupersededValue(t[offset+namePrefixSize:]) {
		return slices.Concat(t[:offset], t[offset+nameEntrySize:])
	}
	return t
}

// MarkRemoved returns t with activeName, which may be empty, as the release that was active when channel was last removed.
func (t NameTable) MarkRemoved(channel, activeName string) NameTable {
	key := computeNameKey(channel, removalKeyName)
	if offset := t.findEntry(key); offset >= 0 {
		t = slices.Concat(t[:offset], t[offset+nameEntrySize:])
	}
	return t.Merge(slices.Concat(key, computeNameKey(channel, activeName), make([]byte, nameTagSize)))
}

// WasActiveAtRemoval reports whether name is that of the last MarkRemoved for channel.
func (t NameTable) WasActiveAtRemoval(channel, name string) bool {
	return bytes.HasPrefix(t.findValue(computeNameKey(channel, removalKeyName)), computeNameKey(channel, name))
}

// Merge returns t with the bindings of other whose names have no content in t.
// Beyond MaxNameCount, it drops the oldest.
func (t NameTable) Merge(other NameTable) NameTable {
	indexKeys := func(table NameTable) map[string]bool {
		hasContent := make(map[string]bool, len(table)/nameEntrySize)
		for entry := range slices.Chunk(table, nameEntrySize) {
			hasContent[string(entry[:namePrefixSize])] = !isSupersededValue(entry[namePrefixSize:])
		}
		return hasContent
	}
	own, added := indexKeys(t), indexKeys(other)
	isReplaced := func(key string) bool { return added[key] && !own[key] }
	var merged NameTable
	for entry := range slices.Chunk(t, nameEntrySize) {
		if !isReplaced(string(entry[:namePrefixSize])) {
			merged = append(merged, entry...)
		}
	}
	for entry := range slices.Chunk(other, nameEntrySize) {
		if _, isBound := own[string(entry[:namePrefixSize])]; !isBound || isReplaced(string(entry[:namePrefixSize])) {
			merged = append(merged, entry...)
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

// findValue returns the value of the entry with key, or nil.
func (t NameTable) findValue(key []byte) []byte {
	if offset := t.findEntry(key); offset >= 0 {
		return t[offset+namePrefixSize : offset+nameEntrySize]
	}
	return nil
}

func isSupersededValue(value []byte) bool {
	return binary.BigEndian.Uint32(value[namePrefixSize:]) == supersededTag
}

func computeNameKey(channel, name string) []byte {
	digest := sha256.Sum256([]byte(channel + "/" + name))
	return digest[:namePrefixSize]
}

func computeFingerprintKey(channel, name string, algorithm manifest.FingerprintAlgorithm, manifestDigest []byte) []byte {
	return computeNameKey(channel, name+fingerprintKeySeparators[algorithm]+string(manifestDigest[:namePrefixSize]))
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
