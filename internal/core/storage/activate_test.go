package storage

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestActivationReportsWhetherAFaultFollowedTheRename(t *testing.T) {
	for _, failingOperation := range []operation{operationSync, operationRename} {
		var isFailing atomic.Bool
		directory := t.TempDir()
		store := openStore(t, directory, Options{intercept: func(op operation, _ string, execute func() error) error {
			err := execute()
			if isFailing.Load() && op == failingOperation {
				return syscall.EIO
			}
			return err
		}})
		first, second := newFixture(content{"a": generateBytes(1, testPieceSize)}), newFixture(content{"a": generateBytes(2, testPieceSize)})
		installRelease(t, store, first)
		next := openDownload(t, store, second)
		next.complete()
		isFailing.Store(true)
		if _, err := store.Activate(record.DefaultChannel, next.Release); failingOperation == operationSync {
			require.ErrorIs(t, err, ErrSymlinkNotSynced)
			store.restoreSymlinks()
			require.True(t, store.hasUnsyncedSymlinks)
		} else {
			require.NoError(t, err)
		}
		activeID, _ := store.GetActive(record.DefaultChannel)
		require.Equal(t, second.digest, activeID)
		isFailing.Store(false)
		store.restoreSymlinks()
		require.False(t, store.hasUnsyncedSymlinks)
		require.NoError(t, store.Close())
	}
}
