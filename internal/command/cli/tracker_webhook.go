package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"rackswarm/internal/service/eventlog"
)

// webhookFlags are those of a tracker that posts events.
type webhookFlags struct {
	Webhook          string `help:"Post each event to this URL as JSON. Give every tracker the same one, and keep a secret one off the command line." placeholder:"URL"`
	WebhookTokenFile string `help:"Send the content of this file to --webhook as a bearer token. A regular file is read for each request." placeholder:"FILE"`
}

// loadWebhook returns nil without --webhook.
func (f webhookFlags) loadWebhook() (webhook *eventlog.Webhook, err error) {
	readToken := f.readToken
	if status, err := os.Stat(f.WebhookTokenFile); err == nil && !status.Mode().IsRegular() { // A pipe has its content only once.
		readToken = sync.OnceValues(readToken)
	}
	if _, err := readToken(); err != nil || f.Webhook+f.WebhookTokenFile == "" {
		return nil, err
	}
	if webhook, err = eventlog.NewWebhook(f.Webhook, readToken); err != nil {
		return nil, fmt.Errorf("--webhook: %w", err)
	}
	return webhook, nil
}

// readToken returns "" without --webhook-token-file.
func (f webhookFlags) readToken() (token string, err error) {
	if f.WebhookTokenFile == "" {
		return "", nil
	}
	if token, err = readTokenFile(f.WebhookTokenFile); err != nil {
		return "", fmt.Errorf("--webhook-token-file: %w", err)
	}
	return token, nil
}

// readTokenFile omits path from its errors, since that may be the token itself by mistake.
func readTokenFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", errors.Unwrap(err) // always an *fs.PathError
	}
	token, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	if token = strings.TrimSpace(token); err == nil && token == "" {
		err = errors.New("the file is empty")
	}
	return token, err
}
