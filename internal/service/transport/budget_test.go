package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestMessageBudgetLimitsLargeMessagesOverAllConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeSize = 2 * maxUnbudgetedSize
		budget := NewMessageBudget(largeSize + 100)
		readMessage := func(valueSize, missingByteCount int) (release func(), err error) {
			encoded, err := AppendMessage(nil, wrapperspb.Bytes(make([]byte, valueSize)))
			require.NoError(t, err)
			reader, writer := net.Pipe()
			defer reader.Close()
			go func() {
				_, _ = writer.Write(encoded[:len(encoded)-missingByteCount])
				writer.Close()
			}()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return budget.ReadMessage(ctx, &Conn{Conn: reader}, &wrapperspb.BytesValue{}, 1<<20)
		}

		_, err := readMessage(largeSize, 1)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		release, err := readMessage(largeSize, 0)
		require.NoError(t, err, "a failed read keeps no reservation")
		_, err = readMessage(largeSize, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = readMessage(1000, 0)
		require.NoError(t, err, "a small message needs no reservation")
		time.AfterFunc(time.Millisecond, release)
		_, err = readMessage(largeSize, 0)
		require.NoError(t, err)
	})
}
