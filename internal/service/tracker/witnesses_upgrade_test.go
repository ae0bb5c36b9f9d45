package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestFirstCommandAfterAnUpgradeNeedsEveryOriginOrEveryServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = "every origin or every server must store it; start origin, node-002"
		f := newFixture(t)
		origin, nodes := f.startOrigin("origin"), f.startFleet(3)
		// The next command selects the same witnesses.
		upgraded := record.State{Action: record.ActionConfirm, Voters: record.Voters{WitnessNames: []string{"node-000", "node-001"}}}
		f.submit(upgraded)
		f.advance(time.Second)
		f.kill(origin, nodes[2])
		withoutVoters := f.submit(upgraded)
		f.advance(time.Second)
		require.ErrorContains(t, f.waitForCopies(t.Context(), withoutVoters), expected)
		for range 3 {
			require.ErrorContains(t, f.waitForCopies(t.Context(), f.commitCommand()), expected)
		}

		f.connect(nodes[2])
		f.advance(time.Second)
		f.runCommand()
		f.kill(nodes[2])
		f.runCommand()
		f.restartIntact()
		f.connect(nodes[:2]...)
		f.advance(2 * maxUploadWaitTime)
		f.runCommand()
	})
}
