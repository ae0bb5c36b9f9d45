package rollout

import (
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Health is the last result of a server's health check.
type Health string

// The values of Health.
const (
	// HealthNone is that of a server without a health check.
	HealthNone Health = ""
	// HealthUnknown lasts from an activation, the agent's start or another channel's reload until the check has a result.
	HealthUnknown Health = "unknown"
	HealthHealthy Health = "healthy"
	// HealthFailing follows fewer failed checks than the threshold. The server counts as healthy, but finishes no step.
	HealthFailing   Health = "failing"
	HealthUnhealthy Health = "unhealthy"
)

// Report is what a server says about its activations in one channel. Each position is that of a release, unless it is named after a record.
type Report struct {
	// BootID identifies the running kernel. It is 0 if that is unknown.
	BootID uint64
	// The release that `current` names; zero if there is none. RunningPosition alone is zero if the server's labels do not select its variant.
	RunningName     string
	RunningPosition record.Position
	// IsLoaded is set if that activation has succeeded: its hook and first health check, where configured.
	IsLoaded bool
	Health   Health
	// HealthyPeriodID changes with each interruption of the server's health, a restart of the agent included.
	HealthyPeriodID uint64
	// The last release whose activation has succeeded, or zero.
	LastGoodName     string
	LastGoodPosition record.Position
	// AwaitedPosition is that of the verified release for which the server requests or uses a grant, or zero.
	AwaitedPosition record.Position
	// AssignedName is that of the release which the server is to run.
	AssignedName string
	// PinnedName is that of the release which the server finishes, although a later one may replace it, or is empty.
	PinnedName string
	// IsActivating is set while the server uses that grant.
	IsActivating bool
	// IsOutOfService is set from a drain or a hook until the end of the hook that restores the service, with or without a grant.
	IsOutOfService bool
	// FailedPosition is that of the last failed activation, or zero. It is above RunningPosition if the server has not switched, or has reverted.
	FailedPosition           record.Position
	FailedName, FailureCause string
	// FailureRecordPosition is the highest of FailedPosition, and those of the last retry-hook and clear-halt that the server knew at the time.
	FailureRecordPosition record.Position
	// IsCordoned is set if the record that the server has applied has its cordon, so Health may result from maintenance.
	IsCordoned bool
	// SucceededPosition is the last Assignment.SucceededPosition that the server has stored.
	SucceededPosition record.Position
	// MaxReloadPercent is the share of the rack that may be out of service. It is 0 on a server without hooks and health check.
	MaxReloadPercent int
	// MaxFailureCount is the number of failures that halts the server's rack; 0 never does.
	MaxFailureCount int
}

// HasHooks reports whether the server has a hook or a health check.
func (r Report) HasHooks() bool { return r.MaxReloadPercent > 0 }

// hasWrongVariant reports whether the server's labels do not select the variant that `current` names.
func (r Report) hasWrongVariant() bool {
	return r.RunningName != "" && r.RunningPosition == record.Position{}
}

// IsHealthy reports whether the server runs its release successfully.
func (r Report) IsHealthy() bool {
	return r.IsLoaded && r.Health != HealthUnknown && r.Health != HealthUnhealthy
}

// Presence is what the trackers know about the process of a server.
type Presence uint8

// The values of Presence. A server is absent from PresenceSilent on.
const (
	PresenceReporting Presence = iota
	// PresenceReconnecting lasts for SilenceTimeout after the last report.
	PresenceReconnecting
	PresenceSilent
	// PresenceShutDown follows an exit that the server has announced.
	PresenceShutDown
	// PresenceRemoved follows remove-node, the end of the subscription, or the announced exit of an ephemeral server.
	PresenceRemoved
)

// Server is a known subscriber of a channel, as the leader sees it.
type Server struct {
	topology.Member
	Presence Presence
	// Report is the last one. Without HasReport it is zero.
	Report    Report
	HasReport bool
	// ShutdownBootID is that of the boot whose last process has announced its exit, or 0. It covers a reboot between two passes.
	ShutdownBootID uint64
	// RecordPosition is that of the record from which the server has derived Report.
	RecordPosition record.Position
	// HealthyTime is how long the reports of the present Report.HealthyPeriodID have been healthy. It omits silences.
	HealthyTime time.Duration
}

func (s *Server) isReporting() bool { return s.Presence == PresenceReporting }

func (s *Server) isAbsent() bool { return s.Presence >= PresenceSilent }

func (s *Server) isHealthyOn(position record.Position) bool {
	return s.isReporting() && s.Report.RunningPosition == position && s.Report.IsHealthy()
}

// hasPassed reports whether the server has attempted a release above position.
func (s *Server) hasPassed(position record.Position) bool {
	return s.Report.RunningPosition.Compare(position) > 0 || s.Report.FailedPosition.Compare(position) > 0
}

// isBroken reports whether the server has a release that it is known not to serve, after a failed hook or health check.
func (s *Server) isBroken() bool {
	hasFailed := !s.Report.IsLoaded && s.Report.FailedPosition != record.Position{}
	return s.Report.RunningName != "" && (hasFailed || s.Report.Health == HealthUnhealthy)
}

// mayHaveHooks reports whether the server counts in the size of its rack.
func (s *Server) mayHaveHooks() bool {
	return s.Presence != PresenceRemoved && (s.Report.HasHooks() || !s.HasReport)
}
