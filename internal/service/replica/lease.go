package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/service/transport"
)

// An origin that lacks a rollback release relies on the servers' copies until it has refilled it, and so may a rollback
// until its commit. A retention lease keeps an activation from displacing those meanwhile. One that pins
// also keeps them from an eviction for space.

const (
	leasePath = "/v1/retention-lease"
	// LeaseDuration is how long a server honors RequestLease.
	LeaseDuration = 3 * time.Minute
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

// RequestVerifiedLease is RequestPin for one release, which the node rereads before it answers.
func RequestVerifiedLease(ctx context.Context, dialer *transport.Dialer, address string, requesterID uint64, manifestDigest manifest.Digest) (isGranted bool, err error) {
	request, response := newLeaseRequest(requesterID, true, manifestDigest), &replicapb.RetentionLeaseResponse{}
	request.Verifies = true
	err = dialer.Call(ctx, address, leasePath, request, response, maxLeaseRequestSize)
	return response.GetIsGranted(), err
}

type retentionLease struct {
	holdings []Holding
	deadline time.Time
	pins     bool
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
	t.leases[request.GetRequesterId()] = retentionLease{retained, now.Add(LeaseDuration), request.GetPins()}
	return true
}

// addLeasedReleases returns channels with the releases of the live leases after their RetainedIDs, and with pinnedIDs.
func (t *leaseTable) addLeasedReleases(channels []Channel, now time.Time) []Channel {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.leases, func(_ uint64, lease retentionLease) bool { return now.After(lease.deadline) })
	channels = slices.Clone(channels)
	for _, requesterID := range slices.Sorted(maps.Keys(t.leases)) {
		for _, holding := range t.leases[requesterID].holdings {
			index := slices.IndexFunc(channels, func(channel Channel) bool { return channel.Name == holding.Channel })
			if index >= 0 && t.leases[requesterID].pins {
				channels[index].pinnedIDs = append(slices.Clip(channels[index].pinnedIDs), holding.GetID())
			}
			if index >= 0 && !slices.Contains(channels[index].RetainedIDs, holding.GetID()) {
				channels[index].RetainedIDs = append(slices.Clip(channels[index].RetainedIDs), holding.GetID())
			}
		}
	}
	return channels
}

func (s *Set) handleLeaseRequest(ctx context.Context, request *replicapb.RetentionLease) (*replicapb.RetentionLeaseResponse, error) {
	isGranted := s.applyLease(ctx, request)
	if digests := request.GetManifestDigests(); isGranted && request.GetVerifies() {
		// The lease starts again after the reread, which may take minutes.
		isGranted = len(digests) == 1 && s.config.VerifyStored(ctx, manifest.Digest(digests[0])) && s.applyLease(ctx, request)
		if !isGranted {
			s.grantLease(&replicapb.RetentionLease{RequesterId: request.GetRequesterId()})
		}
	}
	return &replicapb.RetentionLeaseResponse{IsGranted: isGranted}, nil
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
