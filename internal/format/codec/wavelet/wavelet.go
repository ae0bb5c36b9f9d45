// Package wavelet entropy-codes bytes as a Huffman-shaped wavelet tree.
//
// The bits are those of a Huffman code, but ordered by tree node instead of by
// symbol: each inner node stores one bitmap, which assigns each of its symbols to
// a child. Encoding a node is then a stable partition and decoding it a merge.
// Both handle 16 symbols with a few vector shuffles, where a Huffman bit stream
// needs a dependent table look-up for each symbol. docs/formats/manifest.md
// specifies the encoding.
//
// Decoding accepts untrusted input, and takes time linear in the sizes of the
// input and the output. An Encoder or Decoder is not safe for concurrent use.
package wavelet

import "slices"

// A node starts with a uvarint. Above these tags, it is 1 plus the number of set bits in the node's bitmap.
const (
	nodeRaw      = 0 // The node's symbols follow.
	nodeConstant = 1 // One byte follows, which all of the node's symbols equal.
)

const (
	// maxDepth bounds the recursion of the decoder. A Huffman tree of that depth needs a sample of millions of symbols.
	maxDepth = 32
	// paddingSize is the number of bytes beyond a node's symbols that a kernel may read or write.
	paddingSize = 64
)

// getBitmapSize returns the number of bytes in the bitmap of symbolCount symbols, which has whole 16-bit words.
func getBitmapSize(symbolCount int) int { return (symbolCount + 15) / 16 * 2 }

func resizeBuffer(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }
