package replica

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// testHolder is a node that retains v1 and v2, and answers the requests of RegisterHoldings.
type testHolder struct {
	*Set

	member                  topology.Member
	isDeleted, isDamaged    atomic.Bool // of v1
	hasUnusableDisk, isSlow atomic.Bool
	rereadCount             atomic.Int64
	stop                    func()
}

// startHolders returns nodes that know each other. The first originCount are origins.
func startHolders(t *testing.T, originCount, serverCount int) (holders []*testHolder) {
	t.Helper()
	credentials := credentialstest.NewFleet(t).Node
	var members []topology.Member
	for index := range originCount + serverCount {
		listener, err := transport.Listen(t.Context(), "127.0.0.1:0", transport.Options{})
		require.NoError(t, err)
		h := &testHolder{member: topology.Member{Address: listener.Addr().String(), IsOrigin: index < originCount}}
		h.Set = NewSet(Config{
			Dialer: transport.NewDialer(credentials, transport.Options{}), RetainedReleaseCount: 2, HasUnusableDisk: h.hasUnusableDisk.Load,
			ListPeers: func() []topology.Member { return slices.Delete(slices.Clone(members), index, index+1) },
			VerifyStored: func(ctx context.Context, _ manifest.Digest) bool {
				h.rereadCount.Add(1)
				return (!h.isSlow.Load() || wakeup.Sleep(ctx, surveyTimeout+2*time.Second)) && !h.isDeleted.Load() && !h.isDamaged.Load()
			},
		})
		f := newDecisionFixture("a")
		f.rollOutReleases("a", "v1", "v2")
		h.plan.Store(&Plan{State: f.state, config: &h.config, channels: f.channels, list: f.list})
		h.isListLoaded.Store(true)
		server, routes := transport.NewServer(credentials, slog.New(slog.DiscardHandler)), http.NewServeMux()
		server.HandleHTTP(routes)
		h.RegisterHoldings(routes, func() []manifest.Digest {
			return slices.DeleteFunc([]manifest.Digest{computeID("manifest of v1")}, func(manifest.Digest) bool { return h.isDeleted.Load() })
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = server.Serve(ctx, listener) })
		h.stop = func() {
			cancel()
			running.Wait()
			h.config.Dialer.Close()
		}
		t.Cleanup(h.stop)
		holders, members = append(holders, h), append(members, h.member)
	}
	return holders
}

func (h *testHolder) evictRelease(ctx context.Context) error {
	endEviction, err := h.ConfirmEviction(ctx, computeID("v1"))
	if err == nil {
		h.isDeleted.Store(true)
		endEviction()
	}
	return err
}

func TestConcurrentEvictionsLeaveOneCopy(t *testing.T) {
	holders := startHolders(t, 0, 8)
	for remaining := holders; len(remaining) > 1; {
		var evictions sync.WaitGroup
		for _, holder := range remaining {
			evictions.Go(func() { _ = holder.evictRelease(t.Context()) })
		}
		evictions.Wait()
		remaining = slices.DeleteFunc(slices.Clone(remaining), func(holder *testHolder) bool { return holder.isDeleted.Load() })
		require.NotEmpty(t, remaining)
	}
	for _, holder := range holders {
		if !holder.isDeleted.Load() {
			require.ErrorContains(t, holder.evictRelease(t.Context()), `rollback release "v1"`)
		}
	}
}

func TestEvictionReliesOnNoCopyThatIsDamagedMarkedOrSilent(t *testing.T) {
	holders := startHolders(t, 0, 4)
	holders[1].isDamaged.Store(true)
	holders[2].evictions.addMarks(computeID("manifest of v1"), 1)
	holders[3].stop()
	require.Error(t, holders[0].evictRelease(t.Context()))
	holders[1].isDamaged.Store(false)
	require.NoError(t, holders[0].evictRelease(t.Context()))
}

// retainIn makes h retain its releases in the given channels only.
func (h *testHolder) retainIn(channels ...string) {
	f := newDecisionFixture("a", "b")
	f.rollOutReleases("a", "v1", "v2")
	f.rollOutReleases("b", "v1", "v2")
	retained := slices.DeleteFunc(f.channels, func(channel Channel) bool { return !slices.Contains(channels, channel.Name) })
	h.plan.Store(&Plan{State: f.state, config: &h.config, channels: retained, list: f.list})
}

func TestEvictionNeedsAHolderInEachChannel(t *testing.T) {
	holders := startHolders(t, 0, 3)
	holders[0].retainIn("a", "b")
	for _, channel := range []string{"a", "b"} {
		holders[1].retainIn(channel)
		holders[2].retainIn(channel)
		require.ErrorContains(t, holders[0].evictRelease(t.Context()), map[string]string{"a": `channel "b"`, "b": `channel "a"`}[channel])
		require.Empty(t, holders[0].evictions.listMarked())
	}
	holders[1].retainIn("a")
	require.NoError(t, holders[0].evictRelease(t.Context()))
	require.Empty(t, holders[0].evictions.listMarked())
}

func TestServerWithTheLastCopyRequestsItsRefill(t *testing.T) {
	holders := startHolders(t, 1, 1)
	origin, server := holders[0], holders[1]
	origin.isDeleted.Store(true)
	require.Error(t, server.evictRelease(t.Context()))
	require.Equal(t, []manifest.Digest{computeID("manifest of v1")}, origin.ListBlocking())
	origin.isDeleted.Store(false)
	require.NoError(t, server.evictRelease(t.Context()))
}

func TestEvictionReliesOnNoOriginWhoseCopyIsDamaged(t *testing.T) {
	holders := startHolders(t, 2, 1)
	server := holders[2]
	holders[0].isDamaged.Store(true)
	holders[1].isDamaged.Store(true)
	require.Error(t, server.evictRelease(t.Context()))
	holders[1].isDamaged.Store(false)
	require.NoError(t, server.evictRelease(t.Context()))
	require.Empty(t, holders[1].leases.leases, "a lease would keep the release beyond the origin's --retain-releases")
}

func TestEvictionReliesOnNoNodeWhoseDiskIsUnusable(t *testing.T) {
	holders := startHolders(t, 1, 2)
	for _, holder := range holders[:2] {
		holder.hasUnusableDisk.Store(true)
	}
	require.Error(t, holders[2].evictRelease(t.Context()))
	holders[1].hasUnusableDisk.Store(false)
	require.NoError(t, holders[2].evictRelease(t.Context()))
}

func TestRefillLeaseLapsesOnlyWhileEveryOriginAnswers(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		holders, now := startHolders(t, 1, 1), time.Now()
		origin, server := holders[0], holders[1]
		plan := server.plan.Load()
		require.True(t, server.leases.grantLease(newLeaseRequest(1, false, computeID("manifest of v1")), plan.ListRetained(), now))
		if isStopped {
			origin.stop()
		}
		server.extendRefillLeases(t.Context(), now.Add(LeaseDuration))
		leasedIDs := server.leases.addLeasedReleases(plan.channels, now.Add(LeaseDuration+time.Minute))[0].leasedIDs
		require.Equal(t, isStopped, len(leasedIDs) > 0)
	}
}

func TestOnlyARefillOrARollbackNeedsAReleaseThatTheSwitchExpires(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	f.stageRelease("a", "fix")
	channels := []Channel{{Name: "a", Pending: f.state.GetChannel("a").Staged, RetainedIDs: []manifest.Digest{computeID("v2"), computeID("v1")}}}
	for _, isConfirmation := range []bool{false, true} {
		var leases leaseTable
		plan, request := &Plan{State: f.state, config: &Config{RetainedReleaseCount: 2}, channels: channels, list: f.list}, newLeaseRequest(1, false, computeID("manifest of v1"))
		request.Verifies = isConfirmation
		require.True(t, leases.grantLease(request, plan.ListRetained(), startTime))
		plan.channels = leases.addLeasedReleases(channels, startTime)
		isNeeded := slices.ContainsFunc(plan.ListRetained(), func(holding Holding) bool { return holding.Name == "v1" && holding.isNeeded })
		require.Equal(t, !isConfirmation, isNeeded)
	}
}

func TestSlowDiskConfirmsItsCopyAtALaterAttempt(t *testing.T) {
	t.Parallel()
	for name, originCount := range map[string]int{"origin": 1, "server": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holders := startHolders(t, originCount, 2-originCount)
			holders[0].isSlow.Store(true)
			require.Error(t, holders[1].evictRelease(t.Context()))
			require.NoError(t, holders[1].evictRelease(t.Context()))
		})
	}
}

func TestLeaseKeepsTheLastCopyForAnOriginThatSetsNoIsNeeded(t *testing.T) {
	survey := originSurvey{holdings: []Holding{{}}, hasEveryAnswer: true}
	require.True(t, survey.needsLastCopy([]Holding{{isNeeded: true}}))
	require.False(t, survey.needsLastCopy([]Holding{{}}))
	survey.holdings = nil
	require.False(t, survey.needsLastCopy([]Holding{{isNeeded: true}}), "no origin retains the release")
}

func TestEvictionAsksAnOriginLastOnceItsRereadHasTimedOut(t *testing.T) {
	for name, originCount := range map[string]int{"another origin": 2, "another server": 1} {
		holders := startHolders(t, originCount, 3-originCount)
		slow, server := holders[0], holders[2]
		server.evictions.timeoutCounts = map[string]int{slow.member.Address: 1}
		for range 10 { // The origins answer in any order.
			require.NoError(t, server.evictRelease(t.Context()), name)
		}
		require.Zero(t, slow.rereadCount.Load(), name)
		holders[1].isDamaged.Store(true)
		require.NoError(t, server.evictRelease(t.Context()), name)
	}
}

func TestConsentGivesUpNoCommitThatItsOriginHasMissed(t *testing.T) {
	newHolding := func(sequence uint64, hasConsent bool) Holding {
		return Holding{Release: record.Release{Position: record.Position{Generation: 1, Sequence: sequence}}, IsEvictedWithConsent: hasConsent, isNeeded: true}
	}
	survey := originSurvey{holdings: []Holding{newHolding(2, true)}, hasEveryAnswer: true}
	require.False(t, survey.needsLastCopy([]Holding{newHolding(2, false), newHolding(1, false)}))
	require.True(t, survey.needsLastCopy([]Holding{newHolding(3, false), newHolding(2, false)}), "this server has the later commit")
	survey.holdings = append(survey.holdings, newHolding(3, false))
	require.True(t, survey.needsLastCopy([]Holding{newHolding(2, false)}), "another origin has the later commit")
}

func TestConsentInOneChannelGivesUpNoLastCopyOfAnother(t *testing.T) {
	consent, leased := Holding{Channel: "staging", IsEvictedWithConsent: true}, Holding{Channel: "prod", isNeeded: true}
	for name, testCase := range map[string]struct {
		survey   originSurvey
		local    Holding
		expected bool
	}{
		"another origin needs it for prod":    {originSurvey{holdings: []Holding{consent, leased}, hasEveryAnswer: true}, Holding{Channel: "prod"}, true},
		"a silent origin has leased it":       {originSurvey{holdings: []Holding{consent}}, leased, true},
		"no origin retains it for prod":       {originSurvey{holdings: []Holding{consent}, hasEveryAnswer: true}, leased, false},
		"another origin needs it for staging": {originSurvey{holdings: []Holding{consent, {Channel: "staging", isNeeded: true}}}, Holding{Channel: "staging", isNeeded: true}, false},
	} {
		require.Equal(t, testCase.expected, testCase.survey.needsLastCopy([]Holding{testCase.local}), name)
	}
}
