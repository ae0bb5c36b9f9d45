package exchange

import (
	"context"
	"fmt"
	"io"
	"sync"

	"rackswarm/internal/support/wakeup"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

// maxRetainedOutboxBytes is the largest buffer that an outbox keeps between writes.
const maxRetainedOutboxBytes = 4 << 10

// outbox queues small messages for one connection. Appending never blocks, and
// everything that accumulates during one socket write goes out in the next.
// Its methods are called under Exchange.mutex, except drainTo.
type outbox struct {
	queued  []byte
	wakeups wakeup.Signal
}

func newOutbox() outbox { return outbox{wakeups: wakeup.NewSignal()} }

// Write appends data to the queue.
func (o *outbox) Write(data []byte) (int, error) {
	o.queued = append(o.queued, data...)
	o.wakeups.Notify()
	return len(data), nil
}

// appendMessage queues message with its length prefix.
func (o *outbox) appendMessage(message proto.Message) error {
	if _, err := protodelim.MarshalTo(o, message); err != nil {
		return fmt.Errorf("encode %s: %w", proto.MessageName(message).Name(), err)
	}
	return nil
}

// prependMessage queues message ahead of everything else.
func (o *outbox) prependMessage(message proto.Message) error {
	later := o.queued
	o.queued = nil
	err := o.appendMessage(message)
	o.queued = append(o.queued, later...)
	return err
}

// drainTo writes the queue to writer until ctx ends or a write fails. It holds
// mutex only to swap buffers.
func (o *outbox) drainTo(ctx context.Context, writer io.Writer, mutex *sync.Mutex) error {
	var batch []byte
	for o.wakeups.Wait(ctx) {
		mutex.Lock()
		batch, o.queued = o.queued, batch[:0]
		mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := writer.Write(batch); err != nil {
			return err
		}
		if cap(batch) > maxRetainedOutboxBytes {
			batch = nil
		}
	}
	return context.Cause(ctx)
}
