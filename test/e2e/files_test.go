package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test does not run in parallel, because it counts the allocations of the process.
func TestReleaseIsWrittenAndDescribedWithoutABufferOfItsSize(t *testing.T) {
	const size = 16<<20 + 3
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	directory := WriteRelease(t, 1, size)
	_, err := DescribeTree(directory)
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(size/2))

	content, err := os.ReadFile(filepath.Join(directory, "model.bin"))
	require.NoError(t, err)
	require.Equal(t, GenerateBytes(1, size), content)
}
