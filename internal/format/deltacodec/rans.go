package deltacodec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

const (
	// laneCount is the number of interleaved states. Four vectors of eight hide
	// the latency of the table look-up.
	laneCount = 32
	// A state stays in [minState, 1<<stateBits), by moving 16 bits at a time.
	minState  = 1 << maxStepBits
	stateBits = 31
	// maxStepBits is the most raw bits that one step moves.
	maxStepBits = 15
	// seedSize is the number of bytes that the encoder's initial states carry.
	seedSize = 2 * laneCount
	// maxGroupStreamBytes exceeds what the steps of a group read or write, at
	// one word each, plus the overrun of a vector.
	maxGroupStreamBytes = 4 << 10
)

// stream is an interleaved rANS stream. It is a stack: the encoder writes words
// below position, in the reverse of the order in which the decoder reads them.
// The caller leaves maxGroupStreamBytes of room before it codes a group.
type stream struct {
	states   [laneCount]uint32
	data     []byte
	position int
}

// seedStates starts encoding. A state cannot start empty, so each carries a word of seed.
func (s *stream) seedStates(seed []byte) {
	for lane := range s.states {
		s.states[lane] = 1<<16 | uint32(binary.LittleEndian.Uint16(seed[2*lane:]))
	}
}

// recoverSeed ends decoding.
func (s *stream) recoverSeed(seed []byte) error {
	for lane, state := range s.states {
		if state>>16 != 1 {
			return errors.New("rANS states do not end at an initial value")
		}
		binary.LittleEndian.PutUint16(seed[2*lane:], uint16(state))
	}
	return nil
}

// pushStates ends encoding. It moves the significant bits of each state into lane 0,
// and that state into the stream.
func (s *stream) pushStates() {
	for lane := laneCount - 1; lane > 0; lane-- {
		bitCount := uint32(bits.Len32(s.states[lane])) - 1
		s.pushWideBits(0, s.states[lane], bitCount)
		s.pushBits(0, bitCount-maxStepBits, 4)
	}
	s.position -= 4
	binary.LittleEndian.PutUint32(s.data[s.position:], s.states[0])
}

// popStates starts decoding.
func (s *stream) popStates() {
	s.states[0] = binary.LittleEndian.Uint32(s.data[s.position:]) & (1<<stateBits - 1)
	s.position += 4
	for lane := 1; lane < laneCount; lane++ {
		bitCount := s.popBits(0, 4) + maxStepBits
		s.states[lane] = 1<<bitCount | s.popWideBits(0, bitCount)
	}
}

// spillState moves a word of state below position if state is at least limit.
// Like refillState it has no branch, which would be unpredictable.
func spillState(data []byte, position int, state, limit uint32) (_ uint32, nextPosition int) {
	spillMask := spreadSign(limit - 1 - state)
	binary.LittleEndian.PutUint16(data[position-2:position], uint16(state))
	return state >> (spillMask & 16), position - int(spillMask&2)
}

// refillState appends the word at position to state if that is below minState.
func refillState(data []byte, position int, state uint32) (_ uint32, nextPosition int) {
	refillMask := spreadSign(state - minState)
	word := uint32(binary.LittleEndian.Uint16(data[position : position+2]))
	return state<<(refillMask&16) | word&refillMask, position + int(refillMask&2)
}

// computeSymbolLimit returns the smallest state that encodeSymbol would overflow.
func computeSymbolLimit(code uint32) uint32 { return code & 0xffff << (stateBits - probabilityBits) }

// encodeSymbol adds the symbol whose entry in the encodeTables is code.
func encodeSymbol(state, code uint32) uint32 {
	frequency, firstSlot := code&0xffff, code>>16&(slotCount-1)
	return state/frequency<<probabilityBits + state%frequency + firstSlot
}

func decodeSymbol(tables *decodeTables, table, state uint32) (symbol int32, nextState uint32) {
	entry := tables[table<<probabilityBits|state&(slotCount-1)]
	return int32(entry) >> 24, entry&0xfff*(state>>probabilityBits) + entry>>12&0xfff
}

func (s *stream) pushSymbol(lane int, code uint32) {
	state, position := spillState(s.data, s.position, s.states[lane], computeSymbolLimit(code))
	s.states[lane], s.position = encodeSymbol(state, code), position
}

func (s *stream) popSymbol(lane int, tables *decodeTables, table uint32) int32 {
	symbol, state := decodeSymbol(tables, table, s.states[lane])
	s.states[lane], s.position = refillState(s.data, s.position, state)
	return symbol
}

// pushBits encodes the low bitCount bits of value, at most maxStepBits.
func (s *stream) pushBits(lane int, value, bitCount uint32) {
	state, position := spillState(s.data, s.position, s.states[lane], 1<<(stateBits-bitCount))
	s.states[lane], s.position = state<<bitCount|value&(1<<bitCount-1), position
}

func (s *stream) popBits(lane int, bitCount uint32) uint32 {
	state := s.states[lane]
	s.states[lane], s.position = refillState(s.data, s.position, state>>bitCount)
	return state & (1<<bitCount - 1)
}

// pushWideBits encodes the low bitCount bits of value, in as many steps as they need.
func (s *stream) pushWideBits(lane int, value, bitCount uint32) {
	for ; bitCount > maxStepBits; bitCount -= maxStepBits {
		s.pushBits(lane, value, maxStepBits)
		value >>= maxStepBits
	}
	s.pushBits(lane, value, bitCount)
}

func (s *stream) popWideBits(lane int, bitCount uint32) uint32 {
	stepCount := (max(bitCount, 1) - 1) / maxStepBits
	value := s.popBits(lane, bitCount-stepCount*maxStepBits)
	for range stepCount {
		value = value<<maxStepBits | s.popBits(lane, maxStepBits)
	}
	return value
}
