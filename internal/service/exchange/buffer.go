package exchange

import (
	"math/bits"
	"runtime"
	"runtime/debug"
	"sync"

	"rackswarm/internal/service/transport"
)

// Buffer capacities rise from minBufferBytes in steps of a quarter of the
// preceding power of two, so at most a fifth of a larger buffer is unused.
const (
	minBufferShift = 12
	minBufferBytes = 1 << minBufferShift
)

// bufferPools holds a pool per size class.
var bufferPools [4 * (32 - minBufferShift)]sync.Pool

// frameBuffer is a pooled frame: a header followed by its payload.
type frameBuffer struct {
	bytes     []byte
	sizeClass int
	key       transport.PayloadKey // of an encrypted payload
}

// findSizeClass returns the smallest class that holds payloadBytes, and its capacity.
func findSizeClass(payloadBytes int) (sizeClass, capacity int) {
	if payloadBytes <= minBufferBytes {
		return 0, minBufferBytes
	}
	shift := bits.Len(uint(payloadBytes-1)) - 1
	step := 1 << (shift - 2)
	stepCount := (payloadBytes + step - 1) / step // 5 to 8
	return 4*(shift-minBufferShift) + stepCount - 4, stepCount * step
}

// allocateFrame returns a frame that starts with h. Its payload is undefined.
func allocateFrame(h header) *frameBuffer {
	sizeClass, capacity := findSizeClass(h.payloadBytes)
	frame, isPooled := bufferPools[sizeClass].Get().(*frameBuffer)
	if !isPooled {
		frame = &frameBuffer{bytes: make([]byte, headerBytes+capacity+transport.PayloadOverhead), sizeClass: sizeClass}
	}
	frame.setHeader(h)
	return frame
}

// setHeader replaces the header and resizes the frame to h.payloadBytes.
func (f *frameBuffer) setHeader(h header) {
	f.bytes = h.appendTo(f.bytes[:0])[:headerBytes+h.payloadBytes]
}

func (f *frameBuffer) getPayload() []byte { return f.bytes[headerBytes:] }

// setPayload copies payload into the frame, unless it is there already.
func (f *frameBuffer) setPayload(payload []byte) {
	if len(payload) > 0 && &payload[0] != &f.bytes[headerBytes] {
		copy(f.getPayload(), payload)
	}
}

// release returns the frame, which may be nil, to its pool.
func (f *frameBuffer) release() {
	if f != nil {
		bufferPools[f.sizeClass].Put(f)
	}
}

// freePooledBuffers returns the pooled memory to the kernel. An idle process
// allocates too little to start the two collections that empty a sync.Pool.
func freePooledBuffers() {
	runtime.GC()
	debug.FreeOSMemory()
}
