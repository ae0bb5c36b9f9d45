package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func activateStagedOn(selectors ...record.Selector) stateChange {
	return editChannel(record.DefaultChannel, func(channel *channelEdit) error { return channel.activateStaged(channel.Staged.Name, selectors, false) })
}

// stageWithoutCanaries stages a release as if the canaries of the replaced one were absent.
func stageWithoutCanaries(name string) stateChange {
	return func(next *record.State) error {
		err := commitTo(record.DefaultChannel, name, true)(next)
		channel := next.GetChannel(record.DefaultChannel)
		channel.EarlierCanaries = nil
		next.Channels[record.DefaultChannel] = channel
		return err
	}
}

// selectAfterRecovery returns what the server called "canary", which runs the staged v2 of the fork, switches to once the selected history continues.
func selectAfterRecovery(t *testing.T, selectedChanges, discardedChanges []stateChange) string {
	t.Helper()
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, commitTo(record.DefaultChannel, "v1", false), commitTo(record.DefaultChannel, "v2", true))
	selected, discarded := signer.applyChanges(common, selectedChanges...), signer.applyChanges(signer.recoverHistories(common), discardedChanges...)
	recovered := &testHistory{signer.recoverHistories(selected, discarded).State}
	return recovered.selectNextRelease(common.State.GetChannel(record.DefaultChannel).Staged, &record.Release{})
}

func TestOmittedCanaryKeepsOnlyAReleaseThatNoDiscardedHistoryHasActivated(t *testing.T) {
	addCanary, addOtherCanary := activateStagedOn(record.Selector{Server: "canary"}), activateStagedOn(record.Selector{Server: "other"})
	publishOther := commitTo(record.DefaultChannel, "x", false)
	evictingChanges := []stateChange{addCanary}
	for index := range record.MaxRecentCount {
		evictingChanges = append(evictingChanges, commitTo(record.DefaultChannel, fmt.Sprint("x", index), false))
	}
	for name, test := range map[string]struct {
		selected, discarded []stateChange
		expected            string
	}{
		"absent canary":                  {[]stateChange{addCanary, stageWithoutCanaries("v3")}, []stateChange{publishOther}, ""},
		"relabeled canary":               {[]stateChange{addOtherCanary}, []stateChange{publishOther}, ""},
		"discarded promotion":            {[]stateChange{addOtherCanary}, []stateChange{activateStagedOn()}, "v1"},
		"replaced discarded promotion":   {[]stateChange{addOtherCanary}, []stateChange{activateStagedOn(), publishOther}, "v1"},
		"discarded canary":               {[]stateChange{addOtherCanary}, []stateChange{addCanary}, "v1"},
		"omitted discarded canary":       {[]stateChange{addOtherCanary}, []stateChange{addCanary, stageWithoutCanaries("x")}, "v1"},
		"discarded canary beyond Recent": {[]stateChange{addOtherCanary}, evictingChanges, "v1"},
		"canary beside a promotion":      {[]stateChange{addCanary}, []stateChange{activateStagedOn()}, "v2"}, // It repeats the moved release.
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, selectAfterRecovery(t, test.selected, test.discarded))
		})
	}
}

func TestOmittedCanaryKeepsAReleaseThatBothHistoriesHaveActivated(t *testing.T) {
	actual := selectAfterRecovery(t, []stateChange{activateStagedOn(record.Selector{Server: "canary"}), stageWithoutCanaries("v3")}, []stateChange{activateStagedOn()})
	require.Contains(t, []string{"", "v1"}, actual)
	knownissue.ExpectFailure(t, "a canary of the selected history returns from v2 to v1, like the servers of the discarded promotion", actual == "v1")
}

func TestServerLeavesADiscardedPromotionOfACanaryReleaseDuringAPlan(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, commitTo(record.DefaultChannel, "v1", false), commitTo(record.DefaultChannel, "v2", true, record.Selector{Server: "other"}))
	selected := signer.applyChanges(common, commitTo(record.DefaultChannel, "v3", false), editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.next.Action, channel.Plan = record.ActionDeploy, &record.Plan{
			ReleasePosition: channel.Active.Position, Fallback: findRecent(channel.Channel, "v1"), Steps: []record.Step{{{Server: "other"}}},
		}
		return nil
	}))
	recovered := &testHistory{signer.recoverHistories(selected, signer.applyChanges(common, activateStagedOn())).State}
	actual := recovered.selectNextRelease(common.State.GetChannel(record.DefaultChannel).Staged, recovered.getTarget())
	require.Contains(t, []string{"", "v1"}, actual)
	knownissue.ExpectFailure(t, "a server keeps v2 like the canaries of the selected history, while the plan withholds v3", actual == "")
}
