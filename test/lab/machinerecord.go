package lab

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
	"rackswarm/test/lab/workload"
)

// MachineRecord is what one machine observed. MergeMachines turns the records of all machines into a Result.
type MachineRecord struct {
	Name           string    `json:"name"`
	ScenarioDigest string    `json:"scenario_digest"`
	Start          time.Time `json:"start"`
	WaitFloors     float64   `json:"wait_floors"`
	CoreCount      int       `json:"core_count"`

	Samples        []machineSample  `json:"samples"`
	History        history.History  `json:"history"`
	ServiceSamples workload.Samples `json:"service_samples"`
	Violations     []string         `json:"violations,omitempty"`
	// Trees holds the sources on the operator's machine, and the active release on a server's.
	Trees map[string]history.Tree `json:"trees,omitempty"`

	isMissing bool // set by MergeMachines on the empty record of a machine that has none
}

type machineSample struct {
	Counters       network.Counters `json:"counters"`
	Usage          testbed.Usage    `json:"usage"`
	IdleCPUSeconds float64          `json:"idle_cpu_seconds"`
	LabCPUSeconds  float64          `json:"lab_cpu_seconds"`
}

func computeScenarioDigest(description *scenario.Scenario) (string, error) {
	encoded, err := json.Marshal([]any{description.Topology, description.Service, description.Fleet, description.Release, description.Derived, description.Steps})
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

// indexMachineRecords returns records by machine name. It requires that all are of
// description, have the same start time and wait floors, and are of different machines.
func indexMachineRecords(description *scenario.Scenario, records []*MachineRecord) (map[string]*MachineRecord, error) {
	digest, err := computeScenarioDigest(description)
	if err != nil {
		return nil, err
	}
	indexed := map[string]*MachineRecord{}
	for _, record := range records {
		switch first := records[0]; {
		case record.ScenarioDigest != digest:
			return nil, fmt.Errorf("%s ran another scenario, or with other settings", record.Name)
		case !record.Start.Equal(first.Start) || record.WaitFloors != first.WaitFloors:
			return nil, fmt.Errorf("%s started at %s with %g wait floors, but %s at %s with %g",
				record.Name, record.Start, record.WaitFloors, first.Name, first.Start, first.WaitFloors)
		case indexed[record.Name] != nil:
			return nil, fmt.Errorf("%s has more than one record", record.Name)
		}
		indexed[record.Name] = record
	}
	return indexed, nil
}
