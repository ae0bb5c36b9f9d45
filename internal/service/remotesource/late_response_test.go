package remotesource

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/wakeup"
)

func TestDocumentAfterDocumentTimeoutIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
		defer cancel()
		require.NoError(t, new(retrier).fetchDocument(ctx, func(ctx context.Context) error {
			if !wakeup.Sleep(ctx, documentTimeout+time.Second) {
				return &temporaryError{cause: ctx.Err(), isStall: true}
			}
			return nil
		}))
	})
}

func TestBodyAfterBodyTimeoutIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
		defer cancel()
		require.NoError(t, new(retrier).readWithRetries(ctx, 0, make([]byte, 1), func(ctx context.Context, _ int64, size int) (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			go func() {
				if wakeup.Sleep(ctx, bodyTimeout+time.Second) {
					_, _ = writer.Write(make([]byte, size))
				}
				writer.CloseWithError(ctx.Err())
			}()
			return reader, nil
		}))
	})
}
