package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestTrackerThatHasMissedTheFirstCommandAfterAnUpgradeNeedsAnOrdinaryQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		origin, nodes := f.startOrigin("origin"), f.startFleet(3)
		// The next command selects the same witnesses.
		f.submit(record.State{Action: record.ActionConfirm, Voters: record.Voters{WitnessNames: []string{"node-000", "node-001", "node-002", "origin"}}})
		f.advance(time.Second)
		f.runCommand()
		f.kill(origin, nodes[2])

		// A tracker with a new disk has no report from an absent node.
		f.confirmedVotersPosition = record.Position{}
		for _, name := range []string{origin.member.Name, nodes[2].member.Name} {
			f.nodes[name].witness.storedPosition, f.nodes[name].lastReport.details = record.Position{}, nil
		}
		require.NoError(t, f.waitForCopies(t.Context(), f.commitCommand()))
	})
}
