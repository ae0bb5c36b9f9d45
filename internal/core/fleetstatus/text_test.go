package fleetstatus_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

var (
	testTime   = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	v1, v2, v3 = fixture.NewRelease("v1", 1), fixture.NewRelease("v2", 2), fixture.NewRelease("v3", 3)
	runsV1     = fixture.WithActive(v1, fleetstatus.HookNone)
	runsV2     = fixture.WithActive(v2, fleetstatus.HookNone)
)

// newRecords numbers states, and gives them an operator and a time.
func newRecords(states ...record.State) []*record.Record {
	var records []*record.Record
	for index, state := range states {
		state.Position, state.Operator, state.CreatedAt = record.Position{Generation: 1, Sequence: uint64(index + 1)}, "deploy", testTime
		records = append(records, &record.Record{State: state})
	}
	return records
}

func newChannelState(action record.Action, name string, channel record.Channel) record.State {
	return record.State{Action: action, ActionChannel: name, Channels: map[string]record.Channel{name: channel}}
}

func TestFormatStatus(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2},
		fixture.NewOrigin("origin", fixture.WithSealed(v2)),
		fixture.NewServer("ams/r1/a", runsV1, fixture.WithDownload(v2, 800_000, 10_000)),
		fixture.NewServer("ams/r1/b", runsV2),
		fixture.NewServer("ams/r2/c\x1b[2J", runsV1, fixture.WithDownload(v2, 300_000, 2_000)),
		fixture.NewServer("fra/r1/d", runsV1, fixture.WithSilence(time.Minute)),
	)
	snapshot.Nodes[0].Report.CertificateExpiresAt = testTime.Add(time.Hour)
	snapshot.Nodes[4].UnreachableReason = "disconnected\tat once\n"
	snapshot.State.Limits.SiteLinkBitsPerSecond = 2e9
	snapshot.Changes = fleetstatus.ListChanges(newRecords(
		record.State{Action: record.ActionLimit, Limits: snapshot.State.Limits},
		record.State{Action: record.ActionRollback, Limits: snapshot.State.Limits, Channels: snapshot.State.Channels},
	))
	expected := `Warning: rack fra/r1 is unreachable, with 1 server
Warning: certificate expires 2030-01-02 04:04:05 UTC: origin

Target:    v2 (1.0 MB)
State:     downloading: complete on 1 of 4 servers; 1 unreachable
Servers:   4: 1 active, 2 downloading, 1 unreachable
Progress:  52% verified, 6.0 kB/s per server, 5m51s remaining; the slowest rack is ams/r2
Active:    v1 on 3, v2 on 1
Changed:   rollback by deploy at 2030-01-02 03:04:05 UTC
Caps:      site link 2 Gbit/s by deploy at 2030-01-02 03:04:05 UTC
Origin:    origin at ams, ready

SITE/RACK  SERVERS  VERIFIED  RATE      REMAINING  STATES
ams              3   70%      6.0 kB/s  5m51s      1 active, 2 downloading
  r1             2   90%      10 kB/s   21s        1 active, 1 downloading
  r2             1   30%      2.0 kB/s  5m51s      1 downloading
fra              1    0%      -         -          1 unreachable
  r1             1    0%      -         -          1 unreachable

STRAGGLER  SITE/RACK  STATE        VERIFIED  REASON
d          fra/r1     unreachable  0%        disconnected\tat once\n
c\x1b[2J   ams/r2     downloading  30%       50% behind the median server
`
	require.Equal(t, expected, fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{Now: testTime}))
}

func TestStatusShowsEachChannelOrOne(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1), fixture.NewServer("b", fixture.WithChannel("asr"), runsV2))
	snapshot.State.Channels["asr"] = record.Channel{Active: v2}
	require.Regexp(t, `(?s)Channel: +default\nTarget: +v1.*Servers: +1: 1 active.*Channel: +asr\nTarget: +v2.*Servers: +1: 1 active`,
		fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{}))
	require.NotContains(t, fleetstatus.FormatStatus(snapshot, "asr", fleetstatus.TextOptions{}), "v1")

	whole := snapshot.DescribeFleet("", testTime)
	require.Equal(t, []any{"v1", fleetstatus.StateActive, fleetstatus.StateIdle, []string{"asr"}, "v2"},
		[]any{whole.TargetRelease, whole.Servers[0].State, whole.Servers[1].State, whole.Servers[1].Channels, whole.Channels[1].ActiveRelease})
	selected := snapshot.DescribeFleet("asr", testTime)
	require.Len(t, selected.Servers, 1)
	require.Equal(t, "v2", selected.Servers[0].ActiveRelease)
}

func TestStatusLengthDependsOnRacksNotServers(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2})
	for index := range 1000 {
		server := fixture.NewServer(fmt.Sprintf("site-%d/rack-%d/server-%d", index/250, index/50, index),
			fixture.WithReplica(v2, fleetstatus.ReleaseReport{State: fleetstatus.StateFailed}))
		server.Report.CertificateExpiresAt = testTime
		snapshot.Nodes = append(snapshot.Nodes, server)
	}
	text := fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{Now: testTime})
	require.Less(t, strings.Count(text, "\n"), 50)
	require.Contains(t, text, "and 990 more (--all lists them), most often:\n   990  no reason reported\n")
	require.Greater(t, strings.Count(fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{ListsAllServers: true}), "\n"), 2000)
}

func TestStatusPointsOutLabelsThatDifferOnlyInCase(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{},
		fixture.NewServer("AMS/R2/a"), fixture.NewServer("ams/r2/b"), fixture.NewServer("fra/R1/c"), fixture.NewServer("fra/r1/d"), fixture.NewServer("lon/R2/e"))
	snapshot.SiteLinks = []topology.SiteLink{{A: "fra", B: "Lon"}}
	require.Equal(t, []string{
		`"AMS" (a) and "ams" (b) differ only in letter case, but count as different sites`,
		`"Lon" (--site-link fra:Lon) and "lon" (e) differ only in letter case, but count as different sites`,
		`"AMS/R2" (a) and "ams/r2" (b) differ only in letter case, but count as different racks`,
		`"fra/R1" (c) and "fra/r1" (d) differ only in letter case, but count as different racks`,
	}, snapshot.DescribeFleet("", testTime).Warnings)
	require.Contains(t, fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{}), "differ only in letter case")
}

func TestFormatPercentageRoundsDown(t *testing.T) {
	require.Equal(t, "99%", fleetstatus.FormatPercentage(0.9999))
}

func TestHistoryListsCommandsOfChannelAndFleet(t *testing.T) {
	const name = record.DefaultChannel
	records := newRecords(
		newChannelState(record.ActionReserve, name, record.Channel{}),
		newChannelState(record.ActionUpload, name, record.Channel{Publications: fixture.ListPublications(v1)}),
		record.State{Action: record.ActionLimit, Limits: record.Limits{SiteLinkBitsPerSecond: 2e9}},
		newChannelState(record.ActionPublish, name, record.Channel{Active: v1}),
		newChannelState(record.ActionUpload, name, record.Channel{Active: v1, Publications: fixture.ListPublications(v2)}),
		newChannelState(record.ActionPublish, "asr", record.Channel{Active: v2}),
		newChannelState(record.ActionStage, name, record.Channel{Active: v1, Staged: v3}),
		newChannelState(record.ActionActivate, name, record.Channel{Active: v1, Staged: v3, Canaries: []record.Selector{{Site: "ams", Percent: 5}}}),
	)
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1, Staged: v3, Publications: fixture.ListPublications(v2)},
		fixture.NewServer("a", fixture.WithChannel("asr"), fixture.WithDownload(v3, 1, 0)), fixture.NewOrigin("origin", fixture.WithSealed(v1)))
	snapshot.Nodes[0].Report.HeldDigests = []manifest.Digest{v1.ManifestDigest}
	fixture.EditRollout(snapshot, v1).Result = rollout.ResultSucceeded
	findOutcome := newFinder("")
	var actual []string
	for line := range strings.Lines(fleetstatus.FormatHistory(snapshot.DescribeHistory(records, name, findOutcome))) {
		actual = append(actual, strings.Replace(strings.Join(strings.Fields(line), " "), fleetstatus.FormatTime(testTime)+" ", "", 1))
	}
	require.Equal(t, []string{
		"TIME ACTION RELEASE SIZE OUTCOME HELD BY OPERATOR SIGNER DETAIL",
		"activate v3 1.0 MB in_progress none (no rollback) deploy canaries: 5% of ams",
		"stage v3 1.0 MB in_progress none (no rollback) deploy",
		"upload v2 1.0 MB in_progress - deploy not committed",
		"publish v1 1.0 MB succeeded 1 node deploy active",
		"limit - - - - deploy rack ingress unlimited, rack egress unlimited, site link 2 Gbit/s",
		"",
		"This is channel default; --channel selects asr.",
	}, actual)

	snapshot.State = snapshot.State.OmitPublications([]record.Position{v2.Position})
	require.NotContains(t, fleetstatus.FormatHistory(snapshot.DescribeHistory(records, name, findOutcome)), "v2", "a lapsed upload")
}
