package diskprobe

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbeReportsAHangUntilTheWriteReturns(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var changeCount atomic.Int64
		probe, resumed := New(func() { changeCount.Add(1) }, first, second), make(chan struct{})
		probe.writeFile = func(path string) error {
			assert.Equal(t, first, filepath.Dir(path), "one file system is probed once")
			<-resumed
			return writeFile(path)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go probe.Run(ctx)

		time.Sleep(probeInterval + hangTimeout - time.Second)
		require.NoError(t, probe.CheckHang())
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, probe.CheckHang(), first)

		close(resumed)
		time.Sleep(2 * hangTimeout)
		require.NoError(t, probe.CheckHang())
		require.EqualValues(t, 2, changeCount.Load())
	})
	require.FileExists(t, filepath.Join(first, fileName))
}

func TestProbeReportsOnlyAFailedOrReadOnlyDisk(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var result atomic.Uintptr
		probe := New(func() {}, directory)
		probe.writeFile = func(string) error { return syscall.Errno(result.Load()) }
		go probe.Run(t.Context())
		for _, errno := range []syscall.Errno{syscall.EROFS, syscall.ENOSPC, syscall.EIO, syscall.EMFILE} {
			result.Store(uintptr(errno))
			time.Sleep(2 * probeInterval)
			require.Equal(t, errno == syscall.EROFS || errno == syscall.EIO, probe.GetWriteError() != nil, errno)
		}
	})
}
