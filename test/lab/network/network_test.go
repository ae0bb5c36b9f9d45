package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// buildRing returns three sites in a ring, each with one rack of two hosts.
func buildRing(t *testing.T, rackPoolRate int64, roundTrip time.Duration) *Network {
	t.Helper()
	return buildConfiguredRing(t, Config{RackPoolRate: rackPoolRate}, roundTrip)
}

func buildConfiguredRing(t *testing.T, config Config, roundTrip time.Duration) *Network {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	config.Queue, config.CongestionControl = 50*time.Millisecond, "reno"
	ring := New(config)
	t.Cleanup(func() { require.NoError(t, ring.Close()) })
	for siteIndex := range 3 {
		site, err := ring.AddSite(fmt.Sprint("s", siteIndex))
		require.NoError(t, err)
		rack, err := ring.AddRack(site, site.Name+"-r", 200e6)
		require.NoError(t, err)
		for hostIndex := range 2 {
			_, err := ring.AddHost(rack, fmt.Sprint(rack.Name, "-", hostIndex), 2e9, false)
			require.NoError(t, err)
		}
	}
	for index, site := range ring.Sites {
		require.NoError(t, ring.AddSiteLink(site, ring.Sites[(index+1)%3], 400e6, roundTrip))
	}
	require.NoError(t, ring.InstallNeighbors())
	require.NoError(t, ring.UpdateRoutes())
	return ring
}

const transferBytes = 2 << 20

// transfer sends transferBytes over TCP and returns the traffic that this caused.
func transfer(t *testing.T, ring *Network, from, to *Host) Counters {
	t.Helper()
	before, err := ring.ReadCounters()
	require.NoError(t, err)
	sender, receiver, err := connectPair(t.Context(), from.Namespace, to.Namespace, to.Address)
	require.NoError(t, err)
	defer sender.Close()
	defer receiver.Close()
	var group errgroup.Group
	group.Go(func() error {
		_, err := sender.Write(make([]byte, transferBytes))
		return err
	})
	_, err = io.CopyN(io.Discard, receiver, transferBytes)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
	after, err := ring.ReadCounters()
	require.NoError(t, err)
	return after.Subtract(before)
}

func TestCountersExcludeHeadersOnEveryHop(t *testing.T) {
	ring := buildRing(t, 0, 0)
	traffic := transfer(t, ring, ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0])

	for _, counter := range []Counter{traffic["s0-r"].Reverse, traffic["s0:s1"].Forward, traffic["s1-r"].Forward, traffic["s1-r-0"].Forward} {
		// Headers would add 4.5%. The tolerance covers one spurious retransmission of a batch.
		require.InEpsilon(t, transferBytes, counter.PayloadBytes, 0.035)
	}
	require.Greater(t, traffic["s1-r"].Forward.WireBytes, int64(transferBytes*104/100))
	require.Less(t, traffic["s1-r"].Reverse.PayloadBytes, int64(transferBytes/100))
	require.Zero(t, traffic["s1:s2"].Forward.WireBytes)
}

func TestCutLinkDropsPacketsUntilRoutesAreUpdated(t *testing.T) {
	ring := buildRing(t, 0, 0)
	from, to := ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0]
	transfer(t, ring, from, to)
	require.NoError(t, ring.SiteLinks[0].SetRateShare(0))

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, _, err := connectPair(ctx, from.Namespace, to.Namespace, to.Address)
	require.ErrorContains(t, err, "timeout")
	counters, err := ring.ReadCounters()
	require.NoError(t, err)
	require.Positive(t, counters["s0:s1"].Forward.Drops)
	require.GreaterOrEqual(t, counters["s0:s1"].Forward.PayloadBytes, int64(transferBytes), "cutting must keep the counters")

	require.NoError(t, ring.UpdateRoutes())
	require.GreaterOrEqual(t, transfer(t, ring, from, to)["s1:s2"].Reverse.PayloadBytes, int64(transferBytes))
}

func TestDelayedLinkHoldsEveryPacket(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	ring := buildRing(t, 0, roundTrip)
	from, to := ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0]

	start := time.Now()
	dialed, accepted, err := connectPair(t.Context(), from.Namespace, to.Namespace, to.Address)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), roundTrip)
	require.NoError(t, errors.Join(dialed.Close(), accepted.Close()))
	require.GreaterOrEqual(t, transfer(t, ring, from, to)["s0:s1"].Forward.PayloadBytes, int64(transferBytes))
}

func TestRackPoolCarriesLocalTraffic(t *testing.T) {
	ring := buildRing(t, 1e9, 0)
	rack := ring.Racks[0]
	traffic := transfer(t, ring, rack.Hosts[0], rack.Hosts[1])

	pool, err := rack.pool.readShapedCounter()
	require.NoError(t, err)
	require.GreaterOrEqual(t, pool.PayloadBytes, int64(transferBytes))
	require.Zero(t, traffic[rack.Name].Reverse.PayloadBytes)
}

func TestLoweredRateSlowsABusyLinkWithoutBlockingIt(t *testing.T) {
	ring := buildRing(t, 0, 0)
	from, to, uplink := ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0], ring.Racks[0].Uplink
	sender, receiver, err := connectPair(t.Context(), from.Namespace, to.Namespace, to.Address)
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error {
		for block := make([]byte, transferBytes); ; {
			if _, err := sender.Write(block); err != nil {
				return err
			}
		}
	})
	defer func() {
		require.NoError(t, errors.Join(sender.Close(), receiver.Close()))
		require.Error(t, group.Wait())
	}()
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.CopyN(io.Discard, receiver, 4*transferBytes)
	require.NoError(t, err)

	// The queue now holds batches of 64 KiB, and 10 ms at the new rate are 25 kB.
	require.NoError(t, uplink.SetRateShare(0.1))
	before, err := uplink.readTraffic()
	require.NoError(t, err)
	startedAt := time.Now()
	for carried := (Traffic{}); carried.Reverse.PayloadBytes < transferBytes; carried = carried.Subtract(before) {
		_, err = io.CopyN(io.Discard, receiver, 64<<10)
		require.NoError(t, err, "the link has carried %d bytes at the lower rate", carried.Reverse.PayloadBytes)
		carried, err = uplink.readTraffic()
		require.NoError(t, err)
	}
	require.Less(t, 8*transferBytes/time.Since(startedAt).Seconds(), 0.11*float64(uplink.BitsPerSecond), "bits per second")
}
