package manifest

import "fmt"

// FingerprintAlgorithm is the hash of the ranges of a file in a fingerprint. Fingerprints of different algorithms cannot be compared.
type FingerprintAlgorithm uint32

const (
	// FingerprintSHA256 is that of record version 4. It is used for the names and the base releases that have one.
	FingerprintSHA256 FingerprintAlgorithm = iota
	// FingerprintXXH3 is the default.
	FingerprintXXH3
)

// Validate returns an error if a is unknown.
func (a FingerprintAlgorithm) Validate() error {
	if a > FingerprintXXH3 {
		return fmt.Errorf("fingerprint algorithm %d is unknown, expected at most %d", a, FingerprintXXH3)
	}
	return nil
}
