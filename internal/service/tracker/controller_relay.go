package tracker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// relayInterval separates the leader's requests for the reports of the servers that only other members reach.
	relayInterval = 500 * time.Millisecond
	// relayTimeout is how long such a server counts as reachable after an answer.
	relayTimeout = 2 * time.Second
	// namesPerBucket is the number of reports that a member sends for one name that the leader may lack.
	namesPerBucket = 8
)

// relayedReport is what other members have supplied for a server.
type relayedReport struct {
	member *trackerpb.Member // may be a tombstone
	report *report
	// relayedAt is the arrival of report, or zero if no member has reached the server. answeredAt is that of any answer.
	relayedAt, answeredAt time.Time
}

// runReportRelay asks the other members for the reports that the leader lacks, until ctx is cancelled.
func (t *Tracker) runReportRelay(ctx context.Context) {
	dialer := transport.NewDialer(t.credentials, transport.Options{})
	defer dialer.Close()
	for wakeup.Sleep(ctx, relayInterval) {
		request := t.newRelayRequest()
		var calls sync.WaitGroup
		for _, member := range t.group.GetView().Members {
			if request != nil && !member.IsSelf && member.Role != consensus.RoleUnreachable {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, relayTimeout/2)
					defer cancel()
					var response trackerpb.Snapshot
					if dialer.Call(ctx, member.Address, trackerpb.PathRelay, request, &response, trackerpb.MaxMessageSize) == nil {
						t.storeRelayedReports(response.GetNodes())
					}
				})
			}
		}
		calls.Wait()
	}
}

// newRelayRequest returns nil unless this tracker leads other members. It drops the relayed reports that are of no more use.
func (t *Tracker) newRelayRequest() *trackerpb.RelayRequest {
	isLeader := !t.group.GetControllerView().LeaderSince.IsZero() && len(t.group.GetView().Members) > 1
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.controller.relayedReports, func(name string, relayed *relayedReport) bool {
		_, isMember := t.replica.FindMember(name)
		return !isLeader || !isMember && now.Sub(relayed.answeredAt) > rollout.RemovalDelay || t.nodes[name] != nil && t.nodes[name].isReachable(now)
	})
	if !isLeader || t.handshakes.HasBacklog(now) { // the missing servers are then mostly in its own queue
		return nil
	}
	request := &trackerpb.RelayRequest{MembershipDigest: t.replica.GetDigest(), NameDigests: t.computeNameDigests(1 + len(t.nodes)/namesPerBucket)}
	for name, relayed := range t.controller.relayedReports {
		if _, isMember := t.replica.FindMember(name); !isMember && !relayed.member.GetIsRemoved() {
			request.NodeNames = append(request.NodeNames, name)
		}
	}
	for _, entry := range t.listEntries() {
		if !entry.GetIsRemoved() && !t.getOrCreateNode(entry.GetName()).isReachable(now) {
			request.NodeNames = append(request.NodeNames, entry.GetName())
		}
	}
	slices.Sort(request.GetNodeNames())
	return request
}

// listRelayedReports answers with the requested servers and with those that the leader may not know.
func (t *Tracker) listRelayedReports(_ context.Context, request *trackerpb.RelayRequest) (*trackerpb.Snapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, response := time.Now(), &trackerpb.Snapshot{}
	digests := t.computeNameDigests(max(len(request.GetNameDigests()), 1))
	isKnownToLeader := func(name string) bool {
		bucketIndex := xxhash.Sum64String(name) % uint64(len(digests))
		return request.GetMembershipDigest() == t.replica.GetDigest() || len(request.GetNameDigests()) > 0 && request.GetNameDigests()[bucketIndex] == digests[bucketIndex]
	}
	for _, entry := range t.listEntries() {
		_, isRequested := slices.BinarySearch(request.GetNodeNames(), entry.GetName())
		if entry.GetIsOrigin() || !isRequested && (entry.GetIsRemoved() || isKnownToLeader(entry.GetName())) {
			continue
		}
		known := t.nodes[entry.GetName()]
		if entry.GetIsRemoved() || known == nil || !known.isReachable(now) {
			if request.GetMembershipDigest() != t.replica.GetDigest() {
				response.Nodes = append(response.Nodes, &trackerpb.NodeStatus{Member: entry})
			}
			continue
		}
		status := &trackerpb.NodeStatus{
			Member: entry, Details: &trackerpb.Details{Channels: known.lastReport.details.GetChannels(), RecordPosition: known.lastReport.details.GetRecordPosition()},
			SilentMilliseconds: t.measureSilence(known.lastReport, now).Milliseconds(), InstanceId: known.lastReport.instanceID,
		}
		for _, activation := range known.lastReport.activations {
			status.HealthyMilliseconds = append(status.HealthyMilliseconds, known.lastReport.measureHealthyTime(activation).Milliseconds())
		}
		response.Nodes = append(response.Nodes, status)
	}
	return response, nil
}

func (t *Tracker) storeRelayedReports(statuses []*trackerpb.NodeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, status := range statuses {
		name := status.GetMember().GetName()
		if known := t.nodes[name]; known != nil && known.isReachable(now) {
			delete(t.controller.relayedReports, name)
			continue
		}
		if status.GetDetails() == nil && t.replica.PrecedesCompaction(status.GetMember()) {
			continue
		}
		stored := cmp.Or(t.controller.relayedReports[name], &relayedReport{report: &report{}})
		if t.controller.relayedReports[name], stored.answeredAt = stored, now; isLaterEntry(status.GetMember(), stored.member) {
			stored.member = status.GetMember()
		}
		if status.GetDetails() == nil {
			continue
		}
		relayed := &report{instanceID: status.GetInstanceId(), details: status.GetDetails(), receivedAt: now.Add(-time.Duration(status.GetSilentMilliseconds()) * time.Millisecond)}
		relayed.activations = decodeActivations(relayed.details, stored.report.activations, relayed.receivedAt)
		for index, milliseconds := range status.GetHealthyMilliseconds() {
			if index < len(relayed.activations) && relayed.activations[index].IsHealthy() {
				relayed.activations[index].healthySince = relayed.receivedAt.Add(-time.Duration(milliseconds) * time.Millisecond)
			}
		}
		if t.reserveReport(relayed, reportHolder{name: name}, reportSize{}.withParts(nil, relayed.details, nil)) != nil {
			continue
		}
		stored.report, stored.relayedAt = relayed, now
		t.controller.passRequests.Notify()
	}
}
