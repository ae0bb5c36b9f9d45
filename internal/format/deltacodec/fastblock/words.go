package fastblock

import "encoding/binary"

// subtractBytes sets each byte of differences to that of block minus that of base.
func subtractBytes(differences, block, base []byte) {
	for index := range differences {
		differences[index] = block[index] - base[index]
	}
}

// addBytes is the inverse of subtractBytes.
func addBytes(block, differences, base []byte) {
	for index := range block {
		block[index] = differences[index] + base[index]
	}
}

// splitHalves copies the low and the high 16 bits of each 32-bit element of block.
func splitHalves(low, high, block []byte) {
	for offset := 0; offset < len(low); offset += 2 {
		element := binary.LittleEndian.Uint32(block[2*offset:])
		binary.LittleEndian.PutUint16(low[offset:], uint16(element))
		binary.LittleEndian.PutUint16(high[offset:], uint16(element>>16))
	}
}

// joinHalves is the inverse of splitHalves.
func joinHalves(low, high, block []byte) {
	for offset := 0; offset < len(low); offset += 2 {
		binary.LittleEndian.PutUint32(block[2*offset:], uint32(binary.LittleEndian.Uint16(high[offset:]))<<16|uint32(binary.LittleEndian.Uint16(low[offset:])))
	}
}
