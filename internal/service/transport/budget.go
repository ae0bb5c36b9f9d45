package transport

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
)

// maxUnbudgetedSize is the size in bytes up to which a message never waits for a MessageBudget.
const maxUnbudgetedSize = 32 << 10

// MessageBudget limits the total size of the large messages that any number of connections read and process at once.
type MessageBudget struct {
	capacity  int
	freeBytes *semaphore.Weighted
}

// NewMessageBudget returns a budget of capacity bytes.
func NewMessageBudget(capacity int) *MessageBudget {
	return &MessageBudget{capacity: capacity, freeBytes: semaphore.NewWeighted(int64(capacity))}
}

// ReadMessage is Conn.ReadMessage, but reserves the message's size before it allocates that. It waits for
// the reservation until ctx is cancelled. After a success, call release once message has been processed.
func (b *MessageBudget) ReadMessage(ctx context.Context, conn *Conn, message proto.Message, maxSize int) (release func(), err error) {
	size, err := conn.readMessageSize(min(maxSize, b.capacity))
	if err != nil {
		return nil, err
	}
	release = func() {}
	if size > maxUnbudgetedSize {
		if err := b.freeBytes.Acquire(ctx, int64(size)); err != nil {
			return nil, fmt.Errorf("reserve memory for a message of %d bytes: %w", size, err)
		}
		release = func() { b.freeBytes.Release(int64(size)) }
	}
	if err := conn.readMessageBody(message, size); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
