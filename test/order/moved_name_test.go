package order

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// forwardAddress stands for a name that moves. moveTo closes its connections, and forwards later ones to target.
func forwardAddress(t *testing.T) (address string, moveTo func(target string)) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var mutex sync.Mutex
	var target string
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	forward := func(ctx context.Context, from, to net.Conn) {
		context.AfterFunc(ctx, func() { _ = from.Close() })
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	workers.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			mutex.Lock()
			connectionContext := ctx
			server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
			if mutex.Unlock(); err != nil {
				_ = client.Close()
				continue
			}
			workers.Go(func() { forward(connectionContext, client, server) })
			workers.Go(func() { forward(connectionContext, server, client) })
		}
	})
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		workers.Wait()
	})
	return listener.Addr().String(), func(next string) {
		mutex.Lock()
		defer mutex.Unlock()
		cancel()
		ctx, cancel = context.WithCancel(t.Context()) //nolint:fatcontext // each derives from that of the test
		target = next
	}
}

func TestTrackerWhoseNameMovesBackConfirmsNothingBesideItsReplacement(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	original := f.trackers[0]
	name, moveTo := forwardAddress(t)
	originalAddress := original.address
	for _, peer := range slices.Concat(f.origins, f.agents) {
		peer.args[slices.Index(peer.args, originalAddress)] = name
	}
	original.address = name
	moveTo(originalAddress)
	f.startWithFirstRelease()

	original.SendSignal(syscall.SIGSTOP)
	f.replaceTracker(0)
	moveTo(f.trackers[0].address)
	f.trackers[0].address = name
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	voters, _ := f.waitForVoters(2)
	for _, away := range voters {
		away.SendSignal(syscall.SIGSTOP)
	}
	moveTo(originalAddress)
	original.SendSignal(syscall.SIGCONT)
	requireUnconfirmed(t, f.runCommand(0, "pause"))

	for _, away := range voters {
		away.SendSignal(syscall.SIGCONT)
	}
	f.requireFinal("v1")
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
}
