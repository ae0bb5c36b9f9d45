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
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	gate := make(chan struct{})
	openGate = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(func() {
		openGate()
		listener.Close()
		goroutines.Wait()
	})

	fleet = NewFleet(t)
	fleet.StartTracker()
	origin := fleet.StartOrigin("ams", "--advertise", listener.Addr().String())
	goroutines.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", origin.Address)
			if err != nil {
				client.Close()
				continue
			}
			goroutines.Go(func() {
				defer client.Close()
				_, _ = io.Copy(client, server)
			})
			goroutines.Go(func() {
				defer server.Close()
				if _, err := io.CopyN(server, client, quotaBytes); err == nil {
					<-gate
					_, _ = io.Copy(server, client)
				}
			})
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
