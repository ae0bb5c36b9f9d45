package storage

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestActivationSyncsTheSymlinkOfAnotherChannelOnlyOnceInEachProcess(t *testing.T) {
	var syncCount atomic.Int64
	directory, f := t.TempDir(), newFixture(content{"a": generateBytes(1, testPieceSize)})
	options := Options{intercept: func(op operation, path string, execute func() error) error {
		if op == operationSync && filepath.Base(path) == "first" {
			syncCount.Add(1)
		}
		return execute()
	}}
	for _, channels := range [][]string{{"first", "second", "third"}, {"fourth", "fifth"}} {
		store := openStore(t, directory, options)
		d := openDownload(t, store, f)
		d.complete()
		syncCount.Store(0)
		var expected int64
		for index, channel := range channels {
			_, err := store.Activate(channel, d.Release)
			require.NoError(t, err)
			if index == 0 {
				expected = syncCount.Load()
				require.Positive(t, expected)
			}
			require.Equal(t, expected, syncCount.Load(), channel)
		}
		require.NoError(t, store.Close())
	}
}

func TestActivationChecksItsPermissionDirectlyBeforeTheRename(t *testing.T) {
	const channel = record.DefaultChannel
	for _, isOutOfInodes := range []bool{false, true} {
		var isSwitching, hasBlocked atomic.Bool
		store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
			if isSwitching.Load() && strings.HasSuffix(path, ".next") && (op == operationCreate || op == operationLink) {
				if hasBlocked.Store(true); isOutOfInodes {
					return syscall.ENOSPC
				}
			}
			return execute()
		}})
		first, second := newFixture(content{"a": generateBytes(1, testPieceSize)}), newFixture(content{"a": generateBytes(2, testPieceSize)})
		installRelease(t, store, first)
		next := openDownload(t, store, second)
		next.complete()
		isSwitching.Store(true)
		errWithdrawn := errors.New("release was withdrawn while the disk was blocked")
		_, err := store.ActivateIfPermitted(channel, next.Release, func() error {
			if hasBlocked.Load() {
				return errWithdrawn
			}
			return nil
		})
		require.ErrorIs(t, err, errWithdrawn)
		require.NotErrorIs(t, err, ErrDiskFailed)
		store.restoreSymlinks()
		activeID, _ := store.GetActive(channel)
		require.Equal(t, first.digest, activeID)

		_, err = store.Activate(channel, next.Release)
		require.NoError(t, err)
		activeID, _ = store.GetActive(channel)
		require.Equal(t, second.digest, activeID)
		require.NoError(t, store.Close())
	}
}

func TestChannelStaysReadyDuringASwitch(t *testing.T) {
	for _, channel := range []string{record.DefaultChannel, "asr"} {
		store := openTemporaryStore(t)
		var releases []*Release
		for _, f := range []*fixture{newFixture(content{"a": generateBytes(1, testPieceSize)}), newFixture(content{"a": generateBytes(2, testPieceSize)})} {
			d := openDownload(t, store, f)
			d.complete()
			_, err := store.Activate(channel, d.Release)
			require.NoError(t, err)
			releases = append(releases, d.Release)
		}
		var switching sync.WaitGroup
		var isDone atomic.Bool
		switching.Go(func() {
			defer isDone.Store(true)
			for index := range 2000 {
				assert.NoError(t, store.replaceSymlink(channel, releases[index%2].id, store.disk.rename))
			}
		})
		var err error
		for err == nil && !isDone.Load() {
			err = store.CheckActiveComplete(channel)
		}
		switching.Wait()
		require.NoError(t, err, channel)
	}
}
