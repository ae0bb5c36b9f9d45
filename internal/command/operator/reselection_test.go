package operator

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// buildRollouts returns the state after one good rollout for each of steps, which is a release name, with "<" before it for a rollback.
// "?" only stages the release, and "+" stages and activates it. Each rollout ends with outcome. The rollout of steps[index] has the sequence number index+1.
func buildRollouts(steps []string, outcome string, running ...record.RunningRelease) record.State {
	state := record.State{ActionChannel: record.DefaultChannel, Channels: map[string]record.Channel{}, CordonedNames: []string{"cordoned"}}
	for _, step := range steps {
		previous, channel := state.Clone(), &channelEdit{Channel: state.GetChannel(record.DefaultChannel), next: &state}
		state.Position.Sequence++
		name, isRollback := strings.CutPrefix(step, "<")
		replaced := channel.Active
		switch step[0] {
		case '?':
			channel.stageRelease(record.Release{Name: step[1:]})
		case '+':
			channel.stageRelease(record.Release{Name: step[1:]})
			channel.promoteStaged()
		default:
			channel.replaceActive(record.Release{Name: name, IsRollback: isRollback})
		}
		if replaced != nil && replaced != channel.Active {
			channel.AddPastRollout(record.PastRollout{Release: *replaced, IsGood: true, Outcome: outcome})
			channel.UpdateReselections(previous, record.DefaultChannel, running)
		}
		state.Channels[record.DefaultChannel] = channel.Channel
	}
	return state
}

// selectCordonedRelease returns the release that a cordoned server runs if it has missed every step after steps[runningIndex].
func selectCordonedRelease(steps []string, runningIndex int, outcome string) string {
	return selectReleaseIn(buildRollouts(steps, outcome), describeStep(steps, runningIndex))
}

func describeStep(steps []string, index int) record.RunningRelease {
	return record.RunningRelease{Name: strings.TrimLeft(steps[index], "<?+"), Position: record.Position{Sequence: uint64(index + 1)}}
}

func selectReleaseIn(state record.State, running record.RunningRelease) string {
	report := controller.Report{RunningName: running.Name, RunningPosition: running.Position}
	selected := controller.SelectRelease(state, record.DefaultChannel, topology.Member{Name: "cordoned"}, report, controller.Assignment{})
	return cmp.Or(selected, &record.Release{Name: running.Name}).Name
}

func TestMissedRollbackOutlastsAnyNumberOfLaterReleases(t *testing.T) {
	for history, expected := range map[string]string{
		"v1 v2 <v1":      "v1",
		"v1 ?v2 <v1 +v2": "v2",
		"v1 ?v2 <v1 +v3": "v1",
		"v1 v2 <v1 <v1 <v1 <v1 <v1 <v1 <v1 <v1 <v1 +v2": "v2",
		"v1 v2 <v1 v3 v4 v3":                            "v1",
		"v1 v2 <v1 v3 v4 <v3":                           "v1",
		"v1 v2 <v1 v2":                                  "v2",
		"v1 v2 <v1 v3 v2":                               "v2",
		"v1 v2 <v1 <v2":                                 "v2",
		"v1 v2 <v1 v2 <v1":                              "v1",
		"v1 v2 <v1 v2 v3 v4 <v3":                        "v2",
		"v1 v2 v3 <v2 v4 v5 <v4":                        "v2",
		"v1 v2 v3 <v2 v4 <v1 <v4":                       "v1",
	} {
		steps := strings.Fields(history)
		for laterCount := range 3 * record.MaxPastRolloutCount {
			for _, outcome := range []string{"", record.OutcomeFailed} { // A good rollout can have failed servers.
				require.Equal(t, expected, selectCordonedRelease(steps, 1, outcome), "%s and %d releases, %v", history, laterCount, outcome)
			}
			steps = append(steps, fmt.Sprint("later", laterCount))
		}
	}
}

func TestCordonedServerFollowsTheLastRollbackThatConcernsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps, numbers, releaseCount := []string{"v1"}, []int{1}, 1
		for range rapid.IntRange(1, record.RecentReselectionCount).Draw(t, "count") {
			number, prefix := releaseCount+1, ""
			if rapid.Bool().Draw(t, "isRollback") {
				number, prefix = rapid.IntRange(1, releaseCount).Draw(t, "target"), "<"
			}
			steps, numbers, releaseCount = append(steps, fmt.Sprint(prefix, "v", number)), append(numbers, number), max(releaseCount, number)
		}
		runningIndex := rapid.IntRange(0, len(steps)-1).Draw(t, "runningIndex")
		expected := numbers[runningIndex]
		for _, number := range numbers[runningIndex:] {
			if number <= numbers[runningIndex] {
				expected = number
			}
		}
		require.Equal(t, fmt.Sprint("v", expected), selectCordonedRelease(steps, runningIndex, ""), steps)
	})
}

func TestRepetitionsDisplaceNoRollback(t *testing.T) {
	var releases []string
	for index := range 2 * record.RecentReselectionCount {
		releases = append(releases, fmt.Sprint("later", index))
	}
	steps := []string{"v1", "v2", "<v1"}
	for _, name := range releases {
		steps = append(steps, name, name)
	}
	require.Len(t, buildRollouts(steps, "").GetChannel(record.DefaultChannel).Reselections, record.RecentReselectionCount)
	require.Equal(t, "v1", selectCordonedRelease(steps, 1, ""))
}

func TestCordonedServerFollowsARollbackBeyondTheReselectionLimit(t *testing.T) {
	const stoppedCount, rollbackCount = 40, 100
	var steps []string
	var stopped []record.RunningRelease // each on the release that the next step withdraws
	for index := range rollbackCount {
		if steps = append(steps, fmt.Sprint("good", index), fmt.Sprint("bad", index), fmt.Sprint("<good", index)); index < stoppedCount {
			stopped = append(stopped, describeStep(steps, len(steps)-2))
		}
	}
	for name, test := range map[string]struct {
		running       []record.RunningRelease
		expectedCount int
	}{
		"known releases":  {stopped, stoppedCount + record.RecentReselectionCount},
		"missing reports": {[]record.RunningRelease{{}}, rollbackCount - 1},
	} {
		state := buildRollouts(steps, "", test.running...)
		require.Len(t, state.GetChannel(record.DefaultChannel).Reselections, test.expectedCount, name)
		for index, running := range stopped {
			require.Equal(t, fmt.Sprint("good", index), selectReleaseIn(state, running), name)
		}
	}
}

func TestReleaseOfAServerWithoutAReportIsUnknown(t *testing.T) {
	known := record.RunningRelease{Name: "v2", Position: record.Position{Sequence: 2}}
	for name, test := range map[string]struct {
		edit     func(*fleetstatus.Snapshot)
		expected []record.RunningRelease
	}{
		"report":          {func(*fleetstatus.Snapshot) {}, []record.RunningRelease{known}},
		"emptied tracker": {func(snapshot *fleetstatus.Snapshot) { snapshot.Nodes[0].HasNeverReported = true }, []record.RunningRelease{{}}},
		"expired server":  {func(snapshot *fleetstatus.Snapshot) { snapshot.Nodes = nil }, []record.RunningRelease{{}}},
	} {
		node := fleetstatus.NodeStatus{Member: topology.Member{Name: "cordoned"}}
		node.Report.Channels = []fleetstatus.ChannelReport{{Name: record.DefaultChannel, ActiveRelease: known.Name, ActivePosition: known.Position}}
		snapshot := &fleetstatus.Snapshot{State: record.State{CordonedNames: []string{node.Name}}, Nodes: []fleetstatus.NodeStatus{node}}
		test.edit(snapshot)
		require.Equal(t, test.expected, listRunningReleases(snapshot, record.DefaultChannel), name)
	}
}
