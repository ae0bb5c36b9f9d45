package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// discoveryAttemptTimeout is how long a discovery waits for an address that gives no answer.
	// A first answer takes three round trips, which is 1.8 s on a path of 600 ms.
	discoveryAttemptTimeout = 3 * time.Second
	// discoveryTimeout is how long it waits for a tracker that is catching up.
	discoveryTimeout = 7 * time.Second
)

// DiscoveredTracker is one tracker process, or one address at which none answers.
type DiscoveredTracker struct {
	// Addresses are those of the client that lead to the tracker.
	Addresses []string
	// Err is why it gave no answer. The other fields are set only if it is nil.
	Err  error
	Head *Head
	// Pending is a child of Head.Newest that may be committed, or nil.
	Pending *record.Record
	// NodeAddresses are those at which its nodes reach it, and ConfiguredAddresses all in their --tracker flags.
	NodeAddresses, ConfiguredAddresses []string
	// ReachedMembers are the addresses of the members that it reaches, with its own.
	ReachedMembers []string
	// VotingMembers are those of them that lead the group, or follow its leader.
	VotingMembers []string
	HasDiskError  bool
	// IsEmptiedMember is as in trackerpb.Discovery.
	IsEmptiedMember bool
	// PinnedFleetNames are the --fleet flags of the tracker and of its nodes.
	PinnedFleetNames []string

	processID uint64
}

// HasAddress reports whether address leads to the tracker, from this host or from a node.
func (t *DiscoveredTracker) HasAddress(address string) bool {
	return slices.Contains(t.Addresses, address) || slices.Contains(t.NodeAddresses, address)
}

// DiscoverTrackers returns the trackers that the client's addresses lead to. It dials no other address.
func (c *Client) DiscoverTrackers(ctx context.Context) []*DiscoveredTracker {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var trackers []*DiscoveredTracker
	for _, answer := range callEach(record.MergeNames(c.addresses), func(address string) *DiscoveredTracker { return c.discoverAddress(ctx, address) }) {
		index := slices.IndexFunc(trackers, func(known *DiscoveredTracker) bool {
			return known.Err == nil && answer.Err == nil && known.processID == answer.processID
		})
		if index >= 0 {
			trackers[index].Addresses = append(trackers[index].Addresses, answer.Addresses...)
		} else {
			trackers = append(trackers, answer)
		}
	}
	return trackers
}

// callEach runs call on every address concurrently, and returns the results in the order of addresses.
func callEach[T any](addresses []string, call func(address string) T) []T {
	results := make([]T, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { results[index] = call(address) })
	}
	calls.Wait()
	return results
}

// discoverAddress allows for a tracker that is just starting, and waits for one that is catching up.
func (c *Client) discoverAddress(ctx context.Context, address string) *DiscoveredTracker {
	for startedAt := time.Now(); ; {
		tracker, err := c.requestDiscovery(ctx, address)
		if err == nil {
			return tracker
		}
		isLate := time.Since(startedAt) >= discoveryAttemptTimeout && !transport.HasStatus(err, http.StatusServiceUnavailable)
		if isLate || isPermanent(err) || !wakeup.Sleep(ctx, retryDelay) {
			return &DiscoveredTracker{Addresses: []string{address}, Err: explainFailure(address, time.Since(startedAt), err)}
		}
	}
}

func (c *Client) requestDiscovery(ctx context.Context, address string) (tracker *DiscoveredTracker, err error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryAttemptTimeout)
	defer cancel()
	var response trackerpb.Discovery
	if err := c.call(ctx, address, trackerpb.PathDiscovery, &trackerpb.Empty{}, &response); err != nil {
		return nil, err
	}
	tracker = &DiscoveredTracker{
		Addresses: []string{address}, NodeAddresses: response.GetOwnAddresses(), ConfiguredAddresses: response.GetConfiguredAddresses(),
		HasDiskError: response.GetHasDiskError(), IsEmptiedMember: response.GetIsEmptiedMember(),
		PinnedFleetNames: response.GetPinnedFleetNames(), processID: response.GetProcessId(),
	}
	for _, member := range response.GetHead().GetGroup().GetMembers() {
		role := consensus.Role(member.GetRole())
		if member.GetNodeName() != "" {
			continue
		}
		if role != consensus.RoleUnreachable {
			tracker.ReachedMembers = append(tracker.ReachedMembers, member.GetAddress())
		}
		if role == consensus.RoleLeader || role == consensus.RoleFollower {
			tracker.VotingMembers = append(tracker.VotingMembers, member.GetAddress())
		}
	}
	if tracker.Head, err = c.decodeHead(address, response.GetHead()); err != nil {
		return nil, err
	}
	tracker.Pending, err = c.verifyRecord(response.GetPendingEnvelope())
	return tracker, err
}

// ListRecordsOfAllHistories returns, in no defined order, the records that trackers
// have of their own histories and of the forks. It omits those of a call that fails.
func (c *Client) ListRecordsOfAllHistories(ctx context.Context, trackers []*DiscoveredTracker) []*record.Record {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var addresses []string
	for _, tracker := range trackers {
		addresses = append(addresses, tracker.Addresses[0])
	}
	return slices.Concat(callEach(addresses, func(address string) (records []*record.Record) {
		for _, path := range []string{trackerpb.PathRecords, trackerpb.PathForks} {
			var response trackerpb.Records
			if c.call(ctx, address, path, &trackerpb.Empty{}, &response) == nil {
				verified, _ := c.verifyRecords(response.GetEnvelopes()) // nil after an error
				records = append(records, verified...)
			}
		}
		return records
	})...)
}

// probeAddress returns the ID of the process that source reaches at address.
func (c *Client) probeAddress(ctx context.Context, source *DiscoveredTracker, address string) (processID uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var process trackerpb.Process
	err = c.call(ctx, source.Addresses[0], trackerpb.PathProbe, &trackerpb.ProbeRequest{Address: address}, &process)
	return process.GetId(), err
}

// CheckConnection returns an error unless source reaches target at address.
func (c *Client) CheckConnection(ctx context.Context, source, target *DiscoveredTracker, address string) error {
	processID, err := c.probeAddress(ctx, source, address)
	if err == nil && processID != target.processID {
		err = errors.New("another tracker answers at that address")
	}
	if err != nil {
		return fmt.Errorf("tracker %s cannot reach tracker %s: %w", source.Addresses[0], address, err)
	}
	return nil
}

// CheckNamesUnambiguous returns an error if the IP addresses of one host name lead to several trackers.
func (c *Client) CheckNamesUnambiguous(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	return errors.Join(callEach(c.addresses, func(address string) error {
		resolved, _ := c.dialer.ResolveAddress(ctx, address) // the caller's next call reports a failure
		if len(resolved) < 2 {
			return nil
		}
		ids, _ := callTrackers(ctx, resolved, func(ctx context.Context, address string) (uint64, error) {
			var process trackerpb.Process
			err := c.call(ctx, address, trackerpb.PathProcess, &trackerpb.Empty{}, &process)
			return process.GetId(), err
		})
		if len(slices.Compact(ids)) < 2 {
			return nil
		}
		return fmt.Errorf("%s leads to several trackers, at %q; give each tracker its own name or address, and list them all in --tracker", address, resolved)
	})...)
}
