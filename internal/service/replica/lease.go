package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// An origin that lacks a rollback release relies on the servers' copies until it has refilled it, and so may a rollback
// until its commit. A retention lease keeps an activation from displacing those meanwhile. One that pins,
// as a rollback's does, also keeps them from an eviction for space.

const (
	leasePath = "/v1/retention-lease"
	// LeaseDuration is how long a server honors RequestLease.
	LeaseDuration = 3 * time.Minute
	// LeaseRenewalInterval is the longest time between an origin's requests for a lease that it still needs.
	LeaseRenewalInterval = LeaseDuration / 6
	// maxLeasedCount limits the releases of a lease, and maxLeaseCount the leases of a server.
	maxLeasedCount      = 256
	maxLeaseCount       = 64
	maxLeaseRequestSize = 64 * maxLeasedCount
)

// RequestLease asks the server at address to go on retaining those of manifestDigests that it retains now.
func RequestLease(ctx context.Context, dialer *transport.Dialer, address string, requesterID uint64, manifestDigests []manifest.Digest) error {
	return dialer.Call(ctx, address, leasePath, newLeaseRequest(requesterID, false, manifestDigests...), &replicapb.RetentionLeaseResponse{}, maxLeaseRequestSize)
}

// RequestPin is RequestLease for a lease under which the node evicts none of manifestDigests.
func RequestPin(ctx context.Context, dialer *transport.Dialer, address string, requesterID uint64, manifestDigests []manifest.Digest) error {
	return dialer.Call(ctx, address, leasePath, newLeaseRequest(requesterID, true, manifestDigests...), &replicapb.RetentionLeaseResponse{}, maxLeaseRequestSize)
}

func newLeaseRequest(requesterID uint64, pins bool, manifestDigests ...manifest.Digest) *replicapb.RetentionLease {
	request := &replicapb.RetentionLease{RequesterId: requesterID, Pins: pins}
	for _, digest := range manifestDigests[:min(len(manifestDigests), maxLeasedCount)] {
		request.ManifestDigests = append(request.ManifestDigests, digest[:])
	}
	return request
}

// requestVerifiedLease is RequestLease for one release, which the node rereads before it answers. All requesters share that lease.
func requestVerifiedLease(ctx context.Context, dialer *transport.Dialer, address string, manifestDigest manifest.Digest) error {
	request, response := newLeaseRequest(manifestDigest.GetContentID(), false, manifestDigest), &replicapb.RetentionLeaseResponse{}
	request.Verifies = true
	err := callWithProbes(ctx, func(ctx context.Context) error {
		return dialer.Call(ctx, address, leasePath, request, response, maxLeaseRequestSize)
	}, func(ctx context.Context) error { return probeNode(ctx, dialer, address) })
	if err == nil && !response.GetIsGranted() {
		return fmt.Errorf("the node at %s retains no intact copy of %.12s", address, manifestDigest)
	}
	return err
}

type retentionLease struct {
	holdings []Holding
	deadline time.Time
	pins     bool
	// isForRefill is set for the lease of an origin that lacks the releases.
	isForRefill bool
}

// leaseTable is safe for concurrent use. The zero value is empty.
type leaseTable struct {
	mutex  sync.Mutex
	leases map[uint64]retentionLease // by requester
}

// grantLease takes ownership of retained, which are the releases that the node retains at the time now.
func (t *leaseTable) grantLease(request *replicapb.RetentionLease, retained []Holding, now time.Time) (isGranted bool) {
	retained = slices.DeleteFunc(retained, func(holding Holding) bool {
		return !slices.ContainsFunc(request.GetManifestDigests(), func(digest []byte) bool { return slices.Equal(digest, holding.ManifestDigest[:]) })
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.leases, request.GetRequesterId()); len(retained) == 0 || len(t.leases) == maxLeaseCount {
		return false
	}
	if t.leases == nil {
		t.leases = map[uint64]retentionLease{}
	}
	t.leases[request.GetRequesterId()] = retentionLease{retained, now.Add(LeaseDuration), request.GetPins(), !request.GetPins() && !request.GetVerifies()}
	return true
}

// addLeasedReleases returns channels with the releases of the live leases after their RetainedIDs, and with leasedIDs and pinnedIDs.
func (t *leaseTable) addLeasedReleases(channels []Channel, now time.Time) []Channel {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.leases, func(_ uint64, lease retentionLease) bool { return now.After(lease.deadline) })
	channels = slices.Clone(channels)
	for _, requesterID := range slices.Sorted(maps.Keys(t.leases)) {
		for _, holding := range t.leases[requesterID].holdings {
			index := slices.IndexFunc(channels, func(channel Channel) bool { return channel.Name == holding.Channel })
			if index < 0 {
				continue
			}
			if lease := t.leases[requesterID]; lease.isForRefill || lease.pins {
				channels[index].leasedIDs = append(slices.Clip(channels[index].leasedIDs), holding.GetID())
			}
			if t.leases[requesterID].pins {
				channels[index].pinnedIDs = append(slices.Clip(channels[index].pinnedIDs), holding.GetID())
			}
			if !slices.Contains(channels[index].RetainedIDs, holding.GetID()) {
				channels[index].RetainedIDs = append(slices.Clip(channels[index].RetainedIDs), holding.GetID())
				channels[index].onlyLeasedIDs = append(slices.Clip(channels[index].onlyLeasedIDs), holding.GetID())
			}
		}
	}
	return channels
}

// listRefillLeases returns the requesters whose leases are for a refill, and lapse before deadline.
func (t *leaseTable) listRefillLeases(deadline time.Time) (requesterIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for requesterID, lease := range t.leases {
		if lease.isForRefill && lease.deadline.Before(deadline) {
			requesterIDs = append(requesterIDs, requesterID)
		}
	}
	return requesterIDs
}

func (t *leaseTable) extendLeases(requesterIDs []uint64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, requesterID := range requesterIDs {
		if lease, isGranted := t.leases[requesterID]; isGranted {
			lease.deadline = now.Add(LeaseDuration)
			t.leases[requesterID] = lease
		}
	}
}

// runLeaseExtensions calls extendRefillLeases until ctx ends.
func (s *Set) runLeaseExtensions(ctx context.Context) {
	for wakeup.Sleep(ctx, LeaseRenewalInterval) {
		s.extendRefillLeases(ctx, time.Now())
	}
}

// extendRefillLeases keeps the leases for refills from lapsing while an origin does not answer, since it may still lack the releases.
func (s *Set) extendRefillLeases(ctx context.Context, now time.Time) {
	if requesterIDs := s.leases.listRefillLeases(now.Add(LeaseDuration / 2)); len(requesterIDs) > 0 {
		s.config.CallPeers(ctx, true, func(ctx context.Context, origin topology.Member) {
			if probeNode(ctx, s.config.Dialer, origin.Address) != nil {
				s.leases.extendLeases(requesterIDs, now)
			}
		})
	}
}

func (s *Set) handleLeaseRequest(ctx context.Context, request *replicapb.RetentionLease) (*replicapb.RetentionLeaseResponse, error) {
	isGranted := s.applyLease(ctx, request)
	if digests := request.GetManifestDigests(); isGranted && request.GetVerifies() {
		// The lease starts again after the reread, which may take minutes.
		isGranted = len(digests) == 1 && s.verifyLeased(ctx, manifest.Digest(digests[0])) && s.applyLease(ctx, request)
	}
	return &replicapb.RetentionLeaseResponse{IsGranted: isGranted}, nil
}

// verifyLeased joins a running read of the release, and repeats one that its requester has cancelled.
func (s *Set) verifyLeased(ctx context.Context, manifestDigest manifest.Digest) bool {
	for ctx.Err() == nil {
		isIntact, err, _ := s.leaseRereads.Do(manifestDigest.String(), func() (any, error) { return s.config.VerifyStored(ctx, manifestDigest), ctx.Err() })
		if err == nil {
			return isIntact.(bool)
		}
	}
	return false
}

// applyLease is grantLease, but returns only once the engine has the policy of a lease that pins.
func (s *Set) applyLease(ctx context.Context, request *replicapb.RetentionLease) (isGranted bool) {
	return s.grantLease(request) && (!request.GetPins() || s.WaitForApply(ctx))
}

func (s *Set) grantLease(request *replicapb.RetentionLease) (isGranted bool) {
	defer s.Wake()
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	plan := s.plan.Load()
	return plan != nil && s.leases.grantLease(request, plan.ListRetained(), time.Now())
}
