package parallel

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunJobsRunsEachJobOnce(t *testing.T) {
	jobsByWorker := make([][]int, 3)
	require.NoError(t, RunJobs(t.Context(), len(jobsByWorker), 5, func(workerIndex, jobIndex int) error {
		jobsByWorker[workerIndex] = append(jobsByWorker[workerIndex], jobIndex)
		return nil
	}))
	require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, slices.Concat(jobsByWorker...))
}

func TestRunJobsStopsAtTheFirstError(t *testing.T) {
	callCount := 0
	require.ErrorIs(t, RunJobs(t.Context(), 1, 5, func(int, int) error {
		callCount++
		return io.EOF
	}), io.EOF)
	require.Equal(t, 1, callCount)
}
