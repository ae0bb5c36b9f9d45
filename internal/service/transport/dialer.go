package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"rackswarm/internal/format/credentials"
)

const (
	httpProtocol = "http/1.1"
	// clientIdleTimeout is below serverIdleTimeout, so a request never races the server's close.
	clientIdleTimeout         = time.Minute
	maxIdleConnectionsPerHost = 32
)

// Dialer opens authenticated connections. It is safe for concurrent use.
type Dialer struct {
	trusted    *credentials.Credentials
	tcp        net.Dialer
	resolver   *resolver
	httpClient *http.Client
	// extraProtocols follow the requested one in each ClientHello.
	extraProtocols []string
	acceptsPulls   bool
	dialBack       *DialBack // nil if only direct connections are made
}

// NewDialer returns a Dialer that presents and trusts the given credentials.
func NewDialer(trusted *credentials.Credentials, options Options) *Dialer {
	dialer := &Dialer{trusted: trusted, resolver: newResolver(), tcp: net.Dialer{Timeout: HandshakeTimeout, Control: options.configureSocket}}
	dialer.httpClient = dialer.newHTTPClient()
	return dialer
}

// WithLowPriority returns a Dialer whose handshakes wait in the HandshakeQueue of a server that has one.
// It keeps no idle connections, and needs no Close of its own.
func (d *Dialer) WithLowPriority() *Dialer {
	derived := &Dialer{trusted: d.trusted, resolver: d.resolver, tcp: d.tcp, extraProtocols: []string{backgroundProtocol}, dialBack: d.dialBack}
	derived.httpClient = derived.newHTTPClient()
	return derived
}

// WithPullPeers returns a Dialer whose streams may also lead to another pull. It has no HTTP client, and needs no Close of its own.
func (d *Dialer) WithPullPeers() *Dialer {
	return &Dialer{trusted: d.trusted, resolver: d.resolver, tcp: d.tcp, acceptsPulls: true}
}

func (d *Dialer) newHTTPClient() *http.Client {
	dialHTTP := func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := d.DialStream(ctx, address, httpProtocol)
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
	return &http.Client{
		Transport: &http.Transport{
			DialContext:         dialHTTP, // no URL scheme yields an unencrypted connection
			DialTLSContext:      dialHTTP,
			DisableCompression:  true,
			DisableKeepAlives:   len(d.extraProtocols) > 0,
			IdleConnTimeout:     clientIdleTimeout,
			MaxIdleConnsPerHost: maxIdleConnectionsPerHost,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// GetCredentials returns the credentials that the Dialer presents.
func (d *Dialer) GetCredentials() *credentials.Credentials { return d.trusted }

// DialStream connects to the handler of protocol at address (HOST:PORT). ctx
// bounds only the connection setup.
func (d *Dialer) DialStream(ctx context.Context, address, protocol string) (*Conn, error) {
	if d.dialBack != nil {
		return d.dialBack.dialStream(ctx, d, address, protocol)
	}
	socket, err := d.DialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	return d.openStream(ctx, socket, address, protocol)
}

// openStream authenticates socket, and closes it on failure.
func (d *Dialer) openStream(ctx context.Context, socket net.Conn, address, protocol string) (*Conn, error) {
	config := d.trusted.ClientTLSConfig()
	if d.acceptsPulls {
		config = d.trusted.PullClientTLSConfig()
	}
	config.NextProtos = append(listOfferedProtocols(protocol), d.extraProtocols...)
	conn, err := performHandshake(ctx, socket, d.trusted, tls.Client, config)
	if err != nil {
		return nil, fmt.Errorf("TLS handshake with %s for protocol %q: %w", address, protocol, err)
	}
	if selected, isSameVersion := cutVersion(conn.protocol); !isSameVersion {
		conn.Close()
		return nil, fmt.Errorf("%s: %w", address, ErrOtherVersion)
	} else if selected != protocol {
		conn.Close()
		return nil, fmt.Errorf("%s does not serve protocol %q", address, protocol)
	}
	return conn, nil
}

// FetchIdentity returns the identity in the certificate that address presents now.
func (d *Dialer) FetchIdentity(ctx context.Context, address string) (credentials.Identity, error) {
	conn, err := d.DialStream(ctx, address, httpProtocol)
	if err != nil {
		return credentials.Identity{}, err
	}
	defer conn.Close()
	return conn.GetPeer(), nil
}

// GetHTTPClient returns the client for https://HOST:PORT URLs of the fleet. It has
// no timeout and uses no proxy.
func (d *Dialer) GetHTTPClient() *http.Client { return d.httpClient }

// Close closes the idle HTTP connections and ends name lookups. Streams belong to their callers.
func (d *Dialer) Close() {
	d.httpClient.CloseIdleConnections()
	d.resolver.close()
}
