package tracker

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

func TestRateFollowsProgressAndStall(t *testing.T) {
	var meter rateMeter
	now := time.Now()
	for second := range int64(10) {
		now = now.Add(time.Second)
		meter.addSample(now, 500*second)
	}
	require.EqualValues(t, 500, meter.getRate())
	for range 2 * rateWindow / time.Second {
		now = now.Add(time.Second)
		meter.addSample(now, 4500)
	}
	require.Zero(t, meter.getRate())
	meter.addSample(now.Add(time.Second), 5200)
	require.EqualValues(t, 700, meter.getRate(), "after an idle time")
}

// measureRate returns the rate of a node that reports each of byteCounts, one second apart.
func measureRate(t *testing.T, byteCounts ...int64) (bytesPerSecond int64) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f, restarted := newFixture(t), &session{report: &report{}}
		for _, verifiedBytes := range byteCounts {
			channel := fleetstatus.ChannelReport{Releases: []fleetstatus.ReleaseReport{{VerifiedBytes: verifiedBytes}}}
			details, progress := fleetstatus.EncodeReport(&fleetstatus.Report{Channels: []fleetstatus.ChannelReport{channel}})
			f.mutex.Lock()
			f.updateReport(restarted, &trackerpb.NodeMessage{Details: details, Progress: progress}, time.Now())
			f.mutex.Unlock()
			time.Sleep(time.Second)
		}
		bytesPerSecond = restarted.report.rates[0].meter.getRate()
	})
	return bytesPerSecond
}

func TestResumedPiecesAreNoPartOfTheRate(t *testing.T) {
	require.EqualValues(t, 100, measureRate(t, 0, 5_000_000, 5_000_100))
}

func TestRateEndsWhenAServerLosesEveryPiece(t *testing.T) {
	require.Zero(t, measureRate(t, 1000, 2000, 3000, 0, 0))
}

func TestTrafficIsAttributedToLinksAndReleases(t *testing.T) {
	links := linkCounters{totals: linkTable{}}
	followChannels := func(channels map[string]record.Channel) {
		links.followRecord(&record.Record{State: record.State{Channels: channels}})
	}
	getSnapshot := func() *fleetstatus.Snapshot {
		encoded := &trackerpb.Snapshot{}
		encoded.Links, encoded.Releases = links.encode()
		return fleetstatus.DecodeSnapshot(encoded, links.followed.State, "")
	}
	receiver := fleetstatustest.NewServer("ams/r1/a").Member
	addTraffic := func(release *record.Release, source topology.Location, wireBytes int64) {
		key := fleetstatus.TrafficKey{ContentID: release.ManifestDigest.GetContentID(), Source: source}
		links.addTraffic(receiver, key, fleetstatus.TrafficCount{WireBytes: wireBytes, DecodedBytes: 2 * wireBytes}, false)
	}
	draft, v1, other := fleetstatustest.NewRelease("draft", 1), fleetstatustest.NewRelease("v1", 2), fleetstatustest.NewRelease("other", 3)
	draft.Name = v1.Name

	followChannels(map[string]record.Channel{"asr": {Publications: fleetstatustest.ListPublications(draft)}, "tts": {Active: other}})
	addTraffic(draft, topology.Location{Site: "fra", Rack: "r2"}, 500_000)
	followChannels(map[string]record.Channel{"asr": {Active: v1}, "tts": {Active: other}})
	addTraffic(draft, topology.Location{Site: "fra", Rack: "r2"}, 200_000)
	addTraffic(v1, topology.Location{Site: "ams"}, 300_000)
	addTraffic(v1, receiver.Location, 7)
	addTraffic(other, topology.Location{Site: "ams"}, 50)
	require.Equal(t, []fleetstatus.Link{
		{LinkID: fleetstatus.LinkID{Kind: fleetstatus.LinkRackEgress, From: "fra/r2", To: "fra"}, TotalBytes: 700_000, ReleaseBytes: 700_000, Copies: 0.7},
		{LinkID: fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: "ams", To: "ams/r1"}, TotalBytes: 1_000_050, ReleaseBytes: 1_000_000, Copies: 1},
		{LinkID: fleetstatus.LinkID{Kind: fleetstatus.LinkSite, From: "fra", To: "ams"}, TotalBytes: 700_000, ReleaseBytes: 700_000, Copies: 0.7},
	}, getSnapshot().DescribeChannel("asr").Target.Links)
	traffic := getSnapshot().FindTraffic("asr", v1)
	require.Equal(t, []int64{1_000_007, 2_000_014}, []int64{traffic.GetServerWireBytes(), traffic.GetServerDecodedBytes()})

	followChannels(map[string]record.Channel{"asr": {Active: fleetstatustest.NewRelease("v2", 4)}, "tts": {Active: other}})
	require.Zero(t, getSnapshot().DescribeChannel("asr").Target.Links[1].ReleaseBytes)
	require.EqualValues(t, 50, getSnapshot().DescribeChannel("tts").Target.Links[1].ReleaseBytes)
}

func TestTrafficIsAttributedToMeasuredRacks(t *testing.T) {
	links, receiver := linkCounters{totals: linkTable{}}, fleetstatustest.NewServer("ams/zone/a").Member
	receiver.Measured.Location = topology.Location{Site: "fra", Rack: "~pod/r2"}
	for _, source := range []topology.Location{{Site: "fra", Rack: "r2"}, {Site: "fra"}} {
		links.addTraffic(receiver, fleetstatus.TrafficKey{Source: source}, fleetstatus.TrafficCount{WireBytes: 100}, false)
	}
	require.Len(t, links.totals, 1)
	require.EqualValues(t, 100, links.totals[fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: "fra", To: "fra/r2"}].WireBytes)
}

func TestOnlyAnswerToProbeConfirmsReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		peer := f.startFleet(1)[0]
		isConfirmed := func(probeNumber uint64) bool { return f.buildSnapshot(nil, probeNumber).GetNodes()[0].GetIsConfirmed() }
		first := f.probeNodes()
		require.NoError(t, f.handleMessage(peer.session, peer.buildReport(), time.Now()))
		require.False(t, isConfirmed(first), "the message may have been in transit")

		f.advance(reconcileInterval)
		require.True(t, isConfirmed(first))
		require.False(t, isConfirmed(f.probeNodes()))
		require.False(t, isConfirmed(noProbe))

		require.NoError(t, f.save())
		f.restart(f.directory)
		require.False(t, isConfirmed(f.probeNodes()), "a saved report is older than any probe")
	})
}

func TestPauseOfTrackerMakesNoNodeAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(1)
		isAbsent := func() bool {
			snapshot := f.GetSnapshot()
			return snapshot.IsAbsent(&snapshot.Nodes[0])
		}
		time.Sleep(time.Minute)
		for range fleetstatus.AbsenceTimeout / time.Second {
			require.False(t, isAbsent())
			time.Sleep(time.Second)
		}
		require.True(t, isAbsent())
	})
}

func TestLogNamesNodesThatLeaveAndReturn(t *testing.T) {
	var output strings.Builder
	log := absenceLog{logger: slog.New(slog.NewTextHandler(&output, nil)), since: map[string]time.Time{}}
	now := time.Now()
	for _, silentTime := range []time.Duration{0, time.Second, 2 * time.Second, 0, 0} {
		server := fleetstatustest.NewServer("a")
		if silentTime > 0 {
			fleetstatustest.WithSilence(silentTime)(&server)
		}
		now = now.Add(time.Second)
		log.update(fleetstatustest.NewSnapshot(record.Channel{}, server), now)
	}
	require.Regexp(t, `^.*"node unreachable" node_name=a location=ams/r1 reason=disconnected\n.*"node returned" node_name=a location=ams/r1 absence=3s\n$`, output.String())
}

func TestVersion1FileOpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		position := f.publish("v1").State.Position
		member := trackerpb.NewMember(newFakeNode("a", "192.0.2.1:1").member)
		member.Generation = 1
		require.NoError(t, trackerpb.WriteFile(f.filePath, &trackerpb.TrackerFile{
			FormatVersion: 1, Membership: &trackerpb.Membership{Members: []*trackerpb.Member{member}}, V1CountedRelease: "v1",
			Reports: []*trackerpb.LastReport{{
				Name: "a", Progress: &trackerpb.Progress{V1VerifiedBytes: 600, DownloadedBytes: 700},
				Details: &trackerpb.Details{
					V1State: "downloading", V1TargetRelease: "v1", V1ActiveRelease: "v0", V1ActivePosition: record.EncodePosition(position), V1HookState: "failed",
				},
			}},
			Links: []*trackerpb.LinkCounter{{Kind: "site", From: "ams", To: "fra", WireBytes: 5000, V1ReleaseBytes: 500}},
		}))
		for range 2 { // the second time from the file that this version wrote
			f.restart(f.directory)
			fleet := f.getStatus()
			server := fleet.Servers[0]
			require.Equal(t, []any{"v0", position, fleetstatus.HookFailed, int64(600), int64(700)},
				[]any{server.ActiveRelease, server.ActivePosition, server.HookState, server.VerifiedBytes, server.DownloadedBytes})
			require.Equal(t, []any{int64(5000), 0.5}, []any{fleet.Links[0].TotalBytes, fleet.Links[0].Copies})
			f.isDirty = true
			require.NoError(t, f.save())
		}
	})
}

// gatherSums returns the sum of each metric's series.
func (f *fixture) gatherSums(t *testing.T) map[string]float64 {
	t.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.ListCollectors()...)
	families, err := registry.Gather()
	require.NoError(t, err)
	sums := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			sums[family.GetName()] += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return sums
}

func TestMetricsDescribeFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NotContains(t, f.gatherSums(t), "rackswarm_fleet_ready_origins")

		f.startFleet(3)[0].details = &trackerpb.Details{
			Channels: []*trackerpb.ChannelDetails{{Name: record.DefaultChannel, HookState: "failed"}, {Name: "asr"}}, CertificateExpiryUnixSeconds: 77,
		}
		f.publish(`v"1\`)
		f.advance(time.Second)
		require.Subset(t, f.gatherSums(t), map[string]float64{
			"rackswarm_tracker_caught_up": 1, "rackswarm_tracker_connections_total": 3, "rackswarm_fleet_servers": 4,
			"rackswarm_fleet_failed_hooks": 1, "rackswarm_fleet_target_size_bytes": 1000,
			"rackswarm_fleet_certificate_expiry_timestamp_seconds": 77,
		})
	})
}

func TestInvalidHelloIsRefused(t *testing.T) {
	cases := map[string]func(*trackerpb.NodeMessage){
		"lacks hello":        func(message *trackerpb.NodeMessage) { message.Hello = nil },
		"site is empty":      func(message *trackerpb.NodeMessage) { message.Hello.Member.Site = "" },
		"control characters": func(message *trackerpb.NodeMessage) { message.Hello.Member.Name = "a\x1b[2J" },
		"unknown state": func(message *trackerpb.NodeMessage) {
			message.Details.Channels[0].Releases = []*trackerpb.ReleaseDetails{{State: "bogus"}}
		},
		"exceed the limit": func(message *trackerpb.NodeMessage) {
			message.Details.Reason = strings.Repeat("x", fleetstatus.MaxDetailsSize)
		},
	}
	f := newFixture(t)
	for expected, corrupt := range cases {
		message := newFakeNode("node", "192.0.2.1:1").buildHello()
		corrupt(message)
		_, err := f.handleHello(f.fleet.Node.GetIdentity(), message, func() {}, time.Now())
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, f.listStates())
}

// FuzzNodeMessages checks that no pair of messages breaks the status, its text form or the metrics.
func FuzzNodeMessages(fuzz *testing.F) {
	peer := newFakeNode("node", "192.0.2.1:1")
	require.NoError(fuzz, peer.table.Add(peer.member))
	second := peer.buildReport()
	second.Membership, second.Progress = peer.table.ListChanges(0), &trackerpb.Progress{VerifiedBytes: []int64{-1, 2}}
	second.Details.Channels[0].Releases = []*trackerpb.ReleaseDetails{{State: "downloading", ManifestDigest: make([]byte, 32)}}
	second.Traffic = []*trackerpb.Traffic{{Site: "fra", Rack: "r1", WireBytes: 1 << 62}}
	encodedHello, _ := proto.Marshal(peer.buildHello())
	encodedSecond, _ := proto.Marshal(second)
	fuzz.Add(encodedHello, encodedSecond)
	f := newFixture(fuzz)
	f.publish("v1")

	fuzz.Fuzz(func(t *testing.T, encodedHello, encodedSecond []byte) {
		var hello, second trackerpb.NodeMessage
		if proto.Unmarshal(encodedHello, &hello) != nil || proto.Unmarshal(encodedSecond, &second) != nil {
			return
		}
		tracker, err := New(Config{StateDirectory: f.directory, Credentials: f.credentials, Ledger: f.ledger, Logger: f.logger})
		require.NoError(t, err)
		opened, err := tracker.handleHello(tracker.credentials.GetIdentity(), &hello, func() {}, time.Now())
		if err != nil {
			return
		}
		_ = tracker.handleMessage(opened, &second, time.Now()) // an error only ends the session
		tracker.reconcile(time.Now().Add(maxUploadWaitTime))
		_, err = tracker.takeMessage(opened)
		require.NoError(t, err)
		_, err = json.Marshal(tracker.getStatus())
		require.NoError(t, err)
		require.NotContains(t, fleetstatus.FormatStatus(tracker.GetSnapshot(), "", fleetstatus.TextOptions{HasProgressBars: true, ListsAllServers: true}), "\x1b")
		registry := prometheus.NewRegistry()
		registry.MustRegister(tracker.ListCollectors()...)
		_, err = registry.Gather()
		require.NoError(t, err)
	})
}

// getStatus returns the status document of every server, relative to the default channel.
func (t *Tracker) getStatus() *fleetstatus.Fleet {
	return t.GetSnapshot().DescribeFleet("", time.Now())
}
