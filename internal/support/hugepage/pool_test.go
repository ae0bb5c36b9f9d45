package hugepage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

const testBufferBytes = 500 << 10

func TestBuffersDoNotOverlapAndSurviveUntilReleased(t *testing.T) {
	var pool Pool
	buffers := make([]*Buffer, 5)
	for index := range buffers {
		buffers[index] = pool.Allocate(testBufferBytes)
		copy(buffers[index].Bytes, bytes.Repeat([]byte{byte(index)}, testBufferBytes))
	}
	require.Equal(t, 2*pageBytes, pool.ReleaseIdleMemory())
	for index, buffer := range buffers {
		pool.ReleaseIdleMemory()
		require.Equal(t, testBufferBytes, bytes.Count(buffer.Bytes, []byte{byte(index)}))
		buffer.Release()
	}
	require.Equal(t, pageBytes, pool.ReleaseIdleMemory())
	reused := pool.Allocate(testBufferBytes)
	require.Equal(t, pageBytes, pool.ReleaseIdleMemory())
	reused.Release()
	pool.ReleaseIdleMemory()
	require.Zero(t, pool.ReleaseIdleMemory())
}

func TestAllocateRefusesWastefulSizes(t *testing.T) {
	for _, sizeBytes := range []int{0, 64 << 10, 300 << 10, 1<<maxCapacityShift + 1} {
		require.Nil(t, new(Pool).Allocate(sizeBytes), sizeBytes)
	}
}

func TestReferencedBufferGetsNewPages(t *testing.T) {
	var pool Pool
	buffer := pool.Allocate(testBufferBytes)
	buffer.Bytes[0], buffer.IsReferenced = 1, true
	buffer.Release()
	require.Same(t, buffer, pool.Allocate(testBufferBytes))
	require.Zero(t, buffer.Bytes[0])
}
