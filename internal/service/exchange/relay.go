package exchange

import (
	"context"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/transport"
)

// relayLifetime is how long the ciphertext of an uploaded piece waits for its first request.
const relayLifetime = time.Second

// This experiment is off unless RELAY_MIB sets its memory. An upload waits RELAY_WAIT_MS for
// that memory, and so follows the swarm. See journal/upload-roofline.md.
var (
	relayMemory  = semaphore.NewWeighted(readSetting("RELAY_MIB") << 20)
	maxRelayWait = time.Duration(readSetting("RELAY_WAIT_MS")) * time.Millisecond
	relayBuffers sync.Map // of *RelayBuffer, by pieceKey
)

func readSetting(name string) int64 {
	value, _ := strconv.ParseInt(os.Getenv(name), 10, 64)
	return value
}

// RelayBuffer receives the ciphertext of an uploaded piece, which the Exchange then sends as it is.
type RelayBuffer struct{ frame *frameBuffer }

// ReserveRelayBuffer returns nil if the swarm is too far behind the upload.
func ReserveRelayBuffer(pieceBytes int) *RelayBuffer {
	if !relayMemory.TryAcquire(int64(pieceBytes)) {
		ctx, cancel := context.WithTimeout(context.Background(), maxRelayWait)
		defer cancel()
		if relayMemory.Acquire(ctx, int64(pieceBytes)) != nil {
			return nil
		}
	}
	return &RelayBuffer{allocateFrame(header{payloadBytes: pieceBytes})}
}

// GetCiphertext returns the buffer's memory.
func (b *RelayBuffer) GetCiphertext() []byte { return b.frame.getCiphertext() }

// OfferPiece passes on the buffer, which holds a verified piece under key.
func (b *RelayBuffer) OfferPiece(id swarm.ContentID, index int, key transport.PayloadKey) {
	b.frame.isEncrypted, b.frame.key = true, key
	relayBuffers.Store(pieceKey{id, index}, b)
	time.AfterFunc(relayLifetime, func() { takeRelayedFrame(cacheKey{pieceKey: pieceKey{id, index}}).release() })
}

// takeRelayedFrame returns a raw frame that answers requests for key, or nil.
func takeRelayedFrame(key cacheKey) *frameBuffer {
	stored, _ := relayBuffers.LoadAndDelete(key.pieceKey)
	buffer, isStored := stored.(*RelayBuffer)
	if !isStored {
		return nil
	}
	pieceBytes := len(buffer.frame.getPayload())
	relayMemory.Release(int64(pieceBytes))
	buffer.frame.setHeader(header{kindRawPiece, key.pieceKey, pieceBytes, key.encoding})
	return buffer.frame
}
