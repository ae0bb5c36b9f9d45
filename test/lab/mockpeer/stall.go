package mockpeer

import (
	"context"
	"io"
	"net"
	"sync"
)

// minStalledBytes is above the size of control messages and handshakes, and below that of most pieces.
const minStalledBytes = 16 << 10

// runStallingProxy forwards the connections of listener to backendAddress until ctx ends.
func (p *peer) runStallingProxy(ctx context.Context, listener net.Listener, backendAddress string) error {
	var relays sync.WaitGroup
	defer relays.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		client, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		relays.Go(func() { p.relayUntilStall(ctx, client, backendAddress) })
	}
}

// relayUntilStall relays both directions. It forwards only half of the backend's
// first large write, and then keeps the connection open until the client gives up.
func (p *peer) relayUntilStall(ctx context.Context, client net.Conn, backendAddress string) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	backend, err := net.Dial("tcp", backendAddress)
	if err != nil {
		p.Logger.Warn("proxy cannot reach its backend", "error", err)
		return
	}
	var responses sync.WaitGroup
	defer responses.Wait()
	defer backend.Close()
	responses.Go(func() {
		for buffer := make([]byte, 2*minStalledBytes); ; {
			count, readErr := backend.Read(buffer)
			if count >= minStalledBytes {
				_, _ = client.Write(buffer[:count/2]) // A closed client ends the copy below.
				p.Logger.Info(misbehaviorMessage, "mode", p.Mode)
				return
			}
			if _, err := client.Write(buffer[:count]); err != nil || readErr != nil {
				client.Close()
				return
			}
		}
	})
	if _, err := io.Copy(backend, client); err != nil {
		// The backend has timed out on the stalled piece; the client must not notice.
		_, _ = io.Copy(io.Discard, client)
	}
}
