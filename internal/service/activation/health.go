package activation

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"rackswarm/internal/support/wakeup"
)

// maxStartupCheckInterval limits the interval of the checks that an activation awaits.
const maxStartupCheckInterval = time.Second

// HealthCheck is the command that tests the inference service.
type HealthCheck struct {
	Command           string // run by /bin/sh -c; empty for no check
	Interval, Timeout time.Duration
	// FailureThreshold is the number of consecutive failures that makes the server unhealthy.
	FailureThreshold int
}

func (c HealthCheck) run(ctx context.Context, input hookInput) error {
	input.output = nil // The output of a check would displace that of the hook.
	return runCommand(ctx, "health-check", c.Command, c.Timeout, input)
}

// waitUntilHealthy returns nil once a check has passed, or the last failure when ctx ends.
func (c HealthCheck) waitUntilHealthy(ctx context.Context, input hookInput) (lastError error) {
	input.id += "-health" // The timeout of a check must not kill a server that the hook has started.
	for {
		if err := c.run(ctx, input); err == nil || ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		if lastError == nil || !wakeup.Sleep(ctx, min(c.Interval, maxStartupCheckInterval)) {
			return lastError
		}
	}
}

// checkResult is the result of one periodic check.
type checkResult struct {
	failureCause   string // empty for a success
	overlapsReload bool   // of another channel
}

func (a *Activator) isOtherChannelReloading() bool {
	return slices.ContainsFunc(a.config.Server.ListActivators(), func(other *Activator) bool { return other != a && other.GetMachine().IsReloading() })
}

func (a *Activator) applyCheckResult(result checkResult) {
	if result.failureCause != "" && result.overlapsReload {
		a.machine.ApplyFailedCheckDuringReload()
	} else {
		a.machine.ApplyHealthCheck(result.failureCause)
	}
}

// prepareHealthChecks returns the function that checks the current release periodically.
func (a *Activator) prepareHealthChecks() func(context.Context, chan<- checkResult) {
	check, input := a.config.Hook.HealthCheck, a.newHookInput(a.machine.Current, a.machine.PreviousName, rand.Text())
	return func(ctx context.Context, results chan<- checkResult) {
		for failureCause := ""; ; wakeup.Sleep(ctx, check.Interval) {
			wasReloading := a.isOtherChannelReloading()
			switch err := check.run(ctx, input); {
			case ctx.Err() != nil:
				return
			case err != nil:
				if failureCause == "" {
					a.config.Logger.Warn("health check failed", "release", input.releaseName, "error", err)
				}
				failureCause = err.Error()
			case failureCause != "":
				a.config.Logger.Info("health check passed again", "release", input.releaseName)
				failureCause = ""
			}
			select {
			case results <- checkResult{failureCause, wasReloading || a.isOtherChannelReloading()}:
			case <-ctx.Done():
			}
		}
	}
}
