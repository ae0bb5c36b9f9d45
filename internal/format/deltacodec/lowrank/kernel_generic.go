//go:build !amd64 || purego

package lowrank

// IsVectorized reports whether the kernel uses vector instructions.
func IsVectorized() bool { return false }

func multiplyTiles(run *tileRun) { multiplyTilesPortably(run) }
