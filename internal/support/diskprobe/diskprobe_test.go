package diskprobe

import (
	"context"
	"path/filepath"
	"sync/atomic"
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
		probe.writeFile = func(path string) {
			assert.Equal(t, first, filepath.Dir(path), "one file system is probed once")
			<-resumed
			writeFile(path)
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
