package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/legacyreload"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const legacyAnnouncementTimeout = 5 * time.Second

// answerLegacyPeer tells a rack peer that predates the controller whether this server occupies a slot, or has failed.
func (n *node) answerLegacyPeer(_ context.Context, request *trackerpb.ReloadMessage) (*trackerpb.ReloadMessage, error) {
	report, list := n.getReport(), request.GetAttemptList()
	return legacyreload.NewAgentMessage(n.ledger.GetNewest().GetState(), n.config.Self, report.FindChannel(list.GetChannel()), record.DecodePosition(list.GetReleasePosition())), nil
}

// announceToLegacyPeers calls each rack peer once for each channel with hooks. After a call to this
// server has timed out, a peer that predates the controller awaits no answer until it has been called.
func (n *node) announceToLegacyPeers(ctx context.Context) {
	select {
	case <-n.gossip.caughtUp:
	case <-ctx.Done():
		return
	}
	ctx, cancel := context.WithTimeout(ctx, legacyAnnouncementTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	self, fleet := n.config.Self, n.ledger.GetNewest().GetState()
	channels := slices.DeleteFunc(n.getReport().Channels, func(channel fleetstatus.ChannelReport) bool { return channel.MaxReloadPercent == 0 })
	for _, peer := range n.peers.getFleet().ListRackMembers(self.Location) {
		if peer.IsOrigin || peer.Name == self.Name {
			continue
		}
		calls.Go(func() {
			for _, channel := range channels {
				request := legacyreload.NewAgentMessage(fleet, self, &channel, channel.ActivePosition)
				if n.dialer.Call(ctx, peer.Address, legacyreload.Path, request, new(trackerpb.ReloadMessage), legacyreload.MaxMessageSize) != nil {
					return
				}
			}
		})
	}
}
