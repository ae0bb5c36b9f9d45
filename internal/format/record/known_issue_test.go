package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/test/knownissue"
)

func TestLedgerRefusesARecoveryWithoutTheAuthorityApproval(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger, first := openLedger(t, t.TempDir(), fleet.Node), signChild(t, fleet.Operator, nil)
	requireAccept(t, ledger, first, true)
	recovery := signChild(t, fleet.Operator, first, startEpoch(2, first), func(state *State) { state.Trackers.Addresses = []string{"fra:7070"} })
	require.ErrorContains(t, first.CheckRecoveryApproval(fleet.Node, recovery), "has not approved")
	_, err := ledger.Accept(recovery.Envelope)
	if err != nil {
		require.ErrorContains(t, err, "has not approved")
	}
	knownissue.ExpectFailure(t, "a node adopts a recovery that a tracker would refuse for its missing approval", err == nil)
}

func TestReplacedRollbackOutlastsTheRepetitionOfAnotherRelease(t *testing.T) {
	var fleet State
	var channel Channel
	// The third rollout is the rollback from v2, which no later one activates again.
	names := []string{"v1", "v2", "v1", "v3", "v4", "v3"}
	for index := range MaxPastRolloutCount {
		names = append(names, fmt.Sprint("v", index+5))
	}
	for index, name := range names {
		release := Release{Name: name, Position: Position{Sequence: uint64(index + 1)}, IsRollback: index == 2}
		if release.IsRollback {
			channel.ReplacedRollback = &release
		}
		fleet.Names = fleet.Names.Bind(DefaultChannel, release)
		channel.AddPastRollout(PastRollout{Release: release, IsGood: true})
		channel.ExpireUndoneRollback(fleet, DefaultChannel)
	}
	knownissue.ExpectFailure(t, "the record drops a rollback that a cordoned server may have missed", channel.ReplacedRollback == nil)
}
