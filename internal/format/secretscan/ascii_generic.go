//go:build !amd64 || purego

package secretscan

// skipNonASCII skips nothing without vector instructions.
func skipNonASCII([]byte) int { return 0 }
