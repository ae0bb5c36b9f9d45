package operator

import (
	"context"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

// warnOfChannelMismatch does not fail, since a release may be published before its servers subscribe.
func warnOfChannelMismatch(printer *progressPrinter, snapshot *fleetstatus.Snapshot, channel string) {
	if mismatch := snapshot.DescribeChannelMismatch(channel); mismatch != "" {
		printer.warnf("%s", mismatch)
	}
}

// RemoveChannel removes the Operator's channel from the fleet. It refuses while the channel has a release and a known
// server subscribes to it, so that a mistyped name cannot take away the releases of a service.
func (o *Operator) RemoveChannel(ctx context.Context) error {
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	var names []string
	for _, server := range snapshot.ListServers(o.channel) {
		if server.Report.FindChannel(o.channel) != nil {
			names = append(names, server.Name)
		}
	}
	wasEmpty := false
	_, err = o.changeChannel(ctx, func(channel *channelEdit) error {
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
