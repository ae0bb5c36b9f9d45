package remotesource

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var weightsOptions = Options{SHA256: fmt.Sprintf("%X", sha256.Sum256([]byte(testWeights)))}

func serveWeights(writer http.ResponseWriter, request *http.Request) {
	http.ServeContent(writer, request, "", testTime, strings.NewReader(testWeights))
}

// startServer returns its HOST:PORT.
func startServer(t *testing.T, serve http.HandlerFunc, intercept interceptor) string {
	t.Helper()
	server := httptest.NewServer(intercept.wrapHandler(serve))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func formatSecretURL(address string) string {
	return "http://secret-user:secret@" + address + "/v1/the%20weights?signature=secret#secret"
}

func TestDownloadIsVerified(t *testing.T) {
	t.Parallel()
	injectFault := newFaultInjector()
	for _, intercept := range []interceptor{nil, newFaultInjector(), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		ignoreRange(writer, request, injectFault.wrapHandler(next))
	}} {
		address := startServer(t, serveWeights, intercept)
		location := requireFiles(t, formatSecretURL(address), weightsOptions, map[string]string{"the weights": testWeights})
		require.Equal(t, "http://"+address+"/v1/the%20weights", location)
		requireFailure(t, formatSecretURL(address), Options{SHA256: strings.Repeat("0", 64)}, "does not match its digest")
	}
}

func TestDownloadWithRangesNeedsNoTemporaryFile(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	_, _, err := hashSource(t.Context(), formatSecretURL(startServer(t, serveWeights, nil)), weightsOptions)
	require.NoError(t, err)
	requireFailure(t, formatSecretURL(startServer(t, serveWeights, ignoreRange)), weightsOptions, "TMPDIR")
}

func TestRedirectPassesNoCredentialToAnotherOrigin(t *testing.T) {
	target := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Header.Get("Authorization")+request.Referer())
		serveWeights(writer, request)
	}, nil)
	address := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		assert.Equal(t, "secret secret", password+" "+request.FormValue("signature"))
		http.Redirect(writer, request, "http://"+target+"/other", http.StatusFound)
	}, nil)
	requireFiles(t, formatSecretURL(address), weightsOptions, map[string]string{"the weights": testWeights})
}

func TestRedirectFromHTTPSToHTTPIsRefused(t *testing.T) {
	newRequest := func(target string) *http.Request { return httptest.NewRequest(http.MethodGet, target, nil) }
	require.ErrorContains(t, checkRedirect(newRequest("http://localhost/"), []*http.Request{newRequest("https://localhost/")}), "unencrypted")
}

func TestErrorsOfADownloadHoldNoCredential(t *testing.T) {
	t.Parallel()
	untrusted := httptest.NewTLSServer(http.HandlerFunc(serveWeights))
	defer untrusted.Close()
	for location, expectedText := range map[string]string{
		"/loop?signature=secret": "redirects more than", `/%zz?a="&signature=secret`: "failed to parse Location", untrusted.URL + "/a?signature=secret": "certificate",
		formatSecretURL(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Error-Code", "secret")
			http.Error(writer, request.RequestURI, http.StatusForbidden)
		}, nil)): "403 Forbidden",
		formatSecretURL(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "300")
			writer.WriteHeader(http.StatusTooManyRequests)
		}, nil)): "retry after 5m0s",
	} {
		requireFailure(t, formatSecretURL(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", location)
			writer.WriteHeader(http.StatusFound)
		}, nil)), weightsOptions, expectedText)
	}
	address := startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, nil)
	requireFailure(t, formatSecretURL(address), weightsOptions, address)
	requireFailure(t, "http://"+address+"/?secret", weightsOptions, "names no file")
	requireFailure(t, formatSecretURL(address+"/%zz"), weightsOptions, "expected a valid")
}

func TestRetriesFollowRetryAfterAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errBusy, callCount := errors.New("busy"), 0
		err := new(retrier).callDuringOutage(context.Background(), func() error {
			callCount++
			return &temporaryError{cause: errBusy, retryDelay: 25 * time.Second}
		})
		require.ErrorIs(t, err, errBusy)
		require.Equal(t, 4, callCount)
	})
}

func TestOptionsMustSuitTheScheme(t *testing.T) {
	require.NoError(t, ValidateOptions("HTTPS://localhost/a", weightsOptions))
	require.ErrorContains(t, ValidateOptions("https://localhost/a", Options{}), "requires --sha256")
	require.ErrorContains(t, ValidateOptions("https://localhost/a", Options{SHA256: "abcd"}), "64 hexadecimal digits")
	require.ErrorContains(t, ValidateOptions("./a", weightsOptions), "--sha256 requires")
}
