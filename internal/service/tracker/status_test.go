package tracker

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

func TestDescribeNodeIsRelativeToTarget(t *testing.T) {
	newest := record.Position{Generation: 1, Sequence: 5}
	fleet := &fleetstatus.Fleet{RecordPosition: newest, TargetRelease: "v2", TargetSizeBytes: 1000, UploadingRelease: "v3"}
	cases := map[string]struct {
		state, target, active string
		isCurrent             bool
		expectedState         fleetstatus.State
		expectedBytes         int64
	}{
		"downloading the target":          {"downloading", "v2", "v1", true, fleetstatus.StateDownloading, 400},
		"active on the previous release":  {"active", "v1", "v1", false, fleetstatus.StateDownloading, 0},
		"failed on the previous release":  {"failed", "v1", "", false, fleetstatus.StateFailed, 0},
		"ahead on the upload":             {"downloading", "v3", "v2", true, fleetstatus.StateActive, 1000},
		"ahead, with the target staged":   {"downloading", "v3", "v1", true, fleetstatus.StateStaged, 1000},
		"on the upload, by an old record": {"downloading", "v3", "v1", false, fleetstatus.StateDownloading, 0},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			details := &trackerpb.Details{State: testCase.state, TargetRelease: testCase.target, ActiveRelease: testCase.active}
			if testCase.isCurrent {
				details.RecordPosition = record.EncodePosition(newest)
			}
			actual := describeNode(fleet, topology.Member{}, &report{details: details, progress: &trackerpb.Progress{VerifiedBytes: 400}})
			require.Equal(t, testCase.expectedState, actual.State)
			require.Equal(t, testCase.expectedBytes, actual.VerifiedBytes)
			require.EqualValues(t, 1000, actual.TotalBytes)
		})
	}
}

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
}

func TestTrafficIsAttributedToLinks(t *testing.T) {
	var links linkCounters
	links.selectRelease(&record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Uploading: newRelease("v1")}}})
	destination := topology.Location{Site: "ams", Rack: "r1"}
	links.addTraffic(topology.Location{Site: "fra", Rack: "r2"}, destination, 700)
	links.addTraffic(topology.Location{Site: "ams"}, destination, 300)
	links.addTraffic(destination, destination, 5000)
	links.selectRelease(&record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: newRelease("v1")}}})
	require.Equal(t, []fleetstatus.Link{
		{Kind: fleetstatus.LinkRackEgress, From: "fra/r2", To: "fra", TotalBytes: 700, ReleaseBytes: 700, Copies: 0.7},
		{Kind: fleetstatus.LinkRackIngress, From: "ams", To: "ams/r1", TotalBytes: 1000, ReleaseBytes: 1000, Copies: 1},
		{Kind: fleetstatus.LinkSite, From: "fra", To: "ams", TotalBytes: 700, ReleaseBytes: 700, Copies: 0.7},
	}, links.listLinks())

	links.selectRelease(&record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: newRelease("v2")}}})
	require.Equal(t, fleetstatus.Link{Kind: fleetstatus.LinkSite, From: "fra", To: "ams", TotalBytes: 700}, links.listLinks()[2])
}

func TestLastBusyNodeWakesStatusStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		position := record.EncodePosition(f.publish("v1").State.Position)
		settled := f.settled
		for index, peer := range nodes {
			peer.details = &trackerpb.Details{State: "active", RecordPosition: position}
			f.exchangeMessages(peer)
			require.Equal(t, index == 1, settled != f.settled)
		}
	})
}

func TestMetricsDescribeFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		registry := prometheus.NewRegistry()
		registry.MustRegister(f.ListCollectors()...)
		gatherSums := func() map[string]float64 {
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
		require.NotContains(t, gatherSums(), "rackswarm_fleet_ready_origins")

		f.startFleet(3)[0].details = &trackerpb.Details{State: "failed", HookState: "failed", CertificateExpiryUnixSeconds: 77}
		f.publish(`v"1\`)
		f.advance(time.Second)
		require.Subset(t, gatherSums(), map[string]float64{
			"rackswarm_tracker_caught_up": 1, "rackswarm_tracker_connections_total": 3, "rackswarm_fleet_servers": 3,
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
		"unknown state":      func(message *trackerpb.NodeMessage) { message.Details.State = "bogus" },
		"exceed the limit":   func(message *trackerpb.NodeMessage) { message.Details.Reason = strings.Repeat("x", maxDetailsSize) },
	}
	f := newFixture(t)
	for expected, corrupt := range cases {
		message := newFakeNode("node", "192.0.2.1:1").buildHello()
		corrupt(message)
		_, err := f.handleHello(message, func() {}, time.Now())
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, f.listStates())
}

// FuzzNodeMessages checks that no pair of messages breaks the status, its text form or the metrics.
func FuzzNodeMessages(fuzz *testing.F) {
	peer := newFakeNode("node", "192.0.2.1:1")
	require.NoError(fuzz, peer.table.Add(peer.member))
	second := peer.buildReport()
	second.Membership, second.Progress = peer.table.ListChanges(0), &trackerpb.Progress{VerifiedBytes: -1}
	second.Traffic = []*trackerpb.Traffic{{Site: "fra", Rack: "r1", ByteCount: 1 << 62}}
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
		opened, err := tracker.handleHello(&hello, func() {}, time.Now())
		if err != nil {
			return
		}
		_ = tracker.handleMessage(opened, &second, time.Now()) // an error only ends the session
		tracker.reconcile(time.Now().Add(maxUploadWaitTime))
		_, err = tracker.takeMessage(opened)
		require.NoError(t, err)
		_, err = json.Marshal(tracker.GetStatus())
		require.NoError(t, err)
		require.NotContains(t, fleetstatus.FormatStatus(tracker.GetStatus(), fleetstatus.TextOptions{HasProgressBars: true, ListsAllServers: true}), "\x1b")
		registry := prometheus.NewRegistry()
		registry.MustRegister(tracker.ListCollectors()...)
		_, err = registry.Gather()
		require.NoError(t, err)
	})
}
