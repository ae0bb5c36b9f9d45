package lab

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/parallel"
	"rackswarm/internal/support/wakeup"
)

const (
	reserveChunkBytes = 64 << 20
	// reserveLeadBytes is how far the freed memory stays ahead of the files on tmpfs.
	reserveLeadBytes     = 2 << 30
	reserveCheckInterval = 10 * time.Millisecond
)

// A memoryReserve touches memory before the clock starts, and frees it just before tmpfs needs it.
// The host of a virtual machine may take back free pages, which makes the next write to them ten times slower.
// The zero value holds no memory.
type memoryReserve struct {
	cancel context.CancelFunc
	worker sync.WaitGroup
}

// fill replaces the reserve by one of sizeBytes, or of most of the free memory, for the tmpfs at directory.
func (m *memoryReserve) fill(ctx context.Context, directory string, sizeBytes int64) error {
	m.release()
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return fmt.Errorf("read the size of the free memory: %w", err)
	}
	// Linux reuses the most recently freed pages first, so the initial lead stays unused, and the host takes it back.
	chunkCount := int(min(sizeBytes+reserveLeadBytes, int64(system.Freeram)*int64(system.Unit)*3/4)/reserveChunkBytes) + 1
	memory, err := unix.Mmap(-1, 0, chunkCount*reserveChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map a reserve of %d bytes: %w", chunkCount*reserveChunkBytes, err)
	}
	adviseChunk := func(index, advice int) error {
		return unix.Madvise(memory[index*reserveChunkBytes:][:reserveChunkBytes], advice)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages are only slower.
	err = parallel.RunJobs(ctx, runtime.GOMAXPROCS(0), chunkCount, func(_, index int) error { return adviseChunk(index, unix.MADV_POPULATE_WRITE) })
	if err != nil {
		_ = unix.Munmap(memory)
		return fmt.Errorf("touch a reserve of %d bytes: %w", len(memory), err)
	}
	ctx, m.cancel = context.WithCancel(context.WithoutCancel(ctx))
	initialBytes := measureUsedBytes(directory)
	m.worker.Go(func() {
		for index := 0; index < chunkCount && ctx.Err() == nil; {
			if int64(index)*reserveChunkBytes < measureUsedBytes(directory)-initialBytes+reserveLeadBytes {
				_ = adviseChunk(index, unix.MADV_DONTNEED)
				index++
			} else {
				wakeup.Sleep(ctx, reserveCheckInterval)
			}
		}
		_ = unix.Munmap(memory)
	})
	return nil
}

func (m *memoryReserve) release() {
	if m.cancel != nil {
		m.cancel()
	}
	m.worker.Wait()
}

// measureUsedBytes returns 0 if directory cannot be examined.
func measureUsedBytes(directory string) int64 {
	var volume unix.Statfs_t
	_ = unix.Statfs(directory, &volume)
	return int64(volume.Blocks-volume.Bfree) * volume.Bsize
}
