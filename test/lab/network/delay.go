package network

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxTapFrameBytes holds an offloaded batch of segments and its virtio header.
	maxTapFrameBytes = 66 << 10
	// maxDelayedFrameCount bounds the frames in one queue, and the queue of a tap device.
	maxDelayedFrameCount = 1 << 14
	// delayQueueCount is the number of writers in one direction. A write runs the rest of the frame's path,
	// which saturates one thread at a few hundred Mbit/s. Each connection keeps to one writer.
	delayQueueCount = 7
	// jitterInterval is the time between two independent values of a varying delay. It exceeds any jitter, so frames keep their order.
	jitterInterval = 200 * time.Millisecond
)

// delayLine joins two tap devices and holds each frame for a time. It
// replaces netem, which some kernels lack. Frames stay offloaded, so it costs
// two copies per batch of up to 64 KiB.
type delayLine struct {
	taps    [2]*os.File
	workers sync.WaitGroup
}

type delayedFrame struct {
	data  []byte
	dueAt time.Time
}

// delayModel is the delay of one direction: a base, plus 0 to jitter, which is interpolated between random values.
type delayModel struct {
	base, jitter time.Duration
	seed         uint64
	start        time.Time
}

func (m delayModel) computeDelay(now time.Time) time.Duration {
	if m.jitter == 0 {
		return m.base
	}
	index, fraction := math.Modf(now.Sub(m.start).Seconds() / jitterInterval.Seconds())
	drawShare := func(index float64) float64 { return rand.New(rand.NewPCG(m.seed, uint64(index))).Float64() }
	return m.base + time.Duration(float64(m.jitter)*((1-fraction)*drawShare(index)+fraction*drawShare(index+1)))
}

// createDelayedPair is like createVethPair between two sites, with a one-way delay and the configured loss.
func (n *Network) createDelayedPair(sites [2]*Switch, name string, delay time.Duration) (localEnd, remoteEnd *device, err error) {
	line := new(delayLine)
	n.delayLines = append(n.delayLines, line)
	var ends [2]*device
	for index, site := range sites {
		namespace := site.bridge.namespace
		if line.taps[index], err = openTap(namespace, name); err != nil {
			return nil, nil, fmt.Errorf("create tap device %s: %w", name, err)
		}
		if ends[index], err = enableDevice(namespace, name); err != nil {
			return nil, nil, err
		}
		if err := namespace.netlink.LinkSetTxQLen(ends[index].link, maxDelayedFrameCount); err != nil {
			return nil, nil, err
		}
	}
	for index, tap := range line.taps {
		model := delayModel{delay, n.config.Impairments.SiteJitter, uint64(2*len(n.delayLines) + index), time.Now()}
		line.forwardFrames(tap, line.taps[1-index], model, lossModel{n.config.Impairments.SiteLoss, sites[1-index].subnet[0]})
	}
	return ends[0], ends[1], nil
}

func openTap(namespace *Namespace, name string) (tap *os.File, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	err = namespace.Run(func() error {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		err = errors.Join(
			unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
			unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		)
		if err != nil {
			return errors.Join(err, unix.Close(descriptor))
		}
		tap = os.NewFile(uintptr(descriptor), name)
		return nil
	})
	return tap, err
}

// forwardFrames starts the goroutines of one direction, which end when source is closed.
func (l *delayLine) forwardFrames(source, destination *os.File, model delayModel, loss lossModel) {
	var queues [delayQueueCount]chan delayedFrame
	for index := range queues {
		queues[index] = make(chan delayedFrame, maxDelayedFrameCount)
		l.workers.Go(func() {
			for frame := range queues[index] {
				time.Sleep(time.Until(frame.dueAt))
				_, _ = destination.Write(frame.data) // A refused frame is a lost packet.
			}
		})
	}
	l.workers.Go(func() {
		for buffer := make([]byte, maxTapFrameBytes); ; {
			size, err := source.Read(buffer)
			if err != nil {
				break
			}
			queue := queues[crc32.ChecksumIEEE(buffer[addressesOffset:sequenceOffset])%delayQueueCount]
			now := time.Now()
			dueAt := now.Add(model.computeDelay(now))
			loss.applyLoss(buffer[:size], func(data []byte) { queue <- delayedFrame{data, dueAt} })
		}
		for _, queue := range &queues {
			close(queue)
		}
	})
}

func (l *delayLine) close() (err error) {
	for _, tap := range l.taps {
		if tap != nil {
			err = errors.Join(err, tap.Close())
		}
	}
	l.workers.Wait()
	return err
}
