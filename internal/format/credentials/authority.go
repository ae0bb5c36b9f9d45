package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rackswarm/internal/support/durable"
)

// Subdirectories that Init writes.
const (
	OperatorDirectory = "operator"
	NodeDirectory     = "node"
)

const (
	// DefaultLifetime is the validity period of the certificates that Init issues.
	DefaultLifetime = 5 * 365 * 24 * time.Hour
	// MaxRevokedCount bounds the revocation list, which every record carries, to 800 kB. A revocation by name also adds a name serial.
	MaxRevokedCount = 20_000

	authorityLifetime = 100 * 365 * 24 * time.Hour
	// clockSkewTolerance is how far a host's clock may lag behind the issuer's.
	clockSkewTolerance = 7 * 24 * time.Hour
)

// Authority issues and revokes the certificates of one fleet.
type Authority struct {
	directory   string
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
}

// Init creates a fleet: an authority with the first operator in
// directory/operator, and a certificate for all nodes in directory/node. It
// never overwrites credentials.
func Init(directory string) error {
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	nodeDirectory := filepath.Join(directory, NodeDirectory)
	if err := errors.Join(checkUnused(operatorDirectory), checkUnused(nodeDirectory)); err != nil {
		return err
	}
	authority, err := generateAuthority(operatorDirectory)
	if err != nil {
		return fmt.Errorf("create fleet authority: %w", err)
	}
	if _, err := authority.WriteDirectory(operatorDirectory, Identity{Role: RoleOperator, Generation: 1}, DefaultLifetime); err != nil {
		return err
	}
	encodedKey, err := encodePrivateKey(authority.privateKey)
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(operatorDirectory, AuthorityKeyFile), encodedKey, secretMode); err != nil {
		return err
	}
	if err := durable.InodeFile(filepath.Join(operatorDirectory, HistoryMarkerFile)).Store(); err != nil {
		return err
	}
	_, err = authority.WriteDirectory(nodeDirectory, Identity{Role: RoleNode}, DefaultLifetime)
	return err
}

func checkUnused(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s already exists and is not empty; credentials are never overwritten", directory)
	}
	return nil
}

func generateAuthority(directory string) (*Authority, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := buildTemplate(pkix.Name{CommonName: "rackswarm"}, authorityLifetime)
	template.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	certificate, err := signCertificate(template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &Authority{directory: directory, certificate: certificate, privateKey: privateKey}, nil
}

// buildTemplate leaves SerialNumber nil, for which crypto/x509 draws a random one.
func buildTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   subject,
		NotBefore: now.Add(-clockSkewTolerance),
		NotAfter:  now.Add(lifetime),
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
}

func signCertificate(template, issuer *x509.Certificate, subjectKey ed25519.PublicKey, issuerKey ed25519.PrivateKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, subjectKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate for %q: %w", template.Subject, err)
	}
	return x509.ParseCertificate(encoded)
}

// LoadAuthority reads the authority of an operator directory. keyPath locates a
// key that is kept elsewhere; if empty, it is AuthorityKeyFile in directory.
func LoadAuthority(directory, keyPath string) (*Authority, error) {
	certificate, err := readAuthorityCertificate(directory)
	if err != nil {
		return nil, err
	}
	if keyPath == "" {
		keyPath = filepath.Join(directory, AuthorityKeyFile)
	}
	encoded, err := readPEMFile(keyPath, pemPrivateKey)
	if err != nil {
		return nil, fmt.Errorf("the command requires the authority key: %w", err)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", keyPath, err)
	}
	privateKey, isEd25519 := parsed.(ed25519.PrivateKey)
	publicKey, _ := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || !publicKey.Equal(privateKey.Public()) {
		return nil, fmt.Errorf("%s is not the authority key of fleet %s", keyPath, computeFleetID(certificate))
	}
	return &Authority{directory: directory, certificate: certificate, privateKey: privateKey}, nil
}

// issueKeyPair certifies a new key with the role, name and generation of subject.
func (a *Authority) issueKeyPair(subject Identity, lifetime time.Duration) (*keyPair, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := signCertificate(buildTemplate(subject.buildSubject(), lifetime), a.certificate, publicKey, a.privateKey)
	if err != nil {
		return nil, err
	}
	identity, err := ParseIdentity(certificate)
	if err != nil {
		return nil, err
	}
	return &keyPair{certificate: certificate, privateKey: privateKey, identity: identity}, nil
}

// IssueInMemory returns credentials for subject that are stored nowhere.
func (a *Authority) IssueInMemory(subject Identity, lifetime time.Duration) (*Credentials, error) {
	pair, err := a.issueKeyPair(subject, lifetime)
	if err != nil {
		return nil, err
	}
	serials, err := a.ListRevokedSerials()
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: a.directory, authority: a.certificate, fleetID: computeFleetID(a.certificate), keyPair: pair}
	credentials.Revoke(0, serials)
	return credentials, nil
}

// WriteDirectory creates a credentials directory, without the authority key,
// for the role, name and generation of subject.
func (a *Authority) WriteDirectory(directory string, subject Identity, lifetime time.Duration) (Identity, error) {
	if err := checkUnused(directory); err != nil {
		return Identity{}, err
	}
	// Parents stay searchable, so that the directory can be given to another user.
	if err := errors.Join(os.MkdirAll(filepath.Dir(directory), parentMode), os.MkdirAll(directory, directoryMode)); err != nil {
		return Identity{}, err
	}
	if err := writeFile(filepath.Join(directory, AuthorityCertificateFile), encodePEM(pemCertificate, a.certificate.Raw), publicMode); err != nil {
		return Identity{}, err
	}
	revocationList, err := readPEMFile(filepath.Join(a.directory, RevocationListFile), pemRevocationList)
	if err == nil && subject.Role != RoleNode { // A node stores the records.
		err = writeRevocationList(directory, revocationList)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Identity{}, err
	}
	return a.ReplaceIdentity(directory, subject, lifetime)
}

// ReplaceIdentity atomically gives a credentials directory of this fleet a new
// key and certificate. Running processes use them from their next handshake.
func (a *Authority) ReplaceIdentity(directory string, subject Identity, lifetime time.Duration) (Identity, error) {
	trusted, err := readAuthorityCertificate(directory)
	if err != nil {
		return Identity{}, err
	}
	if !trusted.Equal(a.certificate) {
		return Identity{}, fmt.Errorf("credentials in %s: %w", directory, ErrForeignFleet)
	}
	pair, err := a.issueKeyPair(subject, lifetime)
	if err != nil {
		return Identity{}, err
	}
	encodedKey, err := encodePrivateKey(pair.privateKey)
	if err != nil {
		return Identity{}, err
	}
	contents := append(encodePEM(pemCertificate, pair.certificate.Raw), encodedKey...)
	if err := writeFile(filepath.Join(directory, IdentityFile), contents, secretMode); err != nil {
		return Identity{}, err
	}
	return pair.identity, nil
}

// CheckReplaceable returns an error if ReplaceIdentity could not write to directory. It rewrites IdentityFile unchanged.
func CheckReplaceable(directory string) error {
	path := filepath.Join(directory, IdentityFile)
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return writeFile(path, contents, secretMode)
}

// StoreRevocationList replaces the list in the authority's directory by encoded, that of a committed record, unless it is empty.
func (a *Authority) StoreRevocationList(encoded []byte) error {
	return writeRevocationList(a.directory, encoded)
}

func writeRevocationList(directory string, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	return writeFile(filepath.Join(directory, RevocationListFile), encodePEM(pemRevocationList, encoded), publicMode)
}

// ListRevokedSerials returns the contents of the list in the authority's directory.
func (a *Authority) ListRevokedSerials() ([]string, error) {
	return readRevokedSerials(a.directory, a.certificate)
}

// ExtendRevocationList returns a list in DER of serials and ListRevokedSerials, or nil if it would be empty. It stores nothing.
// Beyond MaxRevokedCount, it omits redundant entries.
func (a *Authority) ExtendRevocationList(serials []string) ([]byte, error) {
	recorded, err := a.ListRevokedSerials()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now, NextUpdate: a.certificate.NotAfter}
	isListed := map[string]bool{}
	var ordered []*big.Int
	for _, text := range slices.Concat(recorded, serials) {
		serial, err := parseSerial(text)
		if err != nil {
			return nil, err
		}
		if key := formatSerial(serial); !isListed[key] {
			ordered, isListed[key] = append(ordered, serial), true
		}
	}
	if err := a.omitRedundantSerials(isListed, now); err != nil || len(isListed) == 0 {
		return nil, err
	}
	if len(isListed) > MaxRevokedCount {
		return nil, fmt.Errorf("revocation list of %d entries exceeds the limit of %d, without the expired certificates of %s and those of revoked names",
			len(isListed), MaxRevokedCount, IssuanceLogFile)
	}
	for _, serial := range ordered {
		if isListed[formatSerial(serial)] {
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: now})
		}
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, template, a.certificate, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign revocation list: %w", err)
	}
	return encoded, nil
}
