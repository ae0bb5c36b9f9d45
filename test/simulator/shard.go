package simulator

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"rackswarm/test/lab/scenario"
)

const (
	// minShardedRackCount is the size from which a fleet is divided into shards.
	minShardedRackCount = 64
	// A site gets one shard for each racksPerShard racks, up to maxShardsPerSite.
	racksPerShard    = 12
	maxShardsPerSite = 24
	// minSplitSiteRackCount is the size from which a site has enough timers per shardInterval for several shards.
	minSplitSiteRackCount = 48
	// The shards of a site exchange their timers once per shardInterval, which delays a packet between them by up to that time.
	shardInterval = 500 * time.Microsecond
	// defaultMinParallelTimerCount is how many timers of one interval justify goroutines for the next.
	defaultMinParallelTimerCount = 1000
)

// A shard simulates whole racks on one goroutine at a time. The shards depend on
// the scenario alone, so the number of cores does not change a result.
type shard struct {
	clock

	random         *rand.Rand
	freePackets    []*packet
	firstViolation error // of its servers
	duePackets     []*packet
	prefetchedSum  int // keeps the compiler from removing the reads of prefetchPackets

	_     cpu.CacheLinePad // other shards read the following fields
	group *shardGroup
	index int // in group.shards
	// outboxes holds the timers for each shard of the group. It alternates between
	// two sets, so that the others read one set while this shard writes the other.
	outboxes     [2][][]timer
	remoteOutbox []remoteTimer // for other groups
	// These run while the shards of the group, or all shards, are stopped.
	groupCallbacks, fleetCallbacks []func()
}

type remoteTimer struct {
	timer

	receiver *shard
}

// A shardGroup is the shards of one site, or the only shard of a small fleet.
type shardGroup struct {
	shards      []*shard
	outboxIndex int // the set that the shards write
	firedCount  int // timers of the latest interval
}

func (s *simulation) addShardGroup(shardCount int) *shardGroup {
	group := &shardGroup{}
	for index := range shardCount {
		group.shards = append(group.shards, &shard{
			group: group, index: index, outboxes: [2][][]timer{make([][]timer, shardCount), make([][]timer, shardCount)},
			random: rand.New(rand.NewPCG(s.options.Seed, uint64(len(s.shardGroups)*maxShardsPerSite+index))),
		})
	}
	s.shardGroups = append(s.shardGroups, group)
	return group
}

// buildShards returns the shard of each rack of layout, and sets that of each site.
// The simulation's own shard runs its steps. In a small fleet it runs everything else too.
func (s *simulation) buildShards(layout scenario.Layout) (rackShards []*shard) {
	s.shard, s.siteInterval, s.minParallelTimerCount = s.addShardGroup(1).shards[0], pollInterval, defaultMinParallelTimerCount
	for _, planned := range layout.SiteLinks {
		s.siteInterval = min(s.siteInterval, max(planned.RoundTrip/2, shardInterval))
	}
	rackCounts := make([]int, len(s.sites))
	for _, planned := range layout.Racks {
		rackCounts[planned.SiteIndex]++
	}
	for siteIndex, rackCount := range rackCounts {
		group := s.group
		switch {
		case s.options.IsSequential || len(layout.Racks) < minShardedRackCount:
		case rackCount < minSplitSiteRackCount:
			group = s.addShardGroup(1)
		default:
			group = s.addShardGroup(min(rackCount/racksPerShard, maxShardsPerSite))
		}
		s.sites[siteIndex].shard = group.shards[0]
		for rackIndex := range rackCount {
			rackShards = append(rackShards, group.shards[rackIndex%len(group.shards)])
		}
	}
	return rackShards
}

// sendTimer schedules handler on receiver, for dueAt or the next exchange between the two shards, whichever is later.
func (s *shard) sendTimer(receiver *shard, dueAt time.Duration, handler timerHandler) {
	switch sent := (timer{dueAt: dueAt, handler: handler}); {
	case receiver == s:
		s.addTimer(dueAt, handler)
	case receiver.group == s.group:
		outbox := &s.outboxes[s.group.outboxIndex][receiver.index]
		*outbox = append(*outbox, sent)
	default:
		s.remoteOutbox = append(s.remoteOutbox, remoteTimer{timer: sent, receiver: receiver})
	}
}

// runExclusively runs callback as soon as it may access the state of the shards first and second.
func (s *shard) runExclusively(first, second *shard, callback func()) {
	switch {
	case first == s && second == s:
		callback()
	case first.group == s.group && second.group == s.group:
		s.groupCallbacks = append(s.groupCallbacks, callback)
	default:
		s.fleetCallbacks = append(s.fleetCallbacks, callback)
	}
}

// runCallbacks empties queue, including the callbacks that are added meanwhile.
func runCallbacks(queue *[]func()) {
	for index := 0; index < len(*queue); index++ { //nolint:intrange // the length changes
		(*queue)[index]()
	}
	*queue = (*queue)[:0]
}

// receiveTimers takes the timers that the other shards of the group have sent during the previous interval.
func (s *shard) receiveTimers() {
	for _, sender := range s.group.shards {
		if outbox := &sender.outboxes[1-s.group.outboxIndex][s.index]; len(*outbox) > 0 {
			for _, sent := range *outbox {
				s.addTimer(sent.dueAt, sent.handler)
			}
			*outbox = (*outbox)[:0]
		}
	}
}

// advanceTo fires the timers of the group that are due until end, and returns their number.
func (g *shardGroup) advanceTo(end time.Duration, minParallelTimerCount int) (firedCount int) {
	if len(g.shards) == 1 {
		return g.shards[0].advanceTo(end)
	}
	for g.shards[0].now < end {
		intervalEnd := min(g.shards[0].now+shardInterval, end)
		g.outboxIndex = 1 - g.outboxIndex
		g.firedCount = advanceEach(g.shards, g.firedCount >= minParallelTimerCount, func(s *shard) int {
			s.receiveTimers()
			s.prefetchPackets(intervalEnd)
			return s.advanceTo(intervalEnd)
		})
		for _, s := range g.shards {
			runCallbacks(&s.groupCallbacks)
		}
		if firedCount += g.firedCount; g.firedCount == 0 {
			g.skipIdleTime(end)
		}
	}
	return firedCount
}

// skipIdleTime advances the clocks to the next timer or to end, unless a timer is on its way between two shards.
func (g *shardGroup) skipIdleTime(end time.Duration) {
	for _, s := range g.shards {
		if slices.ContainsFunc(s.outboxes[g.outboxIndex], func(outbox []timer) bool { return len(outbox) > 0 }) {
			return
		}
		end = min(end, s.getNextDueTime())
	}
	for _, s := range g.shards {
		s.now = end
	}
}

// advance simulates duration. Sites run independently for siteInterval, within which no packet crosses a site link.
func (s *simulation) advance(duration time.Duration) {
	s.rateVersion++
	for end := s.now + duration; ; {
		intervalEnd := min(s.now+s.siteInterval, end)
		s.firedCount = advanceEach(s.shardGroups[1:], s.firedCount >= s.minParallelTimerCount, func(g *shardGroup) int {
			return g.advanceTo(intervalEnd, s.minParallelTimerCount)
		})
		s.advanceTo(intervalEnd)
		for _, group := range s.shardGroups {
			for _, sender := range group.shards {
				runCallbacks(&sender.fleetCallbacks)
				for _, sent := range sender.remoteOutbox {
					sent.receiver.addTimer(sent.dueAt, sent.handler)
				}
				sender.remoteOutbox, s.violation = sender.remoteOutbox[:0], cmp.Or(s.violation, sender.firstViolation)
			}
		}
		if intervalEnd == end {
			return
		}
	}
}

// advanceEach returns the sum of advance over items.
func advanceEach[Item any](items []Item, isParallel bool, advance func(Item) int) int {
	var startedCount, firedCount atomic.Int64
	var unfinished sync.WaitGroup
	advanceRemaining := func() {
		for index := int(startedCount.Add(1)) - 1; index < len(items); index = int(startedCount.Add(1)) - 1 {
			firedCount.Add(int64(advance(items[index])))
			unfinished.Done()
		}
	}
	// The caller waits for the items and not for the goroutines, of which a late one finds no item and returns.
	unfinished.Add(len(items))
	if isParallel {
		for range min(runtime.GOMAXPROCS(0), len(items)) - 1 {
			go advanceRemaining()
		}
	}
	advanceRemaining()
	unfinished.Wait()
	return int(firedCount.Load())
}
