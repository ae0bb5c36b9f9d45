package credentials

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

const (
	pemCertificate    = "CERTIFICATE"
	pemPrivateKey     = "PRIVATE KEY"
	pemRevocationList = "X509 CRL"

	parentMode    fs.FileMode = 0o755
	directoryMode fs.FileMode = 0o700
	secretMode    fs.FileMode = 0o600
	publicMode    fs.FileMode = 0o644
)

func readPEMFile(path, blockType string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(contents)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s holds no PEM block of type %q", path, blockType)
	}
	return block.Bytes, nil
}

func readAuthorityCertificate(directory string) (*x509.Certificate, error) {
	encoded, err := readPEMFile(filepath.Join(directory, AuthorityCertificateFile), pemCertificate)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; expected the node or operator directory that `rackswarm init` writes", err)
	}
	if err != nil {
		return nil, err
	}
	authority, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", AuthorityCertificateFile, err)
	}
	return authority, nil
}

func encodePEM(blockType string, encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded})
}

func encodePrivateKey(privateKey ed25519.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return encodePEM(pemPrivateKey, encoded), nil
}

// writeFile replaces path atomically and durably. An existing file keeps its
// mode and owner, so that a service can still read a certificate that root renewed.
func writeFile(path string, contents []byte, mode fs.FileMode) error {
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup()
	if info, err := os.Stat(path); err == nil && os.Geteuid() == 0 {
		if owner, hasOwner := info.Sys().(*syscall.Stat_t); hasOwner {
			if err := pending.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
				return err
			}
		}
	}
	if _, err := pending.Write(contents); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
