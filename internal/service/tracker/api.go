package tracker

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/eventlog"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/service/transport"
)

const (
	maxRequestSize = 2*record.MaxEnvelopeSize + 1<<10
	// catchUpPollTimeout is how long a request waits for the tracker to catch up before status 503.
	catchUpPollTimeout = time.Second
)

// newAPIHandler returns the operator API, and opens its read-only calls to the viewers of server.
// It includes the calls between the members of the group.
func (t *Tracker) newAPIHandler(server *transport.Server) http.Handler {
	mux := http.NewServeMux()
	handleReadOnly := func(pattern string, handler http.Handler) {
		mux.Handle(pattern, handler)
		server.AllowViewers(pattern, handler)
		_, path, _ := strings.Cut(pattern, " ")
		server.AllowPublishers(path)
	}
	mux.Handle("POST "+trackerpb.PathSubmit, transport.NewHandler(maxRequestSize+trackerpb.MaxMessageSize, t.submitRecord))
	handleReadOnly("POST "+trackerpb.PathHead, transport.NewHandler(maxRequestSize, t.getHead))
	mux.Handle("POST "+trackerpb.PathDiscovery, transport.NewHandler(maxRequestSize, t.getDiscovery))
	mux.Handle("POST "+trackerpb.PathProbe, transport.NewHandler(maxRequestSize, t.group.ProbeAddress))
	mux.Handle("POST "+trackerpb.PathAdopt, transport.NewHandler(maxRequestSize, t.adoptRecords))
	mux.Handle("POST "+trackerpb.PathForks, transport.NewHandler(maxRequestSize, t.listForkEnvelopes))
	handleReadOnly("POST "+trackerpb.PathRecords, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.listEnvelopes)))
	mux.Handle("POST "+trackerpb.PathRemoveNode, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.removeNodes)))
	handleReadOnly("GET "+trackerpb.PathStatus, t.requireCaughtUp(http.HandlerFunc(t.serveStatusStream)))
	handleReadOnly("GET "+trackerpb.PathReports, t.requireCaughtUp(http.HandlerFunc(t.serveReports)))
	server.AllowPublishers(trackerpb.PathSubmit, trackerpb.PathDiscovery, trackerpb.PathProcess)
	mux.HandleFunc("GET "+trackerpb.PathBackup, t.serveBackup)
	t.registerRereads(server, mux)
	routes := http.NewServeMux()
	routes.Handle("/", transport.RequireOperator(mux))
	routes.Handle("POST "+trackerpb.PathRelay, transport.NewHandler(trackerpb.MaxMessageSize, t.listRelayedReports))
	routes.Handle("POST "+trackerpb.PathHolders, t.requireCaughtUp(transport.NewHandler(maxRequestSize, t.listHolders)))
	handleReadOnly("GET "+eventlog.Path, t.events)
	server.HandleOtherVersion(trackerpb.StreamProtocol, t.refuseOtherVersion)
	routes.Handle("POST "+trackerpb.PathProcess, transport.NewHandler(maxRequestSize, func(context.Context, *trackerpb.Empty) (*trackerpb.Process, error) {
		return &trackerpb.Process{Id: t.group.GetProcessID()}, nil
	}))
	routes.Handle("POST "+trackerpb.PathNewest, trackergroup.NewNewestHandler(t.ledger,
		func(ctx context.Context, _ uint32) error { return t.confirmNewest(ctx) }, func() []string { return t.group.GetView().ListVoterAddresses() }))
	t.group.Register(server, routes, transport.NewDialBack(t.group.GetDialer(), server, t.requestDial))
	return routes
}

func (t *Tracker) requireCaughtUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := t.waitUntilCaughtUp(request.Context()); err != nil {
			transport.WriteError(response, err)
			return
		}
		next.ServeHTTP(response, request)
	})
}

func (t *Tracker) waitUntilCaughtUp(ctx context.Context) error {
	select {
	case <-t.caughtUp:
		return nil
	case <-time.After(catchUpPollTimeout):
	case <-ctx.Done():
	}
	return newUnavailableError(errCatchingUp)
}

func (t *Tracker) listEnvelopes(_ context.Context, request *trackerpb.HistoryRequest) (*trackerpb.Records, error) {
	history := slices.DeleteFunc(slices.Clone(t.ledger.ListEntries()), func(stored *record.Entry) bool {
		return request.GetBefore() != nil && stored.Position.Compare(record.DecodePosition(request.GetBefore())) >= 0
	})
	records := trackerpb.NewRecords(history, record.DecodePosition(request.GetAfter()))
	t.group.ReadState(func(state *consensus.State) { records.TrackerAliases = state.Aliases })
	return records, nil
}

// removeNodes answers once the tombstones are durable.
func (t *Tracker) removeNodes(ctx context.Context, request *trackerpb.RemoveNodeRequest) (*trackerpb.RemoveNodeResponse, error) {
	if count := len(request.GetNames()); count > membership.MaxTombstoneCount {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%d names exceed the limit of %d for one removal", count, membership.MaxTombstoneCount)
	}
	response := &trackerpb.RemoveNodeResponse{}
	for _, name := range request.GetNames() {
		outcome := t.addTombstone(name, request.GetIsDryRun())
		if response.Outcomes = append(response.Outcomes, outcome); !request.GetIsDryRun() && outcome == trackerpb.RemoveNodeResponse_OUTCOME_REMOVED {
			t.logger.Info("node removed", "node_name", name, "operator", transport.GetPeer(ctx).Name)
		}
	}
	if request.GetIsDryRun() {
		return response, nil
	}
	t.reconcileRequests.Notify()
	if !t.ledger.GetNewest().HasGroup() {
		return response, t.save()
	}
	if t.commitMembers(ctx, t.listTombstones(request.GetNames())) != nil {
		return nil, t.newGroupError()
	}
	return response, nil
}

func (t *Tracker) listTombstones(names []string) (tombstones []*trackerpb.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range names {
		if t.replica.IsRemoved(name) {
			tombstones = append(tombstones, t.replica.FindEntry(name))
		}
	}
	return tombstones
}

func (t *Tracker) addTombstone(name string, isDryRun bool) trackerpb.RemoveNodeResponse_Outcome {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isMember := t.replica.FindMember(name)
	switch known, now := t.nodes[name], time.Now(); {
	case known != nil && known.isReachable(now): // also under a tombstone that it has yet to override
		// The connection of a host that lost power stays open, but answers no probe.
		known.owner.sendProbe(now)
		return trackerpb.RemoveNodeResponse_OUTCOME_STILL_REPORTING
	case !isMember && !t.replica.IsRemoved(name):
		return trackerpb.RemoveNodeResponse_OUTCOME_UNKNOWN_NAME
	case !isMember || isDryRun:
		return trackerpb.RemoveNodeResponse_OUTCOME_REMOVED
	}
	t.removeName(name, membership.RemovalRequested)
	return trackerpb.RemoveNodeResponse_OUTCOME_REMOVED
}
