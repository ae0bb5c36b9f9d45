package agent

import (
	"context"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// joinGroup lets the tracker group make this node a voter, and lets the node obtain and relay the group's confirmations.
func (n *node) joinGroup() (err error) {
	n.group, err = trackergroup.New(trackergroup.Config{
		StateDirectory: n.store.GetStateDirectory(), Credentials: n.config.Credentials, Ledger: n.ledger, Logger: n.config.Logger,
		Transport: transport.Options{DSCP: n.config.DSCP}, NodeName: n.config.Self.Name, GetNodeAddress: func() string { return n.peers.getSelf().Address },
	})
	if err != nil {
		return err
	}
	n.group.Register(n.server, n.routes, n.dialBack)
	n.dialer.HandleRelay(n.server, n.session.HasDirectStream)
	n.confirmations = &confirmer{
		session: n.session, ledger: n.ledger, peers: n.peers, logger: n.config.Logger, requests: wakeup.NewSignal(),
		confirmAsVoter: n.group.ConfirmNewest, isVoter: func() bool { return n.group.GetView().HasLog },
		fetchNewest: func(ctx context.Context, address string, request *consensuspb.NewestRequest) (*record.Record, []string, error) {
			return trackergroup.FetchNewest(ctx, n.dialer, n.ledger, address, request)
		},
	}
	n.confirmer, n.gossip.confirm = n.confirmations, n.confirmations.confirm
	n.routes.Handle("POST "+trackerpb.PathNewest, trackergroup.NewNewestHandler(n.ledger, n.confirmations.confirm, func() []string {
		if view := n.group.GetView(); view.WriteError == nil {
			return view.ListVoterAddresses()
		}
		return n.session.ListVoterAddresses()
	}))
	return nil
}

func (n *node) runConfirmations(ctx context.Context) { n.confirmations.run(ctx, n.applyAssignments) }

// listTrackerRelays is trackerclient.Config.ListRelays.
func (n *node) listTrackerRelays() []string {
	if !n.awaitsGrant.Load() {
		return nil
	}
	return n.confirmations.selectRelays(maxRelayLimit)
}
