package operator

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// testSigner builds signed histories as the commands do, without a tracker.
type testSigner struct {
	t        *testing.T
	operator *Operator
	fleet    *credentialstest.Fleet
	records  *[]*record.Record // that have changed the settings, as the trackers have them
}

// newTestSigner also returns the first record of a fleet.
func newTestSigner(t *testing.T) (testSigner, *record.Record) {
	t.Helper()
	fleet := credentialstest.NewFleet(t)
	operator, err := New(Config{Credentials: fleet.Operator, Progress: io.Discard})
	require.NoError(t, err)
	t.Cleanup(operator.Close)
	signer := testSigner{t: t, operator: operator, fleet: fleet, records: new([]*record.Record)}
	return signer, signer.applyChanges(nil, func(next *record.State) error {
		next.Action, next.Trackers = record.ActionFormGroup, newTrackerGroup([]string{"tracker:7070"})
		return nil
	})
}

// applyChanges signs one record for each of changes, and returns the last.
func (s testSigner) applyChanges(head *record.Record, changes ...stateChange) *record.Record {
	s.t.Helper()
	for _, change := range changes {
		var err error
		head, err = s.operator.signChange(s.t.Context(), head, change)
		require.NoError(s.t, err)
		if head.State.Action == record.ActionLimit {
			*s.records = append(*s.records, head)
		}
	}
	return head
}

// recoverHistories returns a recovery that continues selected.
func (s testSigner) recoverHistories(selected *record.Record, discarded ...*record.Record) *record.Record {
	s.t.Helper()
	prepared, err := s.operator.signRecovery(s.t.Context(), selected.State.Trackers.Addresses, selected, record.ListHeads(append(discarded, selected)...), RecoveryOptions{records: *s.records})
	require.NoError(s.t, err)
	for _, head := range append(discarded, selected) {
		require.True(s.t, prepared.child.Includes(head))
	}
	return prepared.child
}

func setLimits(limits record.Limits, cordonedNames ...string) stateChange {
	return func(next *record.State) error {
		next.Action, next.Limits, next.CordonedNames = record.ActionLimit, limits, cordonedNames
		return nil
	}
}

func commitTo(channelName, name string, isStaged bool, canaries ...record.Selector) stateChange {
	return editChannel(channelName, func(channel *channelEdit) error {
		release := newRelease(name)
		release.ManifestSize = 1
		channel.addPublication(name)
		if err := channel.commitRelease(channel.next.Position, release, isStaged); err != nil || len(canaries) == 0 {
			return err
		}
		return channel.activateStaged(name, canaries, false)
	})
}

func TestRecoveryKeepsTheCommandsOfASelectedHistoryWithALowerEpoch(t *testing.T) {
	for _, laterCount := range []int{0, record.MaxAncestorCount + 1} {
		signer, common := newTestSigner(t)
		common = signer.applyChanges(common, commitTo(record.DefaultChannel, "v1", false), commitTo("retired", "r1", false),
			setLimits(record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 5}, "x", "y"))
		cleared := signer.applyChanges(common, editChannel(record.DefaultChannel, (*channelEdit).clearHalt))
		majority := signer.applyChanges(cleared, setLimits(record.Limits{SiteLinkBitsPerSecond: 9}, "y"), editChannel("retired", func(channel *channelEdit) error {
			channel.removeChannel()
			return nil
		}))
		for range laterCount {
			majority = signer.applyChanges(majority, keepState)
		}

		actual := signer.recoverHistories(majority, signer.recoverHistories(common)).State
		require.Equal(t, record.Limits{SiteLinkBitsPerSecond: 9}, actual.Limits)
		require.Equal(t, []string{"y"}, actual.CordonedNames)
		require.Equal(t, []string{record.DefaultChannel}, actual.ListChannelNames())
		require.Equal(t, cleared.State.Position, actual.GetChannel(record.DefaultChannel).HaltClearedPosition)
	}
}

func TestRecoveryKeepsTheStricterOfTwoChanges(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, setLimits(record.Limits{RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 5}, "x"))
	a := signer.applyChanges(common, setLimits(record.Limits{IsPaused: true, RackIngressBitsPerSecond: 7, SiteLinkBitsPerSecond: 3}, "a", "x"))
	b := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{SiteLinkBitsPerSecond: 4}, "b", "x"))
	for _, actual := range []record.State{signer.recoverHistories(a, b).State, signer.recoverHistories(b, a).State} {
		require.Equal(t, record.Limits{IsPaused: true, RackIngressBitsPerSecond: 7, SiteLinkBitsPerSecond: 3}, actual.Limits)
		require.Equal(t, []string{"a", "b", "x"}, actual.CordonedNames)
	}
}

func TestRecoveryKeepsTheRestrictionsThatTheOtherSideHasNotContradicted(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, setLimits(record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5}, "lifted", "unchanged"))
	selected := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{}, "unchanged"), commitTo(record.DefaultChannel, "fix", false))
	discarded := signer.applyChanges(common, setLimits(record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 9}, "added", "lifted"))
	actual := signer.recoverHistories(selected, discarded).State
	require.Equal(t, record.Limits{SiteLinkBitsPerSecond: 9}, actual.Limits)
	require.Equal(t, []string{"added", "unchanged"}, actual.CordonedNames)
}

func TestRecoveryKeepsTheCommandsThatTheOtherSideHasNotContradicted(t *testing.T) {
	signer, common := newTestSigner(t)
	limits := record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 5}
	common = signer.applyChanges(common, commitTo(record.DefaultChannel, "v1", false), setLimits(limits, "x", "y"))
	discarded := signer.applyChanges(common, editChannel(record.DefaultChannel, (*channelEdit).clearHalt), setLimits(record.Limits{SiteLinkBitsPerSecond: 9}, "y"))
	actual := signer.recoverHistories(signer.recoverHistories(common), discarded).State
	require.Contains(t, []record.Limits{discarded.State.Limits, limits}, actual.Limits)
	require.Contains(t, [][]string{{"y"}, {"x", "y"}}, actual.CordonedNames)
	require.Equal(t, "v1", actual.GetChannel(record.DefaultChannel).Active.Name)
	knownissue.ExpectFailure(t, "a recovery ends the resume, the higher cap, the uncordon and the clear-halt of a discarded history",
		actual.Limits == limits && len(actual.CordonedNames) == 2 && actual.GetChannel(record.DefaultChannel).HaltClearedPosition == record.Position{})
}

func TestRecoveryRestoresNoLiftedRestrictionIfTheForkIsPruned(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, setLimits(record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5}, "lifted"), keepState)
	selected := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{}))
	unchanged := signer.applyChanges(common, commitTo(record.DefaultChannel, "fix", false))
	changed := signer.applyChanges(unchanged, setLimits(common.State.Limits, "added", "lifted"))
	*signer.records = []*record.Record{unchanged}
	for discarded, expected := range map[*record.Record][]string{unchanged: nil, changed: {"added"}} {
		actual := signer.recoverHistories(selected, discarded).State
		require.Zero(t, actual.Limits)
		require.ElementsMatch(t, expected, actual.CordonedNames)
	}
}

func TestSecondRecoveryRestoresNoLiftedRestriction(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, setLimits(record.Limits{RackIngressBitsPerSecond: 5}, "lifted"))
	fork := signer.recoverHistories(signer.recoverHistories(common), signer.applyChanges(common, setLimits(record.Limits{})))
	require.True(t, fork.State.HasSettingsOf(common.State))
	*signer.records = append(*signer.records, fork)
	selected := signer.applyChanges(signer.recoverHistories(fork), setLimits(record.Limits{}))
	actual := signer.recoverHistories(selected, signer.applyChanges(fork, commitTo(record.DefaultChannel, "fix", false))).State
	require.Zero(t, actual.Limits)
	require.Empty(t, actual.CordonedNames)
}

func TestRecoveryKeepsACordonThatWasLiftedAndSetAgain(t *testing.T) {
	signer, common := newTestSigner(t)
	limits := record.Limits{IsPaused: true, SiteLinkBitsPerSecond: 5}
	common = signer.applyChanges(common, setLimits(limits, "lifted", "repeated"))
	selected := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{}))
	discarded := signer.applyChanges(common, setLimits(record.Limits{}, "lifted"), setLimits(limits, "lifted", "repeated"))
	actual := signer.recoverHistories(selected, discarded).State
	require.Equal(t, limits, actual.Limits)
	require.Equal(t, []string{"repeated"}, actual.CordonedNames)

	*signer.records = []*record.Record{common}
	actual = signer.recoverHistories(selected, discarded).State
	require.Equal(t, limits, actual.Limits)
	require.Contains(t, actual.CordonedNames, "repeated", "no tracker has the record that lifted it")
}

func TestRecoveryRestoresNoLiftedCordonWithoutTheRecordsOfTheDiscardedHistory(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, setLimits(record.Limits{}, "lifted"))
	selected := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{}))
	discarded := signer.applyChanges(common, keepState, setLimits(record.Limits{}, "added", "lifted"))
	actual := signer.recoverHistories(selected, discarded).State
	require.True(t, actual.IsCordoned("added"))
	knownissue.ExpectFailure(t, "a recovery restores a lifted cordon if no tracker has the records that would show whether the other side has set it again", actual.IsCordoned("lifted"))
}

func TestRecoveryThatAddsRestrictionsChangesTheSettingsPosition(t *testing.T) {
	signer, common := newTestSigner(t)
	discarded := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{IsPaused: true}))
	actual := signer.recoverHistories(signer.applyChanges(common, keepState), discarded).State
	require.True(t, actual.Limits.IsPaused)
	require.Equal(t, actual.Position, actual.SettingsPosition)
}

func TestRecoveryOfAnEmptiedMemberNeedsTheAuthority(t *testing.T) {
	signer, head := newTestSigner(t)
	options := RecoveryOptions{hasEmptiedMember: true, LoadAuthority: func() (*credentials.Authority, error) { return nil, os.ErrNotExist }}
	_, err := signer.operator.signRecovery(t.Context(), head.State.Trackers.Addresses, head, []*record.Record{head}, options)
	require.ErrorContains(t, err, "has lost its disk needs --authority-key")
}

func TestRecoveryListsTheDiscardedCommands(t *testing.T) {
	signer, common := newTestSigner(t)
	selected := signer.applyChanges(common, setLimits(record.Limits{IsPaused: true}))
	published := signer.applyChanges(common, keepState, commitTo(record.DefaultChannel, "fix", false))
	uploading := signer.applyChanges(published, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.addPublication("unfinished")
		return nil
	}))
	heads, records := record.ListHeads(selected, uploading), []*record.Record{common, published, published}

	actual := describeHistories(heads, selected, records)
	require.Equal(t, published.GetHistoryID().String(), actual[0].ID)
	require.Len(t, actual[0].Commands, 1)
	require.Equal(t, "fix", actual[0].Commands[0].Release)
	require.Equal(t, 1, actual[0].UnlistedCommandCount)
	require.True(t, actual[1].IsSelected)
	require.Empty(t, actual[1].Commands)
	require.Equal(t, record.ActionLimit, describeHistories(heads, nil, records)[1].Commands[0].Action)
}

func TestRecoveryKeepsTheStagedReleaseOfTheSelectedSide(t *testing.T) {
	signer, common := newTestSigner(t)
	selected := signer.applyChanges(common, keepState, commitTo(record.DefaultChannel, "v2", false),
		commitTo(record.DefaultChannel, "checkpoint", true), commitTo(record.DefaultChannel, "v3", true))
	actual := signer.recoverHistories(selected, signer.applyChanges(common, commitTo(record.DefaultChannel, "other", false)))
	require.Equal(t, selected.State.GetChannel(record.DefaultChannel).Staged, actual.State.GetChannel(record.DefaultChannel).Staged)
}

func TestPublicationThatARecoveryEndsDoesNotReplaceTheOtherSidesFix(t *testing.T) {
	signer, common := newTestSigner(t)
	isolated := signer.applyChanges(common, keepState, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.addPublication("v2")
		return nil
	}))
	model := fleetModel{state: signer.recoverHistories(isolated, signer.applyChanges(common, commitTo(record.DefaultChannel, "fix", false))).State}
	require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
}

func TestFullRecordRefusesPublicationsButNotARollback(t *testing.T) {
	signer, head := newTestSigner(t)
	head = signer.applyChanges(head, commitTo(record.DefaultChannel, "v1", false), func(next *record.State) error {
		next.Action, next.Names = record.ActionCordon, append(make(record.NameTable, 600_000), next.Names...)
		for index := range record.MaxCordonCount {
			next.CordonedNames = append(next.CordonedNames, fmt.Sprintf("%0*d", record.MaxNameLength, index))
		}
		selectors := slices.Repeat([]record.Selector{{Server: next.CordonedNames[0]}}, record.MaxCanaryCount)
		for index := range maxPublicationEnvelopeSize / (record.MaxCanaryCount * record.MaxNameLength) {
			next.Channels[fmt.Sprint("c", index)] = record.Channel{HookRetrySelectors: selectors}
		}
		return nil
	})
	_, err := signer.operator.signChange(t.Context(), head, commitTo(record.DefaultChannel, "v2", false))
	require.ErrorContains(t, err, "remove-channel")
	signer.applyChanges(head, editChannel(record.DefaultChannel, func(channel *channelEdit) error { return channel.rollBackTo(*channel.Active, false) }))
}

func TestRecoveryWithoutAMajorityOfTheMembersNeedsTheAuthority(t *testing.T) {
	signer, first := newTestSigner(t)
	head := signer.applyChanges(first, func(next *record.State) error {
		next.Action, next.Trackers.Addresses = record.ActionAddTracker, []string{"a:1", "b:1", "c:1"}
		return nil
	})
	signRecovery := func(authority *credentials.Authority, addresses ...string) *record.Record {
		options := RecoveryOptions{LoadAuthority: func() (*credentials.Authority, error) { return authority, nil }}
		prepared, err := signer.operator.signRecovery(t.Context(), addresses, head, []*record.Record{head}, options)
		require.NoError(t, err)
		return prepared.child
	}
	require.NoError(t, head.CheckRecoveryApproval(signer.fleet.Node, signRecovery(nil, "a:1", "b:1")))
	require.Error(t, head.CheckRecoveryApproval(signer.fleet.Node, signRecovery(credentialstest.NewFleet(t).Authority, "a:1", "d:1", "e:1")))
	approved := signRecovery(signer.fleet.Authority, "a:1")
	require.NoError(t, head.CheckRecoveryApproval(signer.fleet.Node, approved))
	approved.State.Trackers.ID++
	require.Error(t, head.CheckRecoveryApproval(signer.fleet.Node, approved), "an approval applies to one recovery")
}

func TestPublicationThatARecoveryOrARemovalEndsDoesNotReplaceALaterFix(t *testing.T) {
	signer, common := newTestSigner(t)
	reserved := signer.applyChanges(common, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.addPublication("v2")
		return nil
	}))
	recovered := signer.recoverHistories(signer.applyChanges(reserved, keepState), signer.applyChanges(reserved, keepState))
	removed := signer.applyChanges(reserved, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.removeChannel()
		return nil
	}))
	for _, head := range []*record.Record{recovered, removed} {
		model := fleetModel{state: head.State}
		require.Error(t, model.applyChange(modelPublication{reservation: reserved.State.Position, release: newRelease("v2")}.commitRelease))
		model.publishRelease(t, "fix", false)
		require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
	}
	(&fleetModel{state: recovered.State}).publishRelease(t, "v2", false)
}
