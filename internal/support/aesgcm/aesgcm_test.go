package aesgcm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// forEachKernel calls run with each supported kernel selected, and then with none.
func forEachKernel(run func(name string)) {
	supported := kernels
	defer func() { kernels = supported }()
	for ; len(kernels) > 0; kernels = kernels[1:] {
		run(fmt.Sprintf("lanes=%d", kernels[0].laneCount))
	}
	run("standard")
}

// requireStandardResults compares each function with crypto/cipher, and requires that the bit at flippedIndex is authenticated.
func requireStandardResults(t *testing.T, key *Key, plaintext []byte, flippedIndex uint) {
	t.Helper()
	size, standard := len(plaintext), key.newStandardCipher()
	expected := standard.Seal(nil, key[aesKeySize:], plaintext, nil)
	expectedMAC := [TagSize]byte(standard.Seal(nil, key[aesKeySize:], nil, plaintext))
	forEachKernel(func(name string) {
		name = fmt.Sprintf("%s, size=%d", name, size)
		require.Equal(t, expectedMAC, key.ComputeMAC(plaintext), name)
		require.True(t, bytes.Equal(slices.Concat([]byte("prefix"), expected), key.Seal([]byte("prefix"), plaintext)), name)

		guard := bytes.Repeat([]byte{0xa5}, maxChunkSize+1)
		memory := slices.Concat(guard, make([]byte, len(expected)), guard)
		buffer := memory[len(guard):][:len(expected)]
		require.NoError(t, key.Open(buffer[:size], expected), name)
		require.True(t, bytes.Equal(plaintext, buffer[:size]), name)
		key.Seal(buffer[:0], buffer[:size])
		require.True(t, bytes.Equal(slices.Concat(guard, expected, guard), memory), name)
		require.NoError(t, key.Open(buffer[:size], buffer), name)
		require.True(t, bytes.Equal(plaintext, buffer[:size]), name)

		copy(buffer, expected)
		buffer[flippedIndex/8%uint(len(buffer))] ^= 1 << (flippedIndex % 8)
		require.ErrorContains(t, key.Open(buffer[:size], buffer), errAuthentication.Error(), name)
		require.True(t, bytes.Equal(make([]byte, size), buffer[:size]), name)
	})
}

func TestResultsEqualTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	sizes := []int{0, 1, 1 << 20, 16<<20 + 1}
	for offset := range 2*maxChunkSize + 2 {
		sizes = append(sizes, minVectorizedSize-1+offset)
	}
	for _, size := range sizes {
		input := make([]byte, KeySize+size)
		_, _ = random.Read(input)
		requireStandardResults(t, (*Key)(input), input[KeySize:], uint(random.Uint64()))
	}
}

func TestEveryBitOfTheTagIsChecked(t *testing.T) {
	for bitIndex := range uint(8 * TagSize) {
		requireStandardResults(t, &Key{}, bytes.Repeat([]byte{0xff}, minVectorizedSize), 8*minVectorizedSize+bitIndex)
	}
}

func TestOpenRefusesAnotherSize(t *testing.T) {
	require.EqualError(t, new(Key).Open(make([]byte, 4), make([]byte, 19)), "ciphertext has 19 bytes, expected 20")
}

func FuzzResultsEqualTheStandardLibrary(f *testing.F) {
	f.Add([]byte("key"), []byte("pattern"), uint16(minVectorizedSize+17), uint(0))
	f.Fuzz(func(t *testing.T, keyPrefix, pattern []byte, size uint16, flippedIndex uint) {
		var key Key
		copy(key[:], keyPrefix)
		plaintext := make([]byte, size)
		for part := range slices.Chunk(plaintext, len(pattern)+1) {
			copy(part, pattern)
		}
		requireStandardResults(t, &key, plaintext, flippedIndex)
	})
}

func BenchmarkKey(b *testing.B) {
	for _, size := range []int{minVectorizedSize, 1 << 20} {
		key, plaintext := &Key{1}, make([]byte, size)
		ciphertext := key.Seal(nil, plaintext)
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"Seal", func() { key.Seal(ciphertext[:0], plaintext) }},
			{"Open", func() { _ = key.Open(plaintext, ciphertext) }},
			{"ComputeMAC", func() { key.ComputeMAC(plaintext) }},
		} {
			forEachKernel(func(name string) {
				b.Run(fmt.Sprintf("%s/size=%dKiB/%s", operation.name, size>>10, name), func(b *testing.B) {
					b.SetBytes(int64(size))
					for b.Loop() {
						operation.run()
					}
				})
			})
		}
	}
}
