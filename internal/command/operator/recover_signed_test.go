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
)

// testSigner builds signed histories as the commands do, without a tracker.
type testSigner struct {
	t        *testing.T
	operator *Operator
	fleet    *credentialstest.Fleet
	records  *[]*record.Record // as the trackers have them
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
		*s.records = append(*s.records, head)
	}
	return head
}

// recoverHistories returns a recovery that continues selected.
func (s testSigner) recoverHistories(selected *record.Record, discarded ...*record.Record) *record.Record {
	s.t.Helper()
	prepared, err := s.operator.signRecovery(s.t.Context(), selected.State.Trackers.Addresses, selected, record.ListHeads(append(discarded, selected)...), RecoveryOptions{})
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
	require.Equal(t, uploading.State.Position, actual[0].Position)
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

func TestPublicationThatARemovalEndsDoesNotReplaceALaterFix(t *testing.T) {
	signer, common := newTestSigner(t)
	reserved := signer.applyChanges(common, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.addPublication("v2")
		return nil
	}))
	removed := signer.applyChanges(reserved, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.removeChannel()
		return nil
	}))
	model := fleetModel{state: removed.State}
	require.Error(t, model.applyChange(modelPublication{reservation: reserved.State.Position, release: newRelease("v2")}.commitRelease))
	model.publishRelease(t, "fix", false)
	require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
}
