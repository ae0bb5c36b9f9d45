package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryDiscardsAnotherHistoryOfTheSameEpoch(t *testing.T) {
	selected, other := Position{Generation: 1, Sequence: 7, Nonce: 1}, Position{Generation: 1, Sequence: 5, Nonce: 2}
	recovery := State{Action: ActionRecoverGroup, Position: Position{Generation: 1, Epoch: 1, Sequence: 1}, SelectedHistoryID: 1, Lineage: Lineage{
		{GroupID: 2, Last: other, CommandPrefixes: []uint32{2}}, {GroupID: 1, Last: selected, CommandPrefixes: []uint32{1}},
	}}
	for position, expected := range map[Position]bool{other: true, selected: false, {Generation: 1, Sequence: 5, Nonce: 3}: false, recovery.Position: false} {
		require.Equal(t, expected, recovery.HasDiscarded(position), position)
	}
}
