package credentials

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// ErrPrivateKey reports content that holds one of the fleet's private keys.
var ErrPrivateKey = errors.New("contains a private key of this fleet")

const (
	// Every key is Ed25519 in PKCS #8: a constant prefix and the seed, or in PEM one line of base64.
	derKeyPrefix = "\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"
	pemKeyPrefix = "MC4CAQAwBQYDK2VwBCIEI"
	derKeySize   = len(derKeyPrefix) + ed25519.SeedSize
	pemKeySize   = derKeySize / 3 * 4
	// certificateDistance is how far from a key its certificate is looked for.
	certificateDistance = 4 << 10
)

var (
	certificateText = regexp.MustCompile(`-----BEGIN CERTIFICATE-----([^-]*)-----END`)
	lineSeparator   = regexp.MustCompile(`\s|\\[nr]`)
)

// KeyScanner finds the fleet's private keys in arbitrary content. It needs no
// secret: a key belongs to the fleet if its public key is known, or is that of
// a nearby certificate from the fleet's authority, as in every IdentityFile.
// It is safe for concurrent use.
type KeyScanner struct {
	authority  *x509.Certificate
	publicKeys []any
	fileHashes [][sha256.Size]byte // of the key files that NewKeyScanner could read
}

// NewKeyScanner knows the keys of the authority, of the identity in directory,
// and of the node directory that Init wrote beside it.
func NewKeyScanner(directory string) (*KeyScanner, error) {
	authority, err := readAuthorityCertificate(directory)
	if err != nil {
		return nil, err
	}
	scanner := &KeyScanner{authority: authority, publicKeys: []any{authority.PublicKey}}
	for _, identityDirectory := range []string{directory, filepath.Join(directory, "..", NodeDirectory)} {
		if encoded, err := readPEMFile(filepath.Join(identityDirectory, IdentityFile), pemCertificate); err == nil {
			scanner.publicKeys = append(scanner.publicKeys, scanner.getCertifiedKey(encoded))
		}
		for _, name := range []string{IdentityFile, AuthorityKeyFile} {
			if content, err := os.ReadFile(filepath.Join(identityDirectory, name)); err == nil {
				scanner.fileHashes = append(scanner.fileHashes, sha256.Sum256(content))
			}
		}
	}
	return scanner, nil
}

// CheckHash returns ErrPrivateKey if hash is that of a key file. It serves content that is on another machine.
func (s *KeyScanner) CheckHash(hash [sha256.Size]byte) error {
	if slices.Contains(s.fileHashes, hash) {
		return fmt.Errorf("it %w", ErrPrivateKey)
	}
	return nil
}

// CheckRead returns ErrPrivateKey if data, which was read from file at offset,
// holds any part of a key. It reads a few bytes on either side.
func (s *KeyScanner) CheckRead(file io.ReaderAt, offset int64, data []byte) error {
	if err := s.checkData(file, offset, data); err != nil {
		return err
	}
	for _, boundary := range []int64{offset, offset + int64(len(data))} {
		if boundary == 0 {
			continue
		}
		start, window, err := readAround(file, boundary, pemKeySize)
		if err == nil {
			err = s.checkData(file, start, window)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// wordSize is at most half the length of a key's prefix, so that every key
// contains a word of its prefix at a multiple of wordSize in any data.
const wordSize = 8

// isPrefixWord has the hash of every word of both prefixes. Unlike a search for
// each prefix, one lookup per word takes the same time on any content.
var isPrefixWord = func() (table [1 << 14]bool) {
	for _, prefix := range []string{pemKeyPrefix, derKeyPrefix} {
		for start := range wordSize {
			table[hashWord([]byte(prefix[start:]))] = true
		}
	}
	return table
}()

func hashWord(data []byte) uint64 {
	return binary.LittleEndian.Uint64(data) * 0x9e3779b97f4a7c15 >> (64 - 14)
}

// findPrefixWord returns the first multiple of wordSize from start on whose word may be part of a prefix, or -1.
func findPrefixWord(data []byte, start int) int {
	isCandidate := func(word []byte) bool { return isPrefixWord[hashWord(word)] }
	remaining := data[start:]
	// Unrolling nearly doubles the rate.
	for len(remaining) >= 4*wordSize && !isCandidate(remaining) && !isCandidate(remaining[wordSize:]) &&
		!isCandidate(remaining[2*wordSize:]) && !isCandidate(remaining[3*wordSize:]) {
		remaining = remaining[4*wordSize:]
	}
	for ; len(remaining) >= wordSize; remaining = remaining[wordSize:] {
		if isCandidate(remaining) {
			return len(data) - len(remaining)
		}
	}
	return -1
}

// checkData examines the keys that lie wholly in data.
func (s *KeyScanner) checkData(file io.ReaderAt, offset int64, data []byte) error {
	for index := findPrefixWord(data, 0); index >= 0; index = findPrefixWord(data, index+wordSize) {
		for start := max(index-wordSize+1, 0); start <= index; start++ {
			if err := s.checkKey(file, offset+int64(start), data[start:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkKey examines the key at the start of data, if there is one.
func (s *KeyScanner) checkKey(file io.ReaderAt, offset int64, data []byte) error {
	if bytes.HasPrefix(data, []byte(pemKeyPrefix)) {
		data, _ = base64.StdEncoding.AppendDecode(nil, data[:min(len(data), pemKeySize)]) // An error leaves data short.
	}
	if len(data) < derKeySize || !bytes.HasPrefix(data, []byte(derKeyPrefix)) {
		return nil
	}
	publicKey := ed25519.NewKeyFromSeed(data[len(derKeyPrefix):derKeySize]).Public().(ed25519.PublicKey)
	_, context, err := readAround(file, offset, certificateDistance)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Concat(s.publicKeys, s.listCertifiedKeys(context)), func(known any) bool { return publicKey.Equal(known) }) {
		return fmt.Errorf("it %w at byte %d", ErrPrivateKey, offset)
	}
	return nil
}

// listCertifiedKeys returns the key of each of the fleet's PEM certificates in
// data. It does not use pem.Decode, which rejects one in a JSON or YAML string.
func (s *KeyScanner) listCertifiedKeys(data []byte) []any {
	var publicKeys []any
	for _, match := range certificateText.FindAllSubmatch(data, -1) {
		if encoded, err := base64.StdEncoding.AppendDecode(nil, lineSeparator.ReplaceAll(match[1], nil)); err == nil {
			publicKeys = append(publicKeys, s.getCertifiedKey(encoded))
		}
	}
	return publicKeys
}

// getCertifiedKey returns nil unless the fleet's authority signed the certificate, expired or not.
func (s *KeyScanner) getCertifiedKey(encoded []byte) any {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil || certificate.CheckSignatureFrom(s.authority) != nil {
		return nil
	}
	return certificate.PublicKey
}

// readAround returns the bytes of file within distance of offset, and the offset of the first.
func readAround(file io.ReaderAt, offset int64, distance int) (int64, []byte, error) {
	start := max(offset-int64(distance), 0)
	data := make([]byte, offset-start+int64(distance))
	readBytes, err := file.ReadAt(data, start)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return start, data[:readBytes], err
}
