package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmationOfAnEmptyLedgerEndsWithTheFirstRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes, emptied := f.startFleet(5), newFakeNode("emptied", "192.0.2.2:1")
		f.runCommand()
		f.restart(t.TempDir())
		f.connect(emptied)
		f.advance(time.Minute)
		require.True(t, emptied.settings.GetIsCaughtUp())
		f.connect(nodes[0])
		f.advance(time.Minute)
		require.NotEmpty(t, emptied.records)
		require.False(t, emptied.settings.GetIsCaughtUp())
	})
}

func TestTrackerWithoutALeaderConfirmsNoNewSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		f.runCommand()
		f.restart(f.directory)
		f.connect(nodes...)
		f.advance(time.Minute)
		require.False(t, nodes[0].settings.GetIsCaughtUp())
		require.Zero(t, nodes[0].settings.GetWorkingGroupId())
	})
}
