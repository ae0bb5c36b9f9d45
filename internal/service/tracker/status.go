package tracker

import (
	"cmp"
	"fmt"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// GetStatus returns the tracker's view of the fleet. It is complete only if CheckReadiness succeeds.
func (t *Tracker) GetStatus() *fleetstatus.Fleet {
	fleet := &fleetstatus.Fleet{FormatVersion: fleetstatus.FormatVersion, Origins: []fleetstatus.Node{}}
	identity := t.credentials.GetIdentity()
	fleet.Trackers = []fleetstatus.Tracker{
		{DashboardURL: t.dashboardURL, CertificateSerial: identity.Serial, CertificateExpiresAt: identity.ExpiresAt},
	}
	if newest := t.ledger.GetNewest(); newest != nil {
		describeRecord(fleet, &newest.State)
	}

	t.mutex.Lock()
	now := time.Now()
	members := t.replica.ListMembers()
	fleet.Servers = make([]fleetstatus.Node, 0, len(members))
	for _, member := range members {
		t.describeName(fleet, member, now)
	}
	fleet.Links = t.links.listLinks()
	t.mutex.Unlock()

	fleet.SortNodes()
	return fleet
}

func describeRecord(fleet *fleetstatus.Fleet, state *record.State) {
	fleet.RecordPosition, fleet.IsPaused, fleet.IsTargetStaged = state.Position, state.Limits.IsPaused, state.GetChannel(record.DefaultChannel).Staged != nil
	if target := cmp.Or(state.GetChannel(record.DefaultChannel).Staged, state.GetChannel(record.DefaultChannel).Active, state.GetChannel(record.DefaultChannel).Uploading); target != nil {
		fleet.TargetRelease, fleet.TargetSizeBytes = target.Name, target.SizeBytes
	}
	if state.GetChannel(record.DefaultChannel).Uploading != nil {
		fleet.UploadingRelease = state.GetChannel(record.DefaultChannel).Uploading.Name
	}
}

// describeName adds to fleet the owner of the name of member, and each duplicate.
func (t *Tracker) describeName(fleet *fleetstatus.Fleet, member topology.Member, now time.Time) {
	addNode := func(member topology.Member, described fleetstatus.Node) {
		if member.IsOrigin {
			fleet.Origins = append(fleet.Origins, described)
		} else {
			fleet.Servers = append(fleet.Servers, described)
		}
	}
	known := t.getOrCreateNode(member.Name)
	owner := describeNode(fleet, member, known.lastReport)
	if !known.isReachable(now) {
		owner.State, owner.Reason = fleetstatus.StateUnreachable, explainUnreachable(known, now)
		owner.IsReady, owner.IsScheduler, owner.BytesPerSecond = false, false, 0
	}
	for _, other := range known.sessions {
		if known.isDuplicate(other, now) {
			duplicate := describeNode(fleet, other.member, other.report)
			duplicate.State, duplicate.IsReady, duplicate.IsDuplicate = fleetstatus.StateFailed, false, true
			duplicate.Reason = fmt.Sprintf("duplicate node name: the node at %s has it; set a unique --node-name", member.Address)
			addNode(other.member, duplicate)
			owner.Reason = cmp.Or(owner.Reason, fmt.Sprintf("duplicate node name: the node at %s also uses it", other.member.Address))
		}
	}
	addNode(member, owner)
}

func explainUnreachable(known *node, now time.Time) string {
	silence := now.Sub(known.lastReport.receivedAt).Round(time.Second)
	switch {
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

// describeNode expresses status relative to the target release of fleet, which
// the node may be behind or ahead of.
func describeNode(fleet *fleetstatus.Fleet, member topology.Member, status *report) fleetstatus.Node {
	details := status.details
	described := fleetstatus.Node{
		Name: member.Name, Site: member.Site, Rack: member.Rack, Address: member.Address,
		State:           fleetstatus.State(details.GetState()),
		Reason:          details.GetReason(),
		IsReady:         details.GetIsReady(),
		IsScheduler:     details.GetIsScheduler(),
		ActiveRelease:   details.GetActiveRelease(),
		ActivePosition:  record.DecodePosition(details.GetActivePosition()),
		RecordPosition:  record.DecodePosition(details.GetRecordPosition()),
		HookState:       fleetstatus.HookState(details.GetHookState()),
		TotalBytes:      fleet.TargetSizeBytes,
		DownloadedBytes: status.progress.GetDownloadedBytes(),

		CertificateSerial: details.GetCertificateSerial(),
	}
	if expiry := details.GetCertificateExpiryUnixSeconds(); expiry > 0 && expiry < maxExpiryUnixSeconds {
		described.CertificateExpiresAt = time.Unix(expiry, 0).UTC()
	}
	verifiedBytes := max(status.progress.GetVerifiedBytes(), 0)
	isUploading := fleet.UploadingRelease != "" && details.GetTargetRelease() == fleet.UploadingRelease
	if isUploading {
		described.UploadingVerifiedBytes = verifiedBytes
	}
	state := described.State
	switch {
	case details.GetTargetRelease() == fleet.TargetRelease:
		described.VerifiedBytes = min(verifiedBytes, described.TotalBytes)
		if state == fleetstatus.StateDownloading {
			described.BytesPerSecond = status.rate.getRate()
		}
	case isUploading && described.ActiveRelease == fleet.TargetRelease:
		described.VerifiedBytes, state = described.TotalBytes, fleetstatus.StateActive
	case isUploading && described.RecordPosition == fleet.RecordPosition:
		described.VerifiedBytes, state = described.TotalBytes, fleetstatus.StateStaged
	case fleet.TargetRelease != "":
		state = fleetstatus.StateDownloading
		if described.RecordPosition.Compare(fleet.RecordPosition) < 0 {
			described.Reason = cmp.Or(described.Reason, "has not processed the newest record")
		}
	}
	if described.State != fleetstatus.StateFailed {
		described.State = state
	}
	return described
}

// maxExpiryUnixSeconds is the year 10000, which JSON timestamps cannot express.
const maxExpiryUnixSeconds = 253_402_300_800

// ListRecords returns the retained records, oldest first.
func (t *Tracker) ListRecords() []*record.Record { return t.ledger.ListHistory() }
