package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
)

// channelCommandFlags are embedded by commands that change one channel, and may wait for its servers.
type channelCommandFlags struct {
	operatorFlags
	channelFlags

	Timeout duration `help:"Exit with code 3 if the command has not finished after this time, such as 40m. Default: no limit." placeholder:"DURATION"`
}

// rolloutFlags are embedded by commands that change the release of servers without a plan.
type rolloutFlags struct {
	channelCommandFlags

	Wait           bool                      `help:"Return only once every known server has completed the rollout, except cordoned ones and a minority of unreachable ephemeral ones."`
	MaxUnavailable operator.UnavailableLimit `help:"With --wait, succeed although this many servers, or this share such as 1%, are unreachable or failed before clear-halt. Default: 0." placeholder:"N"`
}

// rolloutStarter issues a record, and prints its result.
type rolloutStarter func(context.Context, *operator.Operator) (*operator.Rollout, error)

// rolloutFollower calls startRollout, and then waits as its command's flags request.
type rolloutFollower func(context.Context, *environment, *operator.Operator, rolloutStarter) error

// rolloutResult holds the JSON fields of a command whose record has been committed.
type rolloutResult struct {
	Channel        string `json:"channel"`
	Release        string `json:"release"`
	ManifestDigest string `json:"manifest_digest"`
	IsStaged       bool   `json:"is_staged"`
}

// runRollout runs start, and then waits for the servers if requested.
func (f rolloutFlags) runRollout(ctx context.Context, environment *environment, start rolloutStarter) error {
	return f.runOperator(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) error {
		return f.followRollout(ctx, environment, operatorClient, start)
	})
}

// runOperator runs command under the timeout.
func (f channelCommandFlags) runOperator(ctx context.Context, environment *environment, command func(context.Context, *operator.Operator) error) error {
	operatorClient, err := f.newChannelOperator(environment, f.Channel)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	if f.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, time.Duration(f.Timeout), fmt.Errorf("--timeout of %s expired", time.Duration(f.Timeout)))
		defer cancel()
	}
	err = command(ctx, operatorClient)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return exitError{err, exitIncomplete}
	}
	return err
}

// followRollout is runRollout within runOperator.
func (f rolloutFlags) followRollout(ctx context.Context, environment *environment, operatorClient *operator.Operator, start rolloutStarter) error {
	startTime := time.Now()
	rollout, err := startRollout(ctx, environment, operatorClient, start)
	if err != nil || !f.Wait {
		return err
	}
	return f.waitForRollout(ctx, environment, operatorClient, rollout, startTime)
}

// startRollout runs start, and prints the fields that every rollout has.
func startRollout(ctx context.Context, environment *environment, operatorClient *operator.Operator, start rolloutStarter) (*operator.Rollout, error) {
	rollout, err := start(ctx, operatorClient)
	if err != nil && ctx.Err() != nil {
		if !errors.Is(err, operator.ErrUnchanged) && !errors.Is(err, operator.ErrOutcomeUnknown) {
			err = fmt.Errorf("%s; %w", err.Error(), operator.ErrOutcomeUnknown)
		}
		if !strings.Contains(err.Error(), context.Cause(ctx).Error()) {
			err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
	if err != nil {
		return nil, err
	}
	return rollout, printRollout(environment, rollout)
}

func printRollout(environment *environment, rollout *operator.Rollout) error {
	if rollout.IsPaused {
		environment.warnf(`transfers are paused; run "rackswarm resume" to continue them`)
	}
	return environment.printResult("", rolloutResult{
		Channel: rollout.Channel, Release: rollout.Release.Name, ManifestDigest: rollout.Release.ManifestDigest.String(),
		IsStaged: rollout.IsStaged || rollout.IsCanary,
	})
}

func (f rolloutFlags) waitForRollout(ctx context.Context, environment *environment, operatorClient *operator.Operator, rollout *operator.Rollout, startTime time.Time) error {
	result, err := operatorClient.WaitForRollout(ctx, rollout, f.MaxUnavailable)
	elapsed := time.Since(startTime).Round(time.Millisecond)
	var text string
	if err == nil {
		text = formatWaitResult(rollout, result, elapsed)
	}
	return cmp.Or(err, environment.printResult(text, struct {
		*operator.WaitResult

		ElapsedSeconds float64 `json:"elapsed_seconds"`
	}{result, elapsed.Seconds()}))
}

func formatWaitResult(rollout *operator.Rollout, result *operator.WaitResult, elapsed time.Duration) string {
	state := "active"
	if rollout.IsStaged {
		state = "staged"
	}
	text := fmt.Sprintf("Release %s is %s on %s after %s.\n", rollout.Release.Name, state, fleetstatus.FormatCount(result.DoneCount, "server"), elapsed)
	if result.UnavailableCount > 0 {
		text += fmt.Sprintf("Unavailable, within --max-unavailable: %s.\n", fleetstatus.EscapeText(strings.Join(result.UnavailableServers, ", ")))
	}
	if len(result.CordonedServers) > 0 {
		text += fmt.Sprintf("Cordoned: %s.\n", fleetstatus.EscapeText(strings.Join(result.CordonedServers, ", ")))
	}
	return text
}
