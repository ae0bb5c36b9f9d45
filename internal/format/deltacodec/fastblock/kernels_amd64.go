//go:build !purego

package fastblock

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

func listVectorKernels() []*kernelSet {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 || !cpu.X86.HasPOPCNT {
		return nil
	}
	kernels := &kernelSet{
		sumChangesAVX2, computeSymbolsAVX2, invertSymbolsAVX2, packRawBitsBMI2, addRawBitsBMI2,
		combineKernels(subtractBytesAVX2, subtractBytes, 1), combineKernels(addBytesAVX2, addBytes, 1),
		combineKernels(splitHalvesAVX2, splitHalves, 2), combineKernels(joinHalvesAVX2, joinHalves, 2),
	}
	// Before Zen 3, PEXT and PDEP are microcode whose time grows with the bits of the mask.
	const zen3Family = 0x19
	if (cpuid.CPU.VendorID == cpuid.AMD || cpuid.CPU.VendorID == cpuid.Hygon) && cpuid.CPU.Family < zen3Family {
		kernels.packRawBits, kernels.addRawBits = packRawBits, addRawBits
	}
	return []*kernelSet{kernels}
}

// combineKernels runs vectorKernel on a positive multiple of 32 bytes, and portableKernel on the remainder.
// The third slice is lengthFactor times as long as the others.
func combineKernels(vectorKernel, portableKernel sliceKernel, lengthFactor int) sliceKernel {
	return func(first, second, third []byte) {
		size := len(first) &^ 31
		if size > 0 {
			vectorKernel(first[:size], second[:size], third[:lengthFactor*size])
		}
		portableKernel(first[size:], second[size:], third[lengthFactor*size:])
	}
}

func sumChangesAVX2(current *group, elements, base *[groupBytes]byte) float32
func computeSymbolsAVX2(current *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte)
func invertSymbolsAVX2(current *group, symbols *[groupSize]byte, base *[groupBytes]byte)
func packRawBitsBMI2(current *group, stream []byte, bitIndex int) int
func addRawBitsBMI2(current *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int
func subtractBytesAVX2(first, second, third []byte)
func addBytesAVX2(first, second, third []byte)
func splitHalvesAVX2(first, second, third []byte)
func joinHalvesAVX2(first, second, third []byte)
