package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"rackswarm/test/simulator"
)

type simulateCommand struct {
	scenarioFlags

	Seed          uint64        `help:"Seed of every random choice." default:"1"`
	SiteRoundTrip time.Duration `help:"Propagation delay of each site link, both ways."`
	JSON          bool          `help:"Print the measurements as one line of JSON."`
}

func (c *simulateCommand) Run() error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	measurements, err := simulator.Run(description, simulator.Options{Seed: c.Seed, SiteRoundTrip: c.SiteRoundTrip})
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
