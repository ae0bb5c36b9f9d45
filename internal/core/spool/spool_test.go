package spool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func createSpool(t *testing.T, capacityBytes int64) *Spool[int, int] {
	t.Helper()
	spool, err := Create[int, int](t.TempDir(), capacityBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, spool.Close()) })
	return spool
}

func buildValue(key int) []byte { return bytes.Repeat([]byte{byte(key)}, 1+key*7%30) }

func TestEveryListedValueIsIntactAndTheNewestAreListed(t *testing.T) {
	spool := createSpool(t, 100)
	for newest := range 100 {
		require.NoError(t, spool.AppendValue(newest, -newest, buildValue(newest)))
		require.NoError(t, spool.AppendValue(newest, 1, []byte("duplicate key")))
		require.NoError(t, spool.AppendValue(-1, 1, make([]byte, 101)))
		for key := range newest + 1 {
			entry, isPresent := spool.FindEntry(key)
			require.True(t, isPresent || key < newest-1)
			if actual := make([]byte, entry.SizeBytes); isPresent {
				require.True(t, spool.ReadValue(entry, actual))
				require.Equal(t, buildValue(key), actual)
				require.Equal(t, -key, entry.Metadata)
			}
		}
	}
	status, err := spool.file.Stat()
	require.NoError(t, err)
	require.LessOrEqual(t, status.Size(), int64(100))
}

func TestValueThatIsOverwrittenAfterItsLookupIsNotIntact(t *testing.T) {
	spool := createSpool(t, 4)
	require.NoError(t, spool.AppendValue(0, 0, []byte("old")))
	entry, _ := spool.FindEntry(0)
	require.NoError(t, spool.AppendValue(1, 0, []byte("new")))
	require.False(t, spool.ReadValue(entry, make([]byte, entry.SizeBytes)))
}

func TestIndexIsBounded(t *testing.T) {
	spool := createSpool(t, 1<<20)
	for key := range maxEntryCount + 10 {
		require.NoError(t, spool.AppendValue(key, 0, []byte{1}))
	}
	require.Len(t, spool.entries, maxEntryCount)
}
