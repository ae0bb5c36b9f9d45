package tracker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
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
	head, err := t.buildConsistentHead(ctx, request)
	if newest := t.ledger.GetNewest(); err == nil && bytes.Equal(head.GetEnvelope(), newest.GetEnvelope()) {
		head.Envelope = newest.EncodePatch(t.ledger.FindByDigest(request.GetBaseDigest()))
	}
	return head, err
}

func (t *Tracker) buildConsistentHead(ctx context.Context, request *trackerpb.HeadRequest) (*trackerpb.Head, error) {
	if request.GetConsistency() == trackerpb.HeadRequest_CONSISTENCY_LOCAL {
		return t.buildLocalHead(ctx)
	}
	groupContext, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	err := t.group.WaitUntilWritable(groupContext, request.GetTrackerAddress())
	if errors.Is(err, consensus.ErrNoGroup) {
		if head, err := t.buildLocalHead(ctx); !t.ledger.GetNewest().HasGroup() {
			return head, err
		}
		return nil, newUnavailableError(errCatchingUp) // a node has just supplied the group
	}
	if err != nil || request.GetConsistency() == trackerpb.HeadRequest_CONSISTENCY_CONFIRMED && t.group.ConfirmNewest(groupContext) != nil {
		return nil, t.newGroupError()
	}
	return t.buildLocalHead(ctx)
}

func (t *Tracker) buildLocalHead(ctx context.Context) (*trackerpb.Head, error) {
	if err := t.waitUntilCaughtUp(ctx); err != nil {
		return nil, err
	}
	return t.buildHead(), nil
}

func (t *Tracker) buildHead() *trackerpb.Head {
	newest := t.ledger.GetNewest()
	head := &trackerpb.Head{Envelope: newest.GetEnvelope(), Group: t.buildGroupStatus()}
	conflicts := t.findConflicts()
	head.ForkEnvelopes, head.StrayEnvelopes, head.IsMinority = listEnvelopes(conflicts.forks), listEnvelopes(conflicts.strays), conflicts.isMinority
	for _, warning := range t.listWarnings() {
		head.Warnings = append(head.Warnings, warning.Text)
	}
	state := newest.GetState()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	head.IsRecoveryAccepted = !state.IsRecoveryAccepted && hasKeyFromBeforeRecovery(state) && t.checkRecoveryAccepted(state.Position) == nil
	for entry, known := range t.iterateMembers() {
		isReachable, details := known.isReachable(now), known.lastReport.details
		switch {
		case !entry.GetIsOrigin():
			head.ServerCount++
			head.ReachableServerCount += uint32(countIf(isReachable))
		case isReachable:
			head.Origins = append(head.Origins, &trackerpb.Origin{Member: entry, IsReady: details.GetIsReady(), Reason: details.GetReason()})
		default:
			head.Origins = append(head.Origins, &trackerpb.Origin{Member: entry, Reason: explainUnreachable(entry, known, now)})
		}
	}
	return head
}

// buildGroupStatus must not be called with t.mutex held.
func (t *Tracker) buildGroupStatus() *trackerpb.GroupStatus {
	view, status := t.group.GetView(), &trackerpb.GroupStatus{}
	for _, member := range slices.Concat(view.Members, view.NodeVoters) {
		status.Members = append(status.Members, &trackerpb.GroupMember{Address: member.Address, NodeName: member.NodeName, Role: string(member.Role)})
	}
	if view.WriteError != nil && !errors.Is(view.WriteError, consensus.ErrNoGroup) {
		status.Problem = view.WriteError.Error()
	} else if view.WriteError == nil && view.RecordError != nil {
		status.CommandProblem = view.RecordError.Error()
	}
	if conflicts := t.findConflicts(); conflicts.isMinority {
		status.Problem = cmp.Or(status.GetProblem(), conflicts.describeFork())
	}
	return status
}

func (t *Tracker) getDiscovery(ctx context.Context, _ *trackerpb.Empty) (*trackerpb.Discovery, error) {
	head, err := t.buildLocalHead(ctx)
	if err != nil {
		return nil, err
	}
	discovery := &trackerpb.Discovery{
		Head: head, ProcessId: t.group.GetProcessID(), PendingEnvelope: t.group.GetPending().GetEnvelope(), HasDiskError: t.group.GetView().DiskError != nil,
		IsEmptiedMember: t.isEmptiedMember(),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.listSessions(), func(open *session) bool {
		return t.hasNewerRecord(open) && time.Since(open.openedAt) < requestTimeout
	}) {
		return nil, newUnavailableError(errCatchingUp)
	}
	discovery.PinnedFleetNames = t.listPinnedFleetNames()
	discovery.OwnAddresses, discovery.ConfiguredAddresses = t.listTrackerAddresses()
	for _, member := range t.group.GetView().Members {
		if member.IsSelf {
			discovery.OwnAddresses = append(discovery.OwnAddresses, member.Address)
		}
	}
	return discovery, nil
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
	parent, submitted, err := t.verifySubmission(request)
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	isRecovery := submitted.State.Action == record.ActionRecoverGroup
	if err := t.checkKeyIsCurrent(parent, submitted); err != nil {
		return nil, newUnavailableError(err)
	}
	source, err := t.buildSource(parent, submitted, request.GetBackup())
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	if err := t.checkRecoveryBase(ctx, parent, submitted, source); err != nil {
		return nil, newUnavailableError(err)
	}
	forks := t.ledger.ListForks()
	groupContext, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	switch outcome := t.group.Commit(groupContext, parent, submitted, source, request.GetTrackerAddress()); {
	case outcome == consensus.OutcomeCommitted && request.GetIsProvisional():
		return &trackerpb.SubmitResponse{IsCommitted: true}, nil
	case outcome == consensus.OutcomeCommitted:
		if isRecovery {
			t.enqueueAncestors(append(listEnvelopes(forks), parent.GetEnvelope()))
		}
		if t.group.WaitUntilSettled(groupContext, submitted) != nil {
			return nil, t.newGroupError()
		}
		return &trackerpb.SubmitResponse{IsCommitted: true}, nil
	case outcome == consensus.OutcomeRejected && t.group.GetView().WriteError == nil: // otherwise its history may not be the group's
		return &trackerpb.SubmitResponse{NewestEnvelope: t.ledger.GetNewest().EncodePatch(parent)}, nil
	default:
		return nil, t.newGroupError()
	}
}

func (t *Tracker) verifySubmission(request *trackerpb.SubmitRequest) (parent, submitted *record.Record, err error) {
	if submitted, err = t.ledger.Verify(request.GetEnvelope()); err == nil && len(request.GetParentEnvelope()) > 0 {
		parent, err = t.ledger.Verify(request.GetParentEnvelope())
	} else if err == nil {
		parent = t.ledger.FindByDigest(submitted.State.ParentDigest[:])
	}
	if err != nil {
		return nil, nil, err
	}
	if submitted.State.ParentDigest != parent.GetDigest() {
		return nil, nil, fmt.Errorf("parent_envelope is not the parent of record %s", submitted.State.Position)
	}
	return parent, submitted, t.checkAuthorization(parent, submitted)
}

// buildSource returns nil unless submitted, a child of parent, forms or recovers the group. backup may be empty.
func (t *Tracker) buildSource(parent, submitted *record.Record, backup []byte) (source *consensus.Source, err error) {
	if submitted.State.Trackers.ID == parent.GetState().Trackers.ID {
		return nil, nil
	}
	source = &consensus.Source{History: t.listCommandExcerpts()}
	if len(backup) > 0 {
		source.Backup, err = consensus.DecodeBackup(backup, func(envelope []byte) (*record.Record, error) { return t.ledger.Verify(envelope) })
	} else if !parent.HasGroup() && parent != nil {
		source.Backup = t.ungroupedState
	}
	return source, err
}

// serveBackup answers with a state that includes every command that was confirmed before the request.
func (t *Tracker) serveBackup(response http.ResponseWriter, request *http.Request) {
	if t.confirmNewest(request.Context()) != nil {
		transport.WriteError(response, t.newGroupError())
		return
	}
	var backup []byte
	t.group.ReadState(func(state *consensus.State) { backup = consensus.EncodeBackup(state) })
	_, _ = response.Write(backup) // The client detects a truncated response.
}

// newGroupError returns the status 503 of a request that the group has not answered.
func (t *Tracker) newGroupError() error {
	status := t.buildGroupStatus()
	problem := cmp.Or(status.GetProblem(), status.GetCommandProblem(), describeError(t.ledger.GetStoreError()), fmt.Sprintf("no majority of the tracker group has answered within %s", groupWaitTimeout))
	if fork := t.findConflicts().describeFork(); !strings.Contains(problem, fork) {
		problem += "; " + fork
	}
	return newUnavailableError(errors.New(problem))
}

// describeError returns "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
