package chunking

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3"

	"rackswarm/internal/format/manifest"
)

// leafSize is the size of the aligned ranges of a file whose hashes a content hash sums.
const leafSize = 16 << 10

// ContentHash identifies the bytes of a file, and does not depend on its cuts.
type ContentHash struct {
	// Sum is the input of FingerprintFile. Other bytes with the same Sum can be constructed.
	Sum uint64
	// Digest is the BLAKE3 of the file, or zero if it is unknown.
	Digest manifest.Digest
}

// HashContent reads file to its end.
func HashContent(file io.Reader, algorithm manifest.FingerprintAlgorithm) (ContentHash, error) {
	var sum uint64
	buffer, digester := make([]byte, 1024*leafSize), blake3.New(len(manifest.Digest{}), nil)
	for offset := int64(0); ; offset += int64(len(buffer)) {
		size, err := io.ReadFull(file, buffer)
		for start := 0; start < size; start += leafSize {
			sum += hashLeaf(algorithm, offset+int64(start), buffer[start:min(start+leafSize, size)])
		}
		_, _ = digester.Write(buffer[:size]) // A hash.Hash returns no error.
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return ContentHash{Sum: sum, Digest: manifest.Digest(digester.Sum(nil))}, nil
		} else if err != nil {
			return ContentHash{}, err
		}
	}
}

func hashLeaf(algorithm manifest.FingerprintAlgorithm, offset int64, data []byte) uint64 {
	if algorithm == manifest.FingerprintXXH3 {
		digest, description := xxh3.Hash128(data).Bytes(), make([]byte, 0, 24)
		return hashTerm(binary.BigEndian.AppendUint64(append(description, digest[:]...), uint64(offset)))
	}
	digest := sha256.Sum256(data)
	return hashTerm(binary.BigEndian.AppendUint64(digest[:], uint64(offset)))
}

// contentHasher computes HashContent from disjoint ranges that arrive in any order. Its
// zero value is ready, and addRange is safe for concurrent use.
type contentHasher struct {
	mutex sync.Mutex
	// sum and digester are final once the ranges cover the file.
	sum      uint64
	digester fileDigester
	// partialLeaves are those that the ranges cover only in part, by offset.
	partialLeaves map[int64]*partialLeaf
}

type partialLeaf struct {
	data         []byte
	missingBytes int
}

// addRange adds data, which starts at offset in a file of fileSize bytes.
func (h *contentHasher) addRange(algorithm manifest.FingerprintAlgorithm, fileSize, offset int64, data []byte) {
	var sum uint64
	leaves := make([]subtree, 0, len(data)/leafSize+2)
	for len(data) > 0 {
		leafOffset, start := offset-offset%leafSize, int(offset%leafSize)
		size := int(min(leafSize, fileSize-leafOffset))
		leaf := data[:min(len(data), size-start)]
		if offset, data = offset+int64(len(leaf)), data[len(leaf):]; len(leaf) < size {
			leaf = h.completeLeaf(leafOffset, size, start, leaf)
		}
		if leaf != nil {
			sum, leaves = sum+hashLeaf(algorithm, leafOffset, leaf), append(leaves, compressLeaf(leafOffset, leaf))
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sum += sum
	for _, leaf := range leaves {
		h.digester.addLeaf(fileSize, leaf)
	}
}

// completeLeaf copies fragment to start in the leaf of size bytes at leafOffset. It returns the leaf once it is whole, and otherwise nil.
func (h *contentHasher) completeLeaf(leafOffset int64, size, start int, fragment []byte) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.partialLeaves == nil {
		h.partialLeaves = map[int64]*partialLeaf{}
	}
	leaf := h.partialLeaves[leafOffset]
	if leaf == nil {
		leaf = &partialLeaf{data: make([]byte, size), missingBytes: size}
		h.partialLeaves[leafOffset] = leaf
	}
	if leaf.missingBytes -= copy(leaf.data[start:], fragment); leaf.missingBytes > 0 {
		return nil
	}
	delete(h.partialLeaves, leafOffset)
	return leaf.data
}
