package network

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// Counters maps the names of uplinks, site links and hosts to their traffic.
type Counters map[string]Traffic

// Subtract returns the traffic since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	difference := make(Counters, len(c))
	for name, traffic := range c {
		difference[name] = traffic.Subtract(earlier[name])
	}
	return difference
}

// ReadCounters reads the kernel's counters of every link and host.
func (n *Network) ReadCounters() (Counters, error) {
	counters := Counters{}
	for _, link := range n.ListLinks() {
		traffic, err := link.readTraffic()
		if err != nil {
			return nil, err
		}
		counters[link.Name] = traffic
	}
	for _, parent := range n.listSwitches() {
		if err := parent.readPortCounters(counters); err != nil {
			return nil, fmt.Errorf("read the port counters of %s: %w", parent.Name, err)
		}
	}
	return counters, nil
}

// readPortCounters reads all ports with one file read, which costs much less than a netlink dump.
func (s *Switch) readPortCounters(counters Counters) error {
	return s.bridge.namespace.Run(func() error {
		thread, err := procfs.NewFS("/proc/thread-self")
		if err != nil {
			return err
		}
		devices, err := thread.NetDev()
		for _, host := range s.Hosts {
			port := devices[host.Port.Name]
			counters[host.Port.Name] = Traffic{
				Forward: newCounter(int64(port.TxBytes), int64(port.TxPackets), int64(port.TxDropped)),
				Reverse: newCounter(int64(port.RxBytes), int64(port.RxPackets), int64(port.RxDropped)),
			}
		}
		return err
	})
}
