package chunking

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// lastFailureKey is the context key of an *atomic.Pointer[retriedFailure].
type lastFailureKey struct{}

type retriedFailure struct {
	err        error
	recordTime time.Time
}

// RecordRetry passes TrackRetries the failure after which a Bucket repeats a request
// under ctx. It restarts StallTimeout, since the Bucket limits its repetitions itself.
func RecordRetry(ctx context.Context, failure error) {
	if lastFailure, isTracked := ctx.Value(lastFailureKey{}).(*atomic.Pointer[retriedFailure]); isTracked {
		lastFailure.Store(&retriedFailure{failure, time.Now()})
	}
}

// getRetryTime returns the time of the last RecordRetry under ctx, or zero.
func getRetryTime(ctx context.Context) time.Time {
	if lastFailure, isTracked := ctx.Value(lastFailureKey{}).(*atomic.Pointer[retriedFailure]); isTracked && lastFailure.Load() != nil {
		return lastFailure.Load().recordTime
	}
	return time.Time{}
}

// TrackRetries returns the error of call. If call has stalled or ctx has ended, that error names the last failure of RecordRetry.
func TrackRetries(ctx context.Context, call func(context.Context) error) error {
	var lastFailure atomic.Pointer[retriedFailure]
	err := call(context.WithValue(ctx, lastFailureKey{}, &lastFailure))
	switch failure := lastFailure.Load(); {
	case err == nil || failure == nil:
	case ctx.Err() != nil:
		return &retryError{context.Cause(ctx), failure.err}
	case errors.Is(err, ErrStalled):
		return &retryError{err, failure.err}
	}
	return err
}

// retryError is the ErrStalled of a source whose requests were retried until cause.
type retryError struct{ cause, lastFailure error }

func (e *retryError) Error() string {
	return fmt.Sprintf("%v; the last retried request failed with: %v", e.cause, e.lastFailure)
}

func (e *retryError) Unwrap() []error { return []error{ErrStalled, e.cause} }
