package tracker

import (
	"maps"
	"time"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// reportOrder holds, by node name, the last report that the controller has received as that of a reachable server. The reports of one
// process arrive on several connections and through other members, so an overload can deliver an earlier one after a later one.
type reportOrder map[string]*acceptedReport

type acceptedReport struct {
	instanceID     uint64
	activations    []activationReport
	recordPosition record.Position // zero if a member of an earlier version has relayed the report
	isUnreachable  bool            // in the last pass
	outdatedSince  time.Time       // the first pass with an outdated report, or zero
	listedAt       time.Time       // the last pass
}

// acceptReport returns whether the server member counts as reachable. One that was unreachable stays so, for up to
// rollout.LossTimeout, while status precedes a report of the same process: the controller would take that for a crash and a lost disk.
func (o reportOrder) acceptReport(fleet *record.State, member topology.Member, status *report, isReachable bool, now time.Time) bool {
	last := o[member.Name]
	if last == nil {
		last = &acceptedReport{}
		o[member.Name] = last
	}
	if isReachable && last.isUnreachable && last.isLaterThan(fleet, member, status) {
		if last.outdatedSince.IsZero() {
			last.outdatedSince = now
		}
		isReachable = now.Sub(last.outdatedSince) >= rollout.LossTimeout
	}
	if isReachable {
		*last = acceptedReport{instanceID: status.instanceID, activations: status.activations, recordPosition: record.DecodePosition(status.details.GetRecordPosition())}
	}
	last.isUnreachable, last.listedAt = !isReachable, now
	return isReachable
}

// isLaterThan reports whether status has a lower RunningPosition that no revert since a explains.
func (a *acceptedReport) isLaterThan(fleet *record.State, member topology.Member, status *report) bool {
	if a.instanceID == 0 || a.instanceID != status.instanceID { // A member of an earlier version relays no instance ID.
		return false
	}
	if a.recordPosition != (record.Position{}) && record.DecodePosition(status.details.GetRecordPosition()).Compare(a.recordPosition) > 0 {
		return false // A command in that record may have erased the failure behind a revert.
	}
	for index := range min(len(a.activations), len(status.activations)) {
		own, other := &a.activations[index], &status.activations[index]
		if own.name != other.name || own.RunningPosition.Compare(other.RunningPosition) <= 0 {
			continue
		}
		// After a retry-hook, own may be the retry of the failure in other.
		if other.FailedPosition != own.RunningPosition || fleet.GetChannel(own.name).FindHookRetry(member).Compare(other.FailureRecordPosition) > 0 {
			return true
		}
	}
	return false
}

// removeUnlisted drops the names for which the pass at now has not called acceptReport.
func (o reportOrder) removeUnlisted(now time.Time) {
	maps.DeleteFunc(o, func(_ string, last *acceptedReport) bool { return !last.listedAt.Equal(now) })
}
