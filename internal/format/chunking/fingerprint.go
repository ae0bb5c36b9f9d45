package chunking

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"

	"rackswarm/internal/format/manifest"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// NewChecksum returns the hash whose sum FingerprintFile takes.
func NewChecksum() hash.Hash32 { return crc32.New(checksumTable) }

// ComputeFingerprint returns the sum of FingerprintFile over the listed files, and of
// FingerprintDirectories. Unlike a manifest digest, it does not depend on the cuts, and that of a
// tree follows from those of its parts. It detects mistakes, not forgeries. Every segment must be hashed.
func (r *Reader) ComputeFingerprint() uint64 {
	layout := r.source.Layout
	sum := FingerprintDirectories(layout)
	for _, file := range layout.Files {
		if r.source.IsBasePath[file.Path] {
			continue
		}
		var checksum uint32
		for _, index := range file.Pieces {
			checksum = concatenateChecksums(checksum, r.checksums[index], layout.Pieces[index].Size)
		}
		sum += FingerprintFile(file, checksum)
	}
	return sum
}

// FingerprintFile returns the term of a fingerprint for file, whose content has the CRC-32C checksum.
func FingerprintFile(file manifest.File, checksum uint32) uint64 {
	return hashTerm(fmt.Appendf(nil, "file %d %t %d %s", file.Size, file.IsExecutable, checksum, file.Path))
}

// FingerprintDirectories returns the terms of a fingerprint for the empty directories of release.
func FingerprintDirectories(release *manifest.Manifest) (sum uint64) {
	for _, directory := range release.EmptyDirectories {
		sum += hashTerm([]byte("directory " + directory))
	}
	return sum
}

func hashTerm(description []byte) uint64 {
	digest := sha256.Sum256(description)
	return binary.BigEndian.Uint64(digest[:])
}

// concatenateChecksums returns the CRC-32C of two sequences from that of each. Appending
// secondSize bytes multiplies the first by x^(8 × secondSize), computed by repeated squaring.
func concatenateChecksums(first, second uint32, secondSize int) uint32 {
	const oneByteShift = 1 << (31 - 8) // x^8; the highest bit is the coefficient of x^0
	for power := uint32(oneByteShift); secondSize > 0 && first != 0; power, secondSize = multiplyPolynomials(power, power), secondSize>>1 {
		if secondSize&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
	}
	return first ^ second
}

// multiplyPolynomials returns a × b over GF(2), modulo the Castagnoli polynomial.
func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
