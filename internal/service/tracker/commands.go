package tracker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// groupWaitTimeout is how long a request waits for the group before status 503.
const groupWaitTimeout = 2 * time.Second

func newUnavailableError(err error) error {
	return transport.NewStatusError(http.StatusServiceUnavailable, "%v", err)
}

func (t *Tracker) getHead(ctx context.Context, request *trackerpb.HeadRequest) (*trackerpb.Head, error) {
	if request.GetConsistency() == trackerpb.HeadRequest_CONSISTENCY_LOCAL {
		return t.buildLocalHead(ctx)
	}
	groupContext, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	err := t.group.WaitUntilWritable(groupContext, request.GetTrackerAddress())
	if errors.Is(err, consensus.ErrNoGroup) {
		return t.buildLocalHead(ctx)
	}
	if err != nil {
		return nil, newUnavailableError(err)
	}
	if request.GetConsistency() == trackerpb.HeadRequest_CONSISTENCY_WRITABLE {
		return t.buildHead(), nil
	}
	if t.group.ConfirmNewest(groupContext) != nil {
		return nil, newUnavailableError(t.explainUndecided())
	}
	// The caller may report success on the strength of this record.
	head, newest := t.buildHead(), t.ledger.GetNewest()
	head.Envelope = newest.Envelope
	t.waitForWitnesses(ctx, newest.State.Position)
	return head, nil
}

func (t *Tracker) buildLocalHead(ctx context.Context) (*trackerpb.Head, error) {
	if err := t.waitUntilCaughtUp(ctx); err != nil {
		return nil, err
	}
	return t.buildHead(), nil
}

func (t *Tracker) buildHead() *trackerpb.Head {
	head := &trackerpb.Head{Envelope: t.ledger.GetNewest().GetEnvelope(), Group: t.buildGroupStatus()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, entry := range t.listEntries() {
		if entry.GetIsRemoved() {
			continue
		}
		known := t.getOrCreateNode(entry.GetName())
		isReachable, details := known.isReachable(now), known.lastReport.details
		switch {
		case !entry.GetIsOrigin():
			head.ServerCount++
			head.ReachableServerCount += uint32(countIf(isReachable))
		case isReachable:
			head.Origins = append(head.Origins, &trackerpb.Origin{Member: entry, IsReady: details.GetIsReady(), Reason: details.GetReason()})
		default:
			head.Origins = append(head.Origins, &trackerpb.Origin{Member: entry, Reason: explainUnreachable(known, now)})
		}
	}
	return head
}

func (t *Tracker) buildGroupStatus() *trackerpb.GroupStatus {
	view, status := t.group.GetView(), &trackerpb.GroupStatus{}
	for _, member := range view.Members {
		status.Members = append(status.Members, &trackerpb.GroupMember{Address: member.Address, Role: string(member.Role)})
	}
	if view.WriteError != nil && !errors.Is(view.WriteError, consensus.ErrNoGroup) {
		status.Problem = view.WriteError.Error()
	}
	return status
}

func (t *Tracker) getSurvey(ctx context.Context, _ *trackerpb.Empty) (*trackerpb.Survey, error) {
	head, err := t.buildLocalHead(ctx)
	if err != nil {
		return nil, err
	}
	competitor := t.ledger.GetCompetitor()
	survey := &trackerpb.Survey{
		Head: head, ProcessId: t.group.GetProcessID(), PendingEnvelope: t.group.GetPending().GetEnvelope(), CompetitorEnvelope: competitor.GetEnvelope(),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	survey.OwnAddresses, survey.ConfiguredAddresses = t.listTrackerAddresses()
	for _, known := range t.listWitnesses() {
		survey.NewestServerCount += uint32(countIf(known.witness.storedPosition == t.ledger.GetNewestPosition()))
		survey.CompetitorServerCount += uint32(countIf(known.witness.storedPosition == competitor.GetState().Position))
	}
	return survey, nil
}

// listTrackerAddresses returns the addresses at which the connected nodes reach
// this tracker, and all that they are configured with. It requires t.mutex.
func (t *Tracker) listTrackerAddresses() (own, configured []string) {
	isOwn, isConfigured := map[string]bool{}, map[string]bool{}
	for _, known := range t.nodes {
		if known.owner == nil || known.owner.hello.GetTrackerAddress() == "" {
			continue
		}
		isOwn[known.owner.hello.GetTrackerAddress()] = true
		for _, address := range known.owner.hello.GetConfiguredAddresses() {
			isConfigured[address] = true
		}
	}
	return slices.Sorted(maps.Keys(isOwn)), slices.Sorted(maps.Keys(isConfigured))
}

// submitRecord answers with status 503 unless it knows the outcome for certain.
func (t *Tracker) submitRecord(ctx context.Context, request *trackerpb.SubmitRequest) (*trackerpb.SubmitResponse, error) {
	submitted, err := record.Verify(t.credentials, request.GetEnvelope())
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	// The operator has read the parent from a tracker, which may be ahead of this one.
	if parent := request.GetParentEnvelope(); len(parent) > 0 {
		if _, err := t.ledger.Accept(parent); err != nil && !errors.Is(err, record.ErrForked) {
			return nil, newUnavailableError(err)
		}
	}
	groupContext, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	switch t.group.Commit(groupContext, submitted, request.GetTrackerAddress()) {
	case consensus.OutcomeCommitted:
		witnessCount, serverCount := t.waitForWitnesses(ctx, submitted.State.Position)
		return &trackerpb.SubmitResponse{IsCommitted: true, ServerCount: uint32(serverCount), WitnessCount: uint32(witnessCount)}, nil
	case consensus.OutcomeRejected:
		return &trackerpb.SubmitResponse{NewestEnvelope: t.ledger.GetNewest().GetEnvelope()}, nil
	default:
		return nil, newUnavailableError(t.explainUndecided())
	}
}

func (t *Tracker) explainUndecided() error {
	if err := t.ledger.GetStoreError(); err != nil {
		return err
	}
	if err := t.group.GetView().WriteError; err != nil {
		return err
	}
	return fmt.Errorf("no majority of the tracker group has answered within %s", groupWaitTimeout)
}
