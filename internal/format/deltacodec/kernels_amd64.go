//go:build !purego

package deltacodec

import "golang.org/x/sys/cpu"

func listVectorKernels() (sets []*kernelSet) {
	// Processors without VBMI2 lower their clock for AVX-512, which would slow the other programs of a server.
	if cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2 {
		sets = append(sets, &kernelSet{
			loadValuesAVX512, storeValuesAVX512, sumDifferencesAVX512, addDifferencesAVX512, predictBinsAVX512, computeCodesAVX512,
			invertBinsAVX512, pushSymbolsAVX512, popSymbolsAVX512, pushRawBitsAVX512, popRawBitsAVX512, markChangesAVX2,
		})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT {
		fillShuffles()
		sets = append(sets, &kernelSet{
			loadValuesAVX2, storeValuesAVX2, sumDifferencesAVX2, addDifferencesAVX2, predictBinsAVX2, computeCodesAVX2,
			invertBinsAVX2, pushSymbolsAVX2, popSymbolsAVX2, pushRawBitsAVX2, popRawBitsAVX2, markChangesAVX2,
		})
	}
	return sets
}

// These VPSHUFB masks are indexed by the lanes of a vector that move a word.
// refillShuffles spreads consecutive words over those lanes, and spillShuffles
// gathers their words at the end of 16 bytes.
var (
	refillShuffles [256][8]uint32
	spillShuffles  [256][8]uint16
)

// evenWordIndexes selects the low halves of 32 doublewords.
//
//nolint:unused // The assembly kernels read it.
var evenWordIndexes = func() (indexes [laneCount]uint16) {
	for lane := range indexes {
		indexes[lane] = uint16(2 * lane)
	}
	return indexes
}()

func fillShuffles() {
	const zeroBytes = 0x80808080
	selectWord := func(word int) uint16 { return uint16(2*word | (2*word+1)<<8) }
	for mask := range 256 {
		var lanes []int
		for lane := range 8 {
			refillShuffles[mask][lane] = zeroBytes
			if mask>>lane&1 != 0 {
				refillShuffles[mask][lane] = zeroBytes&^0xffff | uint32(selectWord(len(lanes)))
				lanes = append(lanes, lane)
			}
		}
		for index, lane := range lanes {
			spillShuffles[mask][8-len(lanes)+index] = selectWord(lane)
		}
	}
}

func loadValuesAVX2(current *group, dst *vector, elements []byte)
func storeValuesAVX2(current *group, elements []byte)
func sumDifferencesAVX2(current *group, exponentOffset int32)
func addDifferencesAVX2(current *group)
func predictBinsAVX2(current *group)
func computeCodesAVX2(current *group, tables *tableSet)
func invertBinsAVX2(current *group)
func pushSymbolsAVX2(current *group, s *stream)
func popSymbolsAVX2(current *group, s *stream, tables *tableSet)
func pushRawBitsAVX2(current *group, s *stream, firstBit uint32)
func popRawBitsAVX2(current *group, s *stream, firstBit uint32)
func markChangesAVX2(bitmap []uint64, block, base []byte)

func loadValuesAVX512(current *group, dst *vector, elements []byte)
func storeValuesAVX512(current *group, elements []byte)
func sumDifferencesAVX512(current *group, exponentOffset int32)
func addDifferencesAVX512(current *group)
func predictBinsAVX512(current *group)
func computeCodesAVX512(current *group, tables *tableSet)
func invertBinsAVX512(current *group)
func pushSymbolsAVX512(current *group, s *stream)
func popSymbolsAVX512(current *group, s *stream, tables *tableSet)
func pushRawBitsAVX512(current *group, s *stream, firstBit uint32)
func popRawBitsAVX512(current *group, s *stream, firstBit uint32)
