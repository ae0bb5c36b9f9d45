package remotesource

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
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
	// headerTimeout bounds the first wait for a response.
	headerTimeout = 20 * time.Second
	// documentTimeout and maxDocumentSize bound a manifest, or one page of a hub's listing.
	documentTimeout = 30 * time.Second
	maxDocumentSize = 64 << 20

	// outageTimeout bounds the repetitions of a request while the source sends no data, so that a publication outlasts a restart of the store.
	outageTimeout    = time.Minute
	outageRetryDelay = 500 * time.Millisecond
)

// temporaryError is a failure after which a request is repeated.
type temporaryError struct {
	cause error
	// retryDelay is the delay that the server has requested, or zero.
	retryDelay time.Duration
	// isStall is set if the server has accepted the request, and has not answered in time.
	isStall bool
}

func (e *temporaryError) Error() string { return e.cause.Error() }
func (e *temporaryError) Unwrap() error { return e.cause }

// findTemporaryError returns nil unless err has a temporaryError, the SDK has given up on an error that it considers temporary, or a response has broken off.
func findTemporaryError(err error) *temporaryError {
	if temporary, isTemporary := errors.AsType[*temporaryError](err); isTemporary {
		return temporary
	}
	_, lacksAttempts := errors.AsType[*retry.MaxAttemptsError](err)
	_, lacksRetryQuota := errors.AsType[ratelimit.QuotaExceededError](err)
	refusal := findS3Response(err)
	if !lacksAttempts && !lacksRetryQuota && !isTruncatedResponse(err) && (refusal == nil || !isTemporaryStatus(refusal.StatusCode)) {
		return nil
	}
	temporary := &temporaryError{cause: err, isStall: errors.Is(err, context.DeadlineExceeded)}
	if refusal != nil {
		temporary.retryDelay = parseRetryDelay(refusal.Header)
	}
	return temporary
}

// exhaustedQuota has, as its group, the seconds until the end of a window in a RateLimit header.
var exhaustedQuota = regexp.MustCompile(`;\s*r=0\s*;\s*t=(\d+)`)

// parseRetryDelay returns the longest delay in Retry-After and RateLimit, or zero.
func parseRetryDelay(header http.Header) (delay time.Duration) {
	texts := []string{header.Get("Retry-After")}
	if retryTime, err := http.ParseTime(texts[0]); err == nil {
		serverTime, _ := http.ParseTime(header.Get("Date")) // zero if it is absent
		delay = retryTime.Sub(cmp.Or(serverTime, time.Now()))
	}
	for _, match := range exhaustedQuota.FindAllStringSubmatch(strings.Join(header.Values("RateLimit"), ","), -1) {
		texts = append(texts, match[1])
	}
	for _, text := range texts {
		seconds, _ := strconv.ParseUint(text, 10, 32) // zero if it is no number
		delay = max(delay, time.Duration(seconds)*time.Second)
	}
	return delay
}

// retrier repeats the requests of one source. They share their progress, since a server that limits its connections refuses some while it serves others.
type retrier struct {
	progressTime atomic.Int64 // in Unix nanoseconds
}

func (r *retrier) recordProgress()            { r.progressTime.Store(time.Now().UnixNano()) }
func (r *retrier) getProgressTime() time.Time { return time.Unix(0, r.progressTime.Load()) }

// callDuringOutage repeats call while findTemporaryError accepts its error, until outageTimeout after the first failure or the last progress.
// A stall, and a delay that the server requests, last until the deadline of ctx if it has one.
func (r *retrier) callDuringOutage(ctx context.Context, call func() error) error {
	deadline, hasDeadline := ctx.Deadline()
	for outageStartTime := (time.Time{}); ; {
		callTime, err := time.Now(), call()
		temporary := findTemporaryError(err)
		if temporary == nil {
			return err
		}
		timeout := outageTimeout
		if temporary.isStall {
			timeout, outageStartTime = chunking.StallTimeout, cmp.Or(outageStartTime, callTime)
		}
		outageStartTime = cmp.Or(outageStartTime, time.Now())
		switch delay := temporary.retryDelay; {
		case hasDeadline && delay > 0 && delay > time.Until(deadline):
			return fmt.Errorf("%w; retry after %s, which exceeds --timeout", err, delay.Round(time.Second))
		case hasDeadline && (delay > 0 || temporary.isStall):
			outageStartTime = time.Time{}
		case delay > outageTimeout:
			return fmt.Errorf("%w; retry after %s, or pass --timeout to wait", err, delay.Round(time.Second))
		case min(time.Since(outageStartTime), time.Since(r.getProgressTime())) > timeout:
			return err
		}
		recordRetry(ctx, err)
		if !wakeup.Sleep(ctx, max(temporary.retryDelay, outageRetryDelay)) {
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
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

// rangeRequester returns a response that starts at offset. It may end before size bytes.
type rangeRequester func(ctx context.Context, offset int64, size int) (io.ReadCloser, error)

// readWithRetries fills data from offset with the responses of requestRange. It resumes one that ends early or becomes slow.
func (r *retrier) readWithRetries(ctx context.Context, offset int64, data []byte, requestRange rangeRequester) error {
	for len(data) > 0 {
		readCount, timeout := 0, bodyTimeout
		err := r.callDuringOutage(ctx, func() (err error) {
			readCount, err = readResponse(ctx, offset, data, timeout, requestRange)
			if temporary := findTemporaryError(err); temporary != nil && temporary.isStall {
				timeout = min(2*timeout, maxHeaderTimeout)
			}
			return err
		})
		if err != nil {
			return err
		}
		r.recordProgress()
		data, offset = data[readCount:], offset+int64(readCount)
	}
	return nil
}

// readResponse returns an error unless it has filled part of data.
func readResponse(ctx context.Context, offset int64, data []byte, timeout time.Duration, requestRange rangeRequester) (int, error) {
	requestCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body, err := requestRange(requestCtx, offset, len(data))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	defer time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no complete response within %s", timeout)) }).Stop()
	readCount, err := io.ReadFull(body, data)
	if err == nil {
		return readCount, nil
	}
	err = fmt.Errorf("receive bytes %s: %w", formatRange(offset+int64(readCount), len(data)-readCount), err)
	if readCount == 0 {
		return 0, &temporaryError{cause: err, isStall: requestCtx.Err() != nil}
	}
	recordRetry(ctx, err)
	return readCount, nil
}

func formatRange(offset int64, size int) string {
	return fmt.Sprintf("%d-%d", offset, offset+int64(size)-1)
}

// fetchDocument repeats fetch during an outage, and limits the first attempt to documentTimeout.
// Unless ctx has a deadline, the stalled attempts share chunking.StallTimeout.
func (r *retrier) fetchDocument(ctx context.Context, fetch func(context.Context) error) error {
	timeout, remainingTime := documentTimeout, chunking.StallTimeout
	_, hasDeadline := ctx.Deadline()
	return r.callDuringOutage(ctx, func() error {
		attemptCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no complete response within %s", timeout))
		defer cancel()
		err := fetch(attemptCtx)
		if err != nil && attemptCtx.Err() != nil && ctx.Err() == nil {
			remainingTime -= timeout
			if timeout = min(2*timeout, maxHeaderTimeout); !hasDeadline {
				timeout = max(remainingTime, documentTimeout)
			}
			return &temporaryError{cause: err, isStall: true}
		}
		return err
	})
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
