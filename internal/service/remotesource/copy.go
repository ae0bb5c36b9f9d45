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
	var maxCopiedBytes int64
	return b.client.callDuringOutage(ctx, func() error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		response, err := b.sendGet(ctx, b.url, "")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return b.copyResponse(response, cancel, &maxCopiedBytes)
	})
}

// copyResponse stores response, which has the whole content, and sets readCopy, and size if that is negative. cancel ends the
// response. Each attempt starts again, so only one that exceeds maxCopiedBytes, which it updates, counts as progress.
func (b *blob) copyResponse(response *http.Response, cancel context.CancelCauseFunc, maxCopiedBytes *int64) error {
	file, readRange, err := createTemporaryFile()
	if err != nil {
		return err
	}
	stall := &temporaryError{cause: fmt.Errorf("no data within %s", headerTimeout), isStall: true}
	timeout := time.AfterFunc(headerTimeout, func() { cancel(stall) })
	defer timeout.Stop()
	body := io.Reader(timeoutReader{response.Body, timeout})
	if b.size >= 0 {
		body = io.LimitReader(body, b.size+1)
	}
	size, err := io.Copy(file, body)
	if size > *maxCopiedBytes {
		*maxCopiedBytes = size
		b.client.recordProgress()
	}
	switch _, isLocal := errors.AsType[*fs.PathError](err); {
	case isLocal, errors.Is(err, stall):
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

// timeoutReader restarts timeout with headerTimeout before each read of body.
type timeoutReader struct {
	body    io.Reader
	timeout *time.Timer
}

func (r timeoutReader) Read(data []byte) (int, error) {
	r.timeout.Reset(headerTimeout)
	defer r.timeout.Stop()
	return r.body.Read(data)
}
