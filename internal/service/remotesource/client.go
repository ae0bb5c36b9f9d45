package remotesource

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"
)

const maxRedirectCount = 10

var (
	// urlSecret matches the user information and the query of a URL within a message.
	urlSecret = regexp.MustCompile(`(//)[^/\s"]*@|\?(\\.|[^"])*`)
	// errorCode matches the reason that a hub gives for a status. Its free text is never shown, since it may quote the request.
	errorCode = regexp.MustCompile(`^([A-Z][a-z]+){1,5}$`)
)

// httpClient sends the credentials of a source to its origin only.
type httpClient struct {
	origin    *url.URL
	anonymous *http.Client
	// sendAuthorized sends a request for origin.
	sendAuthorized func(*http.Request) (*http.Response, error)
	// credentialsHint is appended to the statuses 401 and 403.
	credentialsHint string
}

func newHTTPClient(origin *url.URL) *httpClient {
	// HTTP/1.1 gives each parallel read its own congestion window, and the lack of an encoding keeps offsets valid.
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Protocols, transport.TLSClientConfig, transport.DisableCompression = new(http.Protocols), nil, true
	transport.Protocols.SetHTTP1(true)
	configureTransport(transport)
	anonymous := &http.Client{Transport: &classifyingTransport{base: transport}, CheckRedirect: checkRedirect}
	return &httpClient{origin: origin, anonymous: anonymous, sendAuthorized: anonymous.Do}
}

func configureTransport(transport *http.Transport) {
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
	transport.ResponseHeaderTimeout = headerTimeout
}

func isSameOrigin(a, b *url.URL) bool { return a.Scheme == b.Scheme && a.Host == b.Host }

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
	case isUntrusted, isPlainHTTPResponse(err):
	case t.hasResponse.Load() || t.failureCount.Add(1) < maxAttemptCount:
		err = &temporaryError{cause: err}
	}
	return response, err
}

func isPlainHTTPResponse(err error) bool {
	_, isInvalidRecord := errors.AsType[tls.RecordHeaderError](err)
	return isInvalidRecord || errors.Is(err, http.ErrSchemeMismatch)
}

// Do makes one attempt, and returns an error unless the status is 2xx. It implements the Client of package remote.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	sendRequest := c.anonymous.Do
	if isSameOrigin(request.URL, c.origin) {
		sendRequest = c.sendAuthorized
	}
	request.Header.Set("User-Agent", "rackswarm")
	request.Header.Set("Accept-Encoding", "identity")
	response, err := sendRequest(request)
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
	case statusCode == http.StatusRequestTimeout, statusCode == http.StatusTooManyRequests, statusCode/100 == 5 && statusCode != http.StatusNotImplemented:
		delaySeconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 32) // A date gets the usual delay.
		return &temporaryError{cause: err, retryDelay: time.Duration(delaySeconds) * time.Second}
	}
	return err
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

func (e redactedError) Error() string { return urlSecret.ReplaceAllString(e.cause.Error(), "$1") }
func (e redactedError) Unwrap() error { return e.cause }

// parseHTTPURL never quotes text in its error.
func parseHTTPURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("expected a valid https:// or http:// URL")
	}
	return parsed, nil
}
