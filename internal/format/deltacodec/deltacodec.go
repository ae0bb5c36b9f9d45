// Package deltacodec codes a piece of model weights losslessly against the
// corresponding bytes of a base release. docs/formats/delta.md specifies the
// encoding.
//
// Further training moves a weight by an amount that does not depend on its
// exponent. Values are therefore quantized into bins of about a quarter of the
// mean change. The difference of the bins is entropy-coded with a built-in
// table, and the bits below the bin are stored as they are.
//
// A low-rank term, fitted to the change of a matrix, can first move the base closer. A block in
// which few elements have changed only lists those.
//
// One rANS stream with 32 interleaved states carries everything, so the inner
// loops run on vector instructions. kernels.go defines them in portable Go, and
// the AVX2 and AVX-512 versions produce the same bytes.
//
// EncodeFast replaces that stream with the blocks of package fastblock.
//
// Decode accepts untrusted input: it takes time linear in the size of the piece,
// and never writes outside its destination. The encoding has no checksum, because
// the caller verifies the decoded piece.
//
// All functions are safe for concurrent use, and do not allocate in steady state.
package deltacodec

import "rackswarm/internal/format/chunking/layout"

const (
	// formatVersion is the first byte of a delta. Package codec starts with 1 or 3.
	formatVersion = 2
	// maxBlockSize and minBlockSize bound the decoded bytes of a copy, difference, sparse or fast block.
	maxBlockSize = 64 << 10
	minBlockSize = 64
)

// A block starts with one of these tags and its decoded size.
const (
	blockPlain      = 0 // The block does not use the base.
	blockCopy       = 1 // The block equals the base.
	blockDifference = 2 // A differenceHeader and rANS words follow.
	blockPrediction = 3 // A low-rank term changes the base of the blocks that follow.
	blockSparse     = 4 // A sparseHeader and the codes of the changed elements follow.
	blockFast       = 5 // An encoding of package fastblock follows.
)

// Span is a range of a piece for which the base holds the previous values.
type Span struct {
	// Offset is that of a whole element. A partial element may end the span.
	Offset, Size int
	// Type is detected from a sample if it is layout.Opaque.
	Type layout.ElementType
	// RowLength is the number of elements in a row of the matrix that the span is a part of, or 0 to detect it.
	RowLength int
	// FirstColumn is the column of the element at Offset, and less than RowLength.
	FirstColumn int
}

// IsDelta reports whether encoded needs a base to be decoded.
func IsDelta(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == formatVersion }
