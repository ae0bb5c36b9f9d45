package operator

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/trackerclient"
)

// trackerDiscovery describes the trackers that a command was given.
type trackerDiscovery struct {
	client                *trackerclient.Client
	answered, unreachable []*trackerclient.DiscoveredTracker
	newest                *record.Record // the highest of those that answered
	fleetNames            []string       // their DiscoveredTracker.PinnedFleetNames
}

func discoverTrackers(ctx context.Context, client *trackerclient.Client) (*trackerDiscovery, error) {
	if err := client.CheckNamesUnambiguous(ctx); err != nil {
		return nil, err
	}
	found := &trackerDiscovery{client: client}
	for _, tracker := range client.DiscoverTrackers(ctx) {
		if tracker.Err != nil {
			found.unreachable = append(found.unreachable, tracker)
		} else {
			found.answered, found.newest = append(found.answered, tracker), record.SelectNewer(found.newest, tracker.Head.Newest)
			found.fleetNames = record.MergeNames(found.fleetNames, tracker.PinnedFleetNames)
		}
	}
	if len(found.answered) == 0 {
		return nil, found.joinConnectionErrors()
	}
	// Nodes may reach a tracker at an address that this host cannot.
	found.unreachable = slices.DeleteFunc(found.unreachable, func(tracker *trackerclient.DiscoveredTracker) bool {
		return found.findAnswered(tracker.Addresses[0]) != nil
	})
	return found, nil
}

func (d *trackerDiscovery) joinConnectionErrors() error {
	var causes []error
	for _, tracker := range d.unreachable {
		causes = append(causes, tracker.Err)
	}
	return errors.Join(causes...)
}

func (d *trackerDiscovery) findAnswered(address string) *trackerclient.DiscoveredTracker {
	for _, tracker := range d.answered {
		if tracker.HasAddress(address) {
			return tracker
		}
	}
	return nil
}

// listUnlisted returns those of the addresses that list returns for any tracker which the command was not given.
func (d *trackerDiscovery) listUnlisted(list func(*trackerclient.DiscoveredTracker) []string) []string {
	var addresses []string
	for _, tracker := range d.answered {
		addresses = record.MergeNames(addresses, list(tracker))
	}
	for _, tracker := range slices.Concat(d.answered, d.unreachable) {
		addresses = slices.DeleteFunc(addresses, tracker.HasAddress)
	}
	return addresses
}

// listUnlistedMembers returns the running members that the command was not given.
func (d *trackerDiscovery) listUnlistedMembers() []string {
	return d.listUnlisted(func(tracker *trackerclient.DiscoveredTracker) []string { return tracker.ReachedMembers })
}

// listAbandonedStrays returns the heads of the histories that the trackers ignore, that no --fleet flag excludes, and whose own trackers do not answer.
func (d *trackerDiscovery) listAbandonedStrays(ctx context.Context) []*record.Record {
	var strays []*record.Record
	for _, tracker := range d.answered {
		strays = append(strays, tracker.Head.Strays...)
	}
	return slices.DeleteFunc(record.ListHeads(strays...), func(head *record.Record) bool {
		return len(d.fleetNames) > 0 && !slices.Contains(d.fleetNames, head.State.GetFleetName()) || d.client.HasUnlistedMember(ctx, d.answered, head)
	})
}

// selectAddresses returns one address for each of trackers, in ascending order. It
// prefers an address that other hosts can dial, and then one that is a member's already.
func (d *trackerDiscovery) selectAddresses(trackers ...*trackerclient.DiscoveredTracker) []string {
	members := d.newest.GetState().Trackers.Addresses
	rankAddress := func(address string) (rank int) {
		if trackerpb.IsLoopbackAddress(address) {
			rank += 2
		}
		if !slices.Contains(members, address) {
			rank++
		}
		return rank
	}
	var addresses []string
	for _, tracker := range trackers {
		candidates := slices.Concat(tracker.Addresses, tracker.NodeAddresses)
		addresses = append(addresses, slices.MinFunc(candidates, func(a, b string) int { return rankAddress(a) - rankAddress(b) }))
	}
	return record.MergeNames(addresses)
}

// checkConnections returns an error unless each of the trackers at newAddresses reaches,
// and is reached by, each of those at addresses. It disregards those that have not answered.
func (d *trackerDiscovery) checkConnections(ctx context.Context, addresses, newAddresses []string) error {
	var probes errgroup.Group
	for _, from := range addresses {
		for _, to := range addresses {
			source, target := d.findAnswered(from), d.findAnswered(to)
			if source != nil && target != nil && source != target && (slices.Contains(newAddresses, from) || slices.Contains(newAddresses, to)) {
				probes.Go(func() error { return d.client.CheckConnection(ctx, source, target, to) })
			}
		}
	}
	return probes.Wait()
}
