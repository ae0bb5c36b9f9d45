package eventlog

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
)

func TestWebhookErrorsHaveNoSecret(t *testing.T) {
	t.Parallel()
	for expected, handler := range map[string]http.HandlerFunc{
		"HTTP status is 302": func(response http.ResponseWriter, request *http.Request) {
			http.Redirect(response, request, "/s3cret-target", http.StatusFound)
		},
		"without a valid HTTP response": func(response http.ResponseWriter, request *http.Request) {
			if conn, _, err := http.NewResponseController(response).Hijack(); err == nil {
				defer conn.Close()
				fmt.Fprintf(conn, "POST %s HTTP/1.1\r\n\r\n", request.RequestURI)
				_, _ = io.Copy(io.Discard, conn)
			}
		},
		"no response within": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		},
	} {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		webhook, err := NewWebhook(strings.Replace(server.URL, "//", "//s3cret:s3cret@", 1)+"/s3cret?s3cret", func() (string, error) { return "s3cret", nil })
		require.NoError(t, err)
		if expected == "no response within" {
			webhook.client.Timeout = 50 * time.Millisecond
		}
		err = webhook.postEvent(t.Context(), &events.Event{ID: "1"})
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "s3cret")
	}
}

func TestWebhookRetriesOnANewConnectionWithTheCurrentToken(t *testing.T) {
	t.Parallel()
	requests := make(chan *http.Request, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { requests <- request }))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	var token string
	webhook, err := NewWebhook(server.URL, func() (string, error) { return token, nil })
	require.NoError(t, err)
	transport, isTransport := webhook.client.Transport.(*http.Transport)
	require.True(t, isTransport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{RootCAs: x509.NewCertPool()}, true
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	connectionCount := 0
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if !info.Reused {
			connectionCount++
		}
	}})
	for _, token = range []string{"first", "second"} {
		require.NoError(t, webhook.postEvent(ctx, &events.Event{ID: "1"}))
		request := <-requests
		require.Equal(t, "HTTP/2.0 Bearer "+token, request.Proto+" "+request.Header.Get("Authorization"))
	}
	require.Equal(t, 2, connectionCount)
}

func TestBlockedTokenReadFailsTheDelivery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int32
		webhook, err := NewWebhook("http://127.0.0.1", func() (string, error) {
			if readCount.Add(1) == 1 {
				return "token", nil
			}
			time.Sleep(time.Hour)
			return "", io.ErrUnexpectedEOF
		})
		require.NoError(t, err)
		defer time.Sleep(time.Hour)
		for range 2 {
			startTime := time.Now()
			require.ErrorContains(t, webhook.postEvent(t.Context(), &events.Event{ID: "1"}), "read of the token")
			require.Equal(t, deliveryTimeout, time.Since(startTime))
		}
		require.EqualValues(t, 2, readCount.Load(), "a blocked read occupies a thread, so a retry must share it")
	})
}
