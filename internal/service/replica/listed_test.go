package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica/replicapb"
)

// modelNode runs the real policy, planner and answers on a disk of equal releases. Its checks and its deletions are separate steps.
type modelNode struct {
	config      Config
	capacity    int // in releases
	isDown      bool
	recordCount int // of the records that it has applied
	inputs      decisionInputs
	stored      map[manifest.Digest]bool
	// planned have passed their checks, and have yet to be deleted.
	planned map[manifest.Digest]retention.Class
}

type modelFleet struct {
	t       *testing.T
	random  *rand.Rand
	records []record.State
	nodes   []*modelNode
	// checkedCount counts the deletions of listed releases, and refusalCount the checks that failed.
	checkedCount, refusalCount int
}

func (f *modelFleet) getChannel() record.Channel {
	return f.records[len(f.records)-1].GetChannel(record.DefaultChannel)
}

func (f *modelFleet) appendRecord(edit func(*record.Channel, record.Position)) {
	state := f.records[len(f.records)-1].Clone()
	state.Position.Sequence++
	channel := state.GetChannel(record.DefaultChannel)
	edit(&channel, state.Position)
	channel.Retained = channel.SelectRetained(channel.RetainedCount)
	state.Channels[record.DefaultChannel], f.records = channel, append(f.records, state)
}

func (f *modelFleet) activateRelease(name string) {
	f.appendRecord(func(channel *record.Channel, position record.Position) {
		channel.Active = &record.Release{Name: name, ManifestDigest: computeID(name), Position: position, SelectedPosition: position, SizeBytes: 1}
		channel.AddRetained(*channel.Active)
		channel.Recent = []record.Release{*channel.Active}
	})
}

// applyRecords brings n to the record before recordCount, and skips those in between.
func (f *modelFleet) applyRecords(n *modelNode, recordCount int) {
	state := f.records[recordCount-1]
	channel := state.GetChannel(record.DefaultChannel)
	needs := Channel{Name: record.DefaultChannel, Releases: channel.ListReleases()}
	count := n.config.RetainedReleaseCount
	if count == 0 {
		count = map[bool]int{false: 2, true: record.MaxRetainedCount}[n.config.IsOrigin]
	}
	for _, release := range channel.SelectRetained(count) {
		needs.RetainedIDs = append(needs.RetainedIDs, release.GetID())
	}
	n.recordCount, n.inputs = recordCount, decisionInputs{
		state: state, channels: []Channel{needs}, list: n.inputs.list.addChannel(needs.Name, channel, record.LegacyRetainedCount, startTime), now: startTime,
		retained: newRetainedIndex(state), isOrigin: n.config.IsOrigin, hasRetentionLimit: n.config.RetainedReleaseCount > 0, statuses: map[manifest.Digest]Status{},
	}
	if channel.Active != nil {
		n.inputs.statuses[channel.Active.GetID()] = Status{hasManifest: true}
	}
}

func (n *modelNode) listStored() []manifest.Digest {
	return slices.SortedFunc(maps.Keys(n.stored), func(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) })
}

func (f *modelFleet) checkDeletion(asking *modelNode, digest manifest.Digest) bool {
	return slices.ContainsFunc(f.nodes, func(n *modelNode) bool {
		if n == asking || !n.config.IsOrigin || n.isDown {
			return false
		}
		plan := &Plan{State: n.inputs.state, config: &n.config, channels: n.inputs.channels, list: n.inputs.list, retained: n.inputs.retained}
		response := plan.describeHoldings(&replicapb.HoldingsRequest{ManifestDigest: digest[:], OmitsManifest: true}, n.listStored)
		return asking.config.evaluateAnswer(response) == evidenceIntact
	})
}

// planDeletions runs one of the planners, with the checks of the engines.
func (f *modelFleet) planDeletions(n *modelNode) {
	policy, digests := n.inputs.buildPolicy(), n.listStored()
	state := retention.State{Free: retention.Space{Bytes: int64(n.capacity - len(digests))}, Reserve: retention.Space{Bytes: f.random.Int64N(2)}}
	for index, digest := range digests {
		release := retention.Release{Priority: policy.GetPriority(digest)}
		if release.IsListed {
			release.IsLastCopy = n.config.IsOrigin && !release.IsSurplus || !f.checkDeletion(n, digest)
		}
		if release.IsLastCopy && !n.config.IsOrigin {
			f.refusalCount++
		}
		state.Releases, state.Allocations = append(state.Releases, release), append(state.Allocations, retention.Allocation{Owners: []int{index}, Stored: retention.Space{Bytes: 1}})
	}
	var deleted []int
	switch f.random.IntN(4) {
	case 0:
		deleted = retention.PlanCollection(state.Releases, policy.CacheDeadline)
	case 1:
		deleted = retention.PlanReserveRecovery(state, policy.CacheDeadline)
	case 2:
		deleted = retention.PlanHeadroomRecovery(state, policy.CacheDeadline, policy.GetNextReleaseSpace())
	default:
		state.Releases = append(state.Releases, retention.Release{Priority: retention.Priority{Class: retention.ClassPinned}, IsOpen: true})
		state.Allocations = append(state.Allocations, retention.Allocation{Owners: []int{len(digests)}, Reserved: retention.Space{Bytes: 1}})
		deleted, _ = retention.PlanEviction(state, len(digests))
	}
	clear(n.planned)
	for _, index := range deleted {
		n.planned[digests[index]] = state.Releases[index].Class
	}
}

func (f *modelFleet) countCopies(digest manifest.Digest) (count int) {
	for _, n := range f.nodes {
		if n.stored[digest] {
			count++
		}
	}
	return count
}

func (f *modelFleet) executeDeletions(n *modelNode) {
	for digest, class := range n.planned {
		if new(n.inputs.buildPolicy()).GetPriority(digest).Class > class {
			continue
		}
		if delete(n.stored, digest); f.getChannel().IsRetained(&record.Release{ManifestDigest: digest}) {
			f.checkedCount++
			require.NotZero(f.t, f.countCopies(digest), "the last copy of a listed release is deleted")
		}
	}
	clear(n.planned)
}

func (f *modelFleet) runStep(stepIndex int) {
	n, retained := f.nodes[f.random.IntN(len(f.nodes))], f.getChannel().Retained
	selected := retained[f.random.IntN(len(retained))]
	switch step := f.random.IntN(100); {
	case step < 3:
		n.isDown = !n.isDown && f.random.IntN(2) == 0
	case n.isDown:
		n.isDown = f.random.IntN(4) > 0
	case step < 15 && n.config.IsOrigin: // The publisher hands the record to its origin.
		f.activateRelease(fmt.Sprint("v", stepIndex))
		f.applyRecords(n, len(f.records))
		n.stored[f.getChannel().Active.ManifestDigest] = true
	case step < 17:
		f.activateRelease(selected.Name)
	case step < 18 && !f.getChannel().IsPinned(&selected):
		f.appendRecord(func(channel *record.Channel, _ record.Position) {
			channel.Retained = slices.DeleteFunc(channel.Retained, func(release record.Release) bool { return release.Name == selected.Name })
		})
	case step < 22: // A lost disk or a lower --retain-releases may break a check that another node has finished.
		for _, other := range f.nodes {
			f.executeDeletions(other)
		}
		if n.config.RetainedReleaseCount = f.random.IntN(5); f.random.IntN(2) == 0 {
			clear(n.stored)
		}
		f.applyRecords(n, n.recordCount)
	case step < 40:
		f.applyRecords(n, n.recordCount+f.random.IntN(len(f.records)-n.recordCount+1))
	case step < 70:
		for _, id := range n.inputs.channels[0].RetainedIDs {
			if f.countCopies(id) > 0 && len(n.stored) < n.capacity {
				n.stored[id] = true
			}
		}
	case step < 85:
		f.planDeletions(n)
	default:
		f.executeDeletions(n)
	}
}

func TestNoNodeDeletesTheLastCopyOfAListedRelease(t *testing.T) {
	checkedCount, refusalCount := 0, 0
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := &modelFleet{t: t, random: rand.New(rand.NewPCG(seed, 0)), records: []record.State{{}}}
			f.activateRelease("first")
			for index := range 5 {
				n := &modelNode{capacity: 2 + f.random.IntN(7), stored: map[manifest.Digest]bool{}, planned: map[manifest.Digest]retention.Class{}}
				n.config = Config{IsOrigin: index <= int(seed%3), RetainedReleaseCount: f.random.IntN(5)}
				f.applyRecords(n, len(f.records))
				f.nodes = append(f.nodes, n)
			}
			for stepIndex := range 500 {
				f.runStep(stepIndex)
			}
			checkedCount, refusalCount = checkedCount+f.checkedCount, refusalCount+f.refusalCount
		})
	}
	require.Greater(t, min(checkedCount, refusalCount), 500, "the histories hardly test the check")
}

func TestEveryCommittedReleaseIsListedUntilTheRecordHasAList(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2", "v3", "v4")
	f.isOrigin, f.hasRetentionLimit = true, true
	f.applyRecord("a", "", func(channel *record.Channel, _ *record.Release) { channel.Recent = []record.Release{*channel.Active} })
	f.retained = newRetainedIndex(f.state)
	require.Equal(t, retention.Priority{Class: retention.ClassHistory, Rank: f.getPriority("v1").Rank, IsListed: true}, f.getPriority("v1"))

	f.applyRecord("a", "", func(channel *record.Channel, _ *record.Release) {
		channel.Retained, channel.RetainedCount = channel.Recent, 1
	})
	f.retained = newRetainedIndex(f.state)
	f.requireClasses(t, map[string]retention.Class{"v1": retention.ClassExpired})
}

// The seeded histories lose a copy only if both conditions are missing.
func TestOriginReliesOnlyOnALastingCopyOfAnOriginWithAHigherCount(t *testing.T) {
	config := Config{IsOrigin: true, RetainedReleaseCount: 3}
	for _, testCase := range []struct {
		retainedCount uint32
		isLasting     bool
		expected      copyEvidence
	}{{4, true, evidenceIntact}, {0, true, evidenceIntact}, {3, true, evidenceAbsent}, {4, false, evidenceAbsent}} {
		holdings := []*replicapb.Holding{{IsComplete: true, IsLasting: testCase.isLasting}}
		require.Equal(t, testCase.expected, config.evaluateAnswer(&replicapb.HoldingsResponse{RetainedCount: testCase.retainedCount, Holdings: holdings}), "%+v", testCase)
	}
}
