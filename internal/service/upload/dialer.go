package upload

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/service/transport"
)

// On a long path, random loss limits a CUBIC connection to a few Mbit/s, and the link needs a hundred. BBR fills
// it with a few, and gains from no more than their send buffers need. journal/one-engine.md has the measurements.
const (
	longPathRoundTrip     = 10 * time.Millisecond
	longPathAlgorithm     = "bbr"
	maxBBRConnectionCount = 16
)

var errEnoughConnections = errors.New("the link has as many connections as BBR needs")

// linkDialer opens the connections of one link. It is safe for concurrent use.
type linkDialer struct {
	client  *Client
	meter   *linkMeter
	usesBBR bool
	slots   *semaphore.Weighted
}

// newLinkDialer selects BBR if roundTrip is long and the kernel allows it. Otherwise the link has the host's default.
func (c *Client) newLinkDialer(meter *linkMeter, roundTrip time.Duration) *linkDialer {
	d := &linkDialer{client: c, meter: meter, usesBBR: roundTrip >= longPathRoundTrip && c.control.conn.SetCongestionControl(longPathAlgorithm) == nil}
	if d.slots = semaphore.NewWeighted(math.MaxInt64); d.usesBBR {
		d.slots = semaphore.NewWeighted(maxBBRConnectionCount)
	}
	return d
}

// dialConnection is a piecelink.DialFunc. A link continues without a further connection that fails.
func (d *linkDialer) dialConnection(ctx context.Context) (*transport.Conn, error) {
	if !d.slots.TryAcquire(1) {
		return nil, errEnoughConnections
	}
	conn, err := d.client.dialer.DialStream(ctx, d.client.address, pieceProtocolName)
	if err != nil {
		d.slots.Release(1)
		return nil, err
	}
	if d.usesBBR {
		_ = conn.SetCongestionControl(longPathAlgorithm) // It has succeeded on the control connection.
	}
	d.meter.addConnection(conn)
	return conn, nil
}
