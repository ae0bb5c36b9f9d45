package piecestore

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"rackswarm/internal/format/manifest"
)

// A document is a manifest or another small file, which is stored under its digest.
const documentExtension = ".document"

func (s *Store) getDocumentPath(digest manifest.Digest) string {
	return filepath.Join(s.directory, digest.String()+documentExtension)
}

// SaveDocument returns once encoded is durable. If the disk is full, the error satisfies durable.IsOutOfSpace.
func (s *Store) SaveDocument(encoded []byte) error {
	s.documentMutex.Lock()
	defer s.documentMutex.Unlock()
	path := s.getDocumentPath(manifest.ComputeDigest(encoded))
	// An existing copy may be only in the page cache, so it is replaced too.
	temporaryPath := filepath.Join(s.directory, "next-document")
	err := os.WriteFile(temporaryPath, encoded, fileMode)
	if err == nil {
		err = s.syncPath(temporaryPath)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return describeWriteError(errors.Join(err, removeFile(temporaryPath)))
	}
	return describeWriteError(s.syncPath(s.directory))
}

// LoadDocument returns the document with digest. The error of a damaged one wraps manifest.ErrHashMismatch.
func (s *Store) LoadDocument(digest manifest.Digest) ([]byte, error) {
	encoded, err := os.ReadFile(s.getDocumentPath(digest))
	if err != nil {
		return nil, err
	}
	if manifest.ComputeDigest(encoded) != digest {
		return nil, fmt.Errorf("document %.12s is damaged: %w", digest, manifest.ErrHashMismatch)
	}
	return encoded, nil
}

// ListDocuments returns the digest of every document, damaged or not.
func (s *Store) ListDocuments() ([]manifest.Digest, error) {
	entries, err := os.ReadDir(s.directory)
	var digests []manifest.Digest
	for _, found := range entries {
		name, isDocument := strings.CutSuffix(found.Name(), documentExtension)
		if decoded, err := hex.DecodeString(name); isDocument && err == nil && len(decoded) == len(manifest.Digest{}) {
			digests = append(digests, manifest.Digest(decoded))
		}
	}
	return digests, err
}

// RemoveDocument does nothing for a document that is absent.
func (s *Store) RemoveDocument(digest manifest.Digest) error {
	return removeFile(s.getDocumentPath(digest))
}
