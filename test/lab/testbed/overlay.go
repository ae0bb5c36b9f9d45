package testbed

import (
	"errors"
	"os"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
)

// NewOnOverlay is like New for separate machines. It needs no privileges and
// creates no devices. A node can run processes only on its own machine, after
// Overlay.StartMachine.
func NewOnOverlay(description *scenario.Scenario, parentDirectory, logDirectory string) (*Testbed, *network.Overlay, error) {
	if len(description.Fleet.FaultyDisks) > 0 || len(description.Fleet.ClockOffsets) > 0 {
		return nil, nil, errors.New("separate machines support neither fleet.faulty_disks nor fleet.clock_offsets")
	}
	overlay, err := network.NewOverlay(buildNetworkConfig(description.Topology))
	if err != nil {
		return nil, nil, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "rackswarm-lab-")
	if err != nil {
		return nil, nil, err
	}
	bed := &Testbed{Scenario: description, Network: overlay.Network, Directory: directory, builder: overlay, logDirectory: logDirectory}
	for _, stage := range []func() error{bed.addSwitches, bed.addNodes, bed.addServiceHosts} {
		if err := stage(); err != nil {
			return nil, nil, errors.Join(err, bed.Close())
		}
	}
	return bed, overlay, nil
}
