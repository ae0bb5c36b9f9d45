package fleetstatus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

type options = []fixture.Option

func TestServerStateIsRelativeToTarget(t *testing.T) {
	otherContent := fixture.NewRelease("other", 2)
	otherContent.Name = v2.Name
	for name, testCase := range map[string]struct {
		options        options
		expectedState  fleetstatus.State
		expectedBytes  int64
		expectedReason string
	}{
		"downloading the target":    {options{runsV1, fixture.WithDownload(v2, 400, 1)}, fleetstatus.StateDownloading, 400, ""},
		"on the previous release":   {options{runsV1}, fleetstatus.StateDownloading, 0, ""},
		"same name, other content":  {options{fixture.WithActive(otherContent, "")}, fleetstatus.StateDownloading, 0, ""},
		"about to switch":           {options{runsV1, fixture.WithSealed(v2)}, fleetstatus.StateVerifying, fixture.ReleaseSize, ""},
		"halted":                    {options{runsV1, fixture.WithGrantRequest(v2)}, fleetstatus.StateStaged, fixture.ReleaseSize, "halted"},
		"failed hook":               {options{fixture.WithActive(v2, fleetstatus.HookFailed)}, fleetstatus.StateFailed, fixture.ReleaseSize, "hook failed"},
		"active, upload is stalled": {options{runsV2, fixture.WithStall(v3, 1, "no peer")}, fleetstatus.StateActive, fixture.ReleaseSize, "no peer"},
		"past the target":           {options{fixture.WithSealed(v2), fixture.WithActive(v3, "")}, fleetstatus.StateStaged, fixture.ReleaseSize, "was activated here after"},
		"unreachable":               {options{runsV2, fixture.WithSilence(time.Second)}, fleetstatus.StateUnreachable, fixture.ReleaseSize, "disconnected"},
	} {
		t.Run(name, func(t *testing.T) {
			snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Publications: fixture.ListPublications(v3)}, fixture.NewServer("a", testCase.options...))
			fixture.AddHalt(snapshot, v2, "b") // which binds only a server with a hook
			actual := snapshot.DescribeChannel(record.DefaultChannel).Target.Servers[0]
			require.Equal(t, testCase.expectedState, actual.State)
			require.Equal(t, testCase.expectedBytes, actual.VerifiedBytes)
			require.Contains(t, actual.Reason, testCase.expectedReason)
			require.Equal(t, testCase.expectedReason == "", actual.Reason == "")
		})
	}
}

func TestConditionOfChannel(t *testing.T) {
	active, staged := record.Channel{Active: v2}, record.Channel{Active: v1, Staged: v2}
	canary := record.Channel{Active: v1, Staged: v2, Canaries: []record.Selector{{Server: "a"}}}
	stalled, failed := fixture.WithStall(v2, 5, "no peer"), fixture.WithActive(v2, fleetstatus.HookFailed)
	withV1 := func(option fixture.Option) fixture.Option {
		return func(node *fleetstatus.NodeStatus) {
			runsV1(node)
			option(node)
		}
	}
	downloading, silent := fixture.WithDownload(v2, 5, 1), fixture.WithSilence(time.Minute)
	replacingFailed := func(node *fleetstatus.NodeStatus) {
		failed(node)
		fixture.WithSealed(v3)(node)
	}
	for _, testCase := range []struct {
		channel  record.Channel
		a, b     fixture.Option
		expected string
	}{
		{record.Channel{}, runsV1, runsV1, "idle: no release has been published"},
		{active, fixture.WithChannel("asr"), fixture.WithChannel("asr"), "idle: no server subscribes to the channel"},
		{record.Channel{Active: v1, Publications: fixture.ListPublications(v2)}, withV1(downloading), runsV1, "uploading: servers are downloading while the publication is in progress"},
		{record.Channel{Active: v1, Publications: fixture.ListPublications(v2)}, withV1(stalled), withV1(stalled), "stalled: 2 of 2 servers: no peer"},
		{active, stalled, downloading, "downloading: complete on 0 of 2 servers"},
		{active, stalled, runsV2, "stalled: 1 of 2 servers: no peer"},
		{active, silent, silent, "stalled: no server is reachable"},
		{active, runsV2, fixture.WithActive(v2, fleetstatus.HookRunning), "activating: activated on 1 of 2 servers"},
		{active, failed, runsV2, "failed: 1 of 2 servers: activation hook failed: exit status 1"},
		{record.Channel{Active: v3}, failed, fixture.WithDownload(v3, 1, 1), "downloading: complete on 0 of 2 servers"},
		{record.Channel{Active: v3}, replacingFailed, fixture.WithActive(v3, fleetstatus.HookRunning), "activating: activated on 0 of 2 servers"},
		{staged, withV1(fixture.WithSealed(v2)), withV1(fixture.WithSealed(v2)), "staged: complete on 2 of 2 servers"},
		{canary, runsV2, withV1(fixture.WithSealed(v2)), "canary: activated on 1 of 2 servers (a)"},
		{active, runsV2, silent, "active: activated on 1 of 2 servers; 1 unreachable"},
	} {
		snapshot := fixture.NewSnapshot(testCase.channel, fixture.NewServer("a", testCase.a), fixture.NewServer("b", testCase.b))
		require.Equal(t, testCase.expected, snapshot.DescribeChannel(record.DefaultChannel).Condition.String())
	}

	paused := fixture.NewSnapshot(active, fixture.NewServer("a", stalled))
	paused.State.Limits.IsPaused = true
	require.Equal(t, fleetstatus.ConditionPaused, paused.DescribeChannel(record.DefaultChannel).Condition.Kind)
}

func TestLaterReleaseHidesNoHalt(t *testing.T) {
	for role, channel := range map[fleetstatus.Role]record.Channel{
		fleetstatus.RoleUpload: {Active: v2, Publications: fixture.ListPublications(v3)},
		fleetstatus.RoleStaged: {Active: v2, Staged: v3},
	} {
		downloading := fixture.WithDownload(v3, 1, 1)
		snapshot := fixture.NewSnapshot(channel,
			fixture.NewServer("a", fixture.WithActive(v2, fleetstatus.HookFailed), downloading), fixture.NewServer("b", fixture.WithGrantRequest(v2), downloading))
		actual := fixture.AddHalt(snapshot, v2, "a").DescribeChannel(record.DefaultChannel)
		require.True(t, snapshot.DescribeFleet("", testTime).Servers[1].IsHalted)
		require.Equal(t, []any{"v2", fleetstatus.ConditionHalted}, []any{actual.Headline.ReleaseName, actual.Condition.Kind}, role)
		later := actual.ListOtherRollouts()[0]
		require.Equal(t, []any{role, fleetstatus.OutcomeInProgress, 1}, []any{later.Role, later.Outcome, later.StateCounts[fleetstatus.StateFailed]})
		require.Equal(t, fleetstatus.StateFailed, snapshot.DescribeFleet("", testTime).Servers[0].State)
		require.Contains(t, fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{}), "Also:      v3")
	}
}

func TestDeferredReleaseMakesNoStragglers(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: v3},
		fixture.NewServer("a", fixture.WithDownload(v2, 5, 1), fixture.WithStall(v3, 0, `release "v2" is downloaded first`)))
	require.Empty(t, snapshot.DescribeRollout(record.DefaultChannel, v2).Stragglers)
	require.Equal(t, `release "v2" is downloaded first`, snapshot.DescribeFleet("", testTime).Servers[0].Reason)
}

func TestServersThatWaitForThePublisherAreNotStalled(t *testing.T) {
	for originBytes, expected := range map[int64]string{5: "uploading: servers are waiting for the publisher", 6: "stalled: 1 of 1 server: no peer"} {
		snapshot := fixture.NewSnapshot(record.Channel{Publications: fixture.ListPublications(v2)},
			fixture.NewOrigin("origin", fixture.WithDownload(v2, originBytes, 0)), fixture.NewServer("a", fixture.WithStall(v2, 5, "no peer")))
		require.Equal(t, expected, snapshot.DescribeChannel(record.DefaultChannel).Condition.String())
	}
}

func TestTimeRemainingIncludesHooks(t *testing.T) {
	for expected, hookDuration := range map[string]time.Duration{"1m3s": 12 * time.Second, "3s + hooks": 0} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v2})
		for index := range 40 {
			snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer(fmt.Sprint(index), runsV1, fixture.WithHook(hookDuration), fixture.WithDownload(v2, 800_000, 100_000)))
		}
		require.Equal(t, expected, snapshot.DescribeChannel(record.DefaultChannel).Headline.DescribeTimeRemaining())
		snapshot.State.Channels[record.DefaultChannel] = record.Channel{Active: v1, Staged: v2}
		require.Equal(t, "3s", snapshot.DescribeChannel(record.DefaultChannel).Headline.DescribeTimeRemaining(), "staging runs no hook")
	}
}

func TestYieldingRolloutNamesItsLink(t *testing.T) {
	uplink := fleetstatus.NewIngressLinkID("", "ams", "r1")
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("a", fixture.WithDownload(v2, 1, 1)))
	snapshot.Links, snapshot.Nodes[0].Report.YieldingLinks = []*trackerpb.LinkCounter{fixture.NewLinkCounter(uplink, 0, 0)}, []fleetstatus.LinkID{uplink}
	fleet := snapshot.DescribeFleet("", testTime)
	require.True(t, fleet.Links[0].IsYielding)
	require.Equal(t, "downloading: complete on 0 of 1 server; yielding to other traffic on ams → ams/r1", fleet.Channels[0].Condition.String())
}

func TestChangeInMissingRecordIsAttributedToNobody(t *testing.T) {
	limits := record.Limits{RackIngressBitsPerSecond: 1e6, IsPaused: true}
	published := newChannelState(record.ActionPublish, record.DefaultChannel, record.Channel{Active: v2})
	rolledBack := newChannelState(record.ActionRollback, record.DefaultChannel, record.Channel{Active: v1})
	records := newRecords(published, rolledBack,
		record.State{Action: record.ActionPause, Channels: rolledBack.Channels, Limits: record.Limits{IsPaused: true}},
		record.State{Action: record.ActionLimit, Channels: rolledBack.Channels, Limits: limits})
	listActions := func(records ...*record.Record) (actions []record.Action) {
		for _, change := range fleetstatus.ListChanges(records) {
			actions = append(actions, change.Action)
		}
		return actions
	}
	require.Equal(t, []record.Action{record.ActionRollback, record.ActionPause, record.ActionLimit, record.ActionLimit}, listActions(records...))
	require.Equal(t, []record.Action{record.ActionLimit}, listActions(records[0], records[3]))
}

func TestChangeOfCapsOutlivesLaterCommands(t *testing.T) {
	capped := record.Limits{RackIngressBitsPerSecond: 1e6}
	paused := record.Limits{RackIngressBitsPerSecond: 1e6, IsPaused: true}
	records := newRecords(
		record.State{}, record.State{Action: record.ActionLimit, Limits: capped},
		record.State{Action: record.ActionPause, Limits: paused}, record.State{Action: record.ActionRevoke, Limits: paused},
	)
	describeLimits := func(records []*record.Record) fleetstatus.Limits {
		return (&fleetstatus.Snapshot{Changes: fleetstatus.ListChanges(records)}).DescribeLimits()
	}
	require.Equal(t, record.ActionLimit, describeLimits(records).CapsChange.Action)
	require.Equal(t, record.ActionPause, describeLimits(records).PauseChange.Action)
	require.Nil(t, describeLimits(records[2:]).CapsChange, "the oldest retained record did not set the caps")
}

func TestVersion1ReportIsRefused(t *testing.T) {
	require.ErrorContains(t, fleetstatus.ValidateDetails(&trackerpb.Details{V1State: "active"}), "upgrade the node")
}

func TestLargestReportIsAccepted(t *testing.T) {
	reason := strings.Repeat("x", 2*fleetstatus.MaxReasonSize)
	position := record.Position{Generation: 1, Epoch: 1, Sequence: 1 << 40, Nonce: 1 << 63}
	replica := fleetstatus.ReleaseReport{State: fleetstatus.StateDownloading, Reason: reason}
	channel := fleetstatus.ChannelReport{
		Name: reason[:63], ActiveRelease: reason[:255], ActivePosition: position, HookState: fleetstatus.HookSucceeded,
		Reason: reason, Releases: slices.Repeat([]fleetstatus.ReleaseReport{replica}, 3),
	}
	details, _ := fleetstatus.EncodeReport(&fleetstatus.Report{
		Reason: reason, Channels: slices.Repeat([]fleetstatus.ChannelReport{channel}, record.MaxChannelCount), HeldDigests: make([]manifest.Digest, 10_000),
	})
	require.NoError(t, fleetstatus.ValidateDetails(details))
}

func TestServerWhoseVariantIsNotUploadedYetHasNotFailed(t *testing.T) {
	upload := v1.WithVariants([]record.Release{{Variant: "gpu=a100", ManifestDigest: v1.ManifestDigest, SizeBytes: fixture.ReleaseSize}})
	for expected, channel := range map[fleetstatus.ConditionKind]record.Channel{
		fleetstatus.ConditionUploading: {Publications: fixture.ListPublications(&upload)}, fleetstatus.ConditionFailed: {Active: &upload},
	} {
		status := fixture.NewSnapshot(channel, fixture.NewServer("unmatched")).DescribeRollout(record.DefaultChannel, &upload)
		require.Equal(t, expected, status.Condition.Kind)
		require.Equal(t, expected == fleetstatus.ConditionFailed, status.Servers[0].State == fleetstatus.StateFailed)
	}
}

func TestCordonedServersStallNoRollout(t *testing.T) {
	silent := fixture.WithSilence(time.Minute)
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("a", silent), fixture.NewServer("b", silent))
	snapshot.State.CordonedNames = []string{"a"}
	require.Equal(t, fleetstatus.ConditionStalled, snapshot.DescribeChannel(record.DefaultChannel).Condition.Kind)
	snapshot.State.CordonedNames = []string{"a", "b"}
	require.Equal(t, fleetstatus.ConditionActive, snapshot.DescribeChannel(record.DefaultChannel).Condition.Kind)
}

func TestHaltedReleaseHidesNoEarlierHookFailure(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v3}, fixture.NewServer("a", fixture.WithActive(v3, fleetstatus.HookFailed)),
		fixture.NewServer("b", fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithGrantRequest(v3)))
	server := fixture.AddHalt(snapshot, v3, "a").DescribeFleet("", testTime).Servers[1]
	require.Equal(t, fleetstatus.StateFailed, server.State)
	require.Regexp(t, "^rolling activation halted .*; activation hook failed: exit status 1$", server.Reason)
	require.Equal(t, fleetstatus.ConditionHalted, snapshot.DescribeChannel(record.DefaultChannel).Condition.Kind)
}
