package transport

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"rackswarm/internal/format/credentials"
)

// ErrCertificateRefused means that the peer did not accept this process's
// certificate. A TLS 1.3 client learns this on its first read, not while dialing.
var ErrCertificateRefused = errors.New("peer refused this certificate: it is revoked, expired, replaced by a key rotation, or from another fleet")

// IsAuthenticationError reports whether err means that either side refused the
// other's certificate, which a retry does not change.
func IsAuthenticationError(err error) bool {
	return errors.Is(err, ErrCertificateRefused) || errors.Is(err, credentials.ErrForeignFleet) || errors.Is(err, credentials.ErrRevoked)
}

// explainAlert names the causes of a certificate alert from the peer. crypto/tls
// exports no type for a received alert, so only its text identifies it.
func explainAlert(err error) error {
	if alert, isNetwork := errors.AsType[*net.OpError](err); isNetwork && alert.Op == "remote error" &&
		strings.Contains(alert.Err.Error(), "certificate") {
		return fmt.Errorf("%w (%w)", ErrCertificateRefused, err)
	}
	return err
}
