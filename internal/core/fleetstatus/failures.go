package fleetstatus

import (
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// FailedActivation is an activation whose hook failed, or whose server went silent.
type FailedActivation struct {
	Activation

	// HaltClearedPosition is that of the channel's last clear-halt record that the server knew.
	HaltClearedPosition record.Position
}

// ListFailedServers returns the sorted names of the servers that have failed to activate
// release since the clear-halt record at haltClearedPosition, and have not succeeded since.
func (s *Snapshot) ListFailedServers(channel string, release *record.Release, haltClearedPosition record.Position) []string {
	names := map[string]bool{}
	for _, failure := range s.FailedActivations {
		if failure.Channel == channel && failure.ReleasePosition == release.Position && failure.HaltClearedPosition.Compare(haltClearedPosition) >= 0 {
			names[failure.NodeName] = true
		}
	}
	// A report can be newer than the trackers' attempt logs. It has no clear-halt
	// position, so its failure counts only if none has followed the release.
	for _, server := range s.ListServers(channel) {
		switch local := server.Report.FindChannel(channel); {
		case local == nil || !local.HasSwitchedTo(release):
		case local.HookState == HookFailed && haltClearedPosition.Compare(release.Position) < 0:
			names[server.Name] = true
		case local.HookState == HookSucceeded && server.IsReachable:
			delete(names, server.Name)
		}
	}
	return slices.Sorted(maps.Keys(names))
}
