package aesgcm

import (
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"
)

const (
	// A kernel processes chunks of chunkVectorCount vectors, each of up to maxLaneCount blocks.
	chunkVectorCount = 8
	maxLaneCount     = 4
	maxChunkSize     = chunkVectorCount * maxLaneCount * aes.BlockSize

	// reductionConstant holds the terms x^127, x^126 and x^121 of POLYVAL's polynomial.
	reductionConstant = 0xc2 << 56
	// firstCounter is that of a message's first block. The one before it masks the tag.
	firstCounter = 2
)

type block = [aes.BlockSize]byte

// kernel is the assembly for one vector size. Its slices have equal lengths, which are multiples of the chunk size.
type kernel struct {
	laneCount int
	// expandKey fills m.roundKeys, given the first.
	expandKey func(m *message)
	// hashChunks adds hashed to m.sum.
	hashChunks func(m *message, hashed []byte)
	// cryptChunks sets destination to source XOR the key stream from m.counters on, advances those, and does hashChunks.
	// It reads each chunk of hashed after it has written the earlier chunks of destination, and before it writes that one.
	cryptChunks func(m *message, hashed, destination, source []byte)
}

// message is the state of one encryption, decryption or MAC. GHASH is computed as POLYVAL
// of byte-reversed blocks, so every block below roundKeys and tagMask is byte-reversed.
type message struct {
	roundKeys [11]block
	tagMask   block
	// powers are those of the hash key, descending from the number of blocks in a chunk to 1.
	powers [chunkVectorCount * maxLaneCount]block
	// foldedPowers start with the XOR of both halves of each power, for Karatsuba multiplication.
	foldedPowers [chunkVectorCount * maxLaneCount]block
	counters     [maxLaneCount]block
	counterStep  block
	sum          block

	kernel    *kernel
	chunkSize int
}

func newMessage(selected *kernel, key *Key) *message {
	m := &message{kernel: selected, chunkSize: chunkVectorCount * selected.laneCount * aes.BlockSize, counterStep: block{byte(selected.laneCount)}}
	m.roundKeys[0] = block(key[:aesKeySize])
	selected.expandKey(m)

	var counter, hashKey block
	copy(counter[:], key[aesKeySize:])
	counter[aes.BlockSize-1] = firstCounter - 1
	blockCipher := key.newBlockCipher()
	blockCipher.Encrypt(m.tagMask[:], counter[:])
	blockCipher.Encrypt(hashKey[:], hashKey[:])
	for lane := range m.counters {
		counter[aes.BlockSize-1]++
		m.counters[lane] = reverseBlock(counter)
	}
	m.computePowers(multiplyByX(reverseBlock(hashKey)))
	return m
}

// computePowers multiplies by hashKey by hashing a chunk that is zero but for its last block.
func (m *message) computePowers(hashKey block) {
	chunk := make([]byte, m.chunkSize)
	for index, power := m.chunkSize/aes.BlockSize-1, hashKey; index >= 0; index-- {
		m.powers[index] = power
		binary.LittleEndian.PutUint64(m.foldedPowers[index][:], binary.LittleEndian.Uint64(power[:])^binary.LittleEndian.Uint64(power[8:]))
		*(*block)(chunk[m.chunkSize-aes.BlockSize:]) = reverseBlock(power)
		m.kernel.hashChunks(m, chunk)
		power, m.sum = m.sum, block{}
	}
}

func reverseBlock(input block) (output block) {
	binary.BigEndian.PutUint64(output[:], binary.LittleEndian.Uint64(input[8:]))
	binary.BigEndian.PutUint64(output[8:], binary.LittleEndian.Uint64(input[:]))
	return output
}

// multiplyByX multiplies in POLYVAL's field, which turns a reversed GHASH key into a POLYVAL key.
func multiplyByX(input block) (output block) {
	low, high := binary.LittleEndian.Uint64(input[:]), binary.LittleEndian.Uint64(input[8:])
	carry := high >> 63
	binary.LittleEndian.PutUint64(output[:], low<<1^carry)
	binary.LittleEndian.PutUint64(output[8:], (high<<1|low>>63)^(-carry&reductionConstant))
	return output
}

// encrypt fills ciphertext from plaintext, which has at least one chunk, and returns the tag.
func (m *message) encrypt(ciphertext, plaintext []byte) block {
	// The hash runs one chunk behind the encryption, so that of the first call is discarded.
	first, end := m.chunkSize, m.roundDownToChunks(len(plaintext))
	m.kernel.cryptChunks(m, plaintext[:first], ciphertext[:first], plaintext[:first])
	m.sum = block{}
	m.kernel.cryptChunks(m, ciphertext[:end-first], ciphertext[first:end], plaintext[first:end])
	m.cryptTail(ciphertext[end:], plaintext[end:])
	return m.computeTag(ciphertext[end-first:], 0, len(ciphertext))
}

// decrypt fills plaintext from ciphertext, and returns the expected tag.
func (m *message) decrypt(plaintext, ciphertext []byte) block {
	end := m.roundDownToChunks(len(ciphertext))
	m.kernel.cryptChunks(m, ciphertext[:end], plaintext[:end], ciphertext[:end])
	tag := m.computeTag(ciphertext[end:], 0, len(ciphertext))
	m.cryptTail(plaintext[end:], ciphertext[end:])
	return tag
}

func (m *message) authenticate(data []byte) block { return m.computeTag(data, len(data), 0) }

func (m *message) roundDownToChunks(size int) int { return size - size%m.chunkSize }

// cryptTail applies the key stream to less than a chunk, and leaves m.sum unchanged.
func (m *message) cryptTail(destination, source []byte) {
	chunk, sum := make([]byte, m.chunkSize), m.sum
	copy(chunk, source)
	m.kernel.cryptChunks(m, chunk, chunk, chunk)
	copy(destination, chunk)
	m.sum = sum
}

// computeTag hashes rest, which ends the message, and the sizes of the whole message.
func (m *message) computeTag(rest []byte, associatedSize, ciphertextSize int) block {
	end := m.roundDownToChunks(len(rest))
	m.kernel.hashChunks(m, rest[:end])

	// Leading zeros do not change a sum of zero, so the last blocks end a buffer of whole chunks, with m.sum added to the first.
	chunks := make([]byte, 2*maxChunkSize)
	tailBlockCount := (len(rest) - end + aes.BlockSize - 1) / aes.BlockSize
	tail, sum := chunks[len(chunks)-(tailBlockCount+1)*aes.BlockSize:], reverseBlock(m.sum)
	copy(tail, rest[end:])
	binary.BigEndian.PutUint64(tail[len(tail)-16:], uint64(associatedSize)*8)
	binary.BigEndian.PutUint64(tail[len(tail)-8:], uint64(ciphertextSize)*8)
	subtle.XORBytes(tail, tail, sum[:])
	m.sum = block{}
	m.kernel.hashChunks(m, chunks)

	tag := reverseBlock(m.sum)
	subtle.XORBytes(tag[:], tag[:], m.tagMask[:])
	return tag
}
