package order

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

// enlargeRecord has the origin supply a record of over 700 kB, with cordons of random names.
func (f *fleet) enlargeRecord() {
	key, err := credentials.Load(f.getPath("credentials", "operator"))
	require.NoError(f.tb, err)
	origin := f.origins[0]
	origin.Stop()
	ledger, err := record.OpenLedger(f.getPath(origin.name, "state", "records"), key)
	require.NoError(f.tb, err)
	child := f.signEditedChild(key, ledger.GetNewest(), func(next *record.State) {
		var names []string
		for range record.MaxCordonCount {
			var name strings.Builder
			for range 7 {
				name.WriteString(rand.Text())
			}
			names = append(names, name.String())
		}
		next.Action, next.CordonedNames = record.ActionCordon, record.MergeNames(names)
	})
	require.Greater(f.tb, len(child.Envelope), 700_000)
	_, err = ledger.Accept(child.Envelope)
	require.NoError(f.tb, err)
	startNodes(origin)
	e2e.WaitUntil(f.tb, "the log has the record", func() bool { return strings.Contains(f.runCommand(0, "events").Stdout, "cordon") })
}

func TestTrackersElectAndRejoinOnLongPathsWithALargeRecord(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1, needsNamespaces: true, roundTrip: 600 * time.Millisecond})
	f.enlargeRecord()
	for _, restart := range []func(...*node){startNodes, rebuildNodes} {
		leader := f.waitForMembers(f.trackers...)
		leader.Kill()
		t.Log("command after the leader's death:", f.timeCommand((leader.site+1)%len(f.trackers), "resume"))
		startedAt := time.Now()
		restart(leader)
		f.waitForMembers(f.trackers...)
		t.Log("until it has rejoined:", time.Since(startedAt))
	}
	f.runCommand(0, "trackers", "--tracker", f.trackers[1].address).RequireSuccess(t) // The record takes nine round trips.
}
