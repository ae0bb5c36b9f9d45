package tracker

import (
	"maps"
	"time"

	"rackswarm/internal/core/rollout"
)

// reportOrder holds, by node name, the last report that the controller has received as that of a reachable server. The reports of one
// process arrive on several connections and through other members, so an overload can deliver an earlier one after a later one.
type reportOrder map[string]*acceptedReport

type acceptedReport struct {
	instanceID    uint64
	activations   []activationReport
	isUnreachable bool      // in the last pass
	outdatedSince time.Time // the first pass with an outdated report, or zero
	listedAt      time.Time // the last pass
}

// acceptReport returns whether the server called name counts as reachable. One that was unreachable stays so, for up to
// rollout.LossTimeout, while status precedes a report of the same process: the controller would take that for a crash and a lost disk.
func (o reportOrder) acceptReport(name string, status *report, isReachable bool, now time.Time) bool {
	last := o[name]
	if last == nil {
		last = &acceptedReport{}
		o[name] = last
	}
	if isReachable && last.isUnreachable && last.isLaterThan(status) {
		if last.outdatedSince.IsZero() {
			last.outdatedSince = now
		}
		isReachable = now.Sub(last.outdatedSince) >= rollout.LossTimeout
	}
	if isReachable {
		*last = acceptedReport{instanceID: status.instanceID, activations: status.activations}
	}
	last.isUnreachable, last.listedAt = !isReachable, now
	return isReachable
}

func (a *acceptedReport) isLaterThan(status *report) bool {
	if a.instanceID == 0 || a.instanceID != status.instanceID { // A member of an earlier version relays no instance ID.
		return false
	}
	for index := range min(len(a.activations), len(status.activations)) {
		if own, other := &a.activations[index], &status.activations[index]; own.name == other.name && own.RunningPosition.Compare(other.RunningPosition) > 0 {
			return true
		}
	}
	return false
}

// removeUnlisted drops the names for which the pass at now has not called acceptReport.
func (o reportOrder) removeUnlisted(now time.Time) {
	maps.DeleteFunc(o, func(_ string, last *acceptedReport) bool { return !last.listedAt.Equal(now) })
}
