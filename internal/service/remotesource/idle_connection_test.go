package remotesource

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterATimeoutUsesNoConnectionThatWasIdleBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			client, server := net.Pipe()
			go func() {
				for reader := bufio.NewReader(server); ; {
					if _, err := http.ReadRequest(reader); err != nil {
						return
					}
					_, _ = io.WriteString(server, "HTTP/1.1 204 No Content\r\n\r\n")
				}
			}()
			return client, nil
		}}
		configureTransport(transport)
		defer transport.CloseIdleConnections()
		for index, idleTime := range []time.Duration{0, time.Second, min(bodyTimeout, headerTimeout)} {
			time.Sleep(idleTime)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://store.test/model", nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, []int{1, 1, 2}[index], dialCount, "after %s", idleTime)
		}
	})
}
