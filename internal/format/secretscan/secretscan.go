// Package secretscan keeps private keys and credential files out of a release.
//
// CheckRead searches bytes as a publication reads them, at several GB/s per core.
// CheckFile covers what those bytes do not show: names, and compressed content at any
// depth. Of an uncompressed file other than a text it reads only headers, so it does not delay model weights.
//
// The fleet's own keys are always refused, and other secrets unless their path is allowed.
// A Scanner is safe for concurrent use.
package secretscan

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

var (
	// ErrFleetKey reports content that holds one of the fleet's private keys.
	ErrFleetKey = errors.New("contains a private key of this fleet")
	// ErrUnsearchable reports an archive that nests or expands beyond the limits of the search, or has a stream without a decoder.
	ErrUnsearchable = errors.New("cannot be searched for the private keys of this fleet")
	// ErrSecret reports any other secret, or an archive that cannot be searched completely.
	ErrSecret = errors.New("may disclose a secret")
)

func newSecretError(format string, arguments ...any) error {
	return fmt.Errorf("it %w: %s", ErrSecret, fmt.Sprintf(format, arguments...))
}

var boundaryPool = sync.Pool{New: func() any { return new([2 * maxKeySize]byte) }}

// Scanner finds secrets in the files of a source.
type Scanner struct {
	fleet            *fleetKeys
	allowsSecrets    bool
	dictionaryMemory *semaphore.Weighted
}

// New returns a Scanner for the fleet whose credentials are in directory.
func New(directory string) (*Scanner, error) {
	fleet, err := loadFleetKeys(directory)
	if err != nil {
		return nil, err
	}
	return &Scanner{fleet: fleet, dictionaryMemory: semaphore.NewWeighted(maxDictionaryMemory)}, nil
}

// AllowSecrets returns a Scanner that never returns ErrSecret.
func (s *Scanner) AllowSecrets() *Scanner {
	return &Scanner{fleet: s.fleet, allowsSecrets: true, dictionaryMemory: s.dictionaryMemory}
}

// CheckHash returns ErrFleetKey if hash is that of a key file. It serves content that is on another machine.
func (s *Scanner) CheckHash(hash [sha256.Size]byte) error {
	if slices.Contains(s.fleet.fileHashes, hash) {
		return fmt.Errorf("it %w", ErrFleetKey)
	}
	return nil
}

// CheckName returns ErrSecret if path, of a file or of a symlink's target, is that of a credential file.
func (s *Scanner) CheckName(path string) error {
	if !s.allowsSecrets && isCredentialPath(path) {
		return newSecretError("%q is the name of a credential file", path)
	}
	return nil
}

// CheckRead fails if data, which was read from file at offset, holds any part of a
// private key. It reads up to maxKeySize bytes on either side.
func (s *Scanner) CheckRead(file io.ReaderAt, offset int64, data []byte) error {
	if err := s.checkData(file, offset, data); err != nil {
		return err
	}
	buffer := boundaryPool.Get().(*[2 * maxKeySize]byte)
	defer boundaryPool.Put(buffer)
	for _, boundary := range []int64{offset, offset + int64(len(data))} {
		if boundary == 0 {
			continue
		}
		start, window, err := readAround(file, boundary, buffer[:])
		if err == nil {
			err = s.checkData(file, start, window)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckFile fails if the file at path is a credential file, or an archive that holds a secret.
func (s *Scanner) CheckFile(ctx context.Context, path string, file *io.SectionReader) error {
	_, err := s.runSearch(ctx, file, func(search *archiveSearch, content *io.SectionReader) { search.searchFile(location{path}, content) })
	return err
}

// InspectFile is CheckFile that also reports whether the file is a compressed stream that ends early, or has a damaged ZIP member.
func (s *Scanner) InspectFile(ctx context.Context, path string, file *io.SectionReader) (isTruncated bool, _ error) {
	return s.runSearch(ctx, file, func(search *archiveSearch, content *io.SectionReader) {
		search.verifiesChecksums = true
		search.searchFile(location{path}, content)
	})
}

// CheckWholeFile combines CheckFile and CheckRead in one sequential read of file.
func (s *Scanner) CheckWholeFile(ctx context.Context, path string, file *io.SectionReader) error {
	_, err := s.runSearch(ctx, file, func(search *archiveSearch, content *io.SectionReader) { search.searchStream(location{path}, content) })
	return err
}

func (s *Scanner) runSearch(ctx context.Context, file *io.SectionReader, run func(*archiveSearch, *io.SectionReader)) (isTruncated bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expansion := int64(maxExpansion)
	if s.allowsSecrets {
		expansion = maxAllowedExpansion
	}
	search := &archiveSearch{scanner: s, ctx: ctx, cancel: cancel, remainingBytes: minDecodedSizeLimit + expansion*file.Size()}
	run(search, io.NewSectionReader(sourceReader{file, search}, 0, file.Size()))
	return search.isTruncated || search.hasDamagedMember, cmp.Or(context.Cause(ctx), search.undecodableErr)
}

// checkData examines the surroundings of each marker in data, which was read from file at offset.
func (s *Scanner) checkData(file io.ReaderAt, offset int64, data []byte) error {
	for index := findMarker(data, 0); index >= 0; index = findMarker(data, index+maxKeySize) {
		// This covers the markers that the loop skips, with their keys and certificates.
		_, text, err := readAround(file, offset+int64(index), make([]byte, 6*maxKeySize))
		if err == nil {
			err = s.checkText(text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkText examines text, and the PEM files that it holds in up to two levels of base64, as a Kubernetes secret with a kubeconfig does.
func (s *Scanner) checkText(text []byte) error {
	texts := [][]byte{text}
	for _, decoded := range decodeBase64Runs(text) {
		texts = append(append(texts, decoded), decodeBase64Runs(decoded)...)
	}
	switch {
	// Removing zeros decodes UTF-16. It also joins the strings of a library, which privateKeyText could then match.
	case slices.ContainsFunc(texts, s.fleet.isKeyIn), s.fleet.isKeyIn(bytes.ReplaceAll(text, []byte{0}, nil)):
		return fmt.Errorf("it %w", ErrFleetKey)
	case !s.allowsSecrets && slices.ContainsFunc(texts, privateKeyText.Match):
		return newSecretError("it has a private key")
	}
	return nil
}

// readAround returns the bytes of file within half of buffer from offset, and the offset of the first.
func readAround(file io.ReaderAt, offset int64, buffer []byte) (int64, []byte, error) {
	distance := len(buffer) / 2
	start := max(offset-int64(distance), 0)
	data := buffer[:offset-start+int64(distance)]
	readBytes, err := file.ReadAt(data, start)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return start, data[:readBytes], err
}
