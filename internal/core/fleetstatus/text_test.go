package fleetstatus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

var testTime = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)

func newServer(name, site, rack string, state State, verifiedBytes, bytesPerSecond int64) Node {
	return Node{
		Name: name, Site: site, Rack: rack, State: state, ActiveRelease: "v1",
		VerifiedBytes: verifiedBytes, TotalBytes: 1_000_000, BytesPerSecond: bytesPerSecond,
	}
}

func TestFormatStatus(t *testing.T) {
	fleet := &Fleet{
		TargetRelease: "v2", TargetSizeBytes: 1_000_000, IsPaused: true,
		Origins: []Node{{Name: "origin", Site: "ams", State: StateActive, IsReady: true, CertificateExpiresAt: testTime.Add(time.Hour)}},
		Servers: []Node{
			newServer("d", "fra", "r1", StateUnreachable, 0, 0),
			newServer("a", "ams", "r1", StateDownloading, 800_000, 10_000),
			newServer("b", "ams", "r1", StateActive, 1_000_000, 0),
			newServer("c\x1b[2J", "ams", "r2", StateDownloading, 300_000, 2_000),
		},
	}
	fleet.Servers[0].Reason = "disconnected\tat once\n"
	expected := `Target:    v2 (1.0 MB, paused)
Servers:   4: 1 active, 2 downloading, 1 unreachable
Progress:  52% verified, 6.0 kB/s per server, 5m51s remaining
Active:    v1 on 4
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

certificate expires 2030-01-02 04:04:05 UTC: origin
`
	require.Equal(t, expected, FormatStatus(fleet, TextOptions{Now: testTime}))
}

func TestStatusLengthDependsOnRacksNotServers(t *testing.T) {
	fleet := &Fleet{TargetRelease: "v2"}
	for index := range 1000 {
		server := newServer(fmt.Sprint("server-", index), fmt.Sprint("site-", index/250), fmt.Sprint("rack-", index/50), StateFailed, 0, 0)
		server.CertificateExpiresAt = testTime
		fleet.Servers = append(fleet.Servers, server)
	}
	text := FormatStatus(fleet, TextOptions{Now: testTime})
	require.Less(t, strings.Count(text, "\n"), 50)
	require.Contains(t, text, "and 990 more (--all lists them), most often:\n   990  no reason reported\n")
	require.Greater(t, strings.Count(FormatStatus(fleet, TextOptions{ListsAllServers: true}), "\n"), 2000)
}

func TestFormatPercentageRoundsDown(t *testing.T) {
	require.Equal(t, "99%", FormatPercentage(0.9999))
}

func TestHistoryOmitsOnlyCommittedUploads(t *testing.T) {
	v1, v2, v3 := &record.Release{Name: "v1", SizeBytes: 1000}, &record.Release{Name: "v2"}, &record.Release{Name: "v3"}
	var records []*record.Record
	for index, state := range []record.State{
		{Action: record.ActionUpload, Channels: map[string]record.Channel{record.DefaultChannel: {Uploading: v1}}},
		{Action: record.ActionPublish, Channels: map[string]record.Channel{record.DefaultChannel: {Active: v1}}},
		{Action: record.ActionUpload, Channels: map[string]record.Channel{record.DefaultChannel: {Active: v1, Uploading: v2}}},
		{Action: record.ActionLimit, Limits: record.Limits{SiteLinkBitsPerSecond: 2e9}},
		{Action: record.ActionStage, Channels: map[string]record.Channel{record.DefaultChannel: {Active: v1, Staged: v3}}},
		{Action: record.ActionActivate, Channels: map[string]record.Channel{record.DefaultChannel: {Active: v1, Staged: v3, Canaries: []record.Selector{{Site: "ams", Percent: 5}}}}},
	} {
		state.Position, state.Operator, state.CreatedAt = record.Position{Generation: 1, Sequence: uint64(index + 1)}, "ann", testTime
		records = append(records, &record.Record{State: state})
	}
	var actual []string
	for line := range strings.Lines(FormatHistory(NewHistory(records))) {
		actual = append(actual, strings.Replace(strings.Join(strings.Fields(line), " "), FormatTime(testTime)+" ", "", 1))
	}
	require.Equal(t, []string{
		"TIME ACTION RELEASE SIZE OPERATOR SIGNER DETAIL",
		"activate v3 0 B ann canaries: 5% of ams",
		"stage v3 0 B ann",
		"limit - - ann rack ingress unlimited, rack egress unlimited, site link 2 Gbit/s",
		"upload v2 0 B ann not committed",
		"publish v1 1.0 kB ann active",
	}, actual)
}
