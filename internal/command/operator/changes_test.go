package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// fleetModel is the sequence of states that the trackers' compare-and-swap produces.
type fleetModel struct{ state record.State }

func (m *fleetModel) getChannel() record.Channel { return m.state.GetChannel(record.DefaultChannel) }

func (m *fleetModel) applyChange(edit func(*channelEdit) error) error {
	next := m.state.Clone()
	next.Position.Sequence++
	err := editChannel(record.DefaultChannel, edit)(&next)
	if err == nil && hasEffect(m.state, next) {
		m.state = next
	}
	return err
}

func newRelease(name string) record.Release {
	return record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name))}
}

type modelPublication struct {
	reservation record.Position
	release     record.Release
	isStaged    bool
	// wasNameUnused is channelEdit.wasNameUnused.
	wasNameUnused bool
}

func (p modelPublication) announceUpload(channel *channelEdit) error {
	return channel.announceUpload(p.reservation, p.release)
}

func (p modelPublication) commitRelease(channel *channelEdit) error {
	channel.wasNameUnused = p.wasNameUnused
	return channel.commitRelease(p.reservation, p.release, p.isStaged)
}

func (m *fleetModel) startPublication(name string, isStaged bool) modelPublication {
	wasNameUnused := false
	_ = m.applyChange(func(channel *channelEdit) error {
		channel.addPublication(name)
		wasNameUnused = !channel.isNameUsed(name)
		return nil
	})
	return modelPublication{reservation: m.state.Position, release: newRelease(name), isStaged: isStaged, wasNameUnused: wasNameUnused}
}

func (m *fleetModel) publishRelease(t *testing.T, name string, isStaged bool) {
	t.Helper()
	require.NoError(t, m.applyChange(m.startPublication(name, isStaged).commitRelease))
}

func (m *fleetModel) announceRelease(t *testing.T, name string) modelPublication {
	t.Helper()
	started := m.startPublication(name, false)
	require.NoError(t, m.applyChange(started.announceUpload))
	return started
}

func (m *fleetModel) rollBackTo(name string) error {
	return m.applyChange(func(channel *channelEdit) error { return channel.rollBackTo(newRelease(name), false) })
}

func (m *fleetModel) activateRelease(name string, selectors ...record.Selector) error {
	return m.applyChange(func(channel *channelEdit) error { return channel.activateStaged(name, selectors, false) })
}

func TestSlowPublicationYieldsToUrgentFix(t *testing.T) {
	var model fleetModel
	slow, fix := model.announceRelease(t, "slow"), model.announceRelease(t, "fix")
	require.NoError(t, model.applyChange(fix.commitRelease))
	require.ErrorIs(t, model.applyChange(slow.commitRelease), ErrSuperseded)
	require.Equal(t, "fix", model.getChannel().Active.Name)
}

func TestSlowPublicationYieldsToUnannouncedFix(t *testing.T) {
	var model fleetModel
	slow := model.announceRelease(t, "slow")
	model.publishRelease(t, "fix", false)
	require.ErrorIs(t, model.applyChange(slow.commitRelease), ErrSuperseded)
}

func TestPublicationsMayFinishInStartingOrder(t *testing.T) {
	var model fleetModel
	first, second := model.announceRelease(t, "first"), model.announceRelease(t, "second")
	require.NoError(t, model.applyChange(first.commitRelease), "the second upload may be abandoned, so it must not block the first")
	require.Equal(t, "second", model.getChannel().GetNewestUpload().Name)
	require.NoError(t, model.applyChange(second.commitRelease))
	require.Equal(t, "second", model.getChannel().Active.Name)
	require.Nil(t, model.getChannel().GetNewestUpload())
}

func TestRollbackSupersedesRunningPublication(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	running := model.announceRelease(t, "v3")
	require.NoError(t, model.rollBackTo("v1"))
	require.ErrorIs(t, model.applyChange(running.commitRelease), ErrSuperseded)
}

func TestRepeatedNames(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	expected := model.getChannel().Recent

	model.publishRelease(t, "v2", false)
	model.publishRelease(t, "v2", true)
	require.ErrorIs(t, model.applyChange(model.startPublication("v1", false).commitRelease), ErrSuperseded)
	altered := model.startPublication("v2", false)
	altered.release.ManifestDigest[0]++
	require.ErrorContains(t, model.applyChange(altered.commitRelease), "different content")
	require.Equal(t, expected, model.getChannel().Recent)
}

func TestRollbackRecallsCanaries(t *testing.T) {
	var model fleetModel
	canary := topology.Member{Name: "canary"}
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", true)
	require.ErrorContains(t, model.activateRelease("v3"), `the staged release is "v2"`)
	require.ErrorContains(t, model.rollBackTo("v2"), "use activate")
	require.NoError(t, model.activateRelease("v2", record.Selector{Server: canary.Name}))
	activated := model.getChannel().SelectRelease(canary)
	require.Equal(t, "v2", activated.Name)

	require.NoError(t, model.rollBackTo("v1"))
	recalled := model.getChannel().SelectRelease(canary)
	require.Equal(t, "v1", recalled.Name)
	require.Positive(t, recalled.Position.Compare(activated.Position))
}

func TestRecentKeepsTheActiveRelease(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "active", false)
	for index := range 2 * record.MaxRecentCount {
		model.publishRelease(t, fmt.Sprint("staged-", index), true)
	}
	require.Len(t, model.getChannel().Recent, record.MaxRecentCount)
	require.NotNil(t, findRecent(model.getChannel(), "active"))
}

func TestInterleavedCommandsAreIdempotentAndOrdered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var model fleetModel
		names := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"})
		publications := []modelPublication{model.startPublication("a", false)}
		applyTwice := func(t *rapid.T, change func(*channelEdit) error) {
			previous := model.getChannel()
			if model.applyChange(change) != nil {
				return
			}
			expected := model.state
			require.NoError(t, model.applyChange(change))
			require.Equal(t, expected, model.state, "a repeated command has no effect")
			if previous.Active != nil && *previous.Active != *model.getChannel().Active {
				require.Positive(t, model.getChannel().Active.Position.Compare(previous.Active.Position))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"start": func(t *rapid.T) {
				publications = append(publications, model.startPublication(names.Draw(t, "name"), rapid.Bool().Draw(t, "isStaged")))
			},
			"announce": func(t *rapid.T) { applyTwice(t, rapid.SampledFrom(publications).Draw(t, "publication").announceUpload) },
			"commit":   func(t *rapid.T) { applyTwice(t, rapid.SampledFrom(publications).Draw(t, "publication").commitRelease) },
			"rollback": func(t *rapid.T) {
				release := newRelease(names.Draw(t, "name"))
				_ = model.applyChange(func(channel *channelEdit) error { return channel.rollBackTo(release, false) })
			},
			"activate": func(t *rapid.T) {
				name := names.Draw(t, "name")
				selectors := rapid.SampledFrom([][]record.Selector{nil, {{Percent: 10}}}).Draw(t, "selectors")
				applyTwice(t, func(channel *channelEdit) error { return channel.activateStaged(name, selectors, false) })
			},
			"": func(t *rapid.T) {
				state := model.getChannel()
				require.LessOrEqual(t, len(state.Recent), record.MaxRecentCount)
				for _, release := range []*record.Release{state.Active, state.Staged} {
					if release != nil {
						recent := *findRecent(state, release.Name)
						recent.IsOnlyStaged = recent.IsOnlyStaged && release != state.Staged
						require.Equal(t, *release, recent)
					}
				}
				if state.Staged == nil {
					require.Empty(t, state.Canaries)
				} else if state.Active != nil {
					require.Positive(t, state.Staged.Position.Compare(state.Active.Position))
				}
			},
		})
	})
}

func TestReplacedReleaseStaysSupersededAfterItsChannelIsRemoved(t *testing.T) {
	var model fleetModel
	for _, name := range []string{"v1", "v2", "v3"} {
		model.publishRelease(t, name, false)
	}
	require.NoError(t, model.rollBackTo("v2"))
	for range 2 {
		require.NoError(t, model.applyChange(func(channel *channelEdit) error {
			channel.removeChannel()
			return nil
		}))
	}
	for _, name := range []string{"v1", "v3"} {
		require.ErrorIs(t, model.applyChange(model.startPublication(name, false).commitRelease), ErrSuperseded, name)
	}
	model.publishRelease(t, "v2", false)
}

func TestLaterStepDoesNotCancelTheRehashOfACanary(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", true)
	require.NoError(t, model.activateRelease("v1", record.Selector{Server: "first"}))
	for _, selectors := range [][]record.Selector{{{Server: "second"}}, nil} {
		require.NoError(t, model.applyChange(func(channel *channelEdit) error { return channel.activateStaged("v1", selectors, true) }))
		for name, expected := range map[string]bool{"first": false, "second": true} {
			member := topology.Member{Name: name}
			require.Equal(t, expected, model.getChannel().ResolveRehash(member).SelectRelease(member).SkipsRehash, name)
		}
	}
}

func TestRecordKeepsTheLastRollbackAfterLaterReleases(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	require.NoError(t, model.rollBackTo("v1"))
	expected := model.getChannel().Active
	model.publishRelease(t, "v2", false)
	model.publishRelease(t, "v3", true)
	require.NoError(t, model.activateRelease("v3"))
	require.Equal(t, expected, model.getChannel().ReplacedRollback)
	require.NoError(t, model.rollBackTo("v2"))
	require.Nil(t, model.getChannel().ReplacedRollback)
}
