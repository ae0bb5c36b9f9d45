package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// completionTimeout is many times what a rollout of testContent takes.
const completionTimeout = 10 * time.Second

func TestEachPieceIsLeasedOncePerRackAndSite(t *testing.T) {
	for _, origin := range []string{"a-origin", "a3-origin"} {
		t.Run(origin, func(t *testing.T) {
			f := startFleet(Limits{}, nil, origin, "a1-x", "a1-y", "a2-x", "b1-x", "b1-y", "b2-x", "c1-x")
			f.advanceTime(completionTimeout)
			for _, rack := range [][]string{{"a1-x", "a1-y"}, {"a2-x"}, {"b1-x", "b1-y"}, {"b2-x"}, {"c1-x"}} {
				location := f.members[rack[0]].Location
				require.Equal(t, testPieceCount, f.countPieces(rack...), "pieces in %s", location)
				require.Equal(t, testPieceCount, f.countGrants(func(g grant) bool { return g.importer.Location == location }), "leases into %s", location)
			}
			for _, site := range []string{"b", "c"} {
				importCount := f.countGrants(func(g grant) bool { return g.importer.Site == site && g.source.Site != site })
				require.Equal(t, testPieceCount, importCount, "imports into site %s", site)
			}
		})
	}
}

func TestSitesImportFromLinkedSitesOnly(t *testing.T) {
	f := startFleet(Limits{}, []topology.SiteLink{{A: "a", B: "b"}, {A: "b", B: "c"}}, "a-origin", "b1-x", "c1-x")
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("c1-x"))
	require.Zero(t, f.countGrants(func(g grant) bool { return g.importer.Site == "c" && g.source.Site == "a" }))
}

func TestStoppedTransitSiteIsBypassed(t *testing.T) {
	f := startFleet(Limits{}, []topology.SiteLink{{A: "a", B: "b"}, {A: "b", B: "c"}}, "a-origin", "b1-x", "c1-x")
	f.members["b1-x"].isStopped = true
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("c1-x"))
}

func TestPiecesInTheRackAreNotImported(t *testing.T) {
	f := startFleet(Limits{}, nil, "a-origin", "a1-x", "a1-y")
	f.members["a1-y"].held.FlipRange(0, testPieceCount-10)
	f.advanceTime(completionTimeout)
	require.Len(t, f.grants, 10)
}

func TestCapsBoundTheBytesLeased(t *testing.T) {
	const piecesPerSecond, duration = 10, 10 * time.Second
	const bitsPerSecond = piecesPerSecond * testPieceBytes * 8
	for name, limits := range map[string]Limits{
		"rack ingress": {RackIngressBitsPerSecond: bitsPerSecond},
		"rack egress":  {RackEgressBitsPerSecond: bitsPerSecond},
		"site link":    {SiteLinkBitsPerSecond: bitsPerSecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(limits, nil, "a1-origin", "b1-x", "b1-y")
			f.advanceTime(duration)
			maxCount := piecesPerSecond * int(duration.Seconds())
			require.LessOrEqual(t, len(f.grants), maxCount)
			require.Greater(t, len(f.grants), maxCount*3/4, "the cap is mostly used")
		})
	}
}

func TestCapsCoverTransfersThatOutlastTheirOffers(t *testing.T) {
	const expectedCount, duration = 50, 100 * time.Second
	const bitsPerSecond = expectedCount * testPieceBytes * 8 / int64(duration/time.Second)
	for _, limits := range []Limits{{SiteLinkBitsPerSecond: bitsPerSecond}, {RackEgressBitsPerSecond: bitsPerSecond}} {
		f := startFleet(limits, nil, "a1-origin", "b1-x", "b2-x")
		f.transferTime = offerTimeout + 500*time.Millisecond
		f.advanceTime(duration)
		exportCount := f.countGrants(func(g grant) bool { return g.source.Site == "a" })
		require.LessOrEqual(t, exportCount, expectedCount, "limits %+v", limits)
		require.Greater(t, exportCount, expectedCount/2, "limits %+v", limits)
	}
}

func TestNoLeaseIsIssuedWhilePaused(t *testing.T) {
	f := startFleet(Limits{IsPaused: true}, nil, "a-origin", "a1-x")
	f.advanceTime(completionTimeout)
	require.Empty(t, f.grants)
	f.schedulers["a"].SetLimits(Limits{})
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a1-x"))
}

func TestPiecesOfStoppedMemberAreImportedAgain(t *testing.T) {
	f := startFleet(Limits{}, nil, "a-origin", "a1-x", "a1-y")
	for f.countPieces("a1-x", "a1-y") < testPieceCount/2 {
		f.advanceTime(tickInterval)
	}
	f.members["a1-x"].isStopped = true
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a1-y"))
}

func TestLeasesOfStallingSourceMoveToAnother(t *testing.T) {
	f := startFleet(Limits{}, nil, "a1-x", "a1-y", "a2-x")
	f.members["a1-x"].held.SetAll()
	f.members["a1-y"].held.SetAll()
	f.members["a1-y"].isStalling = true
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a2-x"))
}

func TestSuccessorDoesNotRepeatRunningLeases(t *testing.T) {
	f := startFleet(Limits{}, nil, "a-origin", "a1-x", "a1-y", "a2-x")
	for f.countPieces("a2-x") < testPieceCount/2 {
		f.advanceTime(tickInterval)
	}
	f.startScheduler("a", Limits{})
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a2-x"))
	require.Len(t, f.grants, 2*testPieceCount)
}

func TestTwoRackMatesMustComplainBeforePiecesAreImportedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		reporters          []string
		expectedGrantCount int
	}{
		"one rack mate, twice": {[]string{"a1-y", "a1-y"}, 0},
		"another rack":         {[]string{"a1-y", "a-origin"}, 0},
		"two rack mates":       {[]string{"a1-y", "a1-z"}, testPieceCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(Limits{}, nil, "a-origin", "a1-x", "a1-y", "a1-z")
			f.members["a1-x"].held.SetAll()
			for _, reporter := range test.reporters {
				f.advanceTime(100 * time.Millisecond)
				f.members[reporter].report.FailedPeers = []string{"a1-x"}
			}
			f.advanceTime(completionTimeout)
			require.Len(t, f.grants, test.expectedGrantCount)
		})
	}
}

func TestStarvedMemberIsLeasedAPieceFromItsRack(t *testing.T) {
	f := startFleet(Limits{}, nil, "a1-x", "a1-y")
	f.members["a1-x"].held.SetAll()
	f.advanceTime(time.Second)
	f.members["a1-y"].report.StarvedContents = []uint64{testContent}
	f.advanceTime(time.Second)
	require.Positive(t, f.countPieces("a1-y"))
}

func TestResultOfCancelledLeaseDoesNotEndItsReplacement(t *testing.T) {
	f := startFleet(Limits{}, nil, "a1-x", "a1-y", "a2-x")
	f.members["a1-x"].held.SetAll()
	f.members["a1-y"].held.SetAll()
	f.members["a2-x"].held.SetAll().Clear(5)
	for len(f.grants) == 0 {
		f.advanceTime(tickInterval)
	}
	failed := f.grants[0].source
	failed.isStopped = true
	f.schedulers["a"].HandleDisconnect(f.now, failed.Name)
	f.advanceTime(tickInterval)
	f.members["a2-x"].report.Results = []*swarmpb.Result{
		{Content: testContent, Piece: 5, Source: failed.Name, Status: swarmpb.Status_STATUS_SOURCE_FAILED},
	}
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a2-x"))
	require.Len(t, f.grants, 2)
}

// reportContents delivers one snapshot of contentCount contents from name, which then stops.
func (f *testFleet) reportContents(name string, firstID, contentCount uint64, pieceCount uint32) {
	have := &swarmpb.Have{IsSnapshot: true}
	for offset := range contentCount {
		have.Holdings = append(have.Holdings, &swarmpb.Holdings{Content: firstID + offset, PieceCount: pieceCount})
	}
	f.members[name].isStopped = true
	f.schedulers[f.members[name].Site].HandleReport(f.now, name, &swarmpb.Report{Have: have})
}

func TestFalsePieceCountDoesNotBlockTheSite(t *testing.T) {
	f := startFleet(Limits{}, nil, "a-origin", "a1-x", "a1-y")
	f.reportContents("a1-x", testContent, 1, 1)
	f.advanceTime(completionTimeout)
	require.Equal(t, testPieceCount, f.countPieces("a1-y"))
}

func TestInventedContentsAreBoundedAndDoNotBlockTheSite(t *testing.T) {
	for _, roundCount := range []uint64{1, 10} {
		f := startFleet(Limits{}, nil, "a-origin", "b1-x", "b1-y")
		for round := range roundCount {
			f.reportContents("b1-y", 1000*(1+round), 1000, 1)
		}
		require.LessOrEqual(t, len(f.schedulers["b"].contents), 2*pieceset.MaxContentCount)
		f.advanceTime(completionTimeout)
		require.Equal(t, testPieceCount, f.countPieces("b1-x"), "after %d rounds", roundCount)
	}
}
