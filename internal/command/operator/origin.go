package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

const (
	// originAttemptTimeout bounds connecting to one origin and its catching up.
	originAttemptTimeout = 5 * time.Second
	originRetryDelay     = 50 * time.Millisecond
	// An origin that has lost its disk must receive again what it had. So an attempt that lasts for minRepeatedAttemptTime
	// restarts the retry period although it got no further, up to maxRepeatedAttemptCount times in a row.
	minRepeatedAttemptTime  = time.Second
	maxRepeatedAttemptCount = 3
)

// isFinalFailure reports whether a new connection to the same origin would fail with err again.
func isFinalFailure(err error) bool {
	_, isRefused := errors.AsType[*upload.RefusedError](err)
	return isRefused || err != nil && transport.IsAuthenticationError(err)
}

func isSourceError(err error) bool {
	_, isFound := errors.AsType[*upload.SourceError](err)
	return isFound
}

func (o *Operator) dialOrigin(ctx context.Context, address string) (*upload.Client, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, originAttemptTimeout, fmt.Errorf("no response within %s", originAttemptTimeout))
	defer cancel()
	return upload.Dial(ctx, o.dialer, address)
}

// originConnector connects a publication to an origin, again after each failure.
// It tries the fastest first. An origin that refuses, as a full one does, is not tried again.
type originConnector struct {
	operator *Operator
	// requiredName is PublishRequest.OriginName, and otherNames are the origins that it excludes.
	requiredName string
	otherNames   []string
	probedBytes  map[string]int64 // the result of probeOrigins, or nil
	origins      []trackerclient.Origin
	client       *upload.Client // nil while disconnected
	// preferredAddress, unless it is empty, is that of the origin which the next connection tries before the others.
	preferredAddress string

	name, address string           // of the latest client
	failures      map[string]error // the last error of each origin, by address
	// firstFailureTime is that of the first reported failure since the last progress, or zero.
	firstFailureTime time.Time
	hasProgressed    bool
}

// callWithRetries repeats attempt on a new connection after each failure of the origin.
// attempt reports whether it got further than any before it, which restarts the retry period.
func (c *originConnector) callWithRetries(ctx context.Context, attempt func(*upload.Client) (hasProgressed bool, err error)) error {
	c.firstFailureTime = time.Time{}
	clear(c.failures)
	for repeatedCount := 0; ; {
		if err := c.connectOrigin(ctx); err != nil {
			return err
		}
		startTime := time.Now()
		hasProgressed, err := attempt(c.client)
		if err == nil {
			return nil
		}
		c.disconnect()
		if isSourceError(err) {
			return err
		}
		if ctx.Err() != nil { // The earlier failures are the cause of a timeout.
			return errors.Join(err, c.joinFailures())
		}
		c.hasProgressed = c.hasProgressed || hasProgressed
		isFirstFailure := c.failures[c.address] == nil
		c.failures[c.address] = fmt.Errorf("origin at %s: %w", c.address, err)
		if len(c.listUsableOrigins()) == 0 {
			return c.joinFailures()
		}
		if hasProgressed || len(c.origins) > 1 && isFirstFailure {
			c.operator.progress.printLinef("Retrying after a failure of the %v", c.failures[c.address])
		}
		switch {
		case hasProgressed:
			c.firstFailureTime, repeatedCount = time.Now(), 0
		case isFirstFailure || c.firstFailureTime.IsZero():
			c.firstFailureTime = time.Now()
		case time.Since(startTime) >= minRepeatedAttemptTime && repeatedCount < maxRepeatedAttemptCount:
			c.firstFailureTime = time.Now()
			repeatedCount++
		}
	}
}

// connectOrigin sets client, unless it is set. It retries for RetryTimeout, or until
// the deadline of ctx if an upload has made progress, since that is the operator's limit.
func (c *originConnector) connectOrigin(ctx context.Context) error {
	deadline := cmp.Or(c.firstFailureTime, time.Now()).Add(trackerclient.RetryTimeout)
	_, hasDeadline := ctx.Deadline()
	for c.client == nil {
		if time.Now().After(deadline) && (!hasDeadline || !c.hasProgressed) {
			return c.explainTimeout()
		}
		if len(c.failures) > 0 || len(c.origins) == 0 {
			if err := c.refreshOrigins(ctx); err != nil {
				return errors.Join(err, c.joinFailures())
			}
		}
		if err := c.dialFirstOrigin(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *originConnector) listUsableOrigins() []trackerclient.Origin {
	return slices.DeleteFunc(slices.Clone(c.origins), func(origin trackerclient.Origin) bool { return isFinalFailure(c.failures[origin.Address]) })
}

// dialFirstOrigin sets client if an origin answers. It fails only if ctx ends, or no origin is usable.
func (c *originConnector) dialFirstOrigin(ctx context.Context) error {
	origins := c.listUsableOrigins()
	if index := slices.IndexFunc(origins, func(origin trackerclient.Origin) bool { return origin.Address == c.preferredAddress }); index >= 0 {
		origins = slices.Concat(origins[index:], origins[:index])
	} else if index := slices.IndexFunc(origins, func(origin trackerclient.Origin) bool { return origin.Address == c.address }); index >= 0 {
		origins = slices.Concat(origins[index+1:], origins[:index+1]) // the one that failed last is tried last
	}
	for _, origin := range origins {
		client, err := c.operator.dialOrigin(ctx, origin.Address)
		if err == nil {
			c.client, c.name, c.address, c.preferredAddress = client, origin.Name, origin.Address, ""
			return nil
		}
		c.failures[origin.Address] = fmt.Errorf("origin %q at %s: %w", origin.Name, origin.Address, err)
	}
	if ctx.Err() != nil || len(c.listUsableOrigins()) == 0 {
		return c.joinFailures()
	}
	return nil
}

// refreshOrigins waits for originRetryDelay, then asks the trackers again. It
// keeps the known origins if no tracker answers, and fails only if ctx ends.
func (c *originConnector) refreshOrigins(ctx context.Context) error {
	if len(c.failures) > 0 && !wakeup.Sleep(ctx, originRetryDelay) {
		return context.Cause(ctx)
	}
	callCtx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	if head, err := c.operator.trackers.GetHead(callCtx); err == nil && len(head.Origins) > 0 {
		c.setOrigins(head.Origins)
	}
	if len(c.origins) == 0 {
		wakeup.Sleep(ctx, originRetryDelay)
	}
	return context.Cause(ctx)
}

func (c *originConnector) setOrigins(origins []trackerclient.Origin) {
	c.origins, c.otherNames = nil, nil
	for _, origin := range origins {
		if c.requiredName == "" || origin.Name == c.requiredName {
			c.origins = append(c.origins, origin)
		} else {
			c.otherNames = append(c.otherNames, origin.Name)
		}
	}
	sortOriginsBySpeed(c.origins, c.probedBytes)
}

func (c *originConnector) disconnect() {
	if c.client != nil {
		c.client.Close()
		c.client = nil
	}
}

func (c *originConnector) explainTimeout() error {
	if len(c.origins) == 0 && len(c.otherNames) > 0 {
		return fmt.Errorf("--origin %q has not registered with the trackers after %s; the origins are %q", c.requiredName, trackerclient.RetryTimeout, c.otherNames)
	}
	if len(c.failures) == 0 {
		return fmt.Errorf("no origin has registered with the trackers after %s; start one with \"rackswarm origin\"", trackerclient.RetryTimeout)
	}
	return fmt.Errorf("the origin is unreachable or failing after %s: %w", trackerclient.RetryTimeout, c.joinFailures())
}

func (c *originConnector) joinFailures() error {
	var causes []error
	for _, address := range slices.Sorted(maps.Keys(c.failures)) {
		causes = append(causes, c.failures[address])
	}
	return errors.Join(causes...)
}
