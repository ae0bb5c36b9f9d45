package remotesource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"rackswarm/internal/support/wakeup"
)

// This file reads a blob from a server that ignores Range.

// copyAttempts is what the attempts of one copy share. Each starts again.
type copyAttempts struct {
	maxCopiedBytes int64         // Only an attempt that exceeds it counts as progress.
	extraTimeout   time.Duration // added to headerTimeout, so that each stall doubles the longest permitted pause
}

// waitForCopy sets readCopy, unless a concurrent call does.
func (b *blob) waitForCopy(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // The read has not stalled, since the copy has timeouts of its own.
		for wakeup.Sleep(ctx, time.Second) {
			recordRetry(ctx, errRangeIgnored)
		}
	}()
	b.copyMutex.Lock()
	defer b.copyMutex.Unlock()
	if b.readCopy.Load() != nil {
		return nil
	}
	var attempts copyAttempts
	return b.client.callDuringOutage(ctx, func() error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		response, err := b.sendGet(ctx, b.url, "")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return b.copyResponse(response, cancel, &attempts)
	})
}

// copyResponse stores response, which has the whole content, and sets readCopy, and size if that is negative. cancel ends the
// response.
func (b *blob) copyResponse(response *http.Response, cancel context.CancelCauseFunc, attempts *copyAttempts) error {
	file, readRange, err := createTemporaryFile()
	if err != nil {
		return err
	}
	timeout := headerTimeout + attempts.extraTimeout
	stall := &temporaryError{cause: fmt.Errorf("no data within %s", timeout), isStall: true}
	timer := time.AfterFunc(timeout, func() { cancel(stall) })
	defer timer.Stop()
	body := io.Reader(timeoutReader{response.Body, timer, timeout})
	if b.size >= 0 {
		body = io.LimitReader(body, b.size+1)
	}
	size, err := io.Copy(file, body)
	if size > attempts.maxCopiedBytes {
		attempts.maxCopiedBytes = size
		b.client.recordProgress()
	}
	switch _, isLocal := errors.AsType[*fs.PathError](err); {
	case isLocal:
	case errors.Is(err, stall):
		attempts.extraTimeout = min(2*timeout, maxHeaderTimeout) - headerTimeout
	case err != nil:
		err = &temporaryError{cause: err}
	case size < b.size:
		err = fmt.Errorf("the response has %d of %d bytes: %w", size, b.size, io.ErrUnexpectedEOF)
	case b.size >= 0 && size > b.size:
		err = fmt.Errorf("the response has more than %d bytes", b.size)
	default:
		if b.size < 0 {
			b.size = size
		}
		b.readCopy.Store(&readRange)
		return nil
	}
	file.Close()
	return fmt.Errorf("copy it to TMPDIR, since %s: %w", errRangeIgnored.Error(), err)
}

// timeoutReader restarts timer with timeout before each read of body.
type timeoutReader struct {
	body    io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r timeoutReader) Read(data []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.body.Read(data)
}
