package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// RetryTimeout is how long an operator command retries an unreachable tracker.
	RetryTimeout = 10 * time.Second
	// catchUpTimeout replaces RetryTimeout for a tracker that answers that it is catching up.
	catchUpTimeout = 30 * time.Second
	// attemptTimeout is how long an attempt waits for the next bytes of its answer.
	attemptTimeout = 5 * time.Second
	// commandAttemptTimeout covers a tracker's waits for its group and for the servers.
	commandAttemptTimeout = 8 * time.Second
	retryDelay            = 100 * time.Millisecond
	// answerGracePeriod is how long a call waits for the other trackers after the first answer.
	answerGracePeriod = 250 * time.Millisecond
	// outsiderTimeout replaces it once if an address is not a member's, since that tracker may belong to another fleet.
	outsiderTimeout = 3 * time.Second
)

// ErrUnreachable is wrapped by the error of a call that no tracker answered in time.
var ErrUnreachable = errors.New("unreachable")

// callTrackers runs call on every address concurrently, and returns the
// results of those that succeeded, in the order of addresses.
func callTrackers[T any](ctx context.Context, addresses []string, call func(context.Context, string) (T, error)) ([]T, error) {
	return callTrackersWithGrace(ctx, addresses, func(T) time.Duration { return answerGracePeriod }, call)
}

// callTrackersWithGrace is callTrackers with a grace period that depends on the answer.
func callTrackersWithGrace[T any](ctx context.Context, addresses []string, selectGracePeriod func(T) time.Duration,
	call func(context.Context, string) (T, error),
) ([]T, error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	values, failures := make([]T, len(addresses)), make([]error, len(addresses))
	var calls, firstAttempts sync.WaitGroup
	firstAttempts.Add(len(addresses))
	for index, address := range addresses {
		endFirstAttempt := sync.OnceFunc(firstAttempts.Done)
		calls.Go(func() {
			failures[index] = retryCall(callContext, address, func(ctx context.Context) (err error) {
				defer endFirstAttempt()
				values[index], err = call(ctx, address)
				return err
			})
			if failures[index] == nil {
				// A tracker that has already failed once is not awaited.
				defer time.AfterFunc(selectGracePeriod(values[index]), cancel).Stop()
				firstAttempts.Wait()
				cancel()
			}
		})
	}
	calls.Wait()

	var answers []T
	for index, value := range values {
		if failures[index] == nil {
			answers = append(answers, value)
		}
	}
	switch {
	case len(answers) > 0:
		return answers, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	default:
		return nil, errors.Join(failures...)
	}
}

// retryCall repeats attempt, at least once, until it succeeds, fails permanently or times out.
func retryCall(ctx context.Context, address string, attempt func(context.Context) error) error {
	start := time.Now()
	deadline := start.Add(RetryTimeout)
	for {
		attemptContext, cancel := context.WithCancelCause(ctx)
		watchdog := time.AfterFunc(attemptTimeout, func() { cancel(context.DeadlineExceeded) })
		err := attempt(transport.WithProgress(attemptContext, func() { watchdog.Reset(attemptTimeout) }))
		watchdog.Stop()
		cancel(nil)
		switch {
		case err == nil:
			return nil
		case isPermanent(err):
			return explainFailure(address, time.Since(start), err)
		case transport.HasStatus(err, http.StatusServiceUnavailable):
			deadline = start.Add(catchUpTimeout)
		}
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, retryDelay) {
			return fmt.Errorf("tracker %s is %w after %s: %w", address, ErrUnreachable, time.Since(start).Round(time.Second), err)
		}
	}
}

func isPermanent(err error) bool {
	if status, isStatus := errors.AsType[*transport.StatusError](err); isStatus {
		return status.Code != http.StatusServiceUnavailable
	}
	return transport.IsAuthenticationError(err) || errors.Is(err, record.ErrInvalid) || errors.Is(err, transport.ErrOtherVersion)
}
