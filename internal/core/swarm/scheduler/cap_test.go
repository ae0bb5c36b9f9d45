package scheduler

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	testPieceCount = 4096
	testPieceBytes = 64 << 10
	// testCap admits one piece per second.
	testCap      = 8 * testPieceBytes * 105 / 100
	tickInterval = 10 * time.Millisecond
)

// A testScheduler runs on "a1", which holds every piece. A node's name is its site and its rack.
type testScheduler struct {
	*Scheduler

	clock time.Time
}

func startScheduler(limits Limits, names ...string) *testScheduler {
	var members []topology.Member
	for _, name := range append([]string{"a1"}, names...) {
		members = append(members, topology.Member{Name: name, Location: topology.Location{Site: name[:1], Rack: name[1:]}})
	}
	s := &testScheduler{clock: time.Unix(1_000_000, 0)}
	s.Scheduler = New(s.clock, Config{Self: members[0], Fleet: topology.NewFleet(members, nil), Limits: limits, Tuning: tuning.GetDefaults()})
	s.HandleReport(s.clock, "a1", &swarmpb.Report{Have: buildSnapshot(true)})
	return s
}

func buildSnapshot(isComplete bool) *swarmpb.Have {
	holding := &pieceset.Holding{
		Pieces: bitset.New(testPieceCount), SizeBytes: testPieceCount * testPieceBytes, KnownCount: testPieceCount, IsDownloading: true, OfferLimit: MaxWindow,
	}
	if isComplete {
		holding.Pieces.SetAll()
	}
	return &swarmpb.Have{IsSnapshot: true, Holdings: []*swarmpb.Holdings{pieceset.EncodeHolding(1, holding)}}
}

// advanceTime passes each message to handleMessage, while every peer sends heartbeats.
func (s *testScheduler) advanceTime(duration time.Duration, handleMessage func(Envelope)) {
	for range duration / tickInterval {
		s.clock = s.clock.Add(tickInterval)
		for _, node := range s.Fleet.ListMembers() {
			s.HandleReport(s.clock, node.Name, &swarmpb.Report{})
			s.HandleSiteUpdate(s.clock, node.Name, &swarmpb.SiteUpdate{TimeoutMs: 1000})
		}
		for _, envelope := range s.Advance(s.clock, s.Tuning.MinTimeout) {
			handleMessage(envelope)
		}
	}
}

func TestEgressCapCoversTransfersThatOutlastTheirOffers(t *testing.T) {
	// An offer without a result is late before the cap admits the next.
	s := startScheduler(Limits{RackEgressBitsPerSecond: testCap / 30}, "b1")
	s.HandleSiteUpdate(s.clock, "b1", &swarmpb.SiteUpdate{Have: buildSnapshot(false), TimeoutMs: 1000})
	offerCount := 0
	s.advanceTime(5*time.Minute, func(envelope Envelope) { offerCount += len(envelope.Message.GetSiteUpdate().GetOffers()) })
	require.InDelta(t, 10, offerCount, 1)
}

func TestIngressCapIgnoresTinyPiecesOfOtherRacks(t *testing.T) {
	s := startScheduler(Limits{RackIngressBitsPerSecond: testCap}, "a2", "a3")
	for _, name := range []string{"a2", "a3"} {
		s.HandleReport(s.clock, name, &swarmpb.Report{Have: buildSnapshot(false)})
	}
	// Rack a2 completes tiny pieces at once. Rack a3 completes none, so no result corrects its charges.
	leaseCounts := map[string]int{}
	s.advanceTime(3*time.Second, func(envelope Envelope) {
		for _, lease := range envelope.Message.GetDirective().GetLeases() {
			if leaseCounts[envelope.Peer]++; envelope.Peer == "a2" {
				have := &swarmpb.Have{Holdings: []*swarmpb.Holdings{{Content: 1, Runs: []uint32{lease.GetPiece(), 1}}}}
				s.HandleReport(s.clock, "a2", &swarmpb.Report{Have: have, Results: []*swarmpb.Result{{Lease: lease, WireBytes: 100}}})
			}
		}
	})
	require.Greater(t, leaseCounts["a2"], 100)
	require.InDelta(t, 3, leaseCounts["a3"], 1)
}

func TestLeaderWithoutFollowersWaitsOnlyUnderACap(t *testing.T) {
	for expected, limits := range map[bool]Limits{true: {RackEgressBitsPerSecond: testCap}, false: {}} {
		s := startScheduler(limits, "a2", "b1")
		s.advanceTime(time.Second, func(Envelope) {})
		s.HandleSiteUpdate(s.clock, "b1", &swarmpb.SiteUpdate{Have: buildSnapshot(false), TimeoutMs: 1000})
		isWaiting := true
		s.advanceTime(time.Second, func(envelope Envelope) {
			isWaiting = isWaiting && len(envelope.Message.GetSiteUpdate().GetOffers()) == 0
		})
		require.Equal(t, expected, isWaiting, "limits %+v", limits)
	}
}

func TestTinyPiecesAdmitNoBurstOfLargeOnes(t *testing.T) {
	s := startScheduler(Limits{RackIngressBitsPerSecond: 4 * testCap}, "a2")
	s.HandleReport(s.clock, "a2", &swarmpb.Report{Have: buildSnapshot(false)})
	var running []*swarmpb.Lease
	collectLeases := func(envelope Envelope) { running = append(running, envelope.Message.GetDirective().GetLeases()...) }
	for range 20 {
		for _, lease := range running {
			have := &swarmpb.Have{Holdings: []*swarmpb.Holdings{{Content: 1, Runs: []uint32{lease.GetPiece(), 1}}}}
			s.HandleReport(s.clock, "a2", &swarmpb.Report{Have: have, Results: []*swarmpb.Result{{Lease: lease, WireBytes: 100}}})
		}
		running = nil
		s.advanceTime(200*time.Millisecond, collectLeases)
		require.LessOrEqual(t, len(running), 12, "pieces in flight, of which the cap admits 4 per second at full size")
	}
	require.NotEmpty(t, running)
}

func TestSchedulerAppliesCapsOfRecordsThatItLacks(t *testing.T) {
	s := startScheduler(Limits{}, "a2", "a3")
	s.SetLimits(Limits{}, record.Position{Generation: 1, Sequence: 5})
	reportCap := func(sequence uint64, bitsPerSecond int64, names ...string) int64 {
		for _, name := range names {
			caps := EncodeCaps(Limits{RackIngressBitsPerSecond: bitsPerSecond}, record.Position{Generation: 1, Sequence: sequence})
			s.HandleReport(s.clock, name, &swarmpb.Report{Have: buildSnapshot(false), Caps: caps})
		}
		s.advanceTime(time.Second, func(Envelope) {})
		return s.members["a2"].rack.ingress.capBitsPerSecond
	}
	require.Zero(t, reportCap(4, testCap, "a2", "a3"), "an older record")
	require.Zero(t, reportCap(6, testCap, "a2"), "a newer record that one member reports")
	require.EqualValues(t, testCap, reportCap(6, testCap, "a3"), "a newer record that two members report")
	require.Zero(t, reportCap(7, 0, "a2", "a3"), "a record that lifts the cap")
}

func TestPermitsForAnUnknownSourceAreCapped(t *testing.T) {
	for name, test := range map[string]struct {
		limits     Limits
		otherNames []string
	}{
		"site link":                 {Limits{SiteLinkBitsPerSecond: testCap}, []string{"b1"}},
		"link from an unknown site": {Limits{SiteLinkBitsPerSecond: testCap}, nil},
		"rack egress":               {Limits{RackEgressBitsPerSecond: testCap}, nil},
	} {
		s := startScheduler(test.limits, test.otherNames...)
		permitCount := 0
		for range 10 * time.Second / tickInterval {
			s.clock = s.clock.Add(tickInterval)
			s.HandleReport(s.clock, "a1", &swarmpb.Report{PermitRequests: []*swarmpb.Permit{{Content: 1, Source: "unknown"}}})
			for _, envelope := range s.Advance(s.clock, s.Tuning.MinTimeout) {
				permitCount += len(envelope.Message.GetDirective().GetPermits())
			}
		}
		require.InDelta(t, 10, permitCount, 1, name)
	}
}
