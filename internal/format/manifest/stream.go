package manifest

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/manifest/manifestpb"
)

// This file reads and writes manifests without a buffer for the hashes, which are 90% of the encoding.

// hashesHeader starts an encoded manifest that has pieces: the version, and the tag of piece_hashes.
const hashesHeader = "\x08\x01\x12"

// ChunkSize is the size in bytes of each chunk of IterateEncoding but the last.
const ChunkSize = 2 << 20

// IterateEncoding yields prefix and the encoded manifest in chunks, each of which is valid until the next.
func (m *Manifest) IterateEncoding(prefix []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		const maxPartSize = 4096 // of each append to buffer
		buffer := slices.Clone(prefix)
		yieldFullChunks := func() bool {
			for ; len(buffer) > ChunkSize; buffer = buffer[:copy(buffer, buffer[ChunkSize:])] {
				if !yield(buffer[:ChunkSize]) {
					return false
				}
			}
			return true
		}
		message := m.buildMessage()
		if hashesSize := len(message.PieceSizes) * sha256.Size; hashesSize > 0 {
			buffer = protowire.AppendVarint(append(buffer, hashesHeader...), uint64(hashesSize))
			buffer, message.Version = slices.Grow(buffer, min(hashesSize, ChunkSize+maxPartSize)), 0
		}
		for index := range m.Pieces {
			if m.GetFirstOccurrence(index) != index {
				continue
			}
			if buffer = append(buffer, m.Pieces[index].Hash[:]...); !yieldFullChunks() {
				return
			}
		}
		for part := range slices.Chunk(marshalMessage(message), maxPartSize) {
			if buffer = append(buffer, part...); !yieldFullChunks() {
				return
			}
		}
		yield(buffer)
	}
}

// AppendEncoding appends the encoded manifest to buffer.
func (m *Manifest) AppendEncoding(buffer []byte) []byte {
	for chunk := range m.IterateEncoding(nil) {
		buffer = append(buffer, chunk...)
	}
	return buffer
}

// Marshal returns the encoded manifest, whose hash is the release's digest.
func (m *Manifest) Marshal() []byte {
	const typicalPieceSize, typicalFileSize = sha256.Size + 5, 64
	return m.AppendEncoding(make([]byte, 0, len(m.Pieces)*typicalPieceSize+len(m.Files)*typicalFileSize))
}

// MeasureEncoding returns the hash and the size in bytes of the encoded manifest.
func (m *Manifest) MeasureEncoding() (digest Digest, size int) {
	hasher := sha256.New()
	for chunk := range m.IterateEncoding(nil) {
		hasher.Write(chunk)
		size += len(chunk)
	}
	return Digest(hasher.Sum(nil)), size
}

// ComputeDigest returns the hash of the encoded manifest.
func (m *Manifest) ComputeDigest() Digest {
	digest, _ := m.MeasureEncoding()
	return digest
}

// ErrInvalid reports bytes that are no valid manifest.
var ErrInvalid = errors.New("invalid manifest")

// Parse decodes and validates a manifest. The result does not share memory with encoded.
func Parse(encoded []byte) (*Manifest, error) {
	return parseStream(bytes.NewReader(encoded), len(encoded))
}

// ParseVerified is Parse for the size bytes of source, which must have digest. It fails as Digest.VerifyStream does before it reports an invalid manifest.
func ParseVerified(source io.Reader, size int, digest Digest) (*Manifest, error) {
	hashed := &hashingReader{source: source, hasher: sha256.New()}
	parsed, err := parseStream(hashed, size)
	if err := hashed.verifyRest(digest); err != nil {
		return nil, err
	}
	return parsed, err
}

// VerifyStream reads all of source. It returns the error of source, or one that wraps ErrHashMismatch unless d is the hash of the bytes.
func (d Digest) VerifyStream(source io.Reader) error {
	return (&hashingReader{source: source, hasher: sha256.New()}).verifyRest(d)
}

// hashingReader hashes the bytes that it returns, and repeats the first error of source.
type hashingReader struct {
	source io.Reader
	hasher hash.Hash
	err    error
}

func (r *hashingReader) Read(buffer []byte) (readCount int, _ error) {
	if r.err == nil {
		readCount, r.err = r.source.Read(buffer)
		r.hasher.Write(buffer[:readCount])
	}
	return readCount, r.err
}

func (r *hashingReader) verifyRest(expected Digest) error {
	if _, err := io.Copy(io.Discard, r); err != nil {
		return err
	}
	if Digest(r.hasher.Sum(nil)) != expected {
		return fmt.Errorf("manifest %.12s is damaged: %w", expected, ErrHashMismatch)
	}
	return nil
}

func parseStream(source io.Reader, size int) (*Manifest, error) {
	parsed, err := decodeStream(bufio.NewReaderSize(source, min(size, 64<<10)), size)
	if err == nil {
		err = parsed.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return parsed, nil
}

func decodeStream(source *bufio.Reader, size int) (*Manifest, error) {
	if err := checkEncodedSize(size); err != nil {
		return nil, err
	}
	pieces, readSize, err := readLeadingHashes(source, size)
	if err != nil {
		return nil, err
	}
	var message manifestpb.Manifest
	placeholder := []byte{0} // A second piece_hashes field, even an empty one, replaces it.
	if pieces != nil {
		message.Version, message.PieceHashes = formatVersion, placeholder
	}
	rest := make([]byte, size-readSize)
	if _, err := io.ReadFull(source, rest); err != nil {
		return nil, err
	}
	if err := mergeMessage(rest, &message); err != nil {
		return nil, err
	}
	switch hashesSize := len(message.PieceHashes); {
	case pieces != nil && (hashesSize == 0 || &message.PieceHashes[0] != &placeholder[0]):
		return nil, errors.New("piece_hashes is repeated")
	case pieces == nil && hashesSize > 0: // Protobuf allows any order of fields.
		if pieces, err = readHashes(bytes.NewReader(message.PieceHashes), hashesSize); err != nil {
			return nil, err
		}
	}
	return decodeMessage(&message, pieces)
}

// readLeadingHashes consumes nothing unless source, of size bytes, starts with hashesHeader and a plausible length.
func readLeadingHashes(source *bufio.Reader, size int) (pieces []Piece, readSize int, err error) {
	start, err := source.Peek(min(size, len(hashesHeader)+protowire.SizeVarint(MaxEncodedSize)))
	encodedLength, hasHeader := bytes.CutPrefix(start, []byte(hashesHeader))
	hashesSize, lengthSize := protowire.ConsumeVarint(encodedLength)
	headerSize := len(hashesHeader) + lengthSize
	if err != nil || !hasHeader || lengthSize < 0 || hashesSize == 0 || int(hashesSize) > size-headerSize {
		return nil, 0, err
	}
	_, _ = source.Discard(headerSize) // Peek has buffered these bytes.
	pieces, err = readHashes(source, int(hashesSize))
	return pieces, headerSize + int(hashesSize), err
}

// readHashes returns a piece without a size for each hash in the next hashesSize bytes of source.
func readHashes(source io.Reader, hashesSize int) ([]Piece, error) {
	if hashesSize%sha256.Size != 0 {
		return nil, fmt.Errorf("%d bytes of hashes do not match any number of pieces", hashesSize)
	}
	pieces := make([]Piece, hashesSize/sha256.Size)
	for index := range pieces {
		if _, err := io.ReadFull(source, pieces[index].Hash[:]); err != nil {
			return nil, err
		}
	}
	return pieces, nil
}
