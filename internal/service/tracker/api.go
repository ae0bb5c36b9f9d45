package tracker

import (
	"context"
	"net/http"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

const (
	maxRequestSize = record.MaxEnvelopeSize + 1<<10
	// catchUpPollTimeout is how long a request waits for the tracker to catch up before status 503.
	catchUpPollTimeout = time.Second
)

// newAPIHandler returns the operator API, and opens its read-only calls to the viewers of server.
// Only a submission is served before
// the tracker has caught up, because a signed record can only move it forwards.
func (t *Tracker) newAPIHandler(server *transport.Server) http.Handler {
	mux := http.NewServeMux()
	handleReadOnly := func(pattern string, handler http.Handler) {
		mux.Handle(pattern, handler)
		server.AllowViewers(pattern, handler)
	}
	mux.Handle("POST "+trackerpb.PathSubmit, transport.NewHandler(maxRequestSize, t.submitRecord))
	handleReadOnly("POST "+trackerpb.PathHead, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.getHead)))
	handleReadOnly("POST "+trackerpb.PathRecords, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.listEnvelopes)))
	mux.Handle("POST "+trackerpb.PathRemoveNode, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.removeNode)))
	handleReadOnly("GET "+trackerpb.PathStatus, t.requireCaughtUp(http.HandlerFunc(t.serveStatusStream)))
	handleReadOnly("GET "+trackerpb.PathReports, t.requireCaughtUp(http.HandlerFunc(t.serveReports)))
	return transport.RequireOperator(mux)
}

func (t *Tracker) requireCaughtUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		select {
		case <-t.caughtUp:
			next.ServeHTTP(response, request)
			return
		case <-time.After(catchUpPollTimeout):
		case <-request.Context().Done():
		}
		http.Error(response, errCatchingUp.Error(), http.StatusServiceUnavailable)
	})
}

func (t *Tracker) submitRecord(_ context.Context, request *trackerpb.SubmitRecordRequest) (*trackerpb.Empty, error) {
	submitted, err := record.Verify(t.credentials, request.GetEnvelope())
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	if newest := t.ledger.GetNewest(); submitted.State.ParentDigest != (record.Digest{}) && newest != nil && newest.Digest != submitted.Digest &&
		newest.State.Position.Generation == submitted.State.Position.Generation && newest.State.Position.Sequence >= submitted.State.Position.Sequence {
		return nil, transport.NewStatusError(http.StatusConflict, "record %s does not extend record %s", submitted.State.Position, newest.State.Position)
	}
	_, err = t.ledger.Accept(request.GetEnvelope())
	return &trackerpb.Empty{}, err
}

func (t *Tracker) getHead(context.Context, *trackerpb.Empty) (*trackerpb.Head, error) {
	fleet := t.GetStatus()
	head := &trackerpb.Head{ServerCount: uint32(len(fleet.Servers))}
	for _, server := range fleet.Servers {
		if server.State != fleetstatus.StateUnreachable {
			head.ReachableServerCount++
		}
	}
	if newest := t.ledger.GetNewest(); newest != nil {
		head.Envelope = newest.Envelope
	}
	for _, origin := range fleet.Origins {
		head.Origins = append(head.Origins,
			&trackerpb.Origin{Member: trackerpb.NewMember(origin.GetMember()), IsReady: origin.IsReady, Reason: origin.Reason})
	}
	return head, nil
}

func (t *Tracker) listEnvelopes(context.Context, *trackerpb.Empty) (*trackerpb.Records, error) {
	return trackerpb.NewRecords(t.ledger, record.Position{}), nil
}

// removeNode answers once the tombstone is durable.
func (t *Tracker) removeNode(ctx context.Context, request *trackerpb.RemoveNodeRequest) (*trackerpb.RemoveNodeResponse, error) {
	outcome, err := t.addTombstone(request.GetName())
	if err == nil && outcome == trackerpb.RemoveNodeResponse_OUTCOME_REMOVED {
		t.logger.Info("node removed", "node_name", request.GetName(), "operator", transport.GetPeer(ctx).Name)
		t.reconcileRequests.Notify()
		err = t.save()
	}
	return &trackerpb.RemoveNodeResponse{Outcome: outcome}, err
}

func (t *Tracker) addTombstone(name string) (trackerpb.RemoveNodeResponse_Outcome, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isKnown := t.replica.FindMember(name); !isKnown {
		if t.replica.IsRemoved(name) {
			return trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, nil
		}
		return trackerpb.RemoveNodeResponse_OUTCOME_UNKNOWN_NAME, nil
	}
	known, now := t.getOrCreateNode(name), time.Now()
	if known.isReachable(now) {
		// The connection of a host that lost power stays open, but answers no probe.
		known.owner.sendProbe(now)
		return trackerpb.RemoveNodeResponse_OUTCOME_STILL_REPORTING, nil
	}
	for _, silent := range known.sessions {
		silent.close()
	}
	err := t.replica.Remove(name)
	t.replica.rememberVersion()
	t.isDirty = true
	return trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, err
}
