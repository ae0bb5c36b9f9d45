package operator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// commitAfterLapse commits committed while the trackers consider the leases of lapsed expired.
func (m *fleetModel) commitAfterLapse(committed modelPublication, lapsed ...modelPublication) error {
	return m.applyChange(func(channel *channelEdit) error {
		channel.isLapsed = func(publication record.Publication) bool {
			return slices.ContainsFunc(lapsed, func(other modelPublication) bool { return other.reservation == publication.Position })
		}
		return committed.commitRelease(channel)
	})
}

func TestLiveAndLapsedPublicationsStaySuperseded(t *testing.T) {
	for lapsedCount := range 2 {
		var model fleetModel
		attempts := []modelPublication{model.announceRelease(t, "v2")}
		require.NoError(t, model.commitAfterLapse(model.startPublication("fix", false), attempts[:lapsedCount]...))
		require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
	}
}

func TestRepetitionKeepsItsRankAfterTheFirstAttemptIsWithdrawn(t *testing.T) {
	var model fleetModel
	first, fix, repetition := model.announceRelease(t, "v2"), model.announceRelease(t, "fix"), model.announceRelease(t, "v2")
	require.NoError(t, model.applyChange(first.withdrawPublication))
	require.NoError(t, model.applyChange(repetition.commitRelease))
	require.NoError(t, model.applyChange(fix.commitRelease))
	require.Equal(t, "fix", model.getChannel().Active.Name)
}

func TestRepetitionKeepsItsRankAfterTheFirstAttemptCommits(t *testing.T) {
	var model fleetModel
	first, fix, repetition := model.startPublication("v2", true), model.startPublication("fix", true), model.startPublication("v2", true)
	require.NoError(t, model.applyChange(first.commitRelease))
	require.NoError(t, model.applyChange(fix.commitRelease))
	require.ErrorIs(t, model.applyChange(repetition.commitRelease), ErrSuperseded)
	require.Equal(t, "fix", model.getChannel().Staged.Name)
}

func TestOrderAfterALapsedAttemptDoesNotDependOnTheFinishingOrder(t *testing.T) {
	for _, isRepetitionFaster := range []bool{false, true} {
		var model fleetModel
		lapsed, other, repetition := model.announceRelease(t, "a"), model.announceRelease(t, "b"), model.announceRelease(t, "a")
		if isRepetitionFaster {
			require.ErrorContains(t, model.commitAfterLapse(repetition, lapsed), `the unfinished publication of "b"`)
		}
		require.NoError(t, model.commitAfterLapse(other, lapsed))
		require.ErrorIs(t, model.commitAfterLapse(repetition, lapsed), ErrSuperseded)
	}
}

func TestRepetitionOfALapsedAttemptCommitsWithoutACompetitor(t *testing.T) {
	var model fleetModel
	lapsed, killed, repetition := model.announceRelease(t, "a"), model.announceRelease(t, "b"), model.announceRelease(t, "a")
	require.NoError(t, model.commitAfterLapse(repetition, lapsed, killed))
}

func TestOtherFilesUnderAnUncommittedNameInheritNoRank(t *testing.T) {
	for _, isFixFaster := range []bool{false, true} {
		var model fleetModel
		model.announceRelease(t, "fix")
		slow, fix := model.announceRelease(t, "v2"), model.startPublication("fix", false)
		fix.release.SizeBytes++
		require.NoError(t, model.applyChange(fix.announceUpload))
		if !isFixFaster {
			require.NoError(t, model.applyChange(slow.commitRelease))
		}
		require.NoError(t, model.applyChange(fix.commitRelease))
		require.ErrorIs(t, model.applyChange(slow.commitRelease), ErrSuperseded)
	}
}

func TestPublicationThatALaterStagingOvertakesNamesActivate(t *testing.T) {
	var model fleetModel
	running := model.announceRelease(t, "v2")
	model.publishRelease(t, "v2", true)
	require.ErrorContains(t, model.applyChange(running.commitRelease), "use activate")
}

// announceDraft starts a publication that has yet to hash its source. All drafts of one name have one digest.
func (m *fleetModel) announceDraft(t *testing.T, name string, versionHash, sampleHash uint64) modelPublication {
	t.Helper()
	started := m.startPublication(name, false)
	started.release.IsDraft, started.release.VersionHash, started.release.SampleHash = true, versionHash, sampleHash
	require.NoError(t, m.applyChange(started.announceUpload))
	started.release.IsDraft = false
	return started
}

func TestOtherFilesOfEqualSizeInheritNoRankFromALiveLease(t *testing.T) {
	var model fleetModel
	model.announceDraft(t, "fix", 1, 1)
	slow, fix := model.announceRelease(t, "v2"), model.announceDraft(t, "fix", 2, 2)
	require.NoError(t, model.applyChange(fix.commitRelease))
	require.ErrorIs(t, model.applyChange(slow.commitRelease), ErrSuperseded)
}

func TestUnmodifiedFilesInheritTheRankOfADraft(t *testing.T) {
	var model fleetModel
	model.announceDraft(t, "v2", 1, 0)
	fix, repetition := model.announceRelease(t, "fix"), model.announceDraft(t, "v2", 1, 0)
	require.NoError(t, model.applyChange(repetition.commitRelease))
	require.NoError(t, model.applyChange(fix.commitRelease))
}

func TestFilesThatCannotBeComparedAreRefusedOnlyIfTheirRankMatters(t *testing.T) {
	var model fleetModel
	first, slow := model.announceDraft(t, "fix", 1, 1), model.announceRelease(t, "v2")
	fix := model.announceDraft(t, "fix", 2, 1)
	require.ErrorContains(t, model.applyChange(fix.commitRelease), "may have had other files")
	require.ErrorContains(t, model.commitAfterLapse(fix, slow), "may have had other files")

	require.NoError(t, model.applyChange(first.withdrawPublication))
	repetition := model.announceDraft(t, "fix", 2, 1)
	require.ErrorContains(t, model.applyChange(repetition.commitRelease), "may have had other files")

	require.NoError(t, model.applyChange(slow.withdrawPublication))
	require.NoError(t, model.applyChange(repetition.commitRelease))
}

func TestOtherFilesInheritNoRankFromAnAttemptThatHasSinceBeenWithdrawn(t *testing.T) {
	var model fleetModel
	first, slow, fix := model.announceRelease(t, "fix"), model.announceRelease(t, "v2"), model.startPublication("fix", false)
	reserved := model.getChannel()
	fix.release.SizeBytes++
	require.NoError(t, model.applyChange(first.withdrawPublication))
	require.NoError(t, model.applyChange(func(channel *channelEdit) error {
		channel.reserved = reserved
		return fix.commitRelease(channel)
	}))
	require.ErrorIs(t, model.applyChange(slow.commitRelease), ErrSuperseded)
}

func (p modelPublication) interruptPublication(channel *channelEdit) error {
	channel.interruptPublication(p.reservation)
	return nil
}

func TestRepetitionOfAnInterruptedPublicationDoesNotEndARunningFix(t *testing.T) {
	var model fleetModel
	first, fix := model.announceRelease(t, "v2"), model.announceRelease(t, "fix")
	require.NoError(t, model.applyChange(first.interruptPublication))
	require.Equal(t, []string{"fix"}, model.listUploadNames())
	repetition := model.announceRelease(t, "v2")
	require.ErrorContains(t, model.applyChange(repetition.commitRelease), `the unfinished publication of "fix"`)
	require.NoError(t, model.applyChange(repetition.withdrawPublication))
	require.NoError(t, model.applyChange(fix.commitRelease))
	require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
}

func TestRepetitionDoesNotEndALaterInterruptedPublication(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		var model fleetModel
		first, second := model.startPublication("a", false), model.announceRelease(t, "b")
		if isAnnounced {
			require.NoError(t, model.applyChange(first.announceUpload))
		}
		require.NoError(t, model.applyChange(first.interruptPublication))
		require.NoError(t, model.applyChange(second.interruptPublication))
		// Without its first attempt's files, "a" may be a new command, which "b" must not replace.
		require.Equal(t, isAnnounced, model.applyChange(model.announceRelease(t, "a").commitRelease) == nil)
		require.NoError(t, model.applyChange(model.announceRelease(t, "b").commitRelease))
	}
}

func TestAttemptStaysSupersededBesideALaterOneWithOtherFiles(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		var model fleetModel
		model.announceRelease(t, "v2")
		fix, other := model.announceRelease(t, "fix"), model.startPublication("v2", isStaged)
		other.release.SizeBytes++
		require.NoError(t, model.applyChange(other.announceUpload))
		require.NoError(t, model.applyChange(fix.commitRelease))
		require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)

		require.NoError(t, model.applyChange(other.commitRelease))
		require.Equal(t, other.release.SizeBytes, getTarget(model.getChannel()).SizeBytes)
	}
}

func TestChannelsOfAbandonedPublicationsYieldAtTheLimit(t *testing.T) {
	state := record.State{}.Clone()
	for index := range record.MaxChannelCount + 1 {
		state.Position.Sequence++
		require.NoError(t, editChannel(fmt.Sprintf("c%02d", index), func(channel *channelEdit) error {
			if channel.addPublication("v1"); index == 0 {
				channel.Active = new(newRelease("v0"))
			}
			removeAbandonedChannel(channel.next, func(publication record.Publication) bool { return publication.Position.Sequence != 2 })
			return nil
		})(&state))
	}
	require.Len(t, state.Channels, record.MaxChannelCount)
	require.NotContains(t, state.Channels, "c02")
	_, isSuperseded := state.Names.FindBinding("c02", "v1")
	require.True(t, isSuperseded)
}

func TestInterruptedPublicationsDisplaceNoRunningOne(t *testing.T) {
	var model fleetModel
	running := model.startPublication("running", false)
	for index := range record.MaxPublicationCount + 1 {
		require.NoError(t, model.applyChange(model.startPublication(fmt.Sprint("v", index), false).interruptPublication))
	}
	require.NoError(t, model.applyChange(running.commitRelease))
}

func TestDisplacedPublicationDoesNotReplaceALaterFix(t *testing.T) {
	var model fleetModel
	for _, name := range append([]string{"v2"}, slices.Repeat([]string{"fix"}, record.MaxPublicationCount+1)...) {
		require.NoError(t, model.applyChange(model.startPublication(name, false).interruptPublication))
	}
	model.publishRelease(t, "fix", false)
	require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
}

func TestKilledPublicationThatIsDisplacedDoesNotReplaceALaterFix(t *testing.T) {
	var model fleetModel
	for _, name := range append([]string{"v2"}, slices.Repeat([]string{"fix"}, record.MaxPublicationCount)...) {
		model.startPublication(name, false)
	}
	model.publishRelease(t, "fix", false)
	require.ErrorIs(t, model.applyChange(model.startPublication("v2", false).commitRelease), ErrSuperseded)
}
