package activation

import (
	"context"
	"crypto/rand"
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

// prepareHealthChecks returns the function that checks the current release periodically. It never waits for Run.
func (a *Activator) prepareHealthChecks() func(context.Context, chan<- struct{}) {
	check, input := a.config.Hook.HealthCheck, a.newHookInput(a.machine.Current, a.machine.PreviousName, rand.Text())
	return func(ctx context.Context, _ chan<- struct{}) {
		for failureCause := ""; ; wakeup.Sleep(ctx, check.Interval) {
			switch err := check.run(ctx, input); {
			case ctx.Err() != nil:
				return
			case err != nil:
				if output := a.recordFailure(err); failureCause == "" {
					a.config.Logger.Warn("health check failed", "release", input.releaseName, "error", err, "output", output)
				}
				failureCause = err.Error()
			case failureCause != "":
				a.config.Logger.Info("health check passed again", "release", input.releaseName)
				failureCause = ""
			}
			if a.published.addHealthCheck(failureCause) {
				a.config.OnChange()
			}
			a.Wake()
		}
	}
}
