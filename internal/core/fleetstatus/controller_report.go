package fleetstatus

import (
	"rackswarm/internal/core/rollout"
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
		RunningName: runningName, RunningPosition: c.ActivePosition, PinnedName: pinnedName,
		IsLoaded: c.ActiveRelease != "" && (c.HookState == HookNone || c.HookState == HookSucceeded),
		Health:   c.Health, AwaitedPosition: c.AwaitedPosition, IsActivating: c.IsActivating, IsRetryAfterRepair: c.IsRetryAfterRepair,
		IsCordoned: c.IsCordoned, MayHaveLostFault: c.MayHaveLostFault,
		FailedPosition: c.FailedPosition, FailedName: c.FailedRelease, FailureCause: c.Reason, FailureRecordPosition: c.FailureRecordPosition,
		Fault: c.Fault, FaultRecordPosition: c.FaultRecordPosition, IsConfirmed: c.IsConfirmed, IsConfirmedWithoutPlan: c.IsConfirmedWithoutPlan,
		MaxReloadPercent: c.MaxReloadPercent, MaxFailureCount: c.MaxHookFailures, FailureBackup: c.FailureBackup,
		PredatesController: c.PredatesController, IsHookRunning: c.HookState == HookRunning,
	}
}
