// Package manifest describes the content of a release: its files, and the
// hashed pieces that they consist of.
//
// A manifest holds no release name and no time, so equal content has an equal
// digest. Every manifest that Parse returns satisfies Validate, so its paths
// are safe to join to a directory and its indexes are in range.
//
// No method modifies a Manifest, so it is safe for concurrent use.
package manifest

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"

	"rackswarm/internal/support/sparse"
)

// Limits of the format. Validate and Parse refuse a manifest that exceeds one.
const (
	// MaxPieceSize is the size of the largest piece, in bytes.
	MaxPieceSize = 16 << 20
	// MaxPieceCount limits the pieces of all files, counting every repetition.
	MaxPieceCount = 1 << 20
	// MaxFileCount limits the sum of files and empty directories.
	MaxFileCount = 250_000
	// MaxEncodedSize is the size of the largest encoded manifest, in bytes.
	MaxEncodedSize = 64 << 20
	// MaxPathLength is in bytes. It leaves half of Linux's PATH_MAX for the
	// directory that holds the release.
	MaxPathLength = 2048
	// MaxNameLength is the length of one path component in bytes, Linux's NAME_MAX.
	MaxNameLength = 255
)

// Digest is the SHA-256 hash of a document, or the hash of a piece by a HashAlgorithm.
type Digest [sha256.Size]byte

// ComputeDigest returns the SHA-256 hash of data. To check a piece, use Digest.MatchesPiece.
func ComputeDigest(data []byte) Digest {
	return sha256.Sum256(data)
}

// String returns the digest in lowercase hexadecimal.
func (d Digest) String() string {
	return hex.EncodeToString(d[:])
}

// Piece is the unit of transfer and verification. It never spans files.
type Piece struct {
	Hash Digest
	Size int
}

// File is a regular file of a release.
type File struct {
	// Path is relative and separated by slashes. It need not be valid UTF-8.
	Path         string
	Size         int64
	IsExecutable bool
	// Pieces holds indexes into Manifest.Pieces, in file order.
	Pieces []int32
}

// Manifest is the content of a release.
type Manifest struct {
	Files []File
	// EmptyDirectories lists the directories that no other path implies.
	EmptyDirectories []string
	// Pieces are distinct and in download order. Repeated content shares an index.
	Pieces []Piece

	// repeatDistances is nil, except in a result of Draft.GetManifest whose Pieces are not distinct.
	// It has, by index in Pieces, the distance to the first equal piece.
	repeatDistances *sparse.Array[int32]
}

// GetSizeBytes returns the sum of the file sizes.
func (m *Manifest) GetSizeBytes() int64 {
	var total int64
	for _, file := range m.Files {
		total += file.Size
	}
	return total
}

// ComputeFileDigest returns a hash that is equal for files, of any manifest, with the same pieces and mode.
func (m *Manifest) ComputeFileDigest(file File) Digest {
	hasher := sha256.New()
	hasher.Write(strconv.AppendBool(nil, file.IsExecutable))
	for _, index := range file.Pieces {
		hasher.Write(m.Pieces[index].Hash[:])
	}
	return Digest(hasher.Sum(nil))
}
