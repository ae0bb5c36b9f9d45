package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/support/wakeup"
)

const waitPollInterval = 100 * time.Millisecond

// timeoutFlags are embedded by commands that wait for a release on this machine.
type timeoutFlags struct {
	Timeout duration `help:"Exit with code 3 if the command has not finished after this time, such as 20m. Default: no limit." placeholder:"DURATION"`
}

// runWithTimeout gives exitIncomplete to an error that run returns after the timeout.
func (f timeoutFlags) runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	if f.Timeout == 0 {
		return run(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(f.Timeout))
	defer cancel()
	err := run(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return exitError{fmt.Errorf("--timeout of %s expired: %w", time.Duration(f.Timeout), err), exitIncomplete}
	}
	return err
}

type waitCommand struct {
	dataDirectoryFlags
	channelFlags
	timeoutFlags

	Label labelList `help:"Label of the server, as its agent has it; repeatable. A release of another variant then does not count, even before the agent has started." placeholder:"KEY=VALUE"`
}

func (c *waitCommand) Run(ctx context.Context, environment *environment) error {
	return c.runWithTimeout(ctx, func(ctx context.Context) error {
		for isFirstCheck := true; ; isFirstCheck = false {
			path, err := storage.ResolveActive(c.DataDir, string(c.Channel), c.Label.getLabels())
			if err == nil {
				_, err = fmt.Fprintln(environment.stdout, path)
				return err
			}
			isTemporary := errors.Is(err, storage.ErrNoActiveRelease) || errors.Is(err, storage.ErrIncomplete)
			if isTemporary && isFirstCheck {
				fmt.Fprintf(environment.stderr, "Waiting for a release at %s.\n", path)
			}
			if !isTemporary || !wakeup.Sleep(ctx, waitPollInterval) {
				return fmt.Errorf("symlink %s: %w", path, err)
			}
		}
	})
}
