package operator

import (
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
)

// describeChannelMismatch returns "" unless servers subscribe to other channels and
// none to channel, which usually means that --channel is missing or mistyped.
func describeChannelMismatch(snapshot *fleetstatus.Snapshot, channel string) string {
	if len(snapshot.ListServers(channel)) > 0 {
		return ""
	}
	subscribed := slices.DeleteFunc(snapshot.ListChannelNames(), func(name string) bool { return len(snapshot.ListServers(name)) == 0 })
	if len(subscribed) == 0 {
		return ""
	}
	return fmt.Sprintf("no server subscribes to channel %q; --channel selects one of %q", channel, subscribed)
}

// warnOfChannelMismatch does not fail, since a release may be published before its servers subscribe.
func warnOfChannelMismatch(printer *progressPrinter, snapshot *fleetstatus.Snapshot, channel string) {
	if mismatch := describeChannelMismatch(snapshot, channel); mismatch != "" {
		printer.warnf("%s", mismatch)
	}
}
