package credentials

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// maxSerialSizeBytes is the limit of RFC 5280, section 4.1.2.2.
const maxSerialSizeBytes = 20

// ErrRevoked means that a certificate is on the revocation list, or that its
// signing key was replaced by a rotation.
var ErrRevoked = errors.New("certificate is revoked")

// revocationSet only grows, so the order in which records arrive is irrelevant.
type revocationSet struct {
	mutex         sync.Mutex
	minGeneration uint64
	serials       map[string]bool
	watchers      map[*revocationWatcher]struct{}
}

type revocationWatcher struct {
	identity    Identity
	localSerial string // of this process's certificate when the watch began
	onRevoked   func()
}

// hasIdentity is Identity.IsListed, and requires the mutex.
func (s *revocationSet) hasIdentity(identity Identity) bool {
	return len(s.serials) > 0 && (s.serials[identity.Serial] || s.serials[identity.GetNameSerial()])
}

// check requires the mutex.
func (s *revocationSet) check(identity Identity) error {
	if s.hasIdentity(identity) {
		return fmt.Errorf("%w: serial %s", ErrRevoked, identity.Serial)
	}
	if identity.CanSign() && identity.Generation < s.minGeneration {
		return fmt.Errorf("%w: signing key generation %d was replaced by generation %d",
			ErrRevoked, identity.Generation, s.minGeneration)
	}
	return nil
}

// CheckNotRevoked returns an error that wraps ErrRevoked if identity is revoked.
func (c *Credentials) CheckNotRevoked(identity Identity) error {
	c.revocations.mutex.Lock()
	defer c.revocations.mutex.Unlock()
	return c.revocations.check(identity)
}

// CountRevokedSerials returns a number that grows with each revoked certificate.
func (c *Credentials) CountRevokedSerials() int {
	c.revocations.mutex.Lock()
	defer c.revocations.mutex.Unlock()
	return len(c.revocations.serials)
}

// Revoke makes this process refuse the certificates with the given serials, and
// operator certificates of a generation below minGeneration.
func (c *Credentials) Revoke(minGeneration uint64, serials []string) {
	set, local := &c.revocations, c.GetIdentity()
	set.mutex.Lock()
	set.minGeneration = max(set.minGeneration, minGeneration)
	if set.serials == nil {
		set.serials = map[string]bool{}
	}
	for _, serial := range serials {
		set.serials[serial] = true
	}
	var revoked []*revocationWatcher
	for watcher := range set.watchers {
		// The peer of a connection from before a renewal cannot tell that the new certificate is this process's.
		isRenewalRevoked := watcher.localSerial != local.Serial && set.hasIdentity(local)
		// The timer of WatchRevocation misses a step of the clock.
		if set.check(watcher.identity) != nil || isRenewalRevoked || time.Now().After(watcher.identity.ExpiresAt) {
			revoked = append(revoked, watcher)
			delete(set.watchers, watcher)
		}
	}
	set.mutex.Unlock()

	for _, watcher := range revoked {
		watcher.onRevoked()
	}
}

// WatchRevocation calls onRevoked, which must be idempotent and not block, when identity is revoked or
// expires, or when a later certificate of this process is revoked. It fails if identity is revoked already.
func (c *Credentials) WatchRevocation(identity Identity, onRevoked func()) (stopWatching func(), err error) {
	set, local := &c.revocations, c.GetIdentity()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err := set.check(identity); err != nil {
		return nil, err
	}
	if set.watchers == nil {
		set.watchers = map[*revocationWatcher]struct{}{}
	}
	watcher := &revocationWatcher{identity: identity, localSerial: local.Serial, onRevoked: onRevoked}
	set.watchers[watcher] = struct{}{}
	expiry := time.AfterFunc(time.Until(identity.ExpiresAt), onRevoked)
	return func() {
		expiry.Stop()
		set.mutex.Lock()
		defer set.mutex.Unlock()
		delete(set.watchers, watcher)
	}, nil
}

// VerifyRevocationList returns the distinct serials in a concatenation of DER
// revocation lists that the fleet's authority signed. There may be no list.
func (c *Credentials) VerifyRevocationList(encoded []byte) ([]string, error) {
	return verifyRevocationList(encoded, c.authority)
}

func verifyRevocationList(encoded []byte, authority *x509.Certificate) (serials []string, _ error) {
	isListed := map[string]bool{}
	for len(encoded) > 0 {
		list, err := x509.ParseRevocationList(encoded)
		if err != nil {
			return nil, fmt.Errorf("parse revocation list: %w", err)
		}
		if err := list.CheckSignatureFrom(authority); err != nil {
			return nil, fmt.Errorf("revocation list is not signed by the fleet authority: %w", err)
		}
		for _, entry := range list.RevokedCertificateEntries {
			if serial := formatSerial(entry.SerialNumber); !isListed[serial] {
				serials, isListed[serial] = append(serials, serial), true
			}
		}
		encoded = encoded[len(list.Raw):]
	}
	return serials, nil
}

// readRevokedSerials reads the optional RevocationListFile of directory.
func readRevokedSerials(directory string, authority *x509.Certificate) ([]string, error) {
	encoded, err := readPEMFile(filepath.Join(directory, RevocationListFile), pemRevocationList)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return verifyRevocationList(encoded, authority)
}

func formatSerial(serial *big.Int) string { return serial.Text(16) }

// NormalizeSerial converts a serial number to the form of Identity.Serial. It
// accepts the upper case, leading zeros and colons that OpenSSL prints.
func NormalizeSerial(text string) (string, error) {
	serial, err := parseSerial(text)
	if err != nil {
		return "", err
	}
	return formatSerial(serial), nil
}

func parseSerial(text string) (*big.Int, error) {
	serial, isValid := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(text), ":", ""), 16)
	if !isValid || serial.Sign() <= 0 || len(serial.Bytes()) > maxSerialSizeBytes {
		return nil, fmt.Errorf("certificate serial %q: expected a hexadecimal number of at most %d bytes", text, maxSerialSizeBytes)
	}
	return serial, nil
}
