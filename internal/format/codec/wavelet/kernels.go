package wavelet

// kernelSet holds the inner loops, which the portable functions of the same names define. A vector kernel
// has no bounds checks, and may access paddingSize bytes beyond the symbols and beyond a bitmap that it writes.
type kernelSet struct {
	classifySymbols  func(bitmap, symbols []byte, members *symbolSet) (oneCount int)
	partitionSymbols func(symbols, ones, bitmap []byte)
	mergeSymbols     func(symbols, zeros, ones, bitmap []byte) (oneCount int)
	mergeConstants   func(symbols, bitmap []byte, zero, one byte) (oneCount int)
	fillSymbols      func(symbols []byte, value byte)
}

var (
	// supportedKernels lists the sets that this processor can run, fastest first.
	supportedKernels = append(listVectorKernels(), &kernelSet{classifySymbols, partitionSymbols, mergeSymbols, mergeConstants, FillSymbols})
	fastestKernels   = supportedKernels[0]
)

// IsVectorized reports whether this processor has vector kernels. The portable ones are slower than a Huffman bit stream.
func IsVectorized() bool { return len(supportedKernels) > 1 }

// classifySymbols sets the bit of each symbol that is in members, and clears the other bits of bitmap.
func classifySymbols(bitmap, symbols []byte, members *symbolSet) (oneCount int) {
	var memberBits [alphabetSize]byte
	for symbol := range memberBits {
		memberBits[symbol] = members.getBit(byte(symbol))
	}
	for index := range bitmap {
		var mask byte
		part := symbols[:min(8, len(symbols))]
		for bitIndex, symbol := range part {
			mask |= memberBits[symbol] << (bitIndex & 7)
			oneCount += int(memberBits[symbol])
		}
		bitmap[index], symbols = mask, symbols[len(part):]
	}
	return oneCount
}

// partitionSymbols copies the symbols whose bit is set to ones, and moves the others to the start of symbols.
func partitionSymbols(symbols, ones, bitmap []byte) {
	oneCount := 0
	for index, symbol := range symbols[:8*len(bitmap)] {
		ones[oneCount], symbols[index-oneCount] = symbol, symbol
		oneCount += int(bitmap[index/8] >> (index % 8) & 1)
	}
}

// mergeSymbols is the inverse of partitionSymbols.
func mergeSymbols(symbols, zeros, ones, bitmap []byte) (oneCount int) {
	for index := range symbols[:8*len(bitmap)] {
		bit := bitmap[index/8] >> (index % 8) & 1
		symbols[index] = ones[oneCount]&-bit | zeros[index-oneCount]&^-bit
		oneCount += int(bit)
	}
	return oneCount
}

// mergeConstants is mergeSymbols for two constant children.
func mergeConstants(symbols, bitmap []byte, zero, one byte) (oneCount int) {
	for index := range symbols[:8*len(bitmap)] {
		bit := bitmap[index/8] >> (index % 8) & 1
		symbols[index] = one&-bit | zero&^-bit
		oneCount += int(bit)
	}
	return oneCount
}

// FillSymbols sets every byte of symbols to value, doubling the filled prefix with each copy.
func FillSymbols(symbols []byte, value byte) {
	for filled := copy(symbols, []byte{value}); filled < len(symbols); filled *= 2 {
		copy(symbols[filled:], symbols[:filled])
	}
}
