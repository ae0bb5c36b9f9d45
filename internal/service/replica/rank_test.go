package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func computeIDs(names ...string) (ids []manifest.Digest) {
	for _, name := range names {
		ids = append(ids, computeID(name))
	}
	return ids
}

func TestVariantsOfThePreviousReleaseOutrankOlderReleasesOfOtherChannels(t *testing.T) {
	inputs := decisionInputs{channels: []Channel{
		{Name: "a", RetainedIDs: computeIDs("a3", "a2", "a1")},
		{Name: "b", RetainedIDs: computeIDs("b2x", "b2y", "b1x", "b1y", "leased"), RetainedRanks: []int{0, 0, 1, 1}},
	}}
	var actual []manifest.Digest
	for _, entry := range inputs.listRollbacks() {
		actual = append(actual, entry.ID)
	}
	require.Equal(t, computeIDs("a3", "b2x", "b2y", "a2", "b1x", "b1y", "a1", "leased"), actual)
}

func TestCopyLastsByTheRankOfItsRelease(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	// v2 stands for two variants, and v1 is also a variant of a release that does not last.
	channel := Channel{Name: "a", RetainedIDs: computeIDs("v2", "v2", "v1", "v1"), RetainedRanks: []int{0, 0, 1, 2}}
	holdings := (&Plan{State: f.state, config: &Config{RetainedReleaseCount: 2}, channels: []Channel{channel}, list: f.list}).ListRetained()
	require.Len(t, holdings, 2)
	require.True(t, holdings[0].IsLasting && holdings[1].IsLasting)
}

func TestCanaryOfAChannelWithoutAnActiveReleaseListsItsHoldings(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	staged := &record.Release{Name: "v3", ManifestDigest: computeID("v3")}
	f.state.Channels["a"] = record.Channel{Staged: staged}
	channel := Channel{Name: "a", Pending: staged, RetainedIDs: computeIDs("v2", "v1")}
	require.Len(t, (&Plan{State: f.state, config: &Config{RetainedReleaseCount: 2}, channels: []Channel{channel}, list: f.list}).ListRetained(), 2)
}

func TestCopyThatTheActivationOfAStagedReleaseExpiresDoesNotLast(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	state := f.state.Channels["a"]
	state.Staged = &record.Release{Name: "v3", ManifestDigest: computeID("v3")}
	f.state.Channels["a"] = state
	channel := Channel{Name: "a", RetainedIDs: computeIDs("v2", "v1", "v3")} // An origin retains a staged release after the activated ones.
	for retainedCount, isOldestLasting := range map[int]bool{2: false, 3: true} {
		holdings := (&Plan{State: f.state, config: &Config{RetainedReleaseCount: retainedCount}, channels: []Channel{channel}, list: f.list}).ListRetained()
		require.True(t, holdings[0].IsLasting)
		require.Equal(t, isOldestLasting, holdings[1].IsLasting, "retainedCount %d", retainedCount)
	}
}

func TestCopyIsOnlyLeasedBeyondTheRetention(t *testing.T) {
	f, leases := newDecisionFixture("a"), &leaseTable{}
	listRetained := func() []Holding {
		return (&Plan{State: f.state, config: &Config{}, channels: leases.addLeasedReleases(f.channels, f.now), list: f.list}).ListRetained()
	}
	listOnlyLeased := func() (names []string) {
		for _, holding := range listRetained() {
			if holding.IsOnlyLeased {
				names = append(names, holding.Name)
			}
		}
		return names
	}
	f.rollOutReleases("a", "v1", "v2")
	require.True(t, leases.grantLease(newLeaseRequest(1, true, computeID("manifest of v1")), listRetained(), f.now))
	require.Empty(t, listOnlyLeased())
	f.rollOutReleases("a", "v3")
	require.Equal(t, []string{"v1"}, listOnlyLeased())
}
