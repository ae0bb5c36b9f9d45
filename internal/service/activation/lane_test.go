package activation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation/activationpb"
)

const testHookDuration = 5 * time.Second

// testRack connects lanes in memory. The address of a server is its index.
type testRack struct {
	lanes  []*Lane
	isDown map[int]bool // never answers

	mutex  sync.Mutex
	random *rand.Rand
}

func newTestRack(serverCount, maxReloadPercent, maxHookFailures int) *testRack {
	rack := &testRack{random: rand.New(rand.NewPCG(1, uint64(serverCount)))}
	members := make([]topology.Member, serverCount)
	for index := range members {
		members[index] = topology.Member{
			Location: topology.Location{Site: "ams", Rack: "r1"}, Name: fmt.Sprintf("server-%02d", index), Address: strconv.Itoa(index),
		}
	}
	fleet := topology.NewFleet(members, nil)
	for _, member := range members {
		rack.lanes = append(rack.lanes, NewLane(LaneConfig{
			Self: member, MaxReloadPercent: maxReloadPercent, MaxHookFailures: maxHookFailures,
			GetFleet: func() *topology.Fleet { return fleet }, QueryMate: rack.queryMate, OnChange: func() {},
		}))
	}
	return rack
}

func (r *testRack) queryMate(ctx context.Context, address string, request *activationpb.ReloadRequest) (*activationpb.ReloadResponse, error) {
	index, _ := strconv.Atoi(address)
	if r.isDown[index] {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	r.sleepRandomly()
	defer r.sleepRandomly()
	return r.lanes[index].HandleRequest(ctx, request)
}

func (r *testRack) sleepRandomly() {
	r.mutex.Lock()
	delay := time.Duration(r.random.Int64N(int64(20 * time.Millisecond)))
	r.mutex.Unlock()
	time.Sleep(delay)
}

// reloadAll runs a hook on every server that is up, for at most five minutes.
func (r *testRack) reloadAll(position record.Position, isFailing func(index int) bool) (reloadCount, maxConcurrentCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	var mutex sync.Mutex
	var servers sync.WaitGroup
	concurrentCount := 0
	for index, lane := range r.lanes {
		servers.Go(func() {
			r.sleepRandomly()
			if r.isDown[index] || lane.acquire(ctx, &position) != nil {
				return
			}
			defer lane.release()
			mutex.Lock()
			reloadCount++
			concurrentCount++
			maxConcurrentCount = max(maxConcurrentCount, concurrentCount)
			mutex.Unlock()
			time.Sleep(testHookDuration)
			mutex.Lock()
			concurrentCount--
			mutex.Unlock()
			lane.reportResult(hookResult{position: position, isSuccess: !isFailing(index)})
		})
	}
	servers.Wait()
	return reloadCount, maxConcurrentCount
}

func TestLanesBoundConcurrentReloads(t *testing.T) {
	for _, test := range []struct {
		name                            string
		serverCount, percent            int
		isDown, isFailing               map[int]bool
		expectedReloads, expectedAtOnce int
	}{
		{name: "one server", serverCount: 1, percent: 25, expectedReloads: 1, expectedAtOnce: 1},
		{name: "share rounds down", serverCount: 7, percent: 25, expectedReloads: 7, expectedAtOnce: 1},
		{name: "full rack", serverCount: 40, percent: 25, expectedReloads: 40, expectedAtOnce: 10},
		{name: "no rolling", serverCount: 8, percent: 100, expectedReloads: 8, expectedAtOnce: 8},
		{name: "dead mates", serverCount: 8, percent: 25, isDown: map[int]bool{0: true, 3: true}, expectedReloads: 6, expectedAtOnce: 2},
		{name: "one failed hook", serverCount: 8, percent: 25, isFailing: map[int]bool{0: true}, expectedReloads: 8, expectedAtOnce: 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rack := newTestRack(test.serverCount, test.percent, 2)
				rack.isDown = test.isDown
				reloadCount, maxConcurrentCount := rack.reloadAll(record.Position{Sequence: 1}, func(index int) bool { return test.isFailing[index] })
				require.Equal(t, test.expectedReloads, reloadCount)
				require.Equal(t, test.expectedAtOnce, maxConcurrentCount)
			})
		})
	}
}

func TestFailingHooksHaltOnlyTheirRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rack := newTestRack(40, 25, 2)
		reloadCount, _ := rack.reloadAll(record.Position{Sequence: 1}, func(int) bool { return true })
		require.Equal(t, 2, reloadCount, "slow start admits one server at a time, up to MaxHookFailures")
		require.NoError(t, rack.lanes[0].acquire(t.Context(), nil), "a server that has switched may repeat its hook")
		rack.lanes[0].release()

		reloadCount, _ = rack.reloadAll(record.Position{Sequence: 2}, func(int) bool { return false })
		require.Equal(t, 40, reloadCount)
	})
}

func TestSlowStartCostsOneHookDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureRack := func(maxHookFailures int) time.Duration {
			start := time.Now()
			newTestRack(40, 25, maxHookFailures).reloadAll(record.Position{Sequence: 1}, func(int) bool { return false })
			return time.Since(start)
		}
		withoutSlowStart, withSlowStart := measureRack(0), measureRack(2)
		t.Logf("40 servers reload in %s without slow start, and in %s with it", withoutSlowStart, withSlowStart)
		require.Less(t, withSlowStart-withoutSlowStart, testHookDuration+2*slowStartPollInterval)
	})
}
