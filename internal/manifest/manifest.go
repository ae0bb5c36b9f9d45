// Package manifest describes the content of a release: its files, and the
// hashed pieces that they consist of.
//
// A manifest holds no release name and no time, so equal content has an equal
// digest. Every manifest that Parse returns satisfies Validate, so its paths
// are safe to join to a directory and its indexes are in range.
//
// A Manifest must not be modified after its first method call. It is then safe
// for concurrent use.
package manifest

import (
	"crypto/sha256"
	"encoding/hex"
	"sync"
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

// Digest is a SHA-256 hash.
type Digest [sha256.Size]byte

// ComputeDigest returns the SHA-256 hash of data.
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

	extentsOnce  sync.Once
	extents      []Extent // Grouped by piece index.
	extentStarts []int32  // Piece i has extents[extentStarts[i]:extentStarts[i+1]].
}

// SizeBytes returns the sum of the file sizes.
func (m *Manifest) SizeBytes() int64 {
	var total int64
	for _, file := range m.Files {
		total += file.Size
	}
	return total
}

// Extent is one occurrence of a piece in a file.
type Extent struct {
	// File is an index into Manifest.Files.
	File   int
	Offset int64
}

// ListExtents returns every occurrence of the piece, ordered by file and
// offset. The caller must not modify the result.
func (m *Manifest) ListExtents(pieceIndex int) []Extent {
	m.extentsOnce.Do(m.indexExtents)
	start, end := m.extentStarts[pieceIndex], m.extentStarts[pieceIndex+1]
	return m.extents[start:end:end]
}

// indexExtents groups all extents by piece index with a counting sort.
func (m *Manifest) indexExtents() {
	m.extentStarts = make([]int32, len(m.Pieces)+1)
	for _, file := range m.Files {
		for _, pieceIndex := range file.Pieces {
			m.extentStarts[pieceIndex+1]++
		}
	}
	for pieceIndex := range m.Pieces {
		m.extentStarts[pieceIndex+1] += m.extentStarts[pieceIndex]
	}

	m.extents = make([]Extent, m.extentStarts[len(m.Pieces)])
	filledCounts := make([]int32, len(m.Pieces))
	for fileIndex, file := range m.Files {
		var offset int64
		for _, pieceIndex := range file.Pieces {
			m.extents[m.extentStarts[pieceIndex]+filledCounts[pieceIndex]] = Extent{File: fileIndex, Offset: offset}
			filledCounts[pieceIndex]++
			offset += int64(m.Pieces[pieceIndex].Size)
		}
	}
}
