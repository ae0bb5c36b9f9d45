package fleetstatus

import (
	"fmt"

	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/record"
)

// DescribePins returns a clause with the number of servers that still activate the replaced release, or "" if none does.
func (s *Snapshot) DescribePins(channelName string, release *record.Release) string {
	count := 0
	for _, server := range s.ListServers(channelName) {
		if local := server.Report.FindChannel(channelName); local != nil && local.IsPinned && local.AssignedRelease == release.Name {
			count++
		}
	}
	if count == 0 || !supersession.IsPermitted(s.State.GetChannel(channelName), release.Position) {
		return ""
	}
	return fmt.Sprintf("; %s will activate it first, unless you roll back", FormatCount(count, "server"))
}
