package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func computeID(name string) manifest.Digest { return manifest.ComputeDigest([]byte(name)) }

// decisionFixture builds the inputs of a server's decisions from a sequence of commands, one minute apart.
type decisionFixture struct{ decisionInputs }

func newDecisionFixture(channelNames ...string) *decisionFixture {
	f := &decisionFixture{decisionInputs{state: record.State{}.Clone(), statuses: map[manifest.Digest]Status{}, now: startTime, basePinDuration: time.Hour}}
	for _, name := range channelNames {
		f.channels = append(f.channels, Channel{Name: name, IsSequential: true})
	}
	return f
}

// applyRecord calls edit with a committed release called name, at the position of a new record.
func (f *decisionFixture) applyRecord(channelName, name string, edit func(*record.Channel, *record.Release)) {
	f.state.Position.Sequence++
	f.now = f.now.Add(time.Minute)
	channel := f.state.Channels[channelName]
	edit(&channel, &record.Release{
		Name: name, DraftDigest: computeID(name), ManifestDigest: computeID("manifest of " + name), Position: f.state.Position, SelectedPosition: f.state.Position,
	})
	f.state.Channels[channelName], f.list = channel, f.list.addChannel(channelName, channel, 2, f.now)
	f.getChannel(channelName).Releases = channel.ListReleases()
}

func (f *decisionFixture) getChannel(name string) *Channel {
	return &f.channels[slices.IndexFunc(f.channels, func(channel Channel) bool { return channel.Name == name })]
}

func (f *decisionFixture) announceUpload(channelName, name string) {
	f.applyRecord(channelName, name, func(channel *record.Channel, release *record.Release) {
		release.IsDraft, release.ManifestDigest = true, release.DraftDigest
		channel.Publications = append(channel.Publications, record.Publication{ReleaseName: name, Position: release.Position, Upload: release})
	})
}

func (f *decisionFixture) withdrawUploads(channelName string) {
	f.applyRecord(channelName, "", func(channel *record.Channel, _ *record.Release) { channel.Publications = nil })
}

func (f *decisionFixture) stageRelease(channelName, name string) {
	f.applyRecord(channelName, name, func(channel *record.Channel, release *record.Release) { channel.Staged = release })
}

func (f *decisionFixture) publishRelease(channelName, name string) *record.Release {
	f.applyRecord(channelName, name, func(channel *record.Channel, release *record.Release) { *channel = record.Channel{Active: release} })
	f.getChannel(channelName).Pending = f.state.Channels[channelName].Active
	return f.state.Channels[channelName].Active
}

func (f *decisionFixture) completeRelease(name string) {
	f.statuses[computeID(name)] = Status{Goal: Goal{Mode: ModeDownload}, hasManifest: true, completedAt: f.now}
}

// rollOutReleases publishes, downloads and activates each of names on a server that retains two.
func (f *decisionFixture) rollOutReleases(channelName string, names ...string) {
	for _, name := range names {
		f.publishRelease(channelName, name)
		f.completeRelease(name)
		channel := f.getChannel(channelName)
		channel.Pending, channel.RunningIDs = nil, []manifest.Digest{computeID(name)}
		channel.RetainedIDs = slices.Concat(channel.RunningIDs, channel.RetainedIDs[:min(1, len(channel.RetainedIDs))])
	}
}

func (f *decisionFixture) getPriority(name string) retention.Priority {
	return new(f.buildPolicy()).GetPriority(computeID(name))
}

func (f *decisionFixture) requireClasses(t *testing.T, expected map[string]retention.Class) {
	t.Helper()
	for name, class := range expected {
		require.Equal(t, class, f.getPriority(name).Class, name)
	}
}

func (f *decisionFixture) requireModes(t *testing.T, expected map[string]Mode) {
	t.Helper()
	actual := map[string]Mode{}
	for _, goal := range f.selectGoals() {
		actual[goal.Release.Name] = goal.Mode
	}
	require.Equal(t, expected, actual)
}

func TestChannelDownloadsOneReleaseAtATime(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.rollOutReleases("a", "v1")
	f.publishRelease("a", "v2")
	f.announceUpload("a", "v3")
	f.announceUpload("a", "v4")
	f.publishRelease("b", "other").IsRollback = true
	f.requireModes(t, map[string]Mode{"v1": ModeDownload, "v2": ModeDownload, "v3": ModeDeferred, "v4": ModeDeferred, "other": ModeDownload})

	f.state.Limits.IsPaused = true
	f.requireModes(t, map[string]Mode{"v1": ModeDownload, "v2": ModePaused, "v3": ModeIdle, "v4": ModeIdle, "other": ModeDownload})

	f.state.Limits.IsPaused = false
	f.completeRelease("v2")
	f.requireModes(t, map[string]Mode{"v1": ModeDownload, "v2": ModeDownload, "v3": ModeDownload, "v4": ModeDeferred, "other": ModeDownload})

	f.publishRelease("b", "v4")
	require.Equal(t, ModeDownload, f.selectGoals()[computeID("v4")].Mode, "a shared replica takes the higher mode")
}

func TestOnlyANewDownloadWaitsForAClosingReplica(t *testing.T) {
	f := newDecisionFixture("a", "b", "c")
	f.publishRelease("a", "fix")
	f.publishRelease("b", "rollback").IsRollback = true
	f.publishRelease("c", "open")
	f.statuses[computeID("open")], f.isAnyClosing = Status{Goal: Goal{Mode: ModeDownload}}, true
	f.requireModes(t, map[string]Mode{"fix": ModeDeferred, "rollback": ModeDownload, "open": ModeDownload})
}

func TestRehashFollowsTheCommandThatSelectsTheRelease(t *testing.T) {
	f := newDecisionFixture("a")
	getRehashTime := func(name string) time.Time { return f.selectGoals()[computeID(name)].RehashSince }
	f.rollOutReleases("a", "v1")
	f.announceUpload("a", "v2")
	announcedAt, reservation := f.now, f.state.Position
	require.Equal(t, announcedAt, getRehashTime("v2"), "reading overlaps the upload")

	f.applyRecord("a", "v2", func(channel *record.Channel, release *record.Release) {
		channel.Staged, channel.Publications, release.SelectedPosition = release, nil, reservation
	})
	require.Equal(t, announcedAt, getRehashTime("v2"), "the commit repeats no read")

	f.completeRelease("v2")
	f.applyRecord("a", "", func(channel *record.Channel, _ *record.Release) { channel.Staged.SelectedPosition = f.state.Position })
	require.Zero(t, getRehashTime("v2"), "the server is no canary")
	staged := f.state.Channels["a"].Staged
	f.getChannel("a").Pending = staged
	require.Equal(t, f.now, getRehashTime("v2"))
	staged.SkipsRehash = true
	require.Zero(t, getRehashTime("v2"))

	f.stageRelease("a", "v2")
	require.Equal(t, f.now, getRehashTime("v2"), "a complete release is staged again")

	clear(f.statuses)
	require.Zero(t, getRehashTime("v1"), "a restart does not read the running release")
}

func TestReleaseExpiresOnlyOnceItsSuccessorIsOpen(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.rollOutReleases("a", "v1", "v2", "v3")
	f.rollOutReleases("b", "b1", "b2", "b3")
	f.publishRelease("a", "superseded")
	f.publishRelease("a", "fix")
	for _, status := range []Status{{}, {hasLayout: true, diskError: errors.New("failed open")}} {
		f.statuses[computeID("fix")] = status
		f.requireClasses(t, map[string]retention.Class{
			"fix": retention.ClassPinned, "v3": retention.ClassPinned, "v2": retention.ClassRollback,
			"superseded": retention.ClassCache, "unknown": retention.ClassCache, "b1": retention.ClassExpired,
		})
		require.Zero(t, f.buildPolicy().CacheDeadline, "any stored piece may belong to the missing manifest")
	}
	f.completeRelease("fix")
	f.requireClasses(t, map[string]retention.Class{"superseded": retention.ClassExpired, "v1": retention.ClassExpired, "unknown": retention.ClassCache})
}

func TestEndedUploadIsCacheUntilALaterPublicationCommits(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.announceUpload("a", "earlier")
	reservation := f.state.Position
	f.announceUpload("a", "failed")
	f.applyRecord("a", "earlier", func(channel *record.Channel, release *record.Release) {
		*channel, release.SelectedPosition = record.Channel{Active: release}, reservation
	})
	f.completeRelease("earlier")
	f.announceUpload("b", "other")
	f.withdrawUploads("b")
	f.requireClasses(t, map[string]retention.Class{"failed": retention.ClassCache, "other": retention.ClassCache})

	f.rollOutReleases("a", "later")
	f.requireClasses(t, map[string]retention.Class{"failed": retention.ClassExpired, "other": retention.ClassCache})
	require.Equal(t, startTime.Add(-cacheLifetime), f.buildPolicy().CacheDeadline)
	f.rollOutReleases("b", "b1")
	require.Equal(t, f.now, f.buildPolicy().CacheDeadline)
}

func TestUploadsAndPausedReleasesAreProvisional(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.publishRelease("a", "v1")
	f.announceUpload("a", "earlier")
	f.announceUpload("b", "later")
	require.False(t, f.getPriority("v1").IsProvisional)
	require.True(t, f.getPriority("later").IsProvisional)
	require.Positive(t, f.getPriority("later").Compare(f.getPriority("earlier")))
	f.state.Limits.IsPaused = true
	require.True(t, f.getPriority("v1").IsProvisional)
}

func TestPreviousReleaseOfEveryChannelOutranksOlderOnes(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.rollOutReleases("b", "b1", "b2")
	f.rollOutReleases("a", "a1", "a2", "a3")
	f.getChannel("a").RetainedIDs = append(f.getChannel("a").RetainedIDs, computeID("a1"))
	f.requireClasses(t, map[string]retention.Class{"a1": retention.ClassRollback, "b1": retention.ClassRollback})
	require.Positive(t, f.getPriority("b1").Compare(f.getPriority("a1")))
}

func TestStagedBaseOutlivesItsReplacement(t *testing.T) {
	f := newDecisionFixture("a")
	f.stageRelease("a", "checkpoint")
	f.publishRelease("a", "final").Delta = record.NewDelta(record.DeltaBase{BaseDigest: computeID("manifest of checkpoint"), MapSize: 1})
	f.statuses[computeID("final")], f.now = Status{hasManifest: true}, f.now.Add(2*cacheLifetime)
	f.requireClasses(t, map[string]retention.Class{"checkpoint": retention.ClassBase})
	f.completeRelease("final")
	f.requireClasses(t, map[string]retention.Class{"checkpoint": retention.ClassRollback})
	f.now = f.now.Add(f.basePinDuration)
	f.requireClasses(t, map[string]retention.Class{"checkpoint": retention.ClassExpired})
	f.basePinDuration = 0
	f.requireClasses(t, map[string]retention.Class{"checkpoint": retention.ClassBase})
}

func TestLeavingAChannelExpiresItsReleasesButALostLedgerDoesNot(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	f.channels = nil
	f.requireClasses(t, map[string]retention.Class{"v1": retention.ClassExpired, "v2": retention.ClassExpired})
	f.state = record.State{}
	f.requireClasses(t, map[string]retention.Class{"v1": retention.ClassRollback, "v2": retention.ClassRollback})
	require.Zero(t, f.buildPolicy().CacheDeadline)
}

func TestListIsBoundedAndKeepsTheRetainedContents(t *testing.T) {
	f := newDecisionFixture("a")
	for index := range 100 {
		f.publishRelease("a", fmt.Sprint("v", index))
	}
	for index := range 100 {
		f.announceUpload("a", fmt.Sprint("failed", index))
		f.applyRecord("a", "repeated", func(channel *record.Channel, release *record.Release) {
			*channel, release.Name = record.Channel{Active: release}, fmt.Sprint("name", index)
		})
	}
	require.LessOrEqual(t, len(f.list), 3*maxExpiredCount+1)
	require.Equal(t, "name99", f.list[0].Name)
	require.True(t, slices.ContainsFunc(f.list, func(entry listEntry) bool { return entry.Name == "v99" }))
}

func TestParseListDetectsDamageAndAClockThatWasSetBack(t *testing.T) {
	f := newDecisionFixture("a")
	f.publishRelease("a", "v1")
	f.announceUpload("a", "v2")
	encoded, err := f.list.marshal(inheritedReleases{})
	require.NoError(t, err)
	now := f.list[1].selectedAt
	actual, _, err := parseList(encoded, now)
	require.NoError(t, err)
	require.Len(t, actual, 2)
	for index, expected := range f.list {
		require.WithinDuration(t, now, actual[index].selectedAt, 0)
		expected.selectedAt = actual[index].selectedAt
		require.Equal(t, expected, actual[index])
	}
	for index := range encoded {
		damaged := slices.Clone(encoded)
		damaged[index] ^= 1
		for _, input := range [][]byte{damaged, encoded[:index]} {
			_, _, err := parseList(input, now)
			require.ErrorIs(t, err, errDamagedList)
		}
	}
}

func FuzzParseList(f *testing.F) {
	fixture := newDecisionFixture("a")
	fixture.publishRelease("a", "v1")
	encoded, err := fixture.list.marshal(inheritedReleases{})
	require.NoError(f, err)
	f.Add(encoded[:len(encoded)-crc32.Size])
	f.Fuzz(func(t *testing.T, message []byte) {
		list, _, err := parseList(binary.LittleEndian.AppendUint32(slices.Clip(message), crc32.ChecksumIEEE(message)), startTime)
		if err != nil {
			return
		}
		encoded, err := list.marshal(inheritedReleases{})
		require.NoError(t, err)
		actual, _, err := parseList(encoded, startTime)
		require.NoError(t, err)
		require.Equal(t, list, actual)
	})
}

func TestNoReleaseEvictsWhileAnotherIsClosing(t *testing.T) {
	f := newDecisionFixture("default")
	f.rollOutReleases("default", "v1", "v2")
	f.stageRelease("default", "first checkpoint")
	f.stageRelease("default", "second checkpoint")
	for _, f.isAnyClosing = range []bool{true, false} {
		require.Equal(t, f.isAnyClosing, f.getPriority("second checkpoint").IsProvisional)
	}
}

func TestRetainedReleasesAreServedWithoutAnEffectOnThePolicy(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.rollOutReleases("a", "a1", "a2")
	f.rollOutReleases("b", "b1", "b2")
	for index := range 2 * maxServedRetainedCount {
		f.getChannel("a").RetainedIDs = append(f.getChannel("a").RetainedIDs, computeID(fmt.Sprint("old", index)))
	}
	require.Len(t, f.selectGoals(), 2)
	expectedPolicy := f.buildPolicy()

	f.servesRetained = true
	goals := f.selectGoals()
	require.Len(t, goals, 2+maxServedRetainedCount)
	for name, isRetained := range map[string]bool{"a1": true, "a2": false, "b1": true, "b2": false} {
		require.Equal(t, isRetained, goals[computeID(name)].isRetained, name)
	}
	require.Equal(t, expectedPolicy, f.buildPolicy())
}

func TestPauseHoldsOnlyTheFirstDownloadOfAReleaseThatRunsElsewhere(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1")
	completed := f.listNewlyComplete()
	f.publishRelease("a", "v2")
	f.state.Limits.IsPaused = true
	require.False(t, f.selectGoals()[computeID("v1")].isHeldByPause())
	f.getChannel("a").RunsElsewhere = true
	require.True(t, f.selectGoals()[computeID("v1")].isHeldByPause())
	f.list = f.list.markComplete(completed)
	require.False(t, f.selectGoals()[computeID("v1")].isHeldByPause())
	require.True(t, f.selectGoals()[computeID("v2")].isHeldByPause())
}
