package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungWriteDelaysTheAssignmentsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, diskReady, lateEndCount, writeCount := time.Now(), make(chan struct{}), 0, 0
		writes := boundedWrites{onLateEnd: func() { lateEndCount++ }}
		write := func() {
			<-diskReady
			writeCount++
		}
		writes.runWrite(write)
		writes.runWrite(write)
		require.Equal(t, maxSaveDelay, time.Since(startedAt))
		close(diskReady)
		writes.running.Wait()
		writes.runWrite(write)
		writes.running.Wait()
		require.Equal(t, []int{2, 1}, []int{writeCount, lateEndCount})
	})
}
