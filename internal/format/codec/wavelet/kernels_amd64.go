//go:build !purego

package wavelet

import "golang.org/x/sys/cpu"

// shuffleTables holds parts of VPSHUFB masks, indexed by the low or the high byte of a 16-bit word of a bitmap.
type shuffleTables struct {
	// The sum of two entries holds, for each symbol, its index among the ones, or the complement of its index among the zeros.
	mergeLow, mergeHigh [256][16]byte
	// A partition orders 16 symbols as the ones, and then the zeros in reverse. The 8 symbols
	// of the high byte are adjacent in that order, and follow the ones of the low byte.
	partitionLow [256][16]byte
	// Each entry is 8 zeros and 8 indexes, so an unaligned load shifts the indexes.
	partitionHigh [257][16]byte
}

var shuffles shuffleTables

func listVectorKernels() (sets []*kernelSet) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 || !cpu.X86.HasPOPCNT {
		return nil
	}
	for mask := range 256 {
		var oneCount, zeroCount byte
		for lane := range byte(8) {
			if mask>>lane&1 != 0 {
				shuffles.mergeLow[mask][lane], shuffles.mergeHigh[mask][8+lane] = oneCount, oneCount
				shuffles.partitionLow[mask][oneCount], shuffles.partitionHigh[mask][8+oneCount] = lane, 8+lane
				oneCount++
			} else {
				shuffles.mergeLow[mask][lane], shuffles.mergeHigh[mask][8+lane] = ^zeroCount, ^(8 + zeroCount)
				shuffles.partitionLow[mask][15-zeroCount], shuffles.partitionHigh[mask][15-zeroCount] = lane, 8+lane
				zeroCount++
			}
		}
		FillSymbols(shuffles.mergeLow[mask][8:], oneCount)
	}
	if cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512BW {
		sets = append(sets, &kernelSet{classifySymbolsAVX2, partitionSymbolsAVX512, mergeSymbolsAVX512, mergeConstantsAVX2, fillSymbolsAVX2})
	}
	return append(sets, &kernelSet{classifySymbolsAVX2, partitionSymbolsAVX2, mergeSymbolsAVX2, mergeConstantsAVX2, fillSymbolsAVX2})
}

func classifySymbolsAVX2(bitmap, symbols []byte, members *symbolSet) (oneCount int)
func partitionSymbolsAVX2(symbols, ones, bitmap []byte)
func mergeSymbolsAVX2(symbols, zeros, ones, bitmap []byte) (oneCount int)
func mergeConstantsAVX2(symbols, bitmap []byte, zero, one byte) (oneCount int)
func fillSymbolsAVX2(symbols []byte, value byte)

func partitionSymbolsAVX512(symbols, ones, bitmap []byte)
func mergeSymbolsAVX512(symbols, zeros, ones, bitmap []byte) (oneCount int)
