// Package workload generates the traffic of a service that shares its links with a
// rollout: audio streams, file uploads and greedy flows. It measures the latency of the first two.
//
// A request is a 4-byte big-endian length and that many bytes. Its response is one byte.
package workload

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
)

// Port is the TCP port of the receiving host.
const Port = 7090

const (
	lengthBytes     = 4
	readBufferBytes = 32 << 10
)

// ServeRequests answers the requests on listener until ctx ends, and then closes it.
func ServeRequests(ctx context.Context, listener net.Listener) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept a connection of the service: %w", err)
		}
		handlers.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			_ = answerRequests(connection) // The client reports a failed connection.
		})
	}
}

func answerRequests(connection net.Conn) error {
	for reader := bufio.NewReaderSize(connection, readBufferBytes); ; {
		length, err := reader.Peek(lengthBytes)
		if err != nil {
			return err
		}
		if _, err := reader.Discard(lengthBytes + int(binary.BigEndian.Uint32(length))); err != nil {
			return err
		}
		if _, err := connection.Write([]byte{0}); err != nil {
			return err
		}
	}
}
