package operator

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/transport"
)

// holderLease keeps the holders of a release from displacing it by a later one, and from evicting it.
type holderLease struct {
	dialer       *transport.Dialer
	requesterID  uint64
	requestCount int                       // of the calls of requestLease
	holders      []*fleetstatus.NodeStatus // on which the last checkHeld has relied

	mutex     sync.Mutex
	addresses []string // of the nodes that are asked for the lease
}

// holderLeases has the leases of one rollback, by variant.
type holderLeases map[string]*holderLease

func (l holderLeases) getLease(dialer *transport.Dialer, variant string) *holderLease {
	if l[variant] == nil {
		l[variant] = &holderLease{dialer: dialer, requesterID: 1 + rand.Uint64N(math.MaxUint64)}
	}
	return l[variant]
}

func (l holderLeases) endLeases(ctx context.Context) {
	for _, lease := range l {
		lease.requestLease(context.WithoutCancel(ctx))
	}
}

// addAddresses may be called concurrently with itself.
func (l *holderLease) addAddresses(addresses ...string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addresses = record.MergeNames(l.addresses, addresses)
}

// isOutdated reports whether a channel of one of the holders has another position than at the last checkHeld, if any.
// A check can take seconds, so without maxLeasedCheckCount frequent publications would starve the rollback.
func (l *holderLease) isOutdated(checkedPositions, positions map[string]record.Position) bool {
	for _, listed := range []map[string]record.Position{checkedPositions, positions} {
		for channel := range listed {
			if positions[channel] == checkedPositions[channel] || l.requestCount >= maxLeasedCheckCount {
				continue
			}
			if slices.ContainsFunc(l.holders, func(node *fleetstatus.NodeStatus) bool { return node.ServesChannel(channel) }) {
				return true
			}
		}
	}
	return len(l.holders) == 0
}

// setHolders selects the origins among holders for the lease, or else some of the servers.
func (l *holderLease) setHolders(holders []*fleetstatus.NodeStatus) {
	l.holders = holders
	leased := slices.DeleteFunc(slices.Clone(holders), func(node *fleetstatus.NodeStatus) bool { return !node.IsOrigin })
	if len(leased) == 0 {
		leased = holders[:min(len(holders), maxAskedServerCount)]
	}
	for _, node := range leased {
		l.addAddresses(node.Address)
	}
}

// requestLease replaces the lease. A server that does not answer is still a holder, and one that misses the end lets it expire.
func (l *holderLease) requestLease(ctx context.Context, manifestDigests ...manifest.Digest) {
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	l.requestCount++
	var requests sync.WaitGroup
	for _, address := range l.addresses {
		requests.Go(func() { _ = replica.RequestPin(ctx, l.dialer, address, l.requesterID, manifestDigests) })
	}
	requests.Wait()
}
