package deltacodec

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec/lowrank"
)

const (
	// maxRank bounds the multiplications per decoded element.
	maxRank = 128
	// minMatrixLength is the smallest number of rows, and of columns, of a prediction.
	minMatrixLength = 32
	// A factor value has factorBits significant bits, so the product of two is exact in
	// float32, and the sums do not depend on whether multiplications are fused with additions.
	factorBits    = 12
	maxFactorCode = 1<<factorBits - 1
	// Gains within this range keep every product and sum normal and finite.
	minGain, maxGain = 0x1p-80, 0x1p40
	// factorZero is the fp32 element 1.5×2^23, whose last place is 1. A factor's code is added
	// to it, so that factors are coded as differences from a constant base.
	factorZero     = 0x4b400000
	factorCodeSize = 4
	// termRowCount is the number of rows of the product that are computed at once, and stay in the cache.
	termRowCount = 8
)

var factorBase = slices.Repeat(binary.LittleEndian.AppendUint32(nil, factorZero), maxBlockSize/factorCodeSize)

// predictionHeader describes a low-rank term, which is added to a matrix of the base.
type predictionHeader struct {
	// element has only formatIndex and droppedBits.
	element                     differenceHeader
	rowCount, columnCount, rank int
}

func (h predictionHeader) getRowSize() int {
	return h.columnCount * elementFormats[h.element.formatIndex].size
}

func (h predictionHeader) getMatrixSize() int { return h.rowCount * h.getRowSize() }

// getMaxRank keeps the factors below two thirds of the matrix's element count.
func (h predictionHeader) getMaxRank() int {
	return min(maxRank, 2*h.rowCount*h.columnCount/(3*(h.rowCount+h.columnCount)))
}

// prediction is the working memory for one low-rank term.
type prediction struct {
	predictionHeader

	gains [maxRank]float32
	// codes holds the left vectors and then the right ones, as fp32 elements near factorZero.
	codes             []byte
	left, right, term lowrank.Matrix
}

func (p *prediction) setHeader(header predictionHeader) {
	size := header.rank * (header.rowCount + header.columnCount) * factorCodeSize
	p.predictionHeader, p.codes = header, slices.Grow(p.codes[:0], size)[:size]
}

func (p *prediction) getCodes(componentIndex int) (left, right []byte) {
	leftSize, rightSize := p.rowCount*factorCodeSize, p.columnCount*factorCodeSize
	return p.codes[componentIndex*leftSize:][:leftSize], p.codes[p.rank*leftSize+componentIndex*rightSize:][:rightSize]
}

// appendParameters appends the header and the gains.
func (p *prediction) appendParameters(dst []byte) []byte {
	element := p.element.marshal()
	dst = binary.LittleEndian.AppendUint32(append(append(dst, element[:]...), byte(p.rank)), uint32(p.columnCount))
	for _, gain := range p.gains[:p.rank] {
		dst = binary.LittleEndian.AppendUint32(dst, math.Float32bits(gain))
	}
	return dst
}

// readParameters is the inverse of appendParameters, for a matrix of matrixSize bytes.
func (p *prediction) readParameters(input *codec.Cursor, matrixSize int) error {
	encoded, err := input.ReadBytes(differenceHeaderSize + 1 + 4)
	if err != nil {
		return err
	}
	header := predictionHeader{rank: int(encoded[differenceHeaderSize]), columnCount: int(binary.LittleEndian.Uint32(encoded[differenceHeaderSize+1:]))}
	if header.element, err = parseDifferenceHeader(encoded[:differenceHeaderSize], matrixSize); err != nil {
		return err
	}
	header.rowCount = matrixSize / max(header.getRowSize(), 1)
	if min(header.rowCount, header.columnCount) < minMatrixLength || header.getMatrixSize() != matrixSize || header.rank == 0 || header.rank > header.getMaxRank() {
		return fmt.Errorf("invalid term of rank %d and %d columns for a matrix of %d bytes", header.rank, header.columnCount, matrixSize)
	}
	p.setHeader(header)
	if encoded, err = input.ReadBytes(uint64(4 * p.rank)); err != nil {
		return err
	}
	for index := range p.rank {
		p.gains[index] = math.Float32frombits(binary.LittleEndian.Uint32(encoded[4*index:]))
		if isInRange := p.gains[index] >= minGain && p.gains[index] <= maxGain; !isInRange {
			return fmt.Errorf("gain %g of component %d is out of range", p.gains[index], index)
		}
	}
	return nil
}

// readFactorCode keeps factorBits bits and a sign, whatever the element is.
func readFactorCode(element []byte) float32 {
	const unusedBits = 31 - factorBits
	return float32(int32(binary.LittleEndian.Uint32(element)) << unusedBits >> unusedBits)
}

func roundToFactorBits(value float32) float32 {
	const unusedBits = 24 - factorBits
	return math.Float32frombits((math.Float32bits(value) + 1<<(unusedBits-1)) >> unusedBits << unusedBits)
}

// predictMatrix sets dst to base plus the term, rounded to elements. dst may be base itself.
func (p *prediction) predictMatrix(g *group, dst, base []byte) {
	p.left.Reset(p.rowCount, p.rank)
	p.right.Reset(p.rank, p.columnCount)
	for index, gain := range p.gains[:p.rank] {
		leftCodes, rightCodes := p.getCodes(index)
		for row := range p.rowCount {
			p.left.GetRow(row)[index] = roundToFactorBits(gain * readFactorCode(leftCodes[row*factorCodeSize:]))
		}
		for right := p.right.GetRow(index); len(right) > 0 && len(rightCodes) >= factorCodeSize; right, rightCodes = right[1:], rightCodes[factorCodeSize:] {
			right[0] = readFactorCode(rightCodes)
		}
	}

	g.setFormat(p.element)
	g.conversion = g.format.getConversion()
	for row := range p.rowCount {
		if row%termRowCount == 0 {
			p.term.Reset(termRowCount, p.columnCount)
			p.term.AddProduct(&p.left, row, &p.right)
		}
		for term := range slices.Chunk(p.term.GetRow(row%termRowCount), groupSize) {
			size := copy(g.differences[:], term) * g.format.size
			g.loadElements(&g.base, base[:size])
			g.kernels.addDifferences(g)
			g.storeElements(dst[:size])
			dst, base = dst[size:], base[size:]
		}
	}
}
