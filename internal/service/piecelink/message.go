package piecelink

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rackswarm/internal/support/wakeup"
)

const (
	// maxOutboxBytes bounds the unsent messages. A peer that falls further behind ends the link.
	maxOutboxBytes = 8 << 20
	// maxRetainedOutboxBytes is the largest buffer that is kept between writes.
	maxRetainedOutboxBytes = 4 << 10
)

// outbox queues the frames of the message connection. Whatever accumulates during one write goes out in the next.
type outbox struct {
	wakeups wakeup.Signal

	mutex  sync.Mutex
	queued []byte
	// probeCount is the number of probes to answer. Their clock is read right before the write.
	probeCount   int
	isOverflowed bool
}

// SendMessage queues message, which has at most MaxMessageBytes. It never blocks, and may precede Run.
func (l *Link) SendMessage(message []byte) {
	l.outbox.addFrame(frame{kind: kindMessage, data: message})
}

func (o *outbox) addFrame(added frame) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isOverflowed = o.isOverflowed || len(o.queued) > maxOutboxBytes; !o.isOverflowed {
		o.queued = added.appendTo(o.queued)
	}
	o.wakeups.Notify()
}

func (o *outbox) addProbe() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.probeCount++; o.probeCount > maxUnansweredProbes {
		return fmt.Errorf("more than %d probes are unanswered", maxUnansweredProbes)
	}
	o.wakeups.Notify()
	return nil
}

func (l *Link) writeMessages(ctx context.Context, c *connection) error {
	if l.options.IsRemote && l.handlers.OpenPayload != nil {
		l.mutex.Lock()
		l.sendProbeIfDue(time.Now())
		l.mutex.Unlock()
	}
	var batch []byte
	for o := &l.outbox; o.wakeups.Wait(ctx); {
		o.mutex.Lock()
		probeCount, isOverflowed := o.probeCount, o.isOverflowed
		batch, o.queued, o.probeCount = o.queued, batch[:0], 0
		o.mutex.Unlock()
		if isOverflowed {
			return fmt.Errorf("more than %d bytes of messages are unsent", maxOutboxBytes)
		}
		for range probeCount {
			now := time.Now()
			state := l.sender.getState(now)
			response := frame{kind: kindProbeResponse, fields: [4]uint64{uint64(now.Sub(l.epoch)), uint64(state.StarvedTime), uint64(state.WindowBytes), uint64(state.LossBytes)}}
			batch = response.appendTo(batch)
		}
		if len(batch) == 0 {
			continue
		}
		if err := c.WriteBuffers(batch); err != nil {
			return fmt.Errorf("send messages: %w", err)
		}
		if cap(batch) > maxRetainedOutboxBytes {
			batch = nil
		}
	}
	return nil
}
