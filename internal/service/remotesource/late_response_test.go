package remotesource

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/support/wakeup"
)

func TestDocumentAfterDocumentTimeoutIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		require.NoError(t, new(retrier).fetchDocument(ctx, func(ctx context.Context) error {
			if !wakeup.Sleep(ctx, 4*documentTimeout+time.Second) {
				return &temporaryError{cause: ctx.Err()} // as readDocument
			}
			return nil
		}))
	})
}

func TestSilentDocumentFailsAtStallTimeoutWithoutADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Error(t, new(retrier).fetchDocument(t.Context(), func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}))
		require.WithinDuration(t, startTime.Add(chunking.StallTimeout), time.Now(), 2*time.Second)
	})
}

func TestLateDocumentGetsTheRestOfStallTimeoutWithoutADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, new(retrier).fetchDocument(t.Context(), func(ctx context.Context) error {
			wakeup.Sleep(ctx, chunking.StallTimeout-documentTimeout-time.Second)
			return ctx.Err()
		}))
	})
}

func TestBodyAfterBodyTimeoutIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		require.NoError(t, new(retrier).readWithRetries(ctx, 0, make([]byte, 1), func(ctx context.Context, _ int64, size int) (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			go func() {
				if wakeup.Sleep(ctx, 4*bodyTimeout+time.Second) {
					_, _ = writer.Write(make([]byte, size))
				}
				writer.CloseWithError(ctx.Err())
			}()
			return reader, nil
		}))
	})
}

func TestLateBodyWithoutRangesIsCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		content, attempts := &blob{client: &httpClient{}, size: 1}, &copyAttempts{}
		require.NoError(t, content.client.callDuringOutage(ctx, func() error {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			reader, writer := io.Pipe()
			go func() {
				if wakeup.Sleep(ctx, 2*headerTimeout+time.Second) {
					_, _ = writer.Write([]byte{0})
				}
				writer.CloseWithError(context.Cause(ctx))
			}()
			return content.copyResponse(&http.Response{Body: reader}, cancel, attempts)
		}))
	})
}
