package e2e

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
)

// summarizeEvents returns the action or the type of each event, with its release and its nodes.
func summarizeEvents(listed []*events.Event) (summaries []string) {
	for _, event := range listed {
		text := cmp.Or(string(event.Action), string(event.Type)) + " " + event.Release + " " + strings.Join(event.NodeNames, ",")
		summaries = append(summaries, strings.Join(strings.Fields(text), " "))
	}
	return summaries
}

// waitForEvent returns the result of events --json, once that has an event with summary.
func (f *Fleet) waitForEvent(summary string, args ...string) (listed []*events.Event) {
	f.tb.Helper()
	WaitUntil(f.tb, "events lists "+summary, func() bool {
		var document struct{ Events []*events.Event }
		require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun(append([]string{"events", "--json"}, args...)...).Stdout), &document))
		listed = document.Events
		return slices.Contains(summarizeEvents(listed), summary)
	})
	return listed
}

// waitForEventLine returns the events in the complete lines of output, once one has summary.
func waitForEventLine(t *testing.T, output *lockedBuffer, summary string) (listed []*events.Event) {
	t.Helper()
	WaitUntil(t, "the stream has "+summary, func() bool {
		listed = nil
		for line := range strings.Lines(output.String()) {
			if event := new(events.Event); strings.HasSuffix(line, "\n") {
				require.NoError(t, json.Unmarshal([]byte(line), event))
				listed = append(listed, event)
			}
		}
		return slices.Contains(summarizeEvents(listed), summary)
	})
	return listed
}

func listEventIDs(listed []*events.Event) (ids []string) {
	for _, event := range listed {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestEventsListCommandsWithTheirSignersForAViewer(t *testing.T) {
	t.Parallel()
	fleet, directory := StartFleet(t, 3), t.TempDir()
	issueCredentials := func(name string, args ...string) *Fleet {
		fleet.MustRun(append([]string{"certificate", "issue", name, "--output-dir", directory}, args...)...)
		client := *fleet
		client.OperatorCredentials = filepath.Join(directory, name)
		return &client
	}
	viewer, publisher := issueCredentials("on-call", "--viewer"), issueCredentials("ci", "--publisher", "--channel", "default")
	issued, err := credentials.Load(publisher.OperatorCredentials)
	require.NoError(t, err)
	serial := issued.GetIdentity().Serial

	fleet.MustRun("cordon", "agent-2", "agent-3")
	fleet.MustRun("uncordon", "agent-2")
	fleet.Run("remove-node", "agent-9").RequireFailure(t, 1, "no node has this name")
	fleet.Agents[2].Stop()
	fleet.MustRun("remove-node", "agent-3")
	publisher.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--stage")
	fleet.MustRun("certificate", "revoke", serial)

	listed := viewer.waitForEvent("revoke")
	require.Equal(t, []string{"form-group", "cordon agent-2,agent-3", "uncordon agent-2", "remove-node agent-3", "stage v1", "revoke"}, summarizeEvents(listed))
	require.Regexp(t, `^operator:[0-9a-f]+$`, listed[3].Signer)
	require.Equal(t, []string{"ci", "publisher", serial}, []string{listed[4].Signer, listed[4].SignerRole, listed[4].SignerSerial})
	require.Equal(t, []string{serial}, listed[5].RevokedSerials)
	require.Equal(t, listed[4:], viewer.waitForEvent("revoke", "--after", listed[3].ID))
	require.Empty(t, viewer.MustRun("events", "--since", "1ns").Stdout)
	viewer.Run("events", "--after", "1.99-00000000").RequireFailure(t, 1, "no tracker that answered has this event")
	require.Regexp(t, `(?s)remove-node +agent-3; signed by operator:.*revoked serials: `+serial, viewer.MustRun("events").Stdout)
	require.Regexp(t, `(?s)revoke .* operator:.*serials: `+serial+`.*remove-node .*nodes: agent-3`, viewer.MustRun("releases").Stdout)
}

func TestEventsListRolloutsAndTheGapAfterTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--activation-hook", "true")
	fleet.StartAgent("ams", "r2", "--activation-hook", `[ "$1" != v2 ] || { echo out of memory; false; }`)
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	first := fleet.waitForEvent("rollout_succeeded v1")
	require.Equal(t, []string{"form-group", "publish v1", "rollout_started v1", "rollout_succeeded v1"}, summarizeEvents(first))

	fleet.Run("deploy", WriteRelease(t, 2, smallSize), "--name", "v2", "--step", "server=agent-1", "--bake", "0s", "--on-failure", "rollback").RequireFailure(t, 1, "agent-2")
	second := fleet.waitForEvent("rollout_succeeded v1", "--after", first[3].ID)
	require.Equal(t, []string{
		"deploy v2", "rollout_started v2", "step_started v2", "step_started v2", "server_failed v2 agent-2", "rollout_halted v2",
		"rollout_rolled_back v2", "rollout_started v1", "rollout_succeeded v1",
	}, summarizeEvents(second))
	require.Equal(t, `activation hook failed for release "v2": exit status 1`, second[4].Detail)

	nodes := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents)
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "state", "log")))
	}
	fleet.Trackers[0].EraseDataDirectory()
	for _, node := range nodes {
		node.Start()
	}
	fleet.MustRun("trackers", "recover")
	require.Subset(t, listEventIDs(fleet.waitForEvent("publish v1")), []string{first[1].ID, second[0].ID})
	fleet.waitForEvent("gap")

	// A reader may have stopped at any event. It gets no earlier one again, or learns that its own is lost.
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--wait")
	resumed := summarizeEvents(fleet.waitForEvent("rollout_succeeded v3", "--after", second[0].ID))
	require.NotContains(t, resumed, "rollout_started v1")
	require.NotContains(t, resumed, "rollout_started v2")
	require.Subset(t, resumed, []string{"gap", "recover-group"})
	for _, lost := range slices.Concat(first[2:], second[1:]) {
		fleet.Run("events", "--after", lost.ID).RequireFailure(t, 1, "a recovery has lost it")
	}
}

func TestChangeOfVotersHasOneEvent(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.MustRun("pause")
	fleet.StartAgent("ams", "r2")
	fleet.StartAgent("ams", "r3")
	fleet.WaitUntilRegistered()
	fleet.MustRun("resume")
	fleet.MustRun("cordon", "agent-1")
	fleet.MustRun("uncordon", "agent-1")
	expected := []string{"form-group", "pause", "resume", "cordon agent-1", "uncordon agent-1"}
	require.Equal(t, expected, summarizeEvents(fleet.waitForEvent("uncordon agent-1")))
}

// startEventFleet returns a group of three trackers, which receive trackerArgs, after its first command.
func startEventFleet(t *testing.T, trackerArgs ...string) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	for range 3 {
		fleet.StartTracker(trackerArgs...)
	}
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1", "--activation-hook", "true")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	return fleet
}

// waitForLeadingTracker returns the leader, once every other tracker follows it.
func (f *Fleet) waitForLeadingTracker() (leader *Node) {
	f.tb.Helper()
	WaitUntil(f.tb, "every tracker votes", func() bool {
		var status struct {
			Group fleetstatus.TrackerGroup `json:"tracker_group"`
		}
		require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("status", "--json").Stdout), &status))
		roleCounts := map[string]int{}
		for _, member := range status.Group.Members {
			if roleCounts[member.Role]++; member.Role == "leader" {
				leader = f.Trackers[slices.IndexFunc(f.Trackers, func(node *Node) bool { return node.Address == member.Address })]
			}
		}
		return roleCounts["leader"] == 1 && roleCounts["follower"] == len(f.Trackers)-1
	})
	return leader
}

// removeOptionalSummary removes the first optional that follows command, unless the record of another command is between them.
func removeOptionalSummary(summaries []string, command, optional string) []string {
	for index := slices.Index(summaries, command) + 1; index > 0 && index < len(summaries); index++ {
		if summaries[index] == optional {
			return slices.Delete(summaries, index, index+1)
		} else if !strings.HasPrefix(summaries[index], "rollout_") && !strings.HasPrefix(summaries[index], "step_") {
			break
		}
	}
	return summaries
}

func TestEventsFollowNeitherLosesNorRepeatsAcrossTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	for name, awaitsAnswer := range map[string]bool{"after the answer to deploy": true, "at the first step": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			followAcrossLeaderLoss(t, awaitsAnswer)
		})
	}
}

func followAcrossLeaderLoss(t *testing.T, awaitsAnswer bool) {
	t.Helper()
	fleet, gate := startEventFleet(t), newGateFile(t)
	fleet.waitForEvent("rollout_succeeded v1")
	fleet.StartAgent("ams", "r2", "--activation-hook", `if [ "$1" = v2 ]; then `+gate.buildWait()+`; fi`)
	fleet.WaitUntilServers("runs v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
	follower := fleet.StartCommand("events", "--follow", "--json")
	deploy := fleet.StartCommand("deploy", WriteRelease(t, 2, smallSize), "--name", "v2", "--step", "server=agent-2", "--bake", "0s")
	waitForEventLine(t, &follower.stdout, "step_started v2")
	if awaitsAnswer {
		deploy.WaitForStderr("step 1 of 2")
	}

	leader := fleet.waitForLeadingTracker()
	leader.Kill()
	gate.create(t)
	deploy.Wait().RequireSuccess(t)
	waitForEventLine(t, &follower.stdout, "rollout_succeeded v2")
	leader.EraseDataDirectory()
	leader.Start()
	fleet.waitForLeadingTracker()
	fleet.MustRun("pause")

	followed := waitForEventLine(t, &follower.stdout, "pause")
	actual := summarizeEvents(followed)
	if !awaitsAnswer { // Without its tracker's answer, the command commits a second record.
		actual = removeOptionalSummary(actual, "deploy v2", "confirm")
	}
	require.Equal(t, []string{
		"form-group", "publish v1", "rollout_started v1", "rollout_succeeded v1",
		"deploy v2", "rollout_started v2", "step_started v2", "step_started v2", "rollout_succeeded v2", "pause",
	}, actual)
	emptied := *fleet
	emptied.Trackers = []*Node{leader}
	restored := emptied.waitForEvent("pause")
	pauseIndex := slices.Index(summarizeEvents(followed), "pause")
	require.Equal(t, listEventIDs(followed[:pauseIndex+1]), listEventIDs(restored[:slices.Index(summarizeEvents(restored), "pause")+1]))
}
