package remotesource

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"
)

const maxRedirectCount = 10

var (
	// urlSecret matches the user information and the query of a URL within a message, and a quoted one for which mayHavePassword is true.
	urlSecret = regexp.MustCompile(`("https?://)[^/"@]*:\d+/(?:\\.|[^"])*@(?:\\.|[^"])*|(//)[^/\s"]*@|\?(\\.|[^"])*`)
	// errorCode matches the reason that a hub gives for a status. Its free text is never shown, since it may quote the request.
	errorCode = regexp.MustCompile(`^([A-Z][a-z]+){1,5}$`)
)

// httpClient sends the credentials of a source to its origin only.
type httpClient struct {
	retrier

	origin    *url.URL
	anonymous *http.Client
	// sendAuthorized sends a request for origin.
	sendAuthorized func(*http.Request) (*http.Response, error)
	// credentialsHint is appended to the statuses 401 and 403.
	credentialsHint string
	// rateLimit is the last refusal with a delay of a request for origin, or nil. No other is sent before it ends.
	rateLimit atomic.Pointer[rateLimit]
}

type rateLimit struct {
	cause   error
	endTime time.Time
}

func newHTTPClient(origin *url.URL) *httpClient {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression = true // The lack of an encoding keeps offsets valid.
	configureTransport(transport)
	anonymous := &http.Client{Transport: &classifyingTransport{base: transport}, CheckRedirect: checkRedirect}
	return &httpClient{origin: origin, anonymous: anonymous, sendAuthorized: func(request *http.Request) (*http.Response, error) {
		if origin.User != nil { // Package http would omit it after an absolute redirect.
			password, _ := origin.User.Password()
			request.SetBasicAuth(origin.User.Username(), password)
		}
		return anonymous.Do(request)
	}}
}

// configureTransport selects HTTP/1.1, which gives each parallel read its own congestion window, and a retry another connection than one that has stalled.
func configureTransport(transport *http.Transport) {
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	if transport.TLSClientConfig != nil { // A clone still offers HTTP/2.
		transport.TLSClientConfig.NextProtos = nil
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
	// Idle connections may have stalled together with one that times out, so none outlasts the shortest timeout.
	transport.IdleConnTimeout = bodyTimeout / 2
}

// isSameOrigin reports whether target may receive the credentials for origin. It may upgrade HTTP to HTTPS on their default ports.
func isSameOrigin(target, origin *url.URL) bool {
	getEndpoint := func(parsed *url.URL) string {
		return parsed.Scheme + ":" + cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	}
	targetEndpoint, originEndpoint := getEndpoint(target), getEndpoint(origin)
	return strings.EqualFold(target.Hostname(), origin.Hostname()) && (targetEndpoint == originEndpoint || originEndpoint == "http:80" && targetEndpoint == "https:443")
}

// checkRedirect is stricter than package http, which passes credentials to subdomains and other ports, and the query in Referer.
func checkRedirect(request *http.Request, earlierRequests []*http.Request) error {
	request.Header.Del("Referer")
	if !isSameOrigin(request.URL, earlierRequests[0].URL) {
		request.Header.Del("Authorization")
	}
	switch {
	case len(earlierRequests) > maxRedirectCount:
		return fmt.Errorf("the server redirects more than %d times", maxRedirectCount)
	case earlierRequests[0].URL.Scheme == "https" && request.URL.Scheme != "https":
		return errors.New("the server redirects from HTTPS to an unencrypted URL")
	}
	return nil
}

// classifyingTransport marks the failures of a connection as temporary. A server that
// has never answered is probably misnamed, so it gets only maxAttemptCount attempts.
type classifyingTransport struct {
	base         http.RoundTripper
	hasResponse  atomic.Bool
	failureCount atomic.Int64
}

func (t *classifyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	switch _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); {
	case err == nil:
		t.hasResponse.Store(true)
		response.Body = classifyingBody{response.Body}
	case isUntrusted, isPlainHTTPResponse(err):
	case t.hasResponse.Load() || t.failureCount.Add(1) < maxAttemptCount:
		err = &temporaryError{cause: err}
	}
	return response, err
}

// classifyingBody marks the failures of a connection as temporary, also where a library reads the response.
type classifyingBody struct{ io.ReadCloser }

func (b classifyingBody) Read(data []byte) (int, error) {
	readCount, err := b.ReadCloser.Read(data)
	if _, isNetworkErr := errors.AsType[*net.OpError](err); isNetworkErr {
		err = &temporaryError{cause: err}
	}
	return readCount, err
}

func isPlainHTTPResponse(err error) bool {
	_, isInvalidRecord := errors.AsType[tls.RecordHeaderError](err)
	return isInvalidRecord || errors.Is(err, http.ErrSchemeMismatch)
}

// Do makes one attempt, and returns an error unless the status is 2xx. It implements the Client of package remote.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	if !isSameOrigin(request.URL, c.origin) {
		return c.sendRequest(request, c.anonymous.Do)
	}
	if limit := c.rateLimit.Load(); limit != nil && time.Now().Before(limit.endTime) {
		return nil, &temporaryError{cause: limit.cause, retryDelay: time.Until(limit.endTime)}
	}
	response, err := c.sendRequest(request, c.sendAuthorized)
	if temporary := findTemporaryError(err); temporary != nil && temporary.retryDelay > 0 {
		c.rateLimit.Store(&rateLimit{temporary.cause, time.Now().Add(temporary.retryDelay)})
	}
	return response, err
}

func (c *httpClient) sendRequest(request *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	request.Header.Set("User-Agent", "rackswarm")
	request.Header.Set("Accept-Encoding", "identity")
	response, err := send(request)
	if err != nil {
		return nil, redactedError{err}
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	response.Body.Close()
	return nil, c.newStatusError(response.Request.URL.Host, response.StatusCode, response.Header)
}

func (c *httpClient) newStatusError(host string, statusCode int, header http.Header) error {
	err := fmt.Errorf("%s answered HTTP %d %s", host, statusCode, http.StatusText(statusCode))
	if code := header.Get("X-Error-Code"); errorCode.MatchString(code) {
		err = fmt.Errorf("%w (%s)", err, code)
	}
	switch {
	case statusCode == http.StatusUnauthorized, statusCode == http.StatusForbidden:
		return fmt.Errorf("%w%s", err, c.credentialsHint)
	case isTemporaryStatus(statusCode):
		return &temporaryError{cause: err, retryDelay: parseRetryDelay(header)}
	}
	return err
}

func isTemporaryStatus(statusCode int) bool {
	return statusCode == http.StatusRequestTimeout || statusCode == http.StatusTooManyRequests || statusCode/100 == 5 && statusCode != http.StatusNotImplemented
}

// sendGet is Do for target. byteRange is the value of the Range header, or empty.
func (c *httpClient) sendGet(ctx context.Context, target *url.URL, byteRange string) (*http.Response, error) {
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	return c.Do(request.WithContext(ctx))
}

// redactedError hides the parts of URLs that may be credentials, such as the signature of a redirect's target.
type redactedError struct{ cause error }

func (e redactedError) Error() string { return urlSecret.ReplaceAllString(e.cause.Error(), "$1$2") }
func (e redactedError) Unwrap() error { return e.cause }

// parseHTTPURL never quotes text in its error.
func parseHTTPURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("expected a valid https:// or http:// URL")
	}
	return parsed, nil
}
