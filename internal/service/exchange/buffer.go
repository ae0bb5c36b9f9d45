package exchange

import (
	"math/bits"
	"runtime"
	"runtime/debug"
	"sync"

	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/hugepage"
)

// Buffer capacities rise from minBufferBytes in steps of a quarter of the
// preceding power of two, so at most a fifth of a larger buffer is unused.
const (
	minBufferShift = 12
	minBufferBytes = 1 << minBufferShift
)

// bufferPools holds a pool per size class.
var bufferPools [4 * (32 - minBufferShift)]sync.Pool

// ciphertextPool never holds plaintext, as transport.Conn.SpliceDetached requires.
var ciphertextPool hugepage.Pool

// frameBuffer is a pooled frame: a header followed by its payload, so that a
// piece goes out in one write with no copy to join the two.
type frameBuffer struct {
	bytes     []byte
	sizeClass int

	cipher payloadCipher
	key    transport.PayloadKey
	// spliceable, if set, holds the payload, and bytes only the header.
	spliceable *hugepage.Buffer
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
	frame.cipher = cipherNone
	frame.setHeader(h)
	return frame
}

// allocateEncryptedFrame is allocateFrame for a payload in cipher, into which the caller writes only ciphertext.
func allocateEncryptedFrame(h header, cipher payloadCipher) *frameBuffer {
	if cipher == cipherCTR {
		if buffer := ciphertextPool.Allocate(h.payloadBytes); buffer != nil {
			return &frameBuffer{bytes: h.appendTo(make([]byte, 0, headerBytes)), cipher: cipher, spliceable: buffer}
		}
	}
	frame := allocateFrame(h)
	frame.cipher = cipher
	return frame
}

// setHeader replaces the header and resizes the frame to h.payloadBytes.
func (f *frameBuffer) setHeader(h header) {
	f.bytes = h.appendTo(f.bytes[:0])[:headerBytes+h.payloadBytes]
}

func (f *frameBuffer) getPayload() []byte {
	if f.spliceable != nil {
		return f.spliceable.Bytes
	}
	return f.bytes[headerBytes:]
}

// setPayload copies payload into the frame, unless it is there already.
func (f *frameBuffer) setPayload(payload []byte) {
	if len(payload) > 0 && &payload[0] != &f.getPayload()[0] {
		copy(f.getPayload(), payload)
	}
}

// release returns the frame, which may be nil, to its pool.
func (f *frameBuffer) release() {
	switch {
	case f == nil:
	case f.spliceable != nil:
		f.spliceable.Release()
	default:
		bufferPools[f.sizeClass].Put(f)
	}
}

// freePooledBuffers returns the pooled memory to the kernel. An idle process
// allocates too little to start the two collections that empty a sync.Pool.
func freePooledBuffers() {
	runtime.GC()
	debug.FreeOSMemory()
}
