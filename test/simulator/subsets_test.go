//go:build !race

package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/test/lab/scenario"
)

const shardCount = 8

// selectShards returns the pieces of c in the given shards, which are equal ranges.
func selectShards(c *content, shards ...int) *bitset.BitSet {
	pieces := bitset.New(uint(c.pieceCount))
	for _, shard := range shards {
		pieces.FlipRange(uint(shard*c.pieceCount/shardCount), uint((shard+1)*c.pieceCount/shardCount))
	}
	return pieces
}

// publishWithRequests takes the shards of each server from listShards, which returns nil for all.
func (f testFleet) publishWithRequests(listShards func(rackIndex, serverIndex int) []int) *content {
	f.publishVersion("v1")
	c, indexes, rackIndex := f.newest.files, map[*rack]int{}, -1
	c.requests = map[string]swarm.Request{}
	for _, s := range f.servers[:len(f.servers)-1] {
		if indexes[s.rack] == 0 {
			rackIndex++
		}
		if shards := listShards(rackIndex, indexes[s.rack]); shards != nil {
			c.requests[s.Name] = swarm.Request{Pieces: selectShards(c, shards...)}
		}
		indexes[s.rack]++
	}
	return c
}

// requireOnlyRequestedPieces returns the largest union of a rack, as a share of c.
func (f testFleet) requireOnlyRequestedPieces(c *content, maxExcessShare float64) (maxShare float64) {
	f.t.Helper()
	unions := map[*rack]*bitset.BitSet{}
	for _, s := range f.servers[:len(f.servers)-1] {
		requested := c.requests[s.Name].Pieces
		if requested == nil {
			requested = bitset.New(uint(c.pieceCount)).SetAll()
		}
		require.True(f.t, requested.Equal(s.held[c.id]), s.Name)
		if unions[s.rack] == nil {
			unions[s.rack] = requested.Clone()
		}
		unions[s.rack].InPlaceUnion(requested)
	}
	for r, union := range unions {
		share := float64(union.Count()) / float64(c.pieceCount)
		require.Less(f.t, f.countCopies(r.uplink.in), share*(1+maxExcessShare)+0.01)
		maxShare = max(maxShare, share)
	}
	return maxShare
}

func TestRackImportsOnlyTheUnionOfItsRequests(t *testing.T) {
	for name, listShards := range map[string]func(rackIndex, serverIndex int) []int{
		"one shard for each server":         func(_, server int) []int { return []int{server % shardCount} },
		"two shards for each rack":          func(rack, server int) []int { return []int{(2*rack + server%2) % shardCount} },
		"a common shard and one of its own": func(_, server int) []int { return []int{shardCount - 1, server % 3} },
		"one server requests everything": func(rack, server int) []int {
			if rack == 4 && server == 5 {
				return nil
			}
			return []int{server % 4}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireMedians(t, func(seed uint64) []result {
				f := startFleet(t, seed, "topology.servers_per_rack = 12", `release.size = "200MiB"`, `topology.site_link_rate = "400Mbit"`)
				c := f.publishWithRequests(listShards)
				f.waitForServers()
				return []result{{"floors", f.measurements[0].Floors, 1.25*f.requireOnlyRequestedPieces(c, 0.05) + 0.05}}
			})
		})
	}
}

func TestRandomRequestsAreCompletedAfterServersFail(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := startFleet(t, seed+1, "topology.sites = 3", "topology.servers_per_rack = 6", `topology.site_graph = "`+chooseOne(random, "mesh", "chain")+`"`)
		c := f.publishWithRequests(func(int, int) []int { return random.Perm(shardCount)[:1+random.IntN(3)] })
		f.advance(time.Second)
		failing := []string{f.findScheduler("s1"), "s2-r?-01"}
		f.runStep(scenario.Step{Action: "kill", Nodes: failing})
		f.waitForServers(failing...)
		f.runStep(scenario.Step{Action: "start"})
		f.waitForServers()
		f.requireOnlyRequestedPieces(c, 1)
	}
}

func TestChangedRequestFetchesOnlyItsNewPieces(t *testing.T) {
	f := startFleet(t, 1)
	c := f.publishWithRequests(func(int, int) []int { return []int{0} })
	f.waitForServers()
	for _, s := range f.servers[:len(f.servers)-1] {
		c.requests[s.Name] = swarm.Request{Pieces: selectShards(c, 0, 5)}
		delete(s.completedAt, c)
		s.handleEvent(swarm.RequestChanged{Content: c.id, Request: c.requests[s.Name]})
	}
	f.waitForServers()
	f.requireOnlyRequestedPieces(c, 0.05)
}

func TestHigherPriorityPrecedesASmallerContent(t *testing.T) {
	f := startFleet(t, 1, `channels.large = { subscribers = ["s*"], size_share = 1.5 }`)
	f.publishVersion("v1")
	small := f.newest.files
	f.runStep(scenario.Step{Action: "publish", Release: "large", KeepsClock: true})
	large := f.releases["large"].files
	large.requests = map[string]swarm.Request{}
	for _, s := range f.servers {
		large.requests[s.Name] = swarm.Request{Priority: 1}
	}
	f.runStep(scenario.Step{Action: "wait", Release: "large"})
	f.runStep(scenario.Step{Action: "wait", Release: "v1"})
	for _, s := range f.servers[:len(f.servers)-1] {
		require.Less(t, s.completedAt[large], s.completedAt[small], s.Name)
	}
}
