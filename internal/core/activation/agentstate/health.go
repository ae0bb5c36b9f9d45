package agentstate

import "rackswarm/internal/core/activation/rollout"

// CheckResult is the result of a periodic health check. The zero value has passed.
type CheckResult struct {
	FailureCause string
	// IsLoading is set if the service may still be loading, after the agent's start or a hook of another channel.
	// Such a failure interrupts the bake, but does not make the server unhealthy.
	IsLoading bool
}

// health is the result of the checks of one process. It is never stored, so a restart restarts the bake.
type health struct {
	state rollout.Health
	// cause describes the last failure, unless state is rollout.HealthHealthy.
	cause       string
	failedCount int
	periodID    uint64 // rollout.Report.HealthyPeriodID
}

func (h *health) reset(state rollout.Health) {
	if state != h.state {
		h.periodID++
	}
	h.state, h.cause, h.failedCount = state, "", 0
}

// NeedsHealthChecks reports whether the driver is to run the health check periodically.
func (m *Machine) NeedsHealthChecks() bool { return m.config.HasHealthCheck && m.isLoaded() }

// HasHealthResult reports whether a check has passed or reached the threshold since the start of the process.
func (m *Machine) HasHealthResult() bool { return m.health.state != rollout.HealthUnknown }

// ApplyHealthCheck applies the result of a periodic check.
func (m *Machine) ApplyHealthCheck(result CheckResult) {
	switch h := &m.health; {
	case !m.NeedsHealthChecks():
	case result.FailureCause == "":
		h.reset(rollout.HealthHealthy)
	case h.state == rollout.HealthUnhealthy:
	case result.IsLoading:
		h.reset(rollout.HealthUnknown)
		h.cause = "the health check fails, but the service has --hook-timeout to load"
	case h.failedCount+1 < m.config.HealthFailureThreshold:
		h.failedCount++
	default:
		h.reset(rollout.HealthUnhealthy)
		h.cause = "health check failed: " + result.FailureCause
	}
}

func (m *Machine) getHealth() rollout.Health {
	switch {
	case !m.config.HasHealthCheck:
		return rollout.HealthNone
	case m.health.state != rollout.HealthHealthy:
		return m.health.state
	case !m.isLoaded():
		return rollout.HealthUnknown
	case m.health.failedCount > 0:
		return rollout.HealthFailing
	default:
		return rollout.HealthHealthy
	}
}
