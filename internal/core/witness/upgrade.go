package witness

import (
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
)

// Under a record of the fifth version, trackers resume without the nodes that have left, so that retired ones block no upgrade.
// A snapshot of their disks may list any set of nodes as such. Until the first voters are confirmed, a record
// therefore needs every origin or every server, and trackers that may run from a snapshot need one of each.

// CheckUpgradeCopies returns an error unless one of the lists is empty. They name the origins
// and the ordinary servers without the record, or without the first one that names voters.
func CheckUpgradeCopies(missingOrigins, missingServers []string) error {
	if len(missingOrigins) == 0 || len(missingServers) == 0 {
		return nil
	}
	return fmt.Errorf("until an operator's first command after the upgrade is confirmed, every origin or every server must store it; start %s, %s",
		fleetstatus.JoinNames(slices.Concat(missingOrigins, missingServers), maxNamedCount), removalAdvice)
}

// hasBothRoles reports whether the intact nodes intersect every set that passes CheckUpgradeCopies.
func (t tally) hasBothRoles() bool {
	return countPresent(t.OriginNames, t.intact) > 0 && countPresent(t.ServerNames, t.intact) > 0
}
