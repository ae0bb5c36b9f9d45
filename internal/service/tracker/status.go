package tracker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/monitoring"
)

// noProbe is a probe number that no report confirms.
const noProbe = math.MaxUint64

// GetSnapshot returns the tracker's view of the fleet, without the output of hooks. It is complete only if CheckFreshness succeeds.
func (t *Tracker) GetSnapshot() *fleetstatus.Snapshot {
	newest := t.ledger.GetNewest()
	snapshot := t.buildSnapshot(newest, noProbe)
	filterHookOutput(snapshot, false)
	return fleetstatus.DecodeSnapshot(snapshot, newest.GetState(), "")
}

// ListRecords returns the excerpts for channel of the retained records that concern it or the whole fleet, oldest first.
func (t *Tracker) ListRecords(channel string) (excerpts []*record.Record) {
	for _, entry := range t.ledger.ListEntries() {
		if entry.ActionChannel == "" || entry.ActionChannel == channel {
			excerpts = append(excerpts, entry.Load().BuildExcerpt(channel))
		}
	}
	return excerpts
}

// buildSnapshot marks as confirmed the reports that followed the probe with probeNumber.
func (t *Tracker) buildSnapshot(newest *record.Record, probeNumber uint64) *trackerpb.Snapshot {
	warnings := slices.Concat(t.listWarnings(), t.listFormationWarnings(), monitoring.ListLogWarnings(t.logger))
	if err := t.CheckFreshness(); err != nil {
		warnings = append(warnings, fleetstatus.Warning{Kind: fleetstatus.WarningTracker, Text: err.Error()})
	}
	identity := t.credentials.GetIdentity()
	snapshot := &trackerpb.Snapshot{
		Group:        t.buildGroupStatus(),
		DashboardUrl: t.dashboardURL, CertificateSerial: identity.Serial, CertificateExpiryUnixSeconds: identity.ExpiresAt.Unix(),
		RackBytesPerSecond: t.reports.rackBytesPerSecond.Load(),
		Topology:           t.topology,
		Warnings:           fleetstatus.EncodeWarnings(warnings),
	}
	for _, member := range t.group.GetView().Members {
		if member.IsSelf {
			snapshot.MemberAddress = member.Address
		}
	}
	for _, position := range t.ledger.ListLapsedPublications() {
		snapshot.LapsedPublications = append(snapshot.LapsedPublications, record.EncodePosition(position))
	}
	snapshot.Envelope, snapshot.Changes = newest.GetEnvelope(), t.observation.changes.listChanges(t.ledger)
	t.fillObservations(snapshot, probeNumber)
	// This comes last, so that it is no older than the record and the reports.
	snapshot.Controller = t.controller.encodeState(t.getControllerState())
	return snapshot
}

// fillObservations adds to snapshot what t.mutex guards.
func (t *Tracker) fillObservations(snapshot *trackerpb.Snapshot, probeNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mergeCommittedMembers()
	now := time.Now()
	snapshot.UptimeMilliseconds = t.measureListeningTime(now).Milliseconds()
	t.observation.links.followRecord(t.ledger.GetNewest())
	snapshot.Links, snapshot.Releases = t.observation.links.encode()
	for _, entry := range t.listEntries() {
		if entry.GetIsRemoved() {
			snapshot.RemovedNames = append(snapshot.RemovedNames, entry.GetName())
			if membership.RemovalCause(entry.GetRemovalCause()) == membership.RemovalExpired {
				snapshot.ExpiredNames = append(snapshot.ExpiredNames, entry.GetName())
			}
		} else {
			snapshot.Nodes = append(snapshot.Nodes, t.describeName(entry, probeNumber, now)...)
		}
	}
	snapshot.Nodes = append(snapshot.Nodes, t.describeForkedNodes()...)
}

// describeName returns the owner of the name of member, and each duplicate.
func (t *Tracker) describeName(member *trackerpb.Member, probeNumber uint64, now time.Time) []*trackerpb.NodeStatus {
	describeProcess := func(member *trackerpb.Member, status *report) *trackerpb.NodeStatus {
		described := &trackerpb.NodeStatus{
			Member: member, Details: status.details, Progress: status.progress, IsConfirmed: status.probeNumber >= probeNumber,
			SilentMilliseconds: t.measureSilence(status, now).Milliseconds(), HasNeverReported: status.receivedAt.IsZero(),
		}
		for _, rate := range status.rates {
			described.BytesPerSecond = append(described.BytesPerSecond, rate.meter.getRate())
		}
		return described
	}
	known := t.getOrCreateNode(member.GetName())
	owner := describeProcess(member, known.lastReport)
	if !known.isReachable(now) {
		owner.UnreachableReason = explainUnreachable(member, known, now)
	}
	processes := []*trackerpb.NodeStatus{owner}
	for _, other := range known.sessions {
		if known.isDuplicate(other, now) {
			duplicate := describeProcess(trackerpb.NewMember(other.member), other.report)
			duplicate.IsDuplicate, duplicate.ConflictingAddress, owner.ConflictingAddress = true, member.GetAddress(), other.member.Address
			processes = append(processes, duplicate)
		}
	}
	return processes
}

func (t *Tracker) measureSilence(status *report, now time.Time) time.Duration {
	if status.receivedAt.IsZero() {
		return now.Sub(t.startedAt)
	}
	return now.Sub(status.receivedAt)
}

func explainUnreachable(entry *trackerpb.Member, known *node, now time.Time) string {
	silence := now.Sub(known.lastReport.receivedAt).Round(time.Second)
	switch {
	case now.Sub(known.otherVersionHelloAt) < fleetstatus.AbsenceTimeout:
		return fleetstatus.ReasonOtherVersion
	case entry.GetHasDeparted() && known.lastReport.receivedAt.IsZero():
		return "shut down cleanly; no report since the tracker started"
	case entry.GetHasDeparted() && (known.owner == nil || known.owner.hasDeparted):
		return fmt.Sprintf("shut down cleanly and disconnected; last report %s ago", silence)
	case known.lastReport.receivedAt.IsZero():
		return "no report since the tracker started"
	case known.owner == nil:
		return fmt.Sprintf("disconnected; last report %s ago", silence)
	case known.owner.base == nil:
		return "connected, but its peer list has not arrived"
	default:
		return fmt.Sprintf("connected, but no report for %s", silence)
	}
}
