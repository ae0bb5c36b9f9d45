package tracker

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Any record descends from an empty ledger, so that adopts one only on an operator's statement: the
// tracker's --fleet flag, a signed group that has the tracker as a member, or a call of adoptRecords.

// selectAdopted returns an uploaded descendant of the newest record, or nil. It requires t.mutex.
func (t *Tracker) selectAdopted(sessions []*session) (adopted *record.Record, awaitsProbe bool) {
	newest := t.ledger.GetNewest()
	var descendants []*record.Record
	for _, uploaded := range t.uploads {
		if uploaded.newest.Includes(newest) && !newest.Includes(uploaded.newest) && t.ledger.CheckPinnedFleet(uploaded.newest) == nil {
			descendants = append(descendants, uploaded.newest)
		}
	}
	for _, head := range record.ListHeads(descendants...) {
		for _, address := range head.State.Trackers.Addresses {
			isOwn, isProbed := t.isOwnAddress[address]
			if isOwn || slices.ContainsFunc(sessions, func(open *session) bool { return open.hello.GetTrackerAddress() == address }) {
				return head, false
			}
			awaitsProbe = awaitsProbe || !isProbed
		}
		if adopted == nil && (newest != nil || !head.HasGroup() || t.ledger.GetPinnedFleetName() != "") {
			adopted = head
		}
	}
	return adopted, awaitsProbe
}

// runAddressProbes maintains t.isOwnAddress until ctx is cancelled or the ledger has a record.
// Nodes may know a member by another address than its own.
func (t *Tracker) runAddressProbes(ctx context.Context) {
	for wakeup.Sleep(ctx, reconcileInterval) && t.ledger.GetNewest() == nil {
		t.updateOwnAddresses(func(address string) bool {
			process, err := t.group.ProbeAddress(ctx, &trackerpb.ProbeRequest{Address: address})
			return err == nil && process.GetId() == t.group.GetProcessID()
		})
	}
}

// updateOwnAddresses calls reachesSelf concurrently for each member of the uploaded groups.
func (t *Tracker) updateOwnAddresses(reachesSelf func(address string) bool) {
	var addresses []string
	t.mutex.Lock()
	for _, uploaded := range t.uploads {
		addresses = record.MergeNames(addresses, uploaded.newest.State.Trackers.Addresses)
	}
	// A loopback address may otherwise denote a tracker on another host.
	hasLocalNode := slices.ContainsFunc(t.listSessions(), func(open *session) bool {
		return open.storedPosition != record.Position{} && trackerpb.IsLoopbackAddress(open.hello.GetTrackerAddress())
	})
	t.mutex.Unlock()
	var probes sync.WaitGroup
	for _, address := range addresses {
		probes.Go(func() {
			isOwn := (hasLocalNode || !trackerpb.IsLoopbackAddress(address)) && reachesSelf(address)
			t.mutex.Lock()
			t.isOwnAddress[address] = isOwn
			t.mutex.Unlock()
			t.reconcileRequests.Notify()
		})
	}
	probes.Wait()
}

// adoptRecords stores committed records that the tracker has declined, and from which an operator recovers the group.
func (t *Tracker) adoptRecords(ctx context.Context, request *trackerpb.Records) (*trackerpb.Empty, error) {
	for _, envelope := range request.GetEnvelopes() {
		claimed, err := record.Verify(t.credentials, envelope)
		if err != nil {
			return nil, err
		}
		committed, err := t.findCommitted(ctx, claimed)
		if err != nil {
			return nil, transport.NewStatusError(http.StatusConflict, "%v", err)
		}
		if _, err := t.ledger.Accept(committed.Envelope); err != nil {
			return nil, err
		}
	}
	return &trackerpb.Empty{}, nil
}
