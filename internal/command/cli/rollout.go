package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"rackswarm/internal/command/operator"
)

// rolloutFlags are embedded by commands that change the release of servers.
type rolloutFlags struct {
	operatorFlags
	channelFlags

	Wait    bool     `help:"Return only once every known server has completed the rollout."`
	Timeout duration `help:"Exit with code 3 if the command has not finished after this time, such as 40m. Default: no limit." placeholder:"DURATION"`
}

// runRollout runs start, which issues a record and prints its result, and then
// waits for the servers if requested.
func (f rolloutFlags) runRollout(ctx context.Context, environment *environment,
	start func(context.Context, *operator.Operator) (*operator.Rollout, error),
) error {
	commander, err := f.newChannelOperator(environment, f.Channel)
	if err != nil {
		return err
	}
	defer commander.Close()
	if f.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, time.Duration(f.Timeout), fmt.Errorf("--timeout of %s expired", time.Duration(f.Timeout)))
		defer cancel()
	}

	startTime := time.Now()
	rollout, err := start(ctx, commander)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), operator.ErrOutcomeUnknown)
	}
	if err == nil && rollout.IsPaused {
		fmt.Fprintln(environment.stderr, `Transfers are paused; run "rackswarm resume" to continue them.`)
	}
	if err == nil && f.Wait {
		err = waitForRollout(ctx, environment, commander, rollout, startTime)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return exitError{err, exitIncomplete}
	}
	return err
}

func waitForRollout(ctx context.Context, environment *environment, commander *operator.Operator, rollout *operator.Rollout, startTime time.Time) error {
	serverCount, err := commander.WaitForRollout(ctx, rollout)
	if err != nil {
		return err
	}
	state := "active"
	if rollout.IsStaged {
		state = "staged"
	}
	fmt.Fprintf(environment.stdout, "Release %s is %s on %s after %s.\n",
		rollout.Release.Name, state, english.Plural(serverCount, "server", ""), time.Since(startTime).Round(time.Millisecond))
	return nil
}
