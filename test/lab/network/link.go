package network

import (
	"errors"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// headerBytes is the size of the Ethernet, IPv4 and TCP (with timestamps) headers of one packet.
	headerBytes = 14 + 20 + 32
	// frameBytes is the size of a full Ethernet frame.
	frameBytes = 1514
	// WireOverhead is the ratio of a full frame to its payload.
	WireOverhead = float64(frameBytes) / (frameBytes - headerBytes)
	// burstDuration sizes the token bucket. It hides timer latency on a busy machine.
	burstDuration = 10 * time.Millisecond
	// minQueueFrames keeps TCP working on links so slow that their queue would hold less.
	minQueueFrames = 8
)

// Link is a full-duplex link. Forward is from A to B, which for an uplink or a
// host's port is inward: from the site to the rack, or from the switch to the host.
type Link struct {
	Name          string
	BitsPerSecond int64 // nominal rate of each direction
	RoundTrip     time.Duration

	a, b  *device
	queue time.Duration
	isCut bool
}

// Counter is the traffic that one direction of a link has carried.
type Counter struct {
	PayloadBytes int64 // bytes less packet headers
	WireBytes    int64
	Drops        int64
}

// Subtract returns the traffic since earlier.
func (c Counter) Subtract(earlier Counter) Counter {
	return Counter{c.PayloadBytes - earlier.PayloadBytes, c.WireBytes - earlier.WireBytes, c.Drops - earlier.Drops}
}

// Traffic holds the counters of both directions of a link.
type Traffic struct {
	Forward, Reverse Counter
}

// Subtract returns the traffic since earlier.
func (t Traffic) Subtract(earlier Traffic) Traffic {
	return Traffic{t.Forward.Subtract(earlier.Forward), t.Reverse.Subtract(earlier.Reverse)}
}

// newCounter is correct with segmentation offload, because the kernel counts
// bytes and packets consistently: a qdisc counts every segment with its headers,
// and a veth device counts a whole batch as one packet with one set of headers.
func newCounter(bytes, packets, drops int64) Counter {
	return Counter{PayloadBytes: max(0, bytes-packets*headerBytes), WireBytes: bytes, Drops: drops}
}

// SetRateShare shapes both directions to share of the nominal rate. A share of 0
// silently drops every packet. Counters are kept.
func (l *Link) SetRateShare(share float64) error {
	l.isCut = share == 0
	bitsPerSecond := int64(share * float64(l.BitsPerSecond))
	if err := errors.Join(l.a.shape(bitsPerSecond, l.queue), l.b.shape(bitsPerSecond, l.queue)); err != nil {
		return fmt.Errorf("shape link %s to %d bit/s: %w", l.Name, bitsPerSecond, err)
	}
	return nil
}

// shape installs or changes the token bucket filter on the egress of d.
func (d *device) shape(bitsPerSecond int64, queue time.Duration) error {
	bytesPerSecond := uint64(max(bitsPerSecond/8, frameBytes))
	burstBytes := max(uint32(float64(bytesPerSecond)*burstDuration.Seconds()), 2*frameBytes)
	limitBytes := max(uint32(float64(bytesPerSecond)*queue.Seconds()), minQueueFrames*frameBytes)
	if bitsPerSecond == 0 {
		limitBytes = 1 // no packet fits
	}
	handle, index := d.namespace.netlink, d.link.Attrs().Index
	filter := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
		Rate:       bytesPerSecond,
		Buffer:     netlink.Xmittime(bytesPerSecond, burstBytes),
		Limit:      limitBytes,
	}
	isSmaller := burstBytes < d.burstBytes
	d.burstBytes = burstBytes
	if err := handle.QdiscReplace(filter); err != nil || !isSmaller {
		return err
	}
	// The filter splits an offloaded batch only as it enters the queue, so a queued batch above burstBytes would never
	// leave. Replacing and deleting the queue drops it, and a filter without a queue creates one of limitBytes.
	queueDiscipline := &netlink.GenericQdisc{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(2, 0), Parent: netlink.MakeHandle(1, 1)}, QdiscType: "bfifo",
	}
	return errors.Join(handle.QdiscAdd(queueDiscipline), handle.QdiscDel(queueDiscipline), handle.QdiscReplace(filter))
}

func (d *device) readShapedCounter() (Counter, error) {
	qdiscs, err := d.namespace.netlink.QdiscList(d.link)
	if err != nil {
		return Counter{}, err
	}
	for _, qdisc := range qdiscs {
		if statistics := qdisc.Attrs().Statistics; qdisc.Type() == "tbf" && statistics != nil {
			return newCounter(int64(statistics.Basic.Bytes), int64(statistics.Basic.Packets), int64(statistics.Queue.Drops)), nil
		}
	}
	return Counter{}, errors.New("no tbf qdisc with statistics")
}

func (l *Link) readTraffic() (Traffic, error) {
	forward, forwardErr := l.a.readShapedCounter()
	reverse, reverseErr := l.b.readShapedCounter()
	if err := errors.Join(forwardErr, reverseErr); err != nil {
		return Traffic{}, fmt.Errorf("read the counters of link %s: %w", l.Name, err)
	}
	return Traffic{forward, reverse}, nil
}
