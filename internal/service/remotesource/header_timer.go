package remotesource

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// maxHeaderTimeout bounds the doubling of headerTimeout and listTimeout.
const maxHeaderTimeout = 30 * time.Minute

// headerTimer limits the wait for the responses for one file. The limit doubles after each expiry,
// since a proxy may answer only once it has the whole file, and may start again with each request.
type headerTimer struct {
	extraTimeout atomic.Int64 // added to headerTimeout, in nanoseconds
}

// sendRequest returns the error of send, which sends a request to host under its context, or a stall.
func (h *headerTimer) sendRequest(ctx context.Context, host string, send func(context.Context) error) error {
	startTime, timeout := time.Now(), headerTimeout+time.Duration(h.extraTimeout.Load())
	stall := &temporaryError{cause: fmt.Errorf("%s sent no response within %s", host, timeout), isStall: true}
	ctx, cancel := context.WithCancelCause(ctx) // The caller's context ends it with the response.
	timer := time.AfterFunc(maxHeaderTimeout, func() { cancel(stall) })
	var isFinished atomic.Bool
	defer timer.Stop()
	defer isFinished.Store(true)
	trace := &httptrace.ClientTrace{WroteHeaders: func() { // A failure to connect is no stall.
		if !isFinished.Load() {
			timer.Reset(timeout)
		}
	}}
	err := send(httptrace.WithClientTrace(ctx, trace))
	if err != nil && errors.Is(context.Cause(ctx), stall) {
		h.extraTimeout.Store(int64(min(2*timeout, maxHeaderTimeout) - headerTimeout))
		return stall
	}
	if err == nil && time.Since(startTime) < headerTimeout {
		h.extraTimeout.Store(0)
	}
	return err
}
