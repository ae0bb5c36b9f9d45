package tracker

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestSelectionThatPassedTheCheckProvesThatARecoveryWasAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(3) // No server has a record of the recovery's epoch.
		state, err := record.DeriveChild(f.fleet.Operator, f.runCommand())
		require.NoError(t, err)
		newPosition := func(epoch, sequence uint64) record.Position {
			return record.Position{Generation: state.Position.Generation, Epoch: epoch, Sequence: sequence}
		}
		for name, test := range map[string]struct {
			release                 record.Release
			hasApproval, isAccepted bool
		}{
			"published":           {release: record.Release{SelectedPosition: newPosition(1, 2), Position: newPosition(1, 4)}, isAccepted: true},
			"published earlier":   {release: record.Release{SelectedPosition: newPosition(0, 2), Position: newPosition(1, 1)}, hasApproval: true},
			"chosen by --release": {release: record.Release{SelectedPosition: newPosition(1, 1), Position: newPosition(1, 1)}, hasApproval: true},
			"checked rollback":    {release: record.Release{SelectedPosition: newPosition(1, 2), Position: newPosition(1, 2), IsRollback: true}, hasApproval: true, isAccepted: true},
			"unchecked rollback":  {release: record.Release{SelectedPosition: newPosition(1, 2), Position: newPosition(1, 2).GetPlanRollbackPosition(), IsRollback: true}},
			"unchecked promotion": {release: record.Release{SelectedPosition: newPosition(1, 2), Position: newPosition(0, 2)}},
		} {
			parent := &record.Record{State: state.Clone()}
			parent.State.Position, parent.State.Channels = newPosition(1, 5), map[string]record.Channel{"other": {Recent: []record.Release{test.release}}}
			if test.hasApproval {
				parent.State.RecoveryApproval = []byte{1}
			}
			proposed := &record.Record{State: parent.State}
			proposed.State.Action, proposed.State.Position = record.ActionPublish, newPosition(1, 6)
			require.Equal(t, test.isAccepted, f.checkKeyIsCurrent(parent, proposed) == nil, name)
		}
	})
}
