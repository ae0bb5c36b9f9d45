package trackerclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// maxSnapshotSize limits one decompressed snapshot, in bytes.
const maxSnapshotSize = 64 << 20

var errNoSnapshot = errors.New("no status received")

// readStatusStream passes each snapshot of one tracker to yield, and returns nil once yield returns false.
func (c *Client) readStatusStream(ctx context.Context, address, path string, yield func(*fleetstatus.Snapshot) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(attemptTimeout, func() { cancel(errNoSnapshot) })
	defer watchdog.Stop()
	ctx = transport.WithProgress(ctx, func() { watchdog.Reset(attemptTimeout) })
	base, separator := c.getVerifier().GetLast(), "?"
	if strings.Contains(path, separator) {
		separator = "&"
	}
	body, err := c.dialer.OpenResponse(ctx, address, fmt.Sprintf("%s%s%s=%x", path, separator, trackerpb.BaseParameter, base.GetDigest()))
	if err != nil {
		return err
	}
	defer body.Close()
	return c.decodeStatusStream(body, base, address, func(snapshot *fleetstatus.Snapshot, newest *record.Record) bool {
		watchdog.Stop()
		defer watchdog.Reset(attemptTimeout)
		c.observeNewest(ctx, address, newest)
		return yield(snapshot)
	})
}

func (c *Client) decodeStatusStream(stream io.Reader, base *record.Record, address string, yield func(*fleetstatus.Snapshot, *record.Record) bool) error {
	decompressor, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(trackerpb.StatusWindowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	messages := bufio.NewReader(decompressor)
	var newest *record.Record
	for {
		encoded := &trackerpb.Snapshot{}
		if err := (protodelim.UnmarshalOptions{MaxSize: maxSnapshotSize}).UnmarshalFrom(messages, encoded); err != nil {
			return fmt.Errorf("read status: %w", err)
		}
		if len(encoded.GetEnvelope()) > 0 {
			verified, err := c.getVerifier().Verify(encoded.GetEnvelope(), newest, base)
			if err != nil {
				return err
			}
			c.dialer.GetCredentials().Revoke(verified.State.Position.Generation, verified.RevokedSerials)
			newest = verified
		}
		if !yield(fleetstatus.DecodeSnapshot(encoded, newest.GetState(), address), newest) {
			return nil
		}
	}
}
