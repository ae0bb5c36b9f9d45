package e2e

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// uploadQuota is what one connection may send to a gated origin: more than a
	// small release, a manifest or the requests of a peer.
	uploadQuota = 256 << 10
	// smallSize passes the gate, and largeSize does not.
	smallSize = 100 << 10
	largeSize = 4 << 20
)

// proxy is a TCP proxy. Its cleanup waits until every connection has ended.
type proxy struct {
	net.Listener

	goroutines sync.WaitGroup
}

func newProxy(t *testing.T) *proxy {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	created := &proxy{Listener: listener}
	t.Cleanup(func() {
		listener.Close()
		created.goroutines.Wait()
	})
	return created
}

// forwardConnections connects each client to address. copyRequests forwards the client's direction.
func (p *proxy) forwardConnections(address string, copyRequests func(server io.Writer, client io.Reader)) {
	p.goroutines.Go(func() {
		for client, err := p.Accept(); err == nil; client, err = p.Accept() {
			server, err := net.Dial("tcp", address)
			if err != nil {
				client.Close()
				continue
			}
			p.goroutines.Go(func() {
				defer client.Close()
				_, _ = io.Copy(client, server)
			})
			p.goroutines.Go(func() {
				defer server.Close()
				copyRequests(server, client)
			})
		}
	})
}

// startGatedFleet returns a fleet whose origin is behind a proxy. The proxy
// suspends each connection after uploadQuota bytes, until openGate is called.
func startGatedFleet(t *testing.T) (fleet *Fleet, openGate func()) {
	t.Helper()
	return startFleetWithUploadQuota(t, uploadQuota)
}

// startFleetWithUploadQuota is startGatedFleet with quotaBytes for uploadQuota.
func startFleetWithUploadQuota(t *testing.T, quotaBytes int64) (fleet *Fleet, openGate func()) {
	t.Helper()
	return startGatedRacks(t, quotaBytes, "r1", "r2")
}

// startGatedRacks is startFleetWithUploadQuota with one server in each of racks.
func startGatedRacks(t *testing.T, quotaBytes int64, racks ...string) (fleet *Fleet, openGate func()) {
	t.Helper()
	gate := make(chan struct{})
	openGate = sync.OnceFunc(func() { close(gate) })
	proxy := newProxy(t)
	t.Cleanup(openGate)

	fleet = NewFleet(t)
	fleet.StartTracker()
	proxy.forwardConnections(fleet.StartOrigin("ams", "--advertise", proxy.Addr().String()).Address, func(server io.Writer, client io.Reader) {
		if _, err := io.CopyN(server, client, quotaBytes); err == nil {
			<-gate
			_, _ = io.Copy(server, client)
		}
	})
	for _, rack := range racks {
		fleet.StartAgent("ams", rack)
	}
	fleet.WaitUntilRegistered()
	return fleet, openGate
}

// startGatedPublish returns once the servers have received pieces of an upload that the gate has suspended.
func startGatedPublish(fleet *Fleet, source, name string) *Process {
	previousBytes := map[string]int64{}
	for _, server := range fleet.GetStatus().Servers {
		previousBytes[server.Name] = server.DownloadedBytes
	}
	publish := fleet.StartCommand("publish", source, "--name", name, "--wait")
	fleet.WaitUntilServers("has received pieces of "+name, func(server ServerStatus) bool {
		// One connection may have taken every piece into its socket buffer.
		return server.DownloadedBytes > previousBytes[server.Name]+uploadQuota/2
	})
	return publish
}
