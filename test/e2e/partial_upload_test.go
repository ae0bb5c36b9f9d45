package e2e

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// uploadGate is a proxy before the first origin of a fleet. It suspends an upload at a stored size, so that no delay of the test lets it finish.
type uploadGate struct {
	t       *testing.T
	fleet   *Fleet
	address string
	// beforeForward, if it is not nil, is called before each chunk that a client sends.
	beforeForward atomic.Pointer[func()]
}

// installUploadGate restarts the first origin of fleet behind an uploadGate.
func installUploadGate(t *testing.T, fleet *Fleet) *uploadGate {
	t.Helper()
	origin, relay := fleet.Origins[0], newProxy(t)
	gate := &uploadGate{t: t, fleet: fleet, address: relay.Addr().String()}
	relay.forwardConnections(origin.Address, func(server io.Writer, client io.Reader) {
		for {
			if callback := gate.beforeForward.Load(); callback != nil {
				(*callback)()
			}
			if _, err := io.CopyN(server, client, 32<<10); err != nil {
				return
			}
		}
	})
	origin.Stop()
	origin.Args = append(origin.Args, "--advertise", gate.address)
	origin.Start()
	origin.WaitForStderr("caught up with the fleet")
	WaitUntil(t, "the origin is listed behind the proxy", func() bool { return strings.Contains(fleet.MustRun("status", "--json").Stdout, gate.address) })
	fleet.WaitUntilRegistered()
	return gate
}

// startPartialUpload returns a stopped publisher, of whose source the origin has stored at least storedBytes.
func (g *uploadGate) startPartialUpload(storedBytes int64, args ...string) *Process {
	g.t.Helper()
	origin, stopped := g.fleet.Origins[0], make(chan struct{})
	defer close(stopped)
	earlierSizes := listPackSizes(g.t, origin)
	isStored := func() bool {
		missingBytes := storedBytes
		for path, size := range listPackSizes(g.t, origin) {
			missingBytes -= size - earlierSizes[path]
		}
		return missingBytes <= 0
	}
	g.beforeForward.Store(new(func() {
		if isStored() {
			<-stopped
		}
	}))
	defer g.beforeForward.Store(nil)
	// The rate keeps the rest of the upload out of the socket buffers.
	publish := g.fleet.StartCommand(slices.Concat([]string{"publish"}, args, []string{"--upload-rate", fmt.Sprint(8*storedBytes, "bit")})...)
	WaitUntil(g.t, "the origin has part of the upload", func() bool {
		require.True(g.t, publish.IsRunning(), publish.ReadStderr())
		return isStored()
	})
	publish.SendSignal(syscall.SIGSTOP)
	return publish
}
