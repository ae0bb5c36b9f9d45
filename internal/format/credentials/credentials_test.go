package credentials_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

var nodeSubject = credentials.Identity{Role: credentials.RoleNode, Name: "ams-r1-07"}

// performHandshake returns the verdict of each side on the other's certificate.
func performHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (clientErr, serverErr error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()

	serverResult := make(chan error)
	go func() { serverResult <- tls.Server(serverSocket, serverConfig).Handshake() }()
	return tls.Client(clientSocket, clientConfig).Handshake(), <-serverResult
}

func TestInitKeepsSigningKeysOutOfNodeDirectory(t *testing.T) {
	fleet := credentialstest.NewFleet(t)

	require.Equal(t, fleet.Operator.GetFleetID(), fleet.Node.GetFleetID())
	require.True(t, fleet.Operator.IsOperator())
	_, err := fleet.Node.GetSigningKey()
	require.ErrorIs(t, err, credentials.ErrNotOperator)
	_, err = credentials.LoadAuthority(fleet.NodeDirectory, "")
	require.ErrorContains(t, err, "requires the authority key")

	for _, path := range []string{
		fleet.OperatorDirectory,
		filepath.Join(fleet.OperatorDirectory, credentials.AuthorityKeyFile),
		filepath.Join(fleet.OperatorDirectory, credentials.IdentityFile),
		filepath.Join(fleet.NodeDirectory, credentials.IdentityFile),
	} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	fleet := credentialstest.NewFleet(t)

	require.ErrorContains(t, credentials.Init(filepath.Dir(fleet.NodeDirectory)), "already exists")
	require.Equal(t, fleet.Node.GetIdentity(), fleet.LoadNode(t).GetIdentity())
}

func TestLoadNamesTheCause(t *testing.T) {
	foreignIdentity, err := os.ReadFile(filepath.Join(credentialstest.NewFleet(t).NodeDirectory, credentials.IdentityFile))
	require.NoError(t, err)
	cases := map[string]struct {
		file     string
		contents []byte // nil removes the file
		expected string
	}{
		"missing authority":       {credentials.AuthorityCertificateFile, nil, "rackswarm init"},
		"empty authority":         {credentials.AuthorityCertificateFile, []byte{}, "no PEM block"},
		"missing identity":        {credentials.IdentityFile, nil, "identity.pem: no such file"},
		"truncated identity":      {credentials.IdentityFile, foreignIdentity[:len(foreignIdentity)-40], "read identity.pem"},
		"foreign identity":        {credentials.IdentityFile, foreignIdentity, "another fleet"},
		"invalid revocation list": {credentials.RevocationListFile, []byte("text"), "no PEM block"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			directory := credentialstest.NewFleet(t).NodeDirectory
			path := filepath.Join(directory, testCase.file)
			if testCase.contents == nil {
				require.NoError(t, os.Remove(path))
			} else {
				require.NoError(t, os.WriteFile(path, testCase.contents, 0o600))
			}
			_, err := credentials.Load(directory)
			require.ErrorContains(t, err, testCase.expected)
		})
	}
}

func TestLoadAcceptsCRLF(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	for _, name := range []string{credentials.AuthorityCertificateFile, credentials.IdentityFile} {
		path := filepath.Join(fleet.NodeDirectory, name)
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(contents, []byte("\n"), []byte("\r\n")), 0o600))
	}
	require.Equal(t, fleet.Operator.GetFleetID(), fleet.LoadNode(t).GetFleetID())
}

func TestLoadToleratesClockSkew(t *testing.T) {
	// The clock of each synctest bubble starts at the same instant.
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(30 * 24 * time.Hour)
		require.NoError(t, credentials.Init(directory))
	})
	synctest.Test(t, func(t *testing.T) {
		nodeDirectory := filepath.Join(directory, credentials.NodeDirectory)
		_, err := credentials.Load(nodeDirectory)
		require.ErrorContains(t, err, "this host's clock reads")

		time.Sleep(24 * 24 * time.Hour) // six days behind the issuer
		node, err := credentials.Load(nodeDirectory)
		require.NoError(t, err)
		require.False(t, credentials.IsNearExpiry(node.GetIdentity().ExpiresAt, time.Now()))

		time.Sleep(credentials.DefaultLifetime)
		require.True(t, credentials.IsNearExpiry(node.GetIdentity().ExpiresAt, time.Now()))

		time.Sleep(7 * 24 * time.Hour)
		_, err = credentials.Load(nodeDirectory)
		require.ErrorContains(t, err, "expired at")
		_, err = credentials.LoadIgnoringExpiry(nodeDirectory)
		require.NoError(t, err)
	})
}

func TestHandshakeChecksBothCertificates(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	expired, err := fleet.Authority.IssueInMemory(nodeSubject, -time.Hour)
	require.NoError(t, err)
	revoked := fleet.Issue(t, nodeSubject)
	fleet.Node.Revoke(2, []string{revoked.GetIdentity().Serial})

	cases := map[string]struct {
		peer     *credentials.Credentials
		expected string // empty if the peer is accepted
	}{
		"per-host certificate": {fleet.Issue(t, nodeSubject), ""},
		"current operator":     {fleet.Issue(t, credentials.Identity{Role: credentials.RoleOperator, Generation: 2}), ""},
		"replaced operator":    {fleet.Operator, "replaced by generation 2"},
		"revoked node":         {revoked, "is revoked"},
		"expired node":         {expired, "expired at"},
		"foreign node":         {credentialstest.NewFleet(t).Node, "another fleet"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			// The peer checks nothing, so that each verdict is that of fleet.Node.
			peerClient, peerServer := testCase.peer.ClientTLSConfig(), testCase.peer.ServerTLSConfig()
			peerClient.VerifyConnection, peerServer.VerifyConnection = nil, nil
			_, serverErr := performHandshake(t, peerClient, fleet.Node.ServerTLSConfig())
			clientErr, _ := performHandshake(t, fleet.Node.ClientTLSConfig(), peerServer)
			verdicts := []error{serverErr, clientErr}
			if testCase.peer.IsOperator() {
				require.ErrorIs(t, clientErr, credentials.ErrOperator)
				verdicts = verdicts[:1]
			}
			for _, actual := range verdicts {
				if testCase.expected == "" {
					require.NoError(t, actual)
				} else {
					require.ErrorContains(t, actual, testCase.expected)
				}
			}
		})
	}
}

// An operator's certificate is public: every record carries it.
func TestHandshakeRequiresThePrivateKey(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	operatorKey, err := fleet.Operator.GetSigningKey()
	require.NoError(t, err)
	config := fleet.Node.ClientTLSConfig()
	mismatched, err := config.GetClientCertificate(nil)
	require.NoError(t, err)
	mismatched.Certificate, mismatched.Leaf = [][]byte{operatorKey.Certificate}, nil
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return mismatched, nil }

	_, serverErr := performHandshake(t, config, fleet.Node.ServerTLSConfig())
	require.ErrorContains(t, serverErr, "invalid signature")
}

func TestHandshakeRequiresCertificateAndTLS13(t *testing.T) {
	fleet := credentialstest.NewFleet(t)

	anonymous := fleet.Node.ClientTLSConfig()
	anonymous.GetClientCertificate = nil
	_, serverErr := performHandshake(t, anonymous, fleet.Node.ServerTLSConfig())
	require.ErrorContains(t, serverErr, "didn't provide a certificate")

	outdated := fleet.Node.ClientTLSConfig()
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	_, serverErr = performHandshake(t, outdated, fleet.Node.ServerTLSConfig())
	require.ErrorContains(t, serverErr, "unsupported versions")
}

func TestRenewalAppliesWithoutReload(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	path := filepath.Join(fleet.NodeDirectory, credentials.IdentityFile)
	require.NoError(t, os.Chmod(path, 0o640))

	renewed, err := fleet.Authority.ReplaceIdentity(fleet.NodeDirectory, nodeSubject, time.Hour)
	require.NoError(t, err)
	require.Equal(t, renewed, fleet.Node.GetIdentity())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), info.Mode().Perm())

	require.NoError(t, os.Truncate(path, 100))
	require.Equal(t, renewed, fleet.Node.GetIdentity(), "a partial copy must leave the previous certificate in use")
}

func TestAuthorityRefusesAnotherFleet(t *testing.T) {
	fleet, foreign := credentialstest.NewFleet(t), credentialstest.NewFleet(t)

	_, err := fleet.Authority.ReplaceIdentity(foreign.NodeDirectory, nodeSubject, time.Hour)
	require.ErrorIs(t, err, credentials.ErrForeignFleet)

	_, err = credentials.LoadAuthority(fleet.OperatorDirectory, filepath.Join(foreign.OperatorDirectory, credentials.AuthorityKeyFile))
	require.ErrorContains(t, err, "is not the authority key")

	foreignList, err := foreign.Authority.ExtendRevocationList([]string{"1f"})
	require.NoError(t, err)
	_, err = fleet.Node.VerifyRevocationList(foreignList)
	require.ErrorContains(t, err, "not signed by the fleet authority")
}

func TestRevocationListOnlyGrows(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	first, err := fleet.Authority.ExtendRevocationList([]string{"0A:1B"})
	require.NoError(t, err)
	require.NoError(t, fleet.Authority.StoreRevocationList(first))
	for _, invalid := range []string{"", "xyz", "-1", "0", strings.Repeat("f", 42)} {
		_, err = fleet.Authority.ExtendRevocationList([]string{invalid})
		require.ErrorContains(t, err, "expected a hexadecimal number", invalid)
	}

	list, err := fleet.Authority.ExtendRevocationList([]string{"a1b", "2c"})
	require.NoError(t, err)
	actual, err := fleet.Node.VerifyRevocationList(list)
	require.NoError(t, err)
	require.Equal(t, []string{"a1b", "2c"}, actual)

	require.NoError(t, fleet.Authority.StoreRevocationList(list))
	operator, err := credentials.Load(fleet.OperatorDirectory)
	require.NoError(t, err)
	require.ErrorIs(t, operator.CheckNotRevoked(credentials.Identity{Serial: "2c"}), credentials.ErrRevoked)
}

func TestCheckNodeName(t *testing.T) {
	require.NoError(t, nodeSubject.CheckNodeName("ams-r1-07"))
	require.ErrorContains(t, nodeSubject.CheckNodeName("ams-r1-08"), `issued to node "ams-r1-07"`)
	require.NoError(t, credentials.Identity{Role: credentials.RoleNode}.CheckNodeName("ams-r1-08"))
}
