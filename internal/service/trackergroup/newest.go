package trackergroup

import (
	"context"
	"net/http"
	"sync"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// ConfirmFunc returns nil once the ledger holds every record that was committed before the call. It may ask up to relayLimit peers in sequence.
type ConfirmFunc func(ctx context.Context, relayLimit uint32) error

// NewNewestHandler returns the handler of trackerpb.PathNewest. listVoters returns the addresses of the origins and servers that vote.
func NewNewestHandler(ledger *record.Ledger, confirm ConfirmFunc, listVoters func() []string) http.Handler {
	return transport.NewHandler(1<<10, func(ctx context.Context, request *consensuspb.NewestRequest) (*consensuspb.NewestResponse, error) {
		if err := transport.CheckPeerIsNode(ctx); err != nil {
			return nil, err
		}
		if request.GetIsConfirmed() {
			if err := confirm(ctx, request.GetRelayLimit()); err != nil {
				return nil, transport.NewStatusError(http.StatusServiceUnavailable, "the tracker group has not confirmed the record: %v", err)
			}
		}
		return &consensuspb.NewestResponse{Envelope: ledger.GetNewest().EncodePatch(ledger.FindByDigest(request.GetBaseDigest())), VoterAddresses: listVoters()}, nil
	})
}

// FetchNewest returns the verified record of the process at address, and the voters that it knows.
func FetchNewest(ctx context.Context, dialer *transport.Dialer, ledger *record.Ledger, address string, request *consensuspb.NewestRequest,
) (newest *record.Record, voterAddresses []string, err error) {
	base, response := ledger.GetNewest(), &consensuspb.NewestResponse{}
	if base != nil {
		request.BaseDigest = base.Digest[:]
	}
	if err := dialer.Call(ctx, address, trackerpb.PathNewest, request, response, maxPollSize); err != nil {
		return nil, nil, err
	}
	newest, err = ledger.Verify(response.GetEnvelope(), base)
	return newest, response.GetVoterAddresses(), err
}

// ListVoterAddresses returns those of NodeVoters.
func (v *View) ListVoterAddresses() (addresses []string) {
	for _, voter := range v.NodeVoters {
		addresses = append(addresses, voter.Address)
	}
	return addresses
}

// FindHead asks the trackers at addresses concurrently, and returns the first newest record that satisfies isSought, or nil.
// Unlike a record in an operator's request, the result is known to be committed.
func (g *Group) FindHead(ctx context.Context, addresses []string, isSought func(*record.Record) bool) *record.Record {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	heads := make(chan *record.Record, len(addresses))
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if head, _, err := FetchNewest(ctx, g.dialer, g.config.Ledger, address, &consensuspb.NewestRequest{}); err == nil && isSought(head) {
				heads <- head
				cancel()
			}
		})
	}
	calls.Wait()
	close(heads)
	return <-heads
}

// fetchParent catches up with the tracker from which an operator has read parent, unless the log is about to supply that.
func (g *Group) fetchParent(ctx context.Context, parent, proposed *record.Record) {
	if g.config.Ledger.GetNewest().Includes(parent) || g.GetView().WriteError == nil {
		return
	}
	addresses := record.MergeNames(parent.State.Trackers.Addresses, proposed.State.Trackers.Addresses)
	if head := g.FindHead(ctx, addresses, func(head *record.Record) bool { return head.Includes(parent) }); head != nil {
		g.applyInput(func(time.Time) { g.enqueueRecord(head) })
	}
}
