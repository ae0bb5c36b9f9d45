package fleetstatus

import (
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/manifest"
)

// ToControllerReport returns the part of the report that the rollout controller uses.
func (c *ChannelReport) ToControllerReport() rollout.Report {
	runningName := c.ActiveRelease
	if runningName == "" && c.ActiveDigest != (manifest.Digest{}) {
		runningName = c.ActiveDigest.String() // The server serves a release that no record of this fleet names.
	}
	var pinnedName string
	if c.IsPinned {
		pinnedName = c.AssignedRelease
	}
	return rollout.Report{
		RunningName: runningName, RunningPosition: c.ActivePosition, AssignedName: c.AssignedRelease, PinnedName: pinnedName,
		IsLoaded: c.ActiveRelease != "" && (c.HookState == HookNone || c.HookState == HookSucceeded),
		Health:   c.Health, AwaitedPosition: c.AwaitedPosition, IsActivating: c.IsActivating, IsOutOfService: c.IsOutOfService,
		IsCordoned: c.IsCordoned, BootID: c.BootID, HealthyPeriodID: c.HealthyPeriodID,
		LastGoodName: c.LastGoodRelease, LastGoodPosition: c.LastGoodPosition, SucceededPosition: c.SucceededPosition,
		FailedPosition: c.FailedPosition, FailedName: c.FailedRelease, FailureCause: c.Reason, FailureRecordPosition: c.FailureRecordPosition,
		MaxReloadPercent: c.MaxReloadPercent, MaxFailureCount: c.MaxHookFailures,
	}
}
