package credentials

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"regexp"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

const (
	// maxDecodedSize limits the bytes that are decompressed for one file, and so the delay of a publication.
	maxDecodedSize = 16 << 20
	// maxMemberSize keeps the arrays in a ZIP archive from using up maxDecodedSize.
	maxMemberSize = 1 << 20
	// maxBase64Offset is how much of a file is searched for base64.
	maxBase64Offset = 64 << 10
	// maxEncodingDepth allows for a Kubernetes secret in an archive in another archive.
	maxEncodingDepth = 3
	// maxZstdWindowSize is the limit of the zstd command.
	maxZstdWindowSize = 128 << 20
)

// base64PEM matches the base64 of a file that starts with "-----BEGIN".
var base64PEM = regexp.MustCompile(`LS0tLS1CRUdJT[A-Za-z0-9+/\s]*`)

// decompressors are keyed by the magic number of their format.
var decompressors = map[string]func(io.Reader) (io.Reader, error){
	"\x1f\x8b\x08": func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) },
	"BZh":          func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil },
	"\xfd7zXZ\x00": func(source io.Reader) (io.Reader, error) { return xz.NewReader(source) },
	"\x28\xb5\x2f\xfd": func(source io.Reader) (io.Reader, error) {
		// Without concurrency, the decoder has no goroutine to close.
		return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
	},
}

// CheckEncoded returns ErrPrivateKey if file holds a key in a form that CheckRead
// cannot see: compressed, as in a backup, or in base64, as in a Kubernetes secret.
func (s *KeyScanner) CheckEncoded(file *io.SectionReader) error {
	prefix := make([]byte, min(file.Size(), maxBase64Offset))
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, file.Size()), prefix); err != nil {
		return err
	}
	search := encodedSearch{scanner: s, remainingBytes: maxDecodedSize}
	if search.hasKey(file, prefix, maxEncodingDepth) {
		return fmt.Errorf("it %w, compressed or in base64", ErrPrivateKey)
	}
	return nil
}

// encodedSearch is the state of one call of CheckEncoded.
type encodedSearch struct {
	scanner        *KeyScanner
	remainingBytes int64
}

// hasKey searches what can be decoded from file, which starts with prefix.
func (e *encodedSearch) hasKey(file *io.SectionReader, prefix []byte, remainingDepth int) bool {
	if remainingDepth == 0 {
		return false
	}
	for decoder := range listDecoders(file, prefix) {
		decoded, _ := io.ReadAll(io.LimitReader(decoder, e.remainingBytes)) // The bytes before an error may hold a key too.
		e.remainingBytes -= int64(len(decoded))
		content := io.NewSectionReader(bytes.NewReader(decoded), 0, int64(len(decoded)))
		if errors.Is(e.scanner.checkData(content, 0, decoded), ErrPrivateKey) || e.hasKey(content, decoded, remainingDepth-1) {
			return true
		}
		if e.remainingBytes == 0 {
			break
		}
	}
	return false
}

// listDecoders yields a reader for each encoded part of file, which starts with prefix.
func listDecoders(file *io.SectionReader, prefix []byte) iter.Seq[io.Reader] {
	return func(yield func(io.Reader) bool) {
		for _, text := range base64PEM.FindAll(prefix, -1) {
			decoded, _ := base64.RawStdEncoding.AppendDecode(nil, lineSeparator.ReplaceAll(text, nil)) // Other words may follow the text.
			if !yield(bytes.NewReader(decoded)) {
				return
			}
		}
		for magic, newReader := range decompressors {
			if bytes.HasPrefix(prefix, []byte(magic)) {
				if reader, err := newReader(bufio.NewReader(io.NewSectionReader(file, 0, file.Size()))); err == nil && !yield(reader) {
					return
				}
			}
		}
		for _, member := range listZipMembers(file, prefix) {
			// The readers hold only memory, and need no Close.
			if reader, err := member.Open(); err == nil && !yield(reader) {
				return
			}
		}
	}
}

// listZipMembers omits the large members, and the stored ones of a checkpoint, which CheckRead sees.
func listZipMembers(file *io.SectionReader, prefix []byte) []*zip.File {
	if !bytes.HasPrefix(prefix, []byte("PK\x03\x04")) {
		return nil
	}
	archive, _ := zip.NewReader(file, file.Size()) // With ErrInsecurePath, it returns the archive too.
	if archive == nil {
		return nil
	}
	return slices.DeleteFunc(archive.File, func(member *zip.File) bool {
		return member.UncompressedSize64 > maxMemberSize || member.Method == zip.Store && path.Ext(member.Name) == ""
	})
}
