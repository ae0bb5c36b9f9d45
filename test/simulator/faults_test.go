package simulator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random fault schedule")
	seedCount = flag.Uint64("seed-count", 200, "number of random fault schedules")
)

// regressionSeeds each stalled a rollout: a peer with false holdings or one that
// stalls, or time owed under a cap that had been lifted.
var regressionSeeds = []uint64{298, 345, 436, 829, 1596, 2750, 5084, 6312, 6448}

// TestRandomFaults checks the invariants throughout random fault schedules on
// random fleets, and that every server completes once the faults have ended.
func TestRandomFaults(t *testing.T) {
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			description := generateFleet(t, random)
			description.Steps = generateSteps(description, random)
			description.Topology.SiteRoundTrip.Duration = time.Duration(random.IntN(80)) * time.Millisecond
			measurements, err := Run(description, Options{Seed: seed})
			require.NoError(t, err, "topology %+v, steps %+v", description.Topology, description.Steps)
			// A server may have to start from nothing, and a star or chain takes more than a floor.
			maxSeconds := 3*description.Topology.ComputeFloor(int64(description.Release.Size)).Seconds() + 15
			require.Less(t, measurements[0].Seconds, maxSeconds, "time from the last fault to completion")
		})
	}
}

func chooseOne[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}

func generateFleet(t *testing.T, random *rand.Rand) *scenario.Scenario {
	t.Helper()
	description, err := scenario.Load("quick", "", `timeout = "2m"`)
	require.NoError(t, err)
	shape := &description.Topology
	shape.Sites, shape.RacksPerSite = 1+random.IntN(4), 1+random.IntN(3)
	shape.RackSizes = []int{1 + random.IntN(9), 1 + random.IntN(3), 1 + random.IntN(6), 3}
	shape.SiteGraph = chooseOne(random, "mesh", "ring", "chain", "star")
	shape.Origin = fmt.Sprintf("s%d%s", 1+random.IntN(shape.Sites), chooseOne(random, "", "-r1"))
	description.Release.Size = chooseOne[scenario.Size](random, 10_000, 3_000_000, 12_000_000, 12_000_000)
	description.Derived = map[string]scenario.Derived{"fix": {Parent: "v1", Change: "fix"}}
	return description
}

// generateSteps returns a publication, random faults, the repair of every
// fault, and a wait. Peers that misbehave do so until the end.
func generateSteps(description *scenario.Scenario, random *rand.Rand) []scenario.Step {
	shape := description.Topology
	var steps []scenario.Step
	var misbehaving []string
	if random.IntN(4) == 0 {
		misbehaving = []string{"s?-r1-02"}
		description.Fleet.Offline = misbehaving
		mode := chooseOne(random, misbehaviorWrongBytes, misbehaviorStall, misbehaviorFalseHoldings)
		steps = append(steps, scenario.Step{Action: "start-mock-peer", Nodes: misbehaving, Mode: mode})
	}
	steps = append(steps, scenario.Step{Action: "publish", Release: "v1"})
	for index := range 1 + random.IntN(12) {
		site := fmt.Sprintf("s%d", 1+random.IntN(shape.Sites))
		rack := fmt.Sprintf("%s-r%d", site, 1+random.IntN(shape.RacksPerSite))
		nodes := chooseOne(random, "@schedulers", "@schedulers", "@busiest", rack+"-01", rack+"-*", site+"-*", "origin-1")
		links := chooseOne(random, []string{rack}, []string{site + ":*"}, []string{site + ":*", "*:" + site})
		share := chooseOne(random, 0, 0.01, 0.1, 1)
		fault := chooseOne(random,
			[]scenario.Step{{Action: "kill"}},
			[]scenario.Step{{Action: "kill"}, {Action: "start", Nodes: []string{"*"}}},
			[]scenario.Step{{Action: "kill", Nodes: []string{rack + "-*"}}, {Action: "replace-disk", Nodes: []string{rack + "-*"}}},
			[]scenario.Step{{Action: "pause"}},
			[]scenario.Step{{Action: "resume", Nodes: []string{"*"}}},
			[]scenario.Step{{Action: "set-rate", Share: share}},
			[]scenario.Step{{Action: "set-rate", Share: share, Links: links}},
			[]scenario.Step{{Action: "set-disk", Mode: "full"}},
			[]scenario.Step{{Action: "damage", Nodes: []string{site + "-*"}}},
			[]scenario.Step{{Action: "command", Args: []string{chooseOne(random, "pause", "resume")}}},
			[]scenario.Step{{Action: "command", Args: []string{"limit", chooseOne(random, "--rack-uplink", "--site-link")}, Share: share}},
			[]scenario.Step{{Action: "publish", Release: chooseOne(random, "fix", fmt.Sprint("v", index+2))}},
		)
		fault[0].After.Duration = time.Duration(random.ExpFloat64() * float64(time.Second))
		for _, step := range fault {
			if step.Except = misbehaving; step.Nodes == nil {
				step.Nodes = []string{nodes}
			}
			steps = append(steps, step)
		}
	}
	everyNode := []string{"*"}
	return append(steps,
		scenario.Step{Action: "resume", Nodes: everyNode, AfterFloors: random.Float64()},
		scenario.Step{Action: "start", Nodes: everyNode},
		scenario.Step{Action: "set-disk", Nodes: everyNode, Mode: "healthy"},
		scenario.Step{Action: "set-rate", Nodes: everyNode, Share: 1},
		scenario.Step{Action: "set-rate", Links: everyNode, Share: 1},
		scenario.Step{Action: "command", Args: []string{"resume"}},
		scenario.Step{Action: "command", Args: []string{"limit", "--rack-uplink"}},
		scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}},
		scenario.Step{Action: "reset-clock"},
		scenario.Step{Action: "wait", Except: misbehaving},
	)
}
