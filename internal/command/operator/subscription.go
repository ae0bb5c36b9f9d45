package operator

import (
	"context"
	"fmt"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// warnOfChannelMismatch does not fail, since a release may be published before its servers subscribe.
func warnOfChannelMismatch(printer *progressPrinter, snapshot *fleetstatus.Snapshot, channel string) {
	if mismatch := snapshot.DescribeChannelMismatch(channel); mismatch != "" {
		printer.warnf("%s", mismatch)
	}
}

// RemoveChannel removes the Operator's channel from the fleet. It refuses while the channel has a release and a known
// server subscribes to it by name, so that a mistyped name cannot take away the releases of a service.
func (o *Operator) RemoveChannel(ctx context.Context) error {
	listSubscribers := sync.OnceValues(func() ([]string, error) { return o.listSubscribers(ctx) })
	wasEmpty := false
	_, err := o.changeChannel(ctx, func(channel *channelEdit) error {
		names, err := listSubscribers() // Only now is a majority known to answer.
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
		if len(names) > 0 && !channel.IsEmpty() {
			return fmt.Errorf("cannot remove channel %q while servers subscribe to it: %s; restart them without it, or run remove-node for those that are gone",
				o.channel, fleetstatus.EscapeText(fleetstatus.JoinNames(names, errorNameCount)))
		}
		wasEmpty = channel.IsEmpty()
		channel.removeChannel()
		return nil
	})
	if err == nil && wasEmpty {
		o.progress.warnf("channel %q had no release", o.channel)
	}
	return err
}

// listSubscribers waits for every tracker, since a subscriber may report to only one.
func (o *Operator) listSubscribers(ctx context.Context) (names []string, err error) {
	snapshot, err := readCurrentSnapshot(ctx, func(ctx context.Context) (*fleetstatus.Snapshot, error) {
		return o.trackers.GetSufficientSnapshot(ctx, func(*fleetstatus.Snapshot) bool { return false })
	}, record.Position{})
	if err != nil {
		return nil, err
	}
	for _, server := range snapshot.ListServers(o.channel) {
		if channel := server.Report.FindChannel(o.channel); channel != nil && !channel.IsSubscribedByPattern {
			names = append(names, server.Name)
		}
	}
	return names, nil
}
