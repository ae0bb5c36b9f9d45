//go:build !purego

package lowrank

import "golang.org/x/sys/cpu"

// IsVectorized reports whether the kernel uses vector instructions.
func IsVectorized() bool { return cpu.X86.HasAVX2 && cpu.X86.HasFMA }

func multiplyTiles(run *tileRun) {
	switch {
	// Processors without VBMI2 lower their clock for AVX-512, which would slow the other programs of a server.
	case cpu.X86.HasAVX512VBMI2:
		multiplyTilesAVX512(run)
	case IsVectorized():
		multiplyTilesAVX2(run, 0)
		multiplyTilesAVX2(run, tileHeight/2)
	default:
		multiplyTilesPortably(run)
	}
}

// multiplyTilesAVX2 computes four rows of each tile, from firstRow.
//
//go:noescape
func multiplyTilesAVX2(run *tileRun, firstRow int)

//go:noescape
func multiplyTilesAVX512(run *tileRun)
