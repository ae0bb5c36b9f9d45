package piecelink

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// A block is what its connection sends in minBlockDuration or half a round trip, and the kernel holds about one more
// that is unsent. Later bytes wait in user space, where they can still take another connection or be cancelled.
const (
	minBlockDuration = 25 * time.Millisecond
	minBlockBytes    = 8 << 10
	maxBlockBytes    = 2 << 20
)

// sender cuts payloads into blocks.
type sender struct {
	// turn is held while a block is cut or NextPayload runs, and guards current and offset.
	// A channel would wake a goroutine for each block, which limits a link to about 15,000 a second.
	turn    sync.Mutex
	current *outgoing // nil once it is cut
	offset  int

	mutex       sync.Mutex
	starvedTime time.Duration // in the NextPayload calls that have returned
	starvedAt   time.Time     // zero unless one is running
	meter       flowcontrol.ConnectionMeter
}

// outgoing is a payload whose blocks are being written.
type outgoing struct {
	Payload

	unwrittenBytes atomic.Int64
	hasFailed      atomic.Bool
}

// finishBytes accounts for byteCount bytes that are written, or never will be.
func (o *outgoing) finishBytes(byteCount int, isSent bool) {
	if !isSent {
		o.hasFailed.Store(true)
	}
	if o.unwrittenBytes.Add(-int64(byteCount)) == 0 {
		o.Release(!o.hasFailed.Load())
	}
}

// dropCurrent is called after the writers have ended.
func (s *sender) dropCurrent() {
	if s.current != nil {
		s.current.finishBytes(len(s.current.Ciphertext)-s.offset, false)
	}
}

func (s *sender) getState(now time.Time) flowcontrol.SenderState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return flowcontrol.SenderState{StarvedTime: s.starvedTime + now.Sub(cmp.Or(s.starvedAt, now)), WindowBytes: s.meter.GetWindowBytes(), LossBytes: s.meter.GetLossBytes()}
}

// loadPayload sets s.current. The caller holds s.turn.
func (s *sender) loadPayload(ctx context.Context, nextPayload func(context.Context) (Payload, error)) error {
	s.mutex.Lock()
	s.starvedAt = time.Now()
	s.mutex.Unlock()
	payload, err := nextPayload(ctx)
	s.mutex.Lock()
	s.starvedTime, s.starvedAt = s.starvedTime+time.Since(s.starvedAt), time.Time{}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if sizeBytes := len(payload.Ciphertext); sizeBytes == 0 || sizeBytes > MaxPayloadBytes || len(payload.Header) > MaxHeaderBytes {
		payload.Release(false)
		return fmt.Errorf("payload has %d bytes and a header of %d, expected 1 to %d and at most %d", sizeBytes, len(payload.Header), MaxPayloadBytes, MaxHeaderBytes)
	}
	s.current, s.offset = &outgoing{Payload: payload}, 0
	s.current.unwrittenBytes.Store(int64(len(payload.Ciphertext)))
	return nil
}

// block is a part of a payload.
type block struct {
	payload        *outgoing
	offset, length int
}

// cutBlock returns the next block, of about blockBytes.
func (l *Link) cutBlock(ctx context.Context, blockBytes int) (block, error) {
	s := &l.sender
	s.turn.Lock() // Its holder waits only until ctx ends.
	defer s.turn.Unlock()
	if ctx.Err() != nil {
		return block{}, context.Cause(ctx)
	}
	if s.current == nil {
		if err := s.loadPayload(ctx, l.handlers.NextPayload); err != nil {
			return block{}, err
		}
	}
	cut := block{s.current, s.offset, len(s.current.Ciphertext) - s.offset}
	if l.options.IsRemote && cut.length > blockBytes+blockBytes/2 {
		cut.length = blockBytes
	}
	if limiter := l.options.Limiter; limiter != nil {
		cut.length = min(cut.length, limiter.Burst())
		// WaitN would fail before the deadline of ctx, with an error that is no timeout.
		if !wakeup.Sleep(ctx, limiter.ReserveN(time.Now(), cut.length).Delay()) {
			return block{}, context.Cause(ctx)
		}
	}
	if s.offset += cut.length; s.offset == len(s.current.Ciphertext) {
		s.current = nil
	}
	return cut, nil
}

// setSendCount applies the number of connections that the peer requests.
func (l *Link) setSendCount(count uint64) error {
	if count < 1 || count > flowcontrol.MaxConnectionCount {
		return fmt.Errorf("connection count is %d, expected 1 to %d", count, flowcontrol.MaxConnectionCount)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousCount := len(l.listSendingConnections())
	l.sendCount = min(max(int(count), l.options.MinConnectionCount), flowcontrol.MaxConnectionCount)
	sending := l.listSendingConnections()
	for _, c := range sending[min(previousCount, len(sending)):] {
		c.activations.Notify()
	}
	l.countChanges.Notify()
	return nil
}

// writeBlocks gives c a block whenever it has room.
func (l *Link) writeBlocks(ctx context.Context, c *connection) error {
	l.mutex.Lock()
	index := slices.Index(l.blockConnections, c)
	l.mutex.Unlock()
	var encoded []byte
	for ctx.Err() == nil {
		sendingCount := l.CountSendingConnections()
		if index >= sendingCount {
			c.activations.Wait(ctx)
			continue
		}
		if err := l.updateBlockSize(c, sendingCount); err != nil {
			return err
		}
		// A sole connection may as well wait in its write, while the next payload is loaded early.
		if sendingCount > 1 {
			if err := l.limitWriteTime(c, 0, c.WaitUntilWritable); err != nil {
				return fmt.Errorf("wait for the peer to read: %w", err)
			}
		}
		cut, err := l.cutBlock(ctx, c.sizer.sizeBytes)
		if err != nil {
			return err
		}
		payload := cut.payload
		announcement := frame{kind: kindBlock, fields: [4]uint64{payload.ID, uint64(len(payload.Ciphertext)), uint64(cut.offset), uint64(cut.length)}}
		if cut.offset == 0 {
			announcement.data = payload.Header
		}
		encoded = announcement.appendTo(encoded[:0])
		err = l.limitWriteTime(c, cut.length, func() error { return c.WriteDetached(encoded, payload.Ciphertext[cut.offset:][:cut.length]) })
		if payload.finishBytes(cut.length, err == nil); err != nil {
			return fmt.Errorf("send a block: %w", err)
		}
	}
	return nil
}

// limitWriteTime calls write, which fails if the peer reads byteCount and the socket's backlog more slowly than Options.MinRate.
func (l *Link) limitWriteTime(c *connection, byteCount int, write func() error) error {
	if l.options.MinRate == 0 {
		return write()
	}
	transferTime := time.Duration(byteCount+c.sizer.sizeBytes) * time.Second / time.Duration(l.options.MinRate)
	if err := c.SetWriteDeadline(time.Now().Add(l.options.StallTimeout + transferTime)); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	return c.SetWriteDeadline(time.Time{}) // Messages may follow at any time.
}

// blockSizer derives the block size and the unsent limit of a connection from its TCP_INFO.
type blockSizer struct {
	sizeBytes   int // a power of two, so that it rarely changes
	updatedAt   time.Time
	state       transport.TCPState // at updatedAt
	hasTriedBBR bool
}

func (l *Link) updateBlockSize(c *connection, sendingCount int) error {
	s := &c.sizer
	if time.Since(s.updatedAt) < minBlockDuration {
		return nil
	}
	state := c.GetTCPState()
	l.sender.mutex.Lock()
	l.sender.meter.AddSample(time.Now(), flowcontrol.ConnectionSample{
		ConnectionCount: sendingCount, WindowBytes: state.WindowBytes, CongestionBytes: state.CongestionBytes, SegmentBytes: state.SegmentBytes,
		SentSegmentCount: int(state.SentSegmentCount - s.state.SentSegmentCount), HasLoss: state.RetransmissionCount != s.state.RetransmissionCount,
		RoundTrip: state.RoundTrip, MinRoundTrip: state.MinRoundTrip,
	})
	needsBBR := !s.hasTriedBBR && l.options.IsRemote && l.sender.meter.ShouldIgnoreLoss(state.MinRoundTrip)
	l.sender.mutex.Unlock()
	if needsBBR {
		s.hasTriedBBR = true
		_ = c.SetCongestionControl("bbr") // Where the host refuses it, the link opens more connections.
	}
	s.state = state
	roundTripCount := max(minBlockDuration.Seconds()/max(state.RoundTrip, time.Microsecond).Seconds(), 0.5)
	byteCount := min(max(float64(min(state.WindowBytes, state.CongestionBytes))*roundTripCount, minBlockBytes), maxBlockBytes)
	sizeBytes := 1 << (bits.Len(uint(byteCount*1.5)) - 1)
	if s.updatedAt = time.Now(); sizeBytes == s.sizeBytes {
		return nil
	}
	s.sizeBytes = sizeBytes
	if err := c.SetUnsentLimit(sizeBytes); err != nil {
		return fmt.Errorf("set the limit of unsent bytes: %w", err)
	}
	return nil
}
