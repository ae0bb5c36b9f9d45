package fastblock

import "encoding/binary"

// The loops in this file process 8 bytes in one integer.

const byteSignBits = 0x8080808080808080

// subtractBytes sets each byte of differences to that of block minus that of base.
func subtractBytes(differences, block, base []byte) {
	offset := 0
	for ; offset+8 <= len(block); offset += 8 {
		word, baseWord := loadQuadword(block, offset), loadQuadword(base, offset)
		storeQuadword(differences, offset, (word|byteSignBits)-baseWord&^byteSignBits^(word^^baseWord)&byteSignBits)
	}
	for ; offset < len(block); offset++ {
		differences[offset] = block[offset] - base[offset]
	}
}

// addBytes is the inverse of subtractBytes.
func addBytes(block, differences, base []byte) {
	offset := 0
	for ; offset+8 <= len(block); offset += 8 {
		word, baseWord := loadQuadword(differences, offset), loadQuadword(base, offset)
		storeQuadword(block, offset, word&^byteSignBits+baseWord&^byteSignBits^(word^baseWord)&byteSignBits)
	}
	for ; offset < len(block); offset++ {
		block[offset] = differences[offset] + base[offset]
	}
}

func loadQuadword(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+8 : offset+8])
}

func storeQuadword(data []byte, offset int, word uint64) {
	binary.LittleEndian.PutUint64(data[offset:offset+8:offset+8], word)
}

// swapMiddleWords exchanges the second and the third 16 bits of quadword.
func swapMiddleWords(quadword uint64) uint64 {
	changed := (quadword ^ quadword>>16) & 0xffff0000
	return quadword ^ changed ^ changed<<16
}

// splitHalves copies the low and the high 16 bits of each 32-bit element of block.
func splitHalves(low, high, block []byte) {
	offset := 0
	for ; offset+8 <= len(low); offset += 8 {
		first, second := swapMiddleWords(loadQuadword(block, 2*offset)), swapMiddleWords(loadQuadword(block, 2*offset+8))
		storeQuadword(low, offset, first<<32>>32|second<<32)
		storeQuadword(high, offset, first>>32|second>>32<<32)
	}
	for ; offset < len(low); offset += 2 {
		copy(low[offset:offset+2], block[2*offset:])
		copy(high[offset:offset+2], block[2*offset+2:])
	}
}

// joinHalves is the inverse of splitHalves.
func joinHalves(block, low, high []byte) {
	offset := 0
	for ; offset+8 <= len(low); offset += 8 {
		lowWords, highWords := loadQuadword(low, offset), loadQuadword(high, offset)
		storeQuadword(block, 2*offset, swapMiddleWords(lowWords<<32>>32|highWords<<32))
		storeQuadword(block, 2*offset+8, swapMiddleWords(lowWords>>32|highWords>>32<<32))
	}
	for ; offset < len(low); offset += 2 {
		copy(block[2*offset:], low[offset:offset+2])
		copy(block[2*offset+2:], high[offset:offset+2])
	}
}
