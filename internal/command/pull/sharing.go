package pull

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/rendezvous"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// NoListenAddress is the Config.ListenAddress of a pull that shares no pieces.
	NoListenAddress = "off"
	// peerListTimeout is how long a pull waits for the list of the others before it starts alone.
	peerListTimeout = time.Second
	// maxSharedStallCount is the number of stalls after which a pull continues alone, since the others may be the cause.
	maxSharedStallCount = 2
	// A complete pull stays for up to maxSeedTime, until no other has fetched a piece from it for seedIdleTime.
	seedIdleTime = 100 * time.Millisecond
	maxSeedTime  = 2 * time.Second
)

// openListener returns nil if the pull shares no pieces: it has no rack, or may not listen.
func openListener(ctx context.Context, config Config) (net.Listener, error) {
	if config.Location.IsCore() || config.ListenAddress == NoListenAddress {
		return nil, nil //nolint:nilnil // The pull downloads alone.
	}
	listener, err := transport.Listen(ctx, cmp.Or(config.ListenAddress, ":0"), transport.Options{})
	if err != nil && config.ListenAddress == "" {
		config.Logger.Warn("no port for other pulls; downloading alone", "error", err)
		return nil, nil //nolint:nilnil // as above
	} else if err != nil {
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	return listener, nil
}

// sharePieces serves the other pulls of the site, and follows their list, until ctx ends or stopSharing is called.
func (d *download) sharePieces(ctx context.Context, listener net.Listener) {
	storePeers := func(peers []topology.Member) {
		d.peers.Store(&peers)
		d.inputsChanged.Notify()
	}
	defer storePeers(nil)
	if listener == nil {
		return
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	server := transport.NewServer(d.Credentials, slog.New(slog.DiscardHandler)) // Pulls exit during handshakes all the time.
	d.exchange.Register(server)
	goroutines.Go(func() { _ = server.Serve(ctx, listener) }) // The others treat a closed port as a failed peer.
	goroutines.Go(func() {
		if wakeup.Sleep(ctx, peerListTimeout) && d.peers.CompareAndSwap(nil, new([]topology.Member)) {
			d.inputsChanged.Notify()
		}
	})
	rendezvous.WatchPeers(ctx, rendezvous.Config{
		Dialer: d.dialer, Trackers: d.Trackers, ManifestDigest: d.release.ManifestDigest, OnChange: storePeers,
		Self: topology.Member{Name: d.self.Name, Location: d.Location, Address: listener.Addr().String()},
	})
}

// seedPeers returns once the other pulls have the pieces that this one was last to import, which would otherwise enter the rack again.
func (d *download) seedPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxSeedTime)
	defer cancel()
	for previousBytes := int64(0); ; {
		uploadedBytes := d.exchange.GetStatistics().UploadedBytes
		if uploadedBytes == previousBytes || len(*d.peers.Load()) == 0 || !wakeup.Sleep(ctx, seedIdleTime) {
			return
		}
		previousBytes = uploadedBytes
	}
}
