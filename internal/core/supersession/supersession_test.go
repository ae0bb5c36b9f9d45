package supersession

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/record"
)

// testServer names the release at sequence number N "vN". It has activated v1.
type testServer struct {
	backlog   Backlog
	input     Input
	downloads map[string]Download
}

func toPosition(sequence int) record.Position { return record.Position{Sequence: uint64(sequence)} }

// newTestServer returns a server that has seen the next publicationCount releases.
func newTestServer(publicationCount int) *testServer {
	s := &testServer{downloads: map[string]Download{}}
	s.input = Input{FinishedPosition: toPosition(1), GetDownload: func(release *record.Release) Download {
		if download, isKnown := s.downloads[release.Name]; isKnown {
			return download
		}
		return Download{RackFraction: -1}
	}}
	s.publishReleases(1 + publicationCount)
	return s
}

func (s *testServer) commitRelease() {
	channel, sequence := &s.input.Channel, 1
	if channel.Active != nil {
		channel.AddPastRollout(record.PastRollout{Release: *channel.Active})
		sequence += int(channel.Active.Position.Sequence)
	}
	channel.Active = &record.Release{Name: fmt.Sprint("v", sequence), Position: toPosition(sequence)}
}

func (s *testServer) publishReleases(count int) {
	for range count {
		s.commitRelease()
		s.listPinned()
	}
}

func (s *testServer) listPinned() (names []string) {
	s.backlog = s.backlog.Advance(s.input)
	for _, release := range s.backlog.ListPinned() {
		names = append(names, release.Name)
	}
	return names
}

func TestOnlyTheFirstReleaseIsOvertaken(t *testing.T) {
	s := newTestServer(1)
	require.Empty(t, s.listPinned())
	s.publishReleases(200)
	require.Equal(t, []string{"v3"}, s.listPinned())
	require.Len(t, s.backlog.releases, 1+maxReleaseCount)

	s.downloads["v3"] = Download{IsComplete: true}
	require.Equal(t, []string{"v3", "v202"}, s.listPinned())
	s.input.FinishedPosition = toPosition(3)
	s.publishReleases(1)
	require.Equal(t, []string{"v202"}, s.listPinned())

	s.input.FinishedPosition = toPosition(203)
	s.publishReleases(1)
	require.Empty(t, s.listPinned(), "the server was up to date")
}

func TestWithdrawnReleaseIsNotPinned(t *testing.T) {
	for name, withdrawRelease := range map[string]func(*Input){
		"rollback": func(input *Input) { input.Channel.Active.IsRollback = true },
		"replaced rollback": func(input *Input) {
			input.Channel.ReplacedRollback = &record.Release{Position: toPosition(4), IsRollback: true}
		},
		"failed rollout":  func(input *Input) { input.Channel.PastRollouts[1].Outcome = record.OutcomeFailed },
		"plan":            func(input *Input) { input.Channel.Plan = &record.Plan{ReleasePosition: toPosition(5)} },
		"recovery":        func(input *Input) { input.Channel.Active.Position.Epoch++ },
		"new channel":     func(input *Input) { input.Channel.PastRollouts = nil },
		"removed channel": func(input *Input) { input.Channel = record.Channel{} },
	} {
		s := newTestServer(3)
		require.Equal(t, "v3", s.backlog.FindActivation(s.input.Channel).Name)
		s.commitRelease()
		withdrawRelease(&s.input)
		require.Nil(t, s.backlog.FindActivation(s.input.Channel), name)
		require.NotContains(t, s.listPinned(), "v3", name)
	}
}

func TestPinEndsForGood(t *testing.T) {
	for name, endPin := range map[string]func(*testServer){
		"halt":  func(s *testServer) { s.input.BlockedPositions = []record.Position{toPosition(3)} },
		"pause": func(s *testServer) { s.input.IsActiveWithheld = true },
		"stall": func(s *testServer) { s.downloads["v3"] = Download{IsStalled: true} },
		"missed outcome": func(s *testServer) {
			for range record.MaxPastRolloutCount + 1 {
				s.commitRelease()
			}
		},
	} {
		s := newTestServer(3)
		endPin(s)
		s.listPinned()
		s.input.BlockedPositions, s.input.IsActiveWithheld, s.downloads["v3"] = nil, false, Download{RackFraction: 0.9}
		require.NotContains(t, s.listPinned(), "v3", name)
	}
}

func TestReleaseWithAPlanIsNeverPinned(t *testing.T) {
	s := newTestServer(2)
	s.commitRelease()
	s.input.Channel.Plan = &record.Plan{ReleasePosition: toPosition(4)}
	require.Empty(t, s.listPinned())
	s.downloads["v4"] = Download{RackFraction: 0.9}
	s.publishReleases(1)
	require.Equal(t, []string{"v5"}, s.listPinned())
}

func TestServerJoinsOnlyAnEarlierDownloadOfItsRack(t *testing.T) {
	s := newTestServer(5)
	s.downloads["v2"], s.downloads["v5"] = Download{RackFraction: 0.9}, Download{RackFraction: 0.1}
	require.Equal(t, []string{"v3"}, s.listPinned())
	s.input.FinishedPosition = toPosition(3)
	require.Equal(t, []string{"v5"}, s.listPinned())
	s.downloads["v4"], s.downloads["v6"] = Download{RackFraction: 0.05}, Download{RackFraction: 0.9}
	require.Equal(t, []string{"v5"}, s.listPinned())
	s.downloads["v4"] = Download{RackFraction: 0.2}
	require.Equal(t, []string{"v4"}, s.listPinned())
}

func TestNewProcessJoinsItsRackOnlyInAPinnedReleaseWithoutAPlan(t *testing.T) {
	for name, test := range map[string]struct {
		past, predecessor record.PastRollout
		rackFraction      float64
		expected          []string
	}{
		"pinned":         {record.PastRollout{HadNoPlan: true}, record.PastRollout{}, 0.5, []string{"v3"}},
		"no rack peer":   {record.PastRollout{HadNoPlan: true}, record.PastRollout{}, -1, nil},
		"plan":           {record.PastRollout{}, record.PastRollout{}, 0.5, nil},
		"failed":         {record.PastRollout{HadNoPlan: true, Outcome: record.OutcomeFailed}, record.PastRollout{}, 0.5, nil},
		"one urgent fix": {record.PastRollout{HadNoPlan: true}, record.PastRollout{Outcome: record.OutcomeSucceeded}, 0.5, nil},
	} {
		s := newTestServer(3)
		rollouts := s.input.Channel.PastRollouts
		test.past.Release, test.predecessor.Release = rollouts[0].Release, rollouts[1].Release
		s.backlog, rollouts[0], rollouts[1] = Backlog{}, test.past, test.predecessor
		require.Empty(t, s.listPinned(), name)
		s.downloads["v3"] = Download{RackFraction: test.rackFraction}
		require.Equal(t, test.expected, s.listPinned(), name)
	}
}

func TestCompleteReleaseReplacesOneThatWaitsButNoRunningActivation(t *testing.T) {
	s := newTestServer(3)
	s.downloads["v3"], s.downloads["v4"], s.input.AttemptPosition = Download{IsComplete: true}, Download{IsComplete: true}, toPosition(3)
	s.publishReleases(1)
	require.Equal(t, []string{"v3", "v4", "v5"}, s.listPinned())
	s.input.AttemptPosition = record.Position{}
	require.Equal(t, []string{"v4", "v5"}, s.listPinned())
}

func TestServerIsOutOfDateForAtMostTwoTransfers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const transferTickCount = 20
		s, commitTicks, receivedCounts := newTestServer(0), map[uint64]int{}, map[string]int{}
		for tick, nextCommitTick := 0, 0; tick < 30*transferTickCount; tick++ {
			if tick == nextCommitTick {
				s.publishReleases(1)
				commitTicks[s.input.Channel.Active.Position.Sequence] = tick
				nextCommitTick += rapid.IntRange(1, 2*transferTickCount).Draw(t, "interval")
			}
			s.listPinned()
			assigned := s.input.Channel.Active
			if pinned := s.backlog.FindActivation(s.input.Channel); pinned != nil {
				assigned = pinned
			}
			if missedTick, isOutOfDate := commitTicks[s.input.FinishedPosition.Sequence+1]; isOutOfDate {
				require.Less(t, tick-missedTick, 2*transferTickCount)
			}
			if receivedCounts[assigned.Name]++; receivedCounts[assigned.Name] == transferTickCount {
				s.input.FinishedPosition = assigned.Position
				s.listPinned()
			}
		}
	})
}
