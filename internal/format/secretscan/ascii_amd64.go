//go:build !purego

package secretscan

import "golang.org/x/sys/cpu"

// skipNonASCII returns a multiple of wordSize below which no run of 12 ASCII bytes starts at a multiple of 4.
func skipNonASCII(data []byte) int {
	if !cpu.X86.HasAVX2 {
		return 0
	}
	return skipNonASCIIAVX2(data)
}

//go:noescape
func skipNonASCIIAVX2(data []byte) int
