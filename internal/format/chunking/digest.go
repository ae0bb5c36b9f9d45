package chunking

import (
	"bytes"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
)

// ErrDigestMismatch reports content that differs from its ObjectDigest.
var ErrDigestMismatch = errors.New("the content does not match its digest")

// ObjectDigest is the digest that a source declares for an object.
type ObjectDigest struct {
	Algorithm crypto.Hash
	Sum       []byte
	// Prefix and Suffix are hashed before and after the object, as the header of a Git blob or of a tar member is.
	Prefix, Suffix []byte
}

// ParseObjectDigest returns the digest whose Sum is hexSum.
func ParseObjectDigest(algorithm crypto.Hash, hexSum string) (*ObjectDigest, error) {
	sum, err := hex.DecodeString(hexSum)
	if err != nil || len(sum) != algorithm.Size() {
		return nil, fmt.Errorf("%.130q is no %s digest, expected %d hexadecimal digits", hexSum, algorithm, 2*algorithm.Size())
	}
	return &ObjectDigest{Algorithm: algorithm, Sum: sum}, nil
}

// NewHasher returns the state before the first byte of the object.
func (d *ObjectDigest) NewHasher() hash.Hash {
	hasher := d.Algorithm.New()
	hasher.Write(d.Prefix)
	return hasher
}

// VerifyHasher returns ErrDigestMismatch unless exactly the object was written to hasher, which it consumes.
func (d *ObjectDigest) VerifyHasher(hasher hash.Hash) error {
	hasher.Write(d.Suffix)
	if actual := hasher.Sum(nil); !bytes.Equal(actual, d.Sum) {
		return fmt.Errorf("%w: its %s is %x, expected %x", ErrDigestMismatch, d.Algorithm, actual, d.Sum)
	}
	return nil
}

// digestStep passes the hasher of a file from one of its blocks to the next, since they are read in any order.
type digestStep struct {
	file *sourceFile
	// output is nil for the last block.
	input, output chan hash.Hash
}

// planDigestSteps sets the digestStep of each block whose file has a digest. segments must have every block.
func (s *Source) planDigestSteps(segments []*segment) {
	var previous *digestStep
	for _, planned := range segments {
		for _, next := range planned.blocks {
			file := &s.listing.files[s.locations[next.start].fileIndex]
			if file.digest == nil {
				continue
			}
			step := &digestStep{file: file, input: make(chan hash.Hash, 1)}
			if previous != nil && previous.file == file {
				previous.output = step.input
			} else {
				step.input <- file.digest.NewHasher()
			}
			next.digestStep, previous = step, step
		}
	}
}

// hashData hashes the data of a block after that of the earlier ones, and verifies the file after the last.
func (s *digestStep) hashData(ctx context.Context, data []byte) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case hasher := <-s.input:
		if hasher.Write(data); s.output == nil {
			return s.file.explainError(s.file.digest.VerifyHasher(hasher))
		}
		s.output <- hasher
		return nil
	}
}
