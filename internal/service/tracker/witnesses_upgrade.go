package tracker

import (
	"slices"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
)

// checkUpgradeCopies applies witness.CheckUpgradeCopies if that concerns the committed record with state. It requires t.mutex.
func (t *Tracker) checkUpgradeCopies(state record.State) error {
	position := state.Position
	if !state.PreviousVoters.IsEmpty() {
		if position = state.VotersPosition; position == t.confirmedVotersPosition {
			return nil
		}
	}
	if !state.Voters.HasOnlyWitnesses() && !t.followsUpgrade(position) {
		return nil
	}
	var missingOrigins, missingServers []string
	for entry, known := range t.iterateMembers() {
		switch {
		case entry.IsEphemeral() || t.hasStoredFrom(known, position):
		case entry.GetIsOrigin():
			missingOrigins = append(missingOrigins, entry.GetName())
		default:
			missingServers = append(missingServers, entry.GetName())
		}
	}
	return witness.CheckUpgradeCopies(missingOrigins, missingServers)
}

// followsUpgrade reports whether the last record before position has witnesses, but no voters.
func (t *Tracker) followsUpgrade(position record.Position) bool {
	for _, entry := range slices.Backward(t.ledger.ListEntries()) {
		if entry.Position.Compare(position) < 0 {
			return entry.HasOnlyWitnesses
		}
	}
	return false
}
