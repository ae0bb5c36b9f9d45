package secretscan

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"rackswarm/internal/format/credentials"
)

// Every key of a fleet is Ed25519 in PKCS #8: a constant prefix and the seed, or in PEM one line of base64.
const (
	derKeyPrefix = "\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"
	pemKeyPrefix = "MC4CAQAwBQYDK2VwBCIEI"
)

var (
	pemKeyText      = regexp.MustCompile(pemKeyPrefix + `[A-Za-z0-9+/]{43}`)
	certificateText = regexp.MustCompile(`-----BEGIN CERTIFICATE-----([^-]*)-----END`)
)

// fleetKeys recognizes the fleet's private keys without holding one: a key belongs to the fleet
// if its public key is known, or is that of a nearby certificate from the fleet's authority.
type fleetKeys struct {
	authority    *x509.Certificate
	certificates []*x509.Certificate
	fileHashes   [][sha256.Size]byte // of the key files that could be read
}

// loadFleetKeys reads the identity in directory, and that of the node directory beside it.
func loadFleetKeys(directory string) (*fleetKeys, error) {
	authorityPath := filepath.Join(directory, credentials.AuthorityCertificateFile)
	content, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	keys := &fleetKeys{certificates: listCertificates(content)}
	if len(keys.certificates) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", authorityPath)
	}
	keys.authority = keys.certificates[0]
	for _, identityDirectory := range []string{directory, filepath.Join(directory, "..", credentials.NodeDirectory)} {
		for _, name := range []string{credentials.IdentityFile, credentials.AuthorityKeyFile} {
			if content, err := os.ReadFile(filepath.Join(identityDirectory, name)); err == nil {
				keys.certificates = append(keys.certificates, listCertificates(content)...)
				keys.fileHashes = append(keys.fileHashes, sha256.Sum256(content))
			}
		}
	}
	return keys, nil
}

func (k *fleetKeys) isKeyIn(text []byte) bool {
	encodedKeys := slices.Clone(text)
	for _, line := range pemKeyText.FindAll(text, -1) {
		encodedKeys = append(encodedKeys, decodeBase64(line)...)
	}
	seeds := bytes.Split(encodedKeys, []byte(derKeyPrefix))[1:]
	if len(seeds) == 0 {
		return false
	}
	certificates := append(listCertificates(text), k.certificates...)
	return slices.ContainsFunc(seeds, func(seed []byte) bool {
		if len(seed) < ed25519.SeedSize {
			return false
		}
		publicKey := ed25519.NewKeyFromSeed(seed[:ed25519.SeedSize]).Public().(ed25519.PublicKey)
		return slices.ContainsFunc(certificates, func(certificate *x509.Certificate) bool {
			return publicKey.Equal(certificate.PublicKey) && certificate.CheckSignatureFrom(k.authority) == nil
		})
	})
}

// listCertificates does not use pem.Decode, which rejects a certificate in a JSON or YAML string.
func listCertificates(text []byte) (certificates []*x509.Certificate) {
	for _, match := range certificateText.FindAllSubmatch(text, -1) {
		if certificate, err := x509.ParseCertificate(decodeBase64(match[1])); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}
