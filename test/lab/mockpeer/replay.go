package mockpeer

import (
	"context"
	"net/http"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/service/transport"
)

const (
	replayInterval = 250 * time.Millisecond
	maxGossipBytes = 1 << 20
)

// listSupersededRecords returns the records that activate a release, except the newest record.
func (p *peer) listSupersededRecords() []*record.Record {
	history := p.ledger.ListHistory()
	return slices.DeleteFunc(history[:max(0, len(history)-1)], func(old *record.Record) bool { return old.State.GetChannel(record.DefaultChannel).Active == nil })
}

// buildGossipHandler answers that the oldest record is the newest.
func (p *peer) buildGossipHandler() http.Handler {
	return transport.NewHandler(maxGossipBytes, func(context.Context, *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
		response := &agentpb.GossipResponse{}
		if superseded := p.listSupersededRecords(); len(superseded) > 0 {
			response.Envelope = superseded[0].Envelope
		}
		return response, nil
	})
}

// replayRecords keeps offering every superseded record to the origins and to the mock's rack.
func (p *peer) replayRecords(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(replayInterval):
		}
		for _, old := range p.listSupersededRecords() {
			for _, member := range p.fleet.Load().ListMembers() {
				if member.Name == p.Self.Name || !member.IsOrigin && member.Location != p.Self.Location {
					continue
				}
				request := &agentpb.GossipRequest{Envelope: old.Envelope, Address: p.Self.Address}
				if err := p.dialer.Call(ctx, member.Address, agent.GossipPath, request, &agentpb.GossipResponse{}, maxGossipBytes); err == nil {
					p.Logger.Info(misbehaviorMessage, "mode", p.Mode, "peer", member.Name, "position", old.State.Position)
				}
			}
		}
	}
}
