package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

const (
	// originAttemptTimeout bounds connecting to one origin and its catching up.
	originAttemptTimeout = 5 * time.Second
	originRetryDelay     = 50 * time.Millisecond
)

// originError is a failure of an origin or of the connection to it.
type originError struct{ error }

func (e originError) Unwrap() error { return e.error }

func isOriginError(err error) bool {
	_, isMarked := errors.AsType[originError](err)
	return isMarked
}

// isRetryable reports whether a new connection to an origin may not have err.
func isRetryable(err error) bool {
	_, isRefused := errors.AsType[*upload.RefusedError](err)
	return isOriginError(err) && !isRefused && !transport.IsAuthenticationError(err)
}

// dialOrigin returns a client that knows the origin's newest record, and the
// release that the origin knows as releaseName.
func (o *Operator) dialOrigin(ctx context.Context, address string, dataConnectionCount int, releaseName string) (*upload.Client, *record.Release, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, originAttemptTimeout, fmt.Errorf("no response within %s", originAttemptTimeout))
	defer cancel()
	client, err := upload.Dial(ctx, o.dialer, address, dataConnectionCount)
	if err != nil {
		return nil, nil, originError{err}
	}
	named, err := client.FindRelease(ctx, releaseName)
	if err != nil {
		client.Close()
		return nil, nil, originError{err}
	}
	return client, named, nil
}

// originConnector connects a publication to an origin, again after each failure.
// Every operator tries the origins in the trackers' order, so that concurrent
// publications meet at the same one.
type originConnector struct {
	operator    *Operator
	releaseName string
	origins     []trackerclient.Origin

	newest *record.Record  // the highest record of the trackers and origins so far
	named  *record.Release // the release that an origin knows as releaseName
	client *upload.Client  // nil while disconnected

	address  string           // of the latest client
	failures map[string]error // the last error of each origin, by address
	// firstFailureTime is that of the first reported failure since the last progress, or zero.
	firstFailureTime time.Time
}

// connect sets client, unless it is set. It retries for RetryTimeout.
func (c *originConnector) connect(ctx context.Context) error {
	deadline := cmp.Or(c.firstFailureTime, time.Now()).Add(trackerclient.RetryTimeout)
	for c.client == nil {
		if time.Now().After(deadline) {
			return c.explainTimeout()
		}
		if len(c.failures) > 0 || len(c.origins) == 0 {
			if err := c.refreshOrigins(ctx); err != nil {
				return err
			}
		}
		if err := c.dialFirstOrigin(ctx); err != nil {
			return err
		}
	}
	return nil
}

// dialFirstOrigin sets client if an origin answers, and returns only errors that end the retries.
func (c *originConnector) dialFirstOrigin(ctx context.Context) error {
	origins := c.origins
	if index := slices.IndexFunc(origins, func(origin trackerclient.Origin) bool { return origin.Address == c.address }); index >= 0 {
		origins = slices.Concat(origins[index+1:], origins[:index+1]) // the one that failed last is tried last
	}
	for _, origin := range origins {
		client, named, err := c.operator.dialOrigin(ctx, origin.Address, upload.DataConnectionCount, c.releaseName)
		if err == nil {
			c.client, c.address, c.named = client, origin.Address, named
			c.newest = record.SelectNewer(c.newest, client.GetNewest())
			return nil
		}
		c.failures[origin.Address] = fmt.Errorf("origin %q at %s: %w", origin.Name, origin.Address, err)
		if ctx.Err() != nil || !isRetryable(err) {
			return c.failures[origin.Address]
		}
	}
	return nil
}

// refreshOrigins waits for originRetryDelay, then asks the trackers again. It
// keeps the known origins if no tracker answers.
func (c *originConnector) refreshOrigins(ctx context.Context) error {
	if len(c.failures) > 0 && !wakeup.Sleep(ctx, originRetryDelay) {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	if head, err := c.operator.trackers.GetHead(ctx); err == nil {
		c.newest = record.SelectNewer(c.newest, head.Newest)
		if len(head.Origins) > 0 {
			c.origins = head.Origins
		}
	}
	if len(c.origins) == 0 {
		wakeup.Sleep(ctx, originRetryDelay)
	}
	return nil
}

// reportFailure disconnects after err. Progress since the previous failure
// restarts the retry period.
func (c *originConnector) reportFailure(err error, hasProgressed bool) {
	c.failures[c.address] = fmt.Errorf("origin at %s: %w", c.address, err)
	c.disconnect()
	if hasProgressed || c.firstFailureTime.IsZero() {
		c.firstFailureTime = time.Now()
	}
}

func (c *originConnector) disconnect() {
	if c.client != nil {
		c.newest = record.SelectNewer(c.newest, c.client.GetNewest())
		c.client.Close()
		c.client = nil
	}
}

func (c *originConnector) explainTimeout() error {
	if len(c.failures) == 0 {
		return fmt.Errorf("no origin has registered with the trackers after %s; start one with \"rackswarm origin\"", trackerclient.RetryTimeout)
	}
	var causes []error
	for _, address := range slices.Sorted(maps.Keys(c.failures)) {
		causes = append(causes, c.failures[address])
	}
	return fmt.Errorf("the origin is unreachable or failing after %s: %w", trackerclient.RetryTimeout, errors.Join(causes...))
}
