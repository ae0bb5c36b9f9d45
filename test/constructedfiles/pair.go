// Package constructedfiles builds inputs for tests of collision resistance.
package constructedfiles

// BuildPair returns two different files of 16 KiB with the same XXH3.
func BuildPair() (first, second string) {
	buildFile := func(incrementedOffset int) string {
		// XXH3 only adds a word to its sums if the low half equals that of the public secret, so two such words may trade an increment.
		file := make([]byte, 16<<10)
		copy(file, "\xb8\xfe\x6c\x39")
		copy(file[64:], "\x7c\x01\x81\x2c")
		file[incrementedOffset]++
		return string(file)
	}
	return buildFile(4), buildFile(64 + 4)
}
