package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
)

// Copies describes where a committed record is stored.
type Copies struct {
	// WitnessCount is the number of known servers, or of origins in a fleet without servers.
	WitnessCount, StoredWitnessCount int
	// StoredNodeCount includes origins.
	StoredNodeCount int
	// LaggingAddresses are those of the members that have not stored the record.
	LaggingAddresses []string
}

// IsWitnessed reports whether the record is on one of every majority of the witnesses,
// and so survives the loss of every tracker's disk.
func (c Copies) IsWitnessed() bool { return 2*c.StoredWitnessCount >= c.WitnessCount }

// CheckQuorum returns nil if a command may report success: the record is
// witnessed, or else on every member and one other node.
func (c Copies) CheckQuorum() error {
	switch {
	case c.IsWitnessed():
		return nil
	case c.StoredNodeCount == 0:
		return errors.New("no server or origin has stored it")
	case len(c.LaggingAddresses) > 0:
		return fmt.Errorf("only %d of %d servers have stored it, and tracker %s has not",
			c.StoredWitnessCount, c.WitnessCount, strings.Join(c.LaggingAddresses, ", "))
	default:
		return nil
	}
}

// GetPeerWitnessCount returns the most witnesses that another running member knows. Only nodes carry
// the membership between trackers, so one with an empty or old disk may know too few for a quorum.
func (r *Replica) GetPeerWitnessCount() (count int) {
	for _, address := range r.ListAddresses() {
		if known := r.findPeer(address); known != nil && !r.hasConflictWith(known) {
			count = max(count, int(known.status.GetWitnessCount()))
		}
	}
	return count
}

// ListLagging returns the addresses of the members that are not known to have stored committed or a descendant.
func (r *Replica) ListLagging(committed *record.Record) []string {
	return slices.DeleteFunc(slices.Clone(r.ListAddresses()), func(address string) bool {
		if r.ownAddresses[address] {
			return r.config.Ledger.GetNewest().Includes(committed)
		}
		known := r.findPeer(address)
		return known != nil && known.newest.Includes(committed)
	})
}
