package operator

import (
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// History describes one of the histories among which a recovery selects.
type History struct {
	// Position is that of its last record.
	Position  record.Position `json:"position"`
	FleetName string          `json:"fleet_name"`
	// HasReplacedKey is set if another history has a later key rotation.
	HasReplacedKey   bool              `json:"has_replaced_key"`
	IsSelected       bool              `json:"is_selected"`
	TrackerAddresses []string          `json:"tracker_addresses"`
	ActiveReleases   map[string]string `json:"active_releases"` // NAME~DIGEST, by channel
	// Commands are those that the selected history lacks or, without one, that any other lacks, oldest first.
	Commands []HistoryCommand `json:"commands"`
	// UnlistedCommandCount is the number of further ones, whose records the trackers do not have.
	UnlistedCommandCount int `json:"unlisted_command_count"`
}

// HistoryCommand describes one record of a History.
type HistoryCommand struct {
	Position  record.Position `json:"position"`
	Action    record.Action   `json:"action"`
	Channel   string          `json:"channel"`
	Release   string          `json:"release"` // the one that Action concerns, or empty
	Operator  string          `json:"operator"`
	CreatedAt time.Time       `json:"created_at"`
}

// SelectionError reports that the options of a recovery select none of Histories.
type SelectionError struct {
	Reason    string
	Histories []History
}

func (e *SelectionError) Error() string { return e.Reason }

// describeHistories describes each of heads with the commands among records. selected may be nil.
func describeHistories(heads []*record.Record, selected *record.Record, records []*record.Record) (histories []History) {
	records = slices.SortedFunc(slices.Values(slices.Concat(records, heads)), record.ComparePositions)
	records = slices.CompactFunc(records, func(a, b *record.Record) bool { return a.Digest == b.Digest })
	references := heads
	if selected != nil {
		references = []*record.Record{selected}
	}
	for _, head := range heads {
		history := History{
			Position: head.State.Position, FleetName: head.State.GetFleetName(), HasReplacedKey: head.Signer.Generation < heads[0].Signer.Generation,
			IsSelected: head == selected, TrackerAddresses: head.State.Trackers.Addresses, ActiveReleases: map[string]string{}, Commands: []HistoryCommand{},
		}
		for name, channel := range head.State.Channels {
			if channel.Active != nil {
				history.ActiveReleases[name] = qualifyName(channel.Active)
			}
		}
		for _, stored := range records {
			lacksRecord := func(reference *record.Record) bool { return !reference.DescendsFrom(stored) }
			if !stored.IsProvisional() && head.DescendsFrom(stored) && slices.ContainsFunc(references, lacksRecord) {
				history.Commands = append(history.Commands, newHistoryCommand(stored.State))
			}
		}
		for _, reference := range references {
			history.UnlistedCommandCount = max(history.UnlistedCommandCount, head.CountCommandsMissingFrom(reference)-len(history.Commands))
		}
		histories = append(histories, history)
	}
	return histories
}

func newHistoryCommand(state record.State) HistoryCommand {
	command := HistoryCommand{Position: state.Position, Action: state.Action, Channel: state.ActionChannel, Operator: state.Operator, CreatedAt: state.CreatedAt}
	if release, _ := fleetstatus.DescribeCommand(&state); release != nil {
		command.Release = release.Name
	}
	return command
}
