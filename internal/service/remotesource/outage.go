package remotesource

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/support/wakeup"
)

const (
	// maxIdleConnectionCount exceeds the number of concurrent reads, so that each reuses a connection.
	maxIdleConnectionCount = 128

	// maxAttemptCount bounds the SDK's attempts at one request, and those at a server that has never answered.
	maxAttemptCount = 5
	// bodyTimeout ends a response that has become slow. Its remainder is requested on another connection.
	bodyTimeout = 10 * time.Second
	// headerTimeout bounds the wait for a response.
	headerTimeout = 20 * time.Second
	// documentTimeout and maxDocumentSize bound a manifest, or one page of a hub's listing.
	documentTimeout = 30 * time.Second
	maxDocumentSize = 64 << 20

	// outageTimeout bounds the repetitions of a request, so that a publication outlasts a restart of the store.
	outageTimeout    = time.Minute
	outageRetryDelay = 500 * time.Millisecond
)

// temporaryError is a failure after which a request is repeated.
type temporaryError struct {
	cause error
	// retryDelay is the server's Retry-After, or zero.
	retryDelay time.Duration
}

func (e *temporaryError) Error() string { return e.cause.Error() }
func (e *temporaryError) Unwrap() error { return e.cause }

// callDuringOutage repeats call while it returns a temporaryError, the SDK gives up on an error that it considers temporary, or the response breaks off.
func callDuringOutage[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for startTime := time.Now(); ; {
		result, err := call()
		_, lacksAttempts := errors.AsType[*retry.MaxAttemptsError](err)
		_, lacksRetryQuota := errors.AsType[ratelimit.QuotaExceededError](err)
		retryDelay := outageRetryDelay
		if temporary, isTemporary := errors.AsType[*temporaryError](err); isTemporary {
			retryDelay = max(retryDelay, temporary.retryDelay)
		} else if !lacksAttempts && !lacksRetryQuota && !isTruncatedResponse(err) {
			return result, err
		}
		if retryDelay > outageTimeout {
			return result, fmt.Errorf("%w; retry after %s", err, retryDelay)
		}
		if time.Since(startTime) > outageTimeout {
			return result, err
		}
		recordRetry(ctx, err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return result, fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
}

// recordRetry is chunking.RecordRetry, unless the end of ctx may have caused failure.
func recordRetry(ctx context.Context, failure error) {
	if ctx.Err() == nil {
		chunking.RecordRetry(ctx, failure)
	}
}

// recordingRetryer calls recordRetry for the retries within the SDK.
type recordingRetryer struct{ aws.RetryerV2 }

func (r recordingRetryer) GetRetryToken(ctx context.Context, failure error) (func(error) error, error) {
	recordRetry(ctx, failure)
	return r.RetryerV2.GetRetryToken(ctx, failure)
}

// isTruncatedResponse also covers a response without a length, whose early end only its parser detects.
func isTruncatedResponse(err error) bool {
	_, isMalformed := errors.AsType[*xml.SyntaxError](err) // Its message depends on where the document ends.
	return errors.Is(err, io.ErrUnexpectedEOF) || isMalformed
}

// readWithRetries fills data from offset with the responses of requestRange. It resumes one that breaks off or becomes slow.
func readWithRetries(ctx context.Context, offset int64, data []byte, requestRange func(ctx context.Context, offset int64, size int) (io.ReadCloser, error)) error {
	for progressTime := time.Now(); len(data) > 0; {
		requestCtx, cancel := context.WithCancelCause(ctx)
		body, err := callDuringOutage(ctx, func() (io.ReadCloser, error) { return requestRange(requestCtx, offset, len(data)) })
		if err != nil {
			cancel(nil)
			return err
		}
		timeout := time.AfterFunc(bodyTimeout, func() { cancel(fmt.Errorf("no complete response within %s", bodyTimeout)) })
		readCount, err := io.ReadFull(body, data)
		timeout.Stop()
		body.Close()
		cancel(nil)
		if data, offset = data[readCount:], offset+int64(readCount); err != nil {
			err = fmt.Errorf("receive bytes %s: %w", formatRange(offset, len(data)), err)
			recordRetry(ctx, err)
		}
		if readCount > 0 {
			progressTime = time.Now()
		} else if time.Since(progressTime) > outageTimeout || !wakeup.Sleep(ctx, outageRetryDelay) {
			return err
		}
	}
	return nil
}

func formatRange(offset int64, size int) string {
	return fmt.Sprintf("%d-%d", offset, offset+int64(size)-1)
}

// fetchDocument repeats fetch during an outage, and limits each attempt to documentTimeout.
func fetchDocument(ctx context.Context, fetch func(context.Context) error) error {
	_, err := callDuringOutage(ctx, func() (struct{}, error) {
		attemptCtx, cancel := context.WithTimeoutCause(ctx, documentTimeout, fmt.Errorf("no complete response within %s", documentTimeout))
		defer cancel()
		return struct{}{}, fetch(attemptCtx)
	})
	return err
}

func readDocument(body io.Reader) ([]byte, error) {
	document, err := io.ReadAll(io.LimitReader(body, maxDocumentSize+1))
	if err != nil {
		return nil, &temporaryError{cause: err}
	}
	if len(document) > maxDocumentSize {
		return nil, fmt.Errorf("the response exceeds %d bytes", maxDocumentSize)
	}
	return document, nil
}
