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
	// HealthUnknown lasts from an activation, or the agent's start, until the check has a result.
	HealthUnknown Health = "unknown"
	HealthHealthy Health = "healthy"
	// HealthFailing follows fewer failed checks than the threshold. The server counts as healthy, but finishes no step.
	HealthFailing   Health = "failing"
	HealthUnhealthy Health = "unhealthy"
)

// Report is what a server says about its activations in one channel. Each position is that of a release, unless it is named after a record.
type Report struct {
	// The release that `current` names; zero if there is none. RunningPosition alone is zero if the server's labels do not select its variant.
	RunningName     string
	RunningPosition record.Position
	// IsLoaded is set if that activation has succeeded: its hook and first health check, where configured.
	IsLoaded bool
	Health   Health
	// AwaitedPosition is that of the verified release for which the server requests or uses a grant, or zero.
	AwaitedPosition record.Position
	// PinnedName is that of the release which the server finishes, although a later one may replace it, or is empty.
	PinnedName string
	// IsActivating is set while the server uses that grant.
	IsActivating bool
	// IsRetryAfterRepair is set if the server requests that grant to repeat a failed hook, after a repair of bit rot.
	IsRetryAfterRepair bool
	// FailedPosition is that of the last failed activation, or zero. It is above RunningPosition if the server has not switched, or has reverted.
	FailedPosition           record.Position
	FailedName, FailureCause string
	// Fault describes the first crash or failed health check since the grant of the running release, unless that is confirmed.
	Fault string
	// FailureRecordPosition and FaultRecordPosition are the highest of the release's position, and those of the
	// last retry-hook and clear-halt that the server knew at the time.
	FailureRecordPosition, FaultRecordPosition record.Position
	// MayHaveLostFault is set from a start on a copy of the disk, which shows no clean exit of an observed server, until an activation succeeds.
	MayHaveLostFault bool
	// IsCordoned is set if the record that the server has applied has its cordon, so Health and Fault may result from maintenance.
	IsCordoned bool
	// IsConfirmed is set once an Assignment has had RunningPosition as its ConfirmedPosition.
	IsConfirmed bool
	// IsConfirmedWithoutPlan is set if the release had no plan at that time, as after its replacement.
	IsConfirmedWithoutPlan bool
	// FailureBackup is the last Assignment.FailureBackup that was not empty.
	FailureBackup FailureBackup
	// MaxReloadPercent is the share of the rack that may hold grants. It is 0 on a server without hooks and health check.
	MaxReloadPercent int
	// MaxFailureCount is the number of failures that halts the server's rack; 0 never does.
	MaxFailureCount int
	// PredatesController is set for an agent that requests no grants, and IsHookRunning shows its activations instead.
	PredatesController, IsHookRunning bool
}

// HasHooks reports whether the server has a hook or a health check.
func (r Report) HasHooks() bool { return r.MaxReloadPercent > 0 }

// hasWrongVariant reports whether the server's labels do not select the variant that `current` names.
func (r Report) hasWrongVariant() bool {
	return r.RunningName != "" && r.RunningPosition == record.Position{}
}

// IsHealthy reports whether the server runs its release successfully.
func (r Report) IsHealthy() bool {
	return r.IsLoaded && (r.Health == HealthNone || r.Health == HealthHealthy || r.Health == HealthFailing)
}

// Server is a known subscriber of a channel, as the leader sees it.
type Server struct {
	topology.Member

	// Report is the last one. Without HasReport it is zero.
	Report                 Report
	HasReport, IsReachable bool
	// HasDeparted is set after a clean exit, and HasLeft if that has removed the name from the fleet.
	HasDeparted, HasLeft bool
	// HasExited is set if the host of an unreachable agent that predates the controller refuses connections to it.
	HasExited bool
	// FollowsCleanExit is set if the process before the one that has made Report announced its exit.
	FollowsCleanExit bool
	// RemovalPosition is that of the newest record when the leader saw the name leave the fleet, or zero.
	RemovalPosition record.Position
	// JoinPosition is that of the newest record when the leader saw the server join the fleet, or zero.
	JoinPosition record.Position
	// RecordPosition is that of the record from which the server has derived Report, or zero.
	RecordPosition record.Position
	// SilentTime is how long a tracker has listened without receiving a report.
	SilentTime time.Duration
	// RequestTime is how long Report.AwaitedPosition has had its value.
	RequestTime time.Duration
	// HealthyTime is the time between the first and the last of the consecutive reports that were healthy on one release.
	HealthyTime time.Duration
}

func (s *Server) isHealthyOn(position record.Position) bool {
	return s.IsReachable && s.Report.RunningPosition == position && s.Report.IsHealthy()
}

// hasPassed reports whether the server has attempted a release above position.
func (s *Server) hasPassed(position record.Position) bool {
	return s.Report.RunningPosition.Compare(position) > 0 || s.Report.FailedPosition.Compare(position) > 0
}

// hasRevertedFrom reports whether the release at position has failed on the server, which has then loaded an earlier one.
func (s *Server) hasRevertedFrom(position record.Position) bool {
	return s.Report.IsLoaded && s.Report.FailedPosition == position && s.Report.RunningPosition.Compare(position) < 0
}

// isAbsent reports whether the server is unreachable for longer than a reconnection explains.
func (s *Server) isAbsent() bool {
	return !s.IsReachable && (s.HasDeparted || s.SilentTime >= SilenceTimeout)
}

// isOutOfService reports whether the server has a release that it is known not to serve.
func (s *Server) isOutOfService() bool {
	return s.Report.RunningName != "" && (!s.Report.IsLoaded || s.Report.Health == HealthUnhealthy)
}
