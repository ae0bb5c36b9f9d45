package manifest

import (
	"math/bits"
	"slices"

	"lukechampine.com/blake3/guts"
)

// HashAlgorithm is a way to hash a piece. Each hash shows its algorithm, so a manifest may mix them.
type HashAlgorithm uint8

const (
	// BLAKE3 is the default. Its hash is the first 30 bytes of BLAKE3, followed by blake3Suffix.
	// A piece of less than MinBLAKE3Size bytes has its SHA-256 instead.
	BLAKE3 HashAlgorithm = iota
	// SHA256 is for files whose pieces a fleet already holds under their SHA-256.
	SHA256
)

// MinBLAKE3Size is the piece size in bytes that fills all SIMD lanes of BLAKE3.
const MinBLAKE3Size = 16 << 10

const blake3Suffix = "\xb3\xb3"

// HashPiece returns the hash of the piece data.
func (a HashAlgorithm) HashPiece(data []byte) Digest {
	if a == SHA256 || len(data) < MinBLAKE3Size {
		return ComputeDigest(data)
	}
	root := compressSubtree(data, 0)
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	hash := Digest(output[:])
	copy(hash[len(hash)-len(blake3Suffix):], blake3Suffix)
	return hash
}

// compressSubtree returns the BLAKE3 node of data, which starts at chunkIndex. Unlike blake3.Sum256 it starts
// no goroutines: callers already hash pieces in parallel, and only they can recover from a fault in mapped memory.
func compressSubtree(data []byte, chunkIndex uint64) guts.Node {
	if len(data) <= guts.MaxSIMD*guts.ChunkSize {
		return guts.CompressSlice(slices.Clip(data), &guts.IV, chunkIndex, 0)
	}
	leftSize := 1 << (bits.Len(uint(len(data)-1)) - 1)
	left := guts.ChainingValue(compressSubtree(data[:leftSize], chunkIndex))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], chunkIndex+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

// hasBLAKE3Suffix is also true of one SHA-256 hash in 65,536.
func (d Digest) hasBLAKE3Suffix() bool { return string(d[len(d)-len(blake3Suffix):]) == blake3Suffix }

// RehashPiece returns d if that is a hash of the piece data, and otherwise the hash of data by the algorithm that d shows.
// A zero d, which stands for an unknown hash, selects the default algorithm.
func (d Digest) RehashPiece(data []byte) Digest {
	if !d.hasBLAKE3Suffix() && d != (Digest{}) {
		return SHA256.HashPiece(data)
	}
	if hash := BLAKE3.HashPiece(data); hash == d || SHA256.HashPiece(data) != d {
		return hash
	}
	return d
}

// MatchesPiece reports whether d is a hash of the piece data.
func (d Digest) MatchesPiece(data []byte) bool { return d.RehashPiece(data) == d }

// GetHashAlgorithm returns the algorithm that reproduces the hashes of file.
func (m *Manifest) GetHashAlgorithm(file *File) HashAlgorithm {
	for _, index := range file.Pieces {
		if piece := &m.Pieces[index]; piece.Size >= MinBLAKE3Size && !piece.Hash.hasBLAKE3Suffix() {
			return SHA256
		}
	}
	return BLAKE3
}
