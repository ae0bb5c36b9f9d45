package credentials

import (
	"crypto/tls"
	"errors"
	"time"
)

// ServerTLSConfig returns a new configuration that accepts only clients of this fleet.
func (c *Credentials) ServerTLSConfig() *tls.Config {
	config := c.buildTLSConfig(func(Identity) error { return nil })
	config.ClientAuth = tls.RequireAnyClientCert // verifyPeer checks it
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return c.getTLSCertificate(), nil
	}
	return config
}

// ClientTLSConfig returns a new configuration that accepts only servers of this fleet.
// A viewer is never a server.
func (c *Credentials) ClientTLSConfig() *tls.Config {
	return c.buildClientTLSConfig(Identity.CheckNodeRole)
}

// PullClientTLSConfig is ClientTLSConfig for fetching pieces, which also accepts another pull as the server.
func (c *Credentials) PullClientTLSConfig() *tls.Config {
	return c.buildClientTLSConfig(func(peer Identity) error {
		if peer.CanPull() {
			return nil
		}
		return peer.CheckNodeRole()
	})
}

func (c *Credentials) buildClientTLSConfig(checkRole func(Identity) error) *tls.Config {
	config := c.buildTLSConfig(checkRole)
	// Certificates name no host, so verifyPeer replaces the default verification.
	config.InsecureSkipVerify = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return c.getTLSCertificate(), nil
	}
	return config
}

func (c *Credentials) buildTLSConfig(checkRole func(Identity) error) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		VerifyConnection: func(state tls.ConnectionState) error { return c.verifyPeer(state, checkRole) },
		// Connections are long-lived, and a resumed session would keep the
		// certificate from before a renewal.
		SessionTicketsDisabled: true,
		// Small initial records help a browser render early, and only cost CPU here.
		DynamicRecordSizingDisabled: true,
	}
}

func (c *Credentials) getTLSCertificate() *tls.Certificate {
	pair := c.getKeyPair()
	return &tls.Certificate{Certificate: [][]byte{pair.certificate.Raw}, PrivateKey: pair.privateKey, Leaf: pair.certificate}
}

func (c *Credentials) verifyPeer(state tls.ConnectionState, checkRole func(Identity) error) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	certificate := state.PeerCertificates[0]
	identity, err := c.verifyIssuer(certificate)
	if err != nil {
		return err
	}
	if err := checkRole(identity); err != nil {
		return err
	}
	if err := checkValidity(certificate, time.Now()); err != nil {
		return err
	}
	return c.CheckNotRevoked(identity)
}
