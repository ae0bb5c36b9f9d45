package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

const probeInterval = 50 * time.Millisecond

// ProbeLatency runs a competing flow over the link until ctx ends: one-byte TCP
// requests and responses. It calls report with each round-trip time, which
// includes the queues of both directions and any retransmission.
func (l *Link) ProbeLatency(ctx context.Context, report func(time.Duration)) error {
	client, server, err := connectPair(context.WithoutCancel(ctx), l.b.namespace, l.a.namespace, l.a.address)
	if err != nil {
		return fmt.Errorf("probe the latency of link %s: %w", l.Name, err)
	}
	// Both loops end with an error once the connections are closed; any earlier error cancels groupCtx.
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return echoBytes(server) })
	group.Go(func() error {
		for buffer := make([]byte, 1); ; time.Sleep(probeInterval) {
			start := time.Now()
			if _, err := client.Write(buffer); err != nil {
				return err
			}
			if _, err := client.Read(buffer); err != nil {
				return err
			}
			report(time.Since(start))
		}
	})
	<-groupCtx.Done()
	closeErr := errors.Join(client.Close(), server.Close())
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("probe the latency of link %s: %w", l.Name, err)
	}
	return closeErr
}

func echoBytes(connection io.ReadWriter) error {
	_, err := io.Copy(connection, connection)
	return err
}
