//go:build !purego

package lowrank

import (
	"testing"

	"golang.org/x/sys/cpu"
)

func TestProductsWithFewerInstructionSets(t *testing.T) {
	features := cpu.X86
	defer func() { cpu.X86 = features }()
	cpu.X86.HasAVX512VBMI2 = false
	TestProductsOfPartialTiles(t)
	cpu.X86.HasFMA = false
	TestProductsOfPartialTiles(t)
}
