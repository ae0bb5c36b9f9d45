// Package credentials creates, loads and checks the keys of a fleet.
//
// One Ed25519 authority certifies every node and operator. An operator's key
// authenticates TLS connections and signs records; its certificate states a
// generation, and a record of a higher generation revokes all lower ones. Node
// certificates are revoked by a list that the authority signs. Both travel in
// records, so the authority certificate is all that a node needs on disk to
// check them.
//
// Credentials are safe for concurrent use and start no goroutines.
package credentials

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Names of the files in a credentials directory.
const (
	AuthorityCertificateFile = "authority.crt"
	AuthorityKeyFile         = "authority.key"
	IdentityFile             = "identity.pem" // certificate and key, so that one rename replaces both
	RevocationListFile       = "revoked.crl"
	HistoryMarkerFile        = "fleet-started" // lists the tracker groups that an operator has used
)

const fleetIDSizeBytes = 16

// ErrNotOperator means that an operation was attempted with node or viewer credentials.
var ErrNotOperator = errors.New("operator credentials are required; viewer and node credentials cannot sign or publish")

// ErrViewer means that viewer credentials were used for anything but a read-only call to a tracker.
var ErrViewer = errors.New("viewer credentials can only run status, releases, report and events, and list the trackers; downloader credentials can also pull")

// ErrPublisher means that publisher credentials were used for anything but the releases of their channel.
var ErrPublisher = errors.New("publisher credentials can only publish, deploy, activate and roll back in their channel, and read the status")

// ErrForeignFleet means that a certificate was not issued by this fleet's authority.
var ErrForeignFleet = errors.New("certificate belongs to another fleet")

// Credentials are the contents of a node or an operator directory.
type Credentials struct {
	directory string
	authority *x509.Certificate
	fleetID   string

	identityMutex sync.Mutex
	keyPair       *keyPair
	identityInfo  fs.FileInfo // of the file that keyPair came from; nil if it is only in memory
	nodeName      string      // set by BindNodeName
	initialName   string      // of the first keyPair

	revocations revocationSet
	// lastIssued is the last certificate whose signature verifyIssuer has checked. Most fleets share one among their nodes.
	lastIssued atomic.Pointer[x509.Certificate]
}

// keyPair is a certificate with its private key.
type keyPair struct {
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
	identity    Identity
}

// Load reads a directory that Init or Authority.WriteDirectory wrote. It
// refuses a certificate that has expired.
func Load(directory string) (*Credentials, error) {
	credentials, err := LoadIgnoringExpiry(directory)
	if err != nil {
		return nil, err
	}
	if err := checkValidity(credentials.keyPair.certificate, time.Now()); err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

// LoadIgnoringExpiry is Load for commands that open no connection.
func LoadIgnoringExpiry(directory string) (*Credentials, error) {
	credentials, err := readDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

func readDirectory(directory string) (*Credentials, error) {
	authority, err := readAuthorityCertificate(directory)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: directory, authority: authority, fleetID: computeFleetID(authority)}
	if err := credentials.readIdentity(); err != nil {
		return nil, err
	}
	serials, err := readRevokedSerials(directory, authority)
	if err != nil {
		return nil, err
	}
	credentials.Revoke(0, serials)
	return credentials, nil
}

func computeFleetID(authority *x509.Certificate) string {
	digest := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:fleetIDSizeBytes])
}

// readIdentity loads IdentityFile unless it is unchanged since the last call.
func (c *Credentials) readIdentity() error {
	path := filepath.Join(c.directory, IdentityFile)
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if previous := c.identityInfo; previous != nil && os.SameFile(previous, info) &&
		previous.ModTime().Equal(info.ModTime()) && previous.Size() == info.Size() {
		return nil
	}
	loaded, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return fmt.Errorf("read %s: %w", IdentityFile, err)
	}
	privateKey, isEd25519 := loaded.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return fmt.Errorf("%s holds a key of type %T, expected Ed25519", IdentityFile, loaded.PrivateKey)
	}
	identity, err := c.verifyIssuer(loaded.Leaf)
	if err != nil {
		return fmt.Errorf("%s does not match %s: %w", IdentityFile, AuthorityCertificateFile, err)
	}
	if previous := c.keyPair; previous != nil && previous.identity.Role != identity.Role {
		return fmt.Errorf("%s has the role %s, expected %s", IdentityFile, identity.Role, previous.identity.Role)
	}
	if c.keyPair == nil {
		c.initialName = identity.Name
	} else if identity.Role == RoleNode && identity.Name != "" && c.initialName != "" && identity.Name != c.initialName {
		return fmt.Errorf("%s is that of node %q, expected %q", IdentityFile, identity.Name, c.initialName)
	}
	if c.nodeName != "" && identity.CheckNodeName(c.nodeName) != nil {
		return fmt.Errorf("%s is not valid for node %q", IdentityFile, c.nodeName)
	}
	c.keyPair = &keyPair{certificate: loaded.Leaf, privateKey: privateKey, identity: identity}
	c.identityInfo = info
	return nil
}

// getKeyPair returns the newest valid contents of IdentityFile.
func (c *Credentials) getKeyPair() *keyPair {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	if c.identityInfo != nil {
		// A partially copied or foreign file must not disconnect a running node. The
		// previous certificate stays in use, and its expiry is still reported.
		_ = c.readIdentity()
	}
	return c.keyPair
}

// BindNodeName returns Identity.CheckNodeName, and makes the process ignore a later certificate that the node could not use.
func (c *Credentials) BindNodeName(nodeName string) error {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	c.nodeName = nodeName
	return c.keyPair.identity.CheckNodeName(nodeName)
}

// GetFleetID returns the fingerprint of the fleet's authority.
func (c *Credentials) GetFleetID() string { return c.fleetID }

// GetIdentity returns the holder's identity, which changes when the certificate is renewed.
func (c *Credentials) GetIdentity() Identity { return c.getKeyPair().identity }

// IsOperator reports whether the credentials can sign any record.
func (c *Credentials) IsOperator() bool { return c.GetIdentity().IsOperator() }

// SigningKey is an operator's private key with the certificate that authorizes it.
type SigningKey struct {
	PrivateKey  ed25519.PrivateKey
	Certificate []byte // DER
	Identity    Identity
}

// GetSigningKey returns the key that signs records, or ErrNotOperator.
func (c *Credentials) GetSigningKey() (SigningKey, error) {
	pair := c.getKeyPair()
	if !pair.identity.CanSign() {
		return SigningKey{}, fmt.Errorf("credentials in %s: %w", c.directory, ErrNotOperator)
	}
	return SigningKey{PrivateKey: pair.privateKey, Certificate: pair.certificate.Raw, Identity: pair.identity}, nil
}

// VerifySigner checks that the DER certificate authorizes an operator or a publisher of this
// fleet. It ignores expiry: a record stays valid until a newer one replaces it.
func (c *Credentials) VerifySigner(encoded []byte) (ed25519.PublicKey, Identity, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("parse signer certificate: %w", err)
	}
	identity, err := c.verifyIssuer(certificate)
	if err != nil {
		return nil, Identity{}, err
	}
	publicKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !identity.CanSign() || !isEd25519 {
		return nil, Identity{}, ErrNotOperator
	}
	return publicKey, identity, nil
}

// verifyIssuer checks that the authority signed certificate directly. A fleet
// has no intermediate authorities, so there is no chain to build.
func (c *Credentials) verifyIssuer(certificate *x509.Certificate) (Identity, error) {
	if !certificate.Equal(c.lastIssued.Load()) {
		if certificate.CheckSignatureFrom(c.authority) != nil {
			return Identity{}, fmt.Errorf("%w, expected fleet %s", ErrForeignFleet, c.fleetID)
		}
		c.lastIssued.Store(certificate)
	}
	return ParseIdentity(certificate)
}

func checkValidity(certificate *x509.Certificate, now time.Time) error {
	serial := formatSerial(certificate.SerialNumber)
	if now.After(certificate.NotAfter) {
		return fmt.Errorf("certificate %s expired at %s; replace it with `rackswarm certificate renew`",
			serial, certificate.NotAfter.Format(time.RFC3339))
	}
	if now.Before(certificate.NotBefore) {
		return fmt.Errorf("certificate %s is not valid before %s, but this host's clock reads %s",
			serial, certificate.NotBefore.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}
