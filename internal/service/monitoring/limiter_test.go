package monitoring

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenConnectionsDoNotBlockHealthCheck(t *testing.T) {
	const healthRequest = "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"
	for name, sent := range map[string]string{
		"silent": "", "partial header": "GET /heal", "kept alive": healthRequest, "streaming": "GET /stream HTTP/1.1\r\nHost: node\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			result := make(chan error)
			go func() {
				result <- ServeHTTP(ctx, listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					if request.URL.Path == "/stream" {
						<-request.Context().Done()
					}
				}))
			}()
			defer func() { cancel(); require.NoError(t, <-result) }()
			sendText := func(text string) net.Conn {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { conn.Close() })
				// The server's own timeouts must not be what frees a connection.
				require.NoError(t, conn.SetDeadline(time.Now().Add(readTimeout-time.Second)))
				_, err = io.WriteString(conn, text)
				require.NoError(t, err)
				return conn
			}

			closed := make(chan struct{}, maxConnectionCount+1)
			for range cap(closed) {
				conn := sendText(sent)
				go func() {
					if _, err := io.Copy(io.Discard, conn); !os.IsTimeout(err) {
						closed <- struct{}{}
					}
				}()
			}
			status, err := bufio.NewReader(sendText(healthRequest)).ReadString('\n')
			require.NoError(t, err)
			require.Equal(t, "HTTP/1.1 200 OK\r\n", status)
			require.Eventually(t, func() bool { return len(closed) > 0 }, readTimeout, time.Millisecond, "the connection count is unbounded")
		})
	}
}
