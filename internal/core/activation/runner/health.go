package runner

import (
	"context"
	"crypto/rand"
	"time"

	"rackswarm/internal/core/activation/agentstate"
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

// loadingPeriod decides whether a failed check is that of a service which is still loading. That holds for one
// hook timeout, if the failures have begun with the agent's start, or with a hook of another channel.
type loadingPeriod struct {
	host    *Host
	timeout time.Duration
	// followsStart is set until the first check of the process has passed.
	followsStart bool
	// endedHookCount is that of host at the start of the last check that has passed.
	endedHookCount uint64
	// deadline ends the period of the present failures. It is zero while the checks pass.
	deadline time.Time
}

// runCheck calls check, and reports whether its failure falls into the period.
func (p *loadingPeriod) runCheck(check func() error) (isLoading bool, err error) {
	endedHookCount := p.host.endedHookCount.Load()
	if err = check(); err == nil {
		p.followsStart, p.endedHookCount, p.deadline = false, endedHookCount, time.Time{}
		return false, nil
	}
	now := time.Now()
	if p.deadline.IsZero() {
		if p.deadline = now; p.followsStart || p.host.hasRunHookSince(p.endedHookCount) {
			p.deadline = now.Add(p.timeout)
		}
	}
	return now.Before(p.deadline), err
}

// prepareHealthChecks returns the function that checks the current release periodically. It never waits for Run.
func (a *Activator) prepareHealthChecks() func(context.Context, chan<- struct{}) {
	check, input := a.config.Hook.HealthCheck, a.newHookInput(a.machine.Current, a.machine.PreviousName, rand.Text())
	period := loadingPeriod{host: a.config.Host, timeout: a.config.Hook.Timeout, followsStart: !a.machine.HasHealthResult(), endedHookCount: a.config.Host.endedHookCount.Load()}
	return func(ctx context.Context, _ chan<- struct{}) {
		for failureCause := ""; ; wakeup.Sleep(ctx, check.Interval) {
			isLoading, err := period.runCheck(func() error { return check.run(ctx, input) })
			switch {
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
			if a.published.addHealthCheck(agentstate.CheckResult{FailureCause: failureCause, IsLoading: isLoading}) {
				a.config.OnChange()
			}
			a.Wake()
		}
	}
}
