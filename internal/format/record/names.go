package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
)

// An entry of a NameTable is a prefix of the SHA-256 of channel and name, a
// prefix of the manifest digest, and the big-endian piece size.
const (
	namePrefixSize = 8
	nameEntrySize  = 2*namePrefixSize + 4
)

// NameTable binds the name of every release that was ever committed to its
// content. Each record carries it, so it survives whenever any record does.
// It guards against an operator's mistakes, for which 64-bit prefixes suffice.
type NameTable []byte

// NameBinding is what a NameTable holds about one name.
type NameBinding struct {
	// PieceSize is the one with which equal content yields an equal manifest.
	PieceSize    int
	digestPrefix []byte
}

// HasDigest reports whether the name is bound to the manifest with digest.
func (b NameBinding) HasDigest(digest manifest.Digest) bool {
	return bytes.Equal(b.digestPrefix, digest[:namePrefixSize])
}

// FindBinding returns the binding of name in channel.
func (t NameTable) FindBinding(channel, name string) (binding NameBinding, isBound bool) {
	key := computeNameKey(channel, name)
	for entry := range slices.Chunk(t, nameEntrySize) {
		if bytes.HasPrefix(entry, key) {
			pieceSize := binary.BigEndian.Uint32(entry[2*namePrefixSize:])
			return NameBinding{PieceSize: int(pieceSize), digestPrefix: entry[namePrefixSize : 2*namePrefixSize]}, true
		}
	}
	return NameBinding{}, false
}

// Bind returns t with the name of release bound to its content, unless the name is bound already.
func (t NameTable) Bind(channel string, release Release) NameTable {
	if _, isBound := t.FindBinding(channel, release.Name); isBound {
		return t
	}
	extended := slices.Concat([]byte(t), computeNameKey(channel, release.Name), release.ManifestDigest[:namePrefixSize])
	return binary.BigEndian.AppendUint32(extended, uint32(release.PieceSize))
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
