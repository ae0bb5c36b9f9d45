package monitoring

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

const (
	// maxQueuedLineCount bounds the lines that wait for the reader of the log.
	maxQueuedLineCount = 4096
	// logFlushTimeout bounds the wait for that reader when the process exits.
	logFlushTimeout = time.Second
	// logBlockedDuration is how long a write may take before the node reports that its log is blocked.
	logBlockedDuration = 5 * time.Second
	// logWarningDuration is how long after its last dropped line a node reports the loss.
	logWarningDuration = time.Hour
)

// LogQueue is the log output of a node. Write never blocks and never fails: it drops
// a line that the output refuses or that overflows the queue. It is safe for concurrent use.
type LogQueue struct {
	lines   chan []byte   // a nil line ends the output
	flushed chan struct{} // closed once the output has ended
	// writeStartedAt is nil between writes to the output.
	writeStartedAt atomic.Pointer[time.Time]

	mutex        sync.Mutex
	droppedCount int64
	droppedAt    time.Time
	dropCause    string
}

// NewLogQueue returns a queue that writes to output until Close.
func NewLogQueue(output io.Writer) *LogQueue {
	queue := &LogQueue{lines: make(chan []byte, maxQueuedLineCount), flushed: make(chan struct{})}
	go func() {
		defer close(queue.flushed)
		for line := <-queue.lines; line != nil; line = <-queue.lines {
			queue.writeStartedAt.Store(new(time.Now()))
			if _, err := output.Write(line); err != nil {
				queue.dropLine(err.Error())
			}
			queue.writeStartedAt.Store(nil)
		}
	}()
	return queue
}

func (q *LogQueue) Write(line []byte) (int, error) {
	if len(line) == 0 {
		return 0, nil
	}
	select {
	case q.lines <- slices.Clone(line):
	default:
		q.dropLine("the reader of stderr does not keep up")
	}
	return len(line), nil
}

// Close waits up to logFlushTimeout for the queued lines. A blocked write
// cannot be interrupted, so its goroutine then lasts until the process exits.
func (q *LogQueue) Close() {
	timeout := time.After(logFlushTimeout)
	select {
	case q.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-q.flushed:
	case <-timeout:
	}
}

func (q *LogQueue) dropLine(cause string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.droppedCount, q.droppedAt, q.dropCause = q.droppedCount+1, time.Now(), cause
}

// queueHandler associates a logger with the queue to which it writes.
type queueHandler struct {
	slog.Handler

	queue *LogQueue
}

// NewLogger returns the logger of handler, which must write to the queue, for use with ListLogWarnings.
func (q *LogQueue) NewLogger(handler slog.Handler) *slog.Logger {
	return slog.New(queueHandler{Handler: handler, queue: q})
}

// findLogQueue returns an unused queue unless logger is a result of LogQueue.NewLogger.
func findLogQueue(logger *slog.Logger) *LogQueue {
	if handler, hasQueue := logger.Handler().(queueHandler); hasQueue {
		return handler.queue
	}
	return &LogQueue{}
}

// ListLogWarnings returns a warning if the output of logger is blocked, or its queue has dropped a line within logWarningDuration.
func ListLogWarnings(logger *slog.Logger) []fleetstatus.Warning {
	queue := findLogQueue(logger)
	if startedAt := queue.writeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > logBlockedDuration {
		return []fleetstatus.Warning{{Kind: fleetstatus.WarningLogDropped, Text: "the log is blocked, because nothing reads stderr; lines are queued, then dropped"}}
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if time.Since(queue.droppedAt) > logWarningDuration {
		return nil
	}
	return []fleetstatus.Warning{{Kind: fleetstatus.WarningLogDropped, Text: fmt.Sprintf("log lines were dropped (%s)", queue.dropCause)}}
}

func (q *LogQueue) getDroppedCount() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return float64(q.droppedCount)
}
