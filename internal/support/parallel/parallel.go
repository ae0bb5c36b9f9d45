// Package parallel runs numbered jobs on a fixed set of workers.
package parallel

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// RunJobs calls runJob for each index below jobCount, in ascending order of start, on at
// most workerCount goroutines. It stops at the first error. Calls with an equal workerIndex
// never overlap, so a worker can reuse a buffer.
func RunJobs(ctx context.Context, workerCount, jobCount int, runJob func(workerIndex, jobIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for workerIndex := range min(workerCount, jobCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				jobIndex := int(startedCount.Add(1)) - 1
				if jobIndex >= jobCount {
					return nil
				}
				if err := runJob(workerIndex, jobIndex); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
