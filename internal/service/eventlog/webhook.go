package eventlog

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"

	"golang.org/x/sync/singleflight"

	"rackswarm/internal/core/events"
)

const deliveryTimeout = 10 * time.Second

// Webhook is an HTTP endpoint that receives events. No error has its token, or any part of its URL but the host.
type Webhook struct {
	url       string
	readToken func() (string, error)
	client    *http.Client
	// tokenReads limits the calls of readToken that block in the kernel to one.
	tokenReads singleflight.Group
}

// NewWebhook returns the Webhook at rawURL. readToken returns a bearer token, or "". It is called now and for each request.
func NewWebhook(rawURL string, readToken func() (string, error)) (*Webhook, error) {
	if parsed, err := url.Parse(rawURL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("expected a valid https:// or http:// URL")
	}
	// A redirect would turn the POST into a GET, and send the URL to another host as the Referer.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	// A retry must not reuse a connection that has stalled, as HTTP/2 would.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	webhook := &Webhook{url: rawURL, readToken: readToken, client: &http.Client{Transport: transport, CheckRedirect: refuseRedirect, Timeout: deliveryTimeout}}
	_, err := webhook.loadToken()
	return webhook, err
}

func (w *Webhook) loadToken() (string, error) {
	token, err := w.readToken()
	if err == nil && strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character >= unicode.MaxASCII }) {
		return "", errors.New("expected a token of printable ASCII characters, without spaces or line breaks")
	}
	return token, err
}

// waitForToken is loadToken within deliveryTimeout. A read from a hung file system cannot be cancelled, and may outlast ctx.
func (w *Webhook) waitForToken(ctx context.Context) (string, error) {
	select {
	case result := <-w.tokenReads.DoChan("", func() (any, error) { return w.loadToken() }):
		token, _ := result.Val.(string)
		return token, result.Err
	case <-time.After(deliveryTimeout):
		return "", fmt.Errorf("the read of the token has not returned within %s", deliveryTimeout)
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// postEvent returns nil once the endpoint has answered with a status of 2xx.
func (w *Webhook) postEvent(ctx context.Context, event *events.Event) error {
	body, err := json.Marshal(struct {
		*events.Event

		Text string `json:"text"`
	}{event, event.FormatLine()})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return redactRequestError(err)
	}
	token, err := w.waitForToken(ctx)
	if err != nil {
		return err
	}
	if request.Header.Set("Content-Type", "application/json"); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := w.client.Do(request)
	if err != nil {
		return redactRequestError(err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("HTTP status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}

// redactRequestError keeps only the causes that can quote neither the URL nor the response, which may echo the request.
func redactRequestError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no response within %s", deliveryTimeout)
	}
	if cause, isNetwork := errors.AsType[*net.OpError](err); isNetwork {
		return cause
	}
	if cause, isCertificate := errors.AsType[*tls.CertificateVerificationError](err); isCertificate {
		return cause
	}
	return errors.New("the connection has ended without a valid HTTP response")
}
