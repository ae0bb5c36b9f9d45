package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"rackswarm/test/simulator"
)

type tuningFlags struct {
	Tune []string `help:"A field of tuning.Parameters, as NAME=VALUE. Repeatable."`
}

type simulateCommand struct {
	scenarioFlags
	tuningFlags

	Seed            uint64        `help:"Seed of every random choice." default:"1"`
	HashingDuration time.Duration `help:"Stream each publication over this time."`
	PairQueues      bool          `help:"Queue at topology.host_pair_share instead of dropping."`
	DecodeRate      float64       `help:"Piece bytes per second that one server can import."`
	PieceScale      int           `help:"Simulate this many pieces as one, and charge CPU and control bytes for all."`
	Sequential      bool          `help:"Simulate even a large fleet on one goroutine, without the delays between shards."`
	JSON            bool          `help:"Print the measurements as one line of JSON."`
}

func (c *simulateCommand) Run() error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	parameters, err := simulator.ParseTuning(c.Tune...)
	if err != nil {
		return err
	}
	prepareSimulationHeap(len(description.Topology.BuildLayout().Racks))
	measurements, err := simulator.Run(description, simulator.Options{
		Seed: c.Seed, Tuning: parameters, HashingDuration: c.HashingDuration, HasPairQueues: c.PairQueues, DecodeBytesPerSecond: c.DecodeRate,
		PieceScale: c.PieceScale, IsSequential: c.Sequential,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(measurements)
	}
	for _, measurement := range measurements {
		fmt.Printf("%s, simulated: %s\n", description.Name, measurement)
	}
	return nil
}
