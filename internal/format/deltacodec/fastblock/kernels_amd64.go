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
	kernels := &kernelSet{sumChangesAVX2, computeSymbolsAVX2, invertSymbolsAVX2, packRawBitsBMI2, addRawBitsBMI2}
	// Before Zen 3, PEXT and PDEP are microcode whose time grows with the bits of the mask.
	const zen3Family = 0x19
	if (cpuid.CPU.VendorID == cpuid.AMD || cpuid.CPU.VendorID == cpuid.Hygon) && cpuid.CPU.Family < zen3Family {
		kernels.packRawBits, kernels.addRawBits = packRawBits, addRawBits
	}
	return []*kernelSet{kernels}
}

func sumChangesAVX2(current *group, elements, base *[groupBytes]byte) float32
func computeSymbolsAVX2(current *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte)
func invertSymbolsAVX2(current *group, symbols *[groupSize]byte, base *[groupBytes]byte)
func packRawBitsBMI2(current *group, stream []byte, bitIndex int) int
func addRawBitsBMI2(current *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int
