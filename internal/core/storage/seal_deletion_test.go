package storage

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileDeletedBeforeItsFinalModeIsNoDiskFault(t *testing.T) {
	var isDeleted atomic.Bool
	store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		if op == operationChmod && filepath.Base(path) == "model.bin" && !isDeleted.Swap(true) {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		return execute()
	}})
	d := openDownload(t, store, newFixture(content{"model.bin": generateBytes(1, 1000)}))
	d.complete()
	require.True(t, isDeleted.Load())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	require.Zero(t, d.faultCount)
}
