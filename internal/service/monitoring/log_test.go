package monitoring

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newQueueLogger(output io.Writer) (*LogQueue, *slog.Logger) {
	queue := NewLogQueue(output)
	return queue, queue.NewLogger(slog.NewTextHandler(queue, nil))
}

func TestLogQueueFlushesLinesInOrder(t *testing.T) {
	var output strings.Builder
	queue, logger := newQueueLogger(&output)
	logger.Info("first")
	logger.Info("second")
	queue.Close()
	require.Regexp(t, "^.*msg=first\n.*msg=second\n$", output.String())
	require.Empty(t, ListLogWarnings(logger))
}

func TestLogQueueDropsLinesThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue, logger := newQueueLogger(writer)
		logger.Info("blocks the output")
		synctest.Wait()
		for range maxQueuedLineCount + 3 {
			logger.Info("line")
		}
		require.InDelta(t, 3, queue.getDroppedCount(), 0)
		require.Contains(t, ListLogWarnings(logger)[0].Text, "does not keep up")

		require.NoError(t, reader.Close())
		queue.Close()
		require.Contains(t, ListLogWarnings(logger)[0].Text, "closed pipe")
		time.Sleep(logWarningDuration + time.Second)
		require.Empty(t, ListLogWarnings(logger))
	})
}
