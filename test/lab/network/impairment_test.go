package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildImpairedRing(t *testing.T, impairments Impairments) *Network {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	ring := buildRing(t, 0, 0)
	ring.config.Impairments = impairments
	require.NoError(t, ring.InstallImpairments())
	return ring
}

// countDeliveredDatagrams sends datagramCount small UDP packets, and returns how many arrive.
func countDeliveredDatagrams(t *testing.T, from, to *Host, datagramCount int) (deliveredCount int) {
	t.Helper()
	var sender, receiver *net.UDPConn
	address := &net.UDPAddr{IP: to.Address.AsSlice(), Port: 7000}
	require.NoError(t, to.Run(func() (err error) { receiver, err = net.ListenUDP("udp4", address); return err }))
	defer receiver.Close()
	require.NoError(t, from.Run(func() (err error) { sender, err = net.DialUDP("udp4", nil, address); return err }))
	defer sender.Close()
	for range datagramCount {
		_, err := sender.Write([]byte{0})
		require.NoError(t, err)
	}
	for ; deliveredCount < datagramCount; deliveredCount++ {
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Second)))
		if _, err := receiver.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return deliveredCount
}

func TestLossDropsOnlyPacketsFromOtherSites(t *testing.T) {
	const datagramCount = 100
	ring := buildConfiguredRing(t, Config{Impairments: Impairments{SiteLoss: 0.5}}, 0)
	local, remote := ring.Racks[0].Hosts, ring.Racks[1].Hosts
	require.Equal(t, datagramCount, countDeliveredDatagrams(t, local[0], local[1], datagramCount))
	require.InDelta(t, datagramCount/2, countDeliveredDatagrams(t, local[0], remote[0], datagramCount), 30, "six standard deviations")
}

func TestLossDropsSingleSegmentsOfABatch(t *testing.T) {
	const segmentBytes, headerBytes = 4, tcpOffset + 20
	frame := append(make([]byte, headerBytes), "aaaabbbbccccddddee"...)
	binary.NativeEndian.PutUint16(frame[segmentSizeOffset:], segmentBytes)
	frame[tcpLengthOffset], frame[tcpFlagsOffset] = 5<<4, tcpFinishFlag
	var actual []string
	segmentIndex := -1
	dropSegments(frame, func() bool { segmentIndex++; return segmentIndex == 0 || segmentIndex == 3 }, func(run []byte) {
		require.Equal(t, len(run)-ipOffset, int(binary.BigEndian.Uint16(run[ipLengthOffset:])))
		actual = append(actual, fmt.Sprintf("%s at %d, flags %d", run[headerBytes:], binary.BigEndian.Uint32(run[sequenceOffset:]), run[tcpFlagsOffset]))
	})
	require.Equal(t, []string{"bbbbcccc at 4, flags 0", "ee at 16, flags 1"}, actual)
}

func TestKernelAcceptsTheRemainsOfABatch(t *testing.T) {
	ring := buildConfiguredRing(t, Config{Impairments: Impairments{SiteLoss: 0.02}}, 0)
	traffic := transfer(t, ring, ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0])
	resentBytes := traffic["s0:s1"].Forward.PayloadBytes - transferBytes
	require.Positive(t, resentBytes)
	require.Less(t, resentBytes, int64(transferBytes/8), "a loss of 2%% must not take the rest of each batch with it")
}

func TestPolicerLimitsTheRateBeforeTheUplink(t *testing.T) {
	const bitsPerSecond = 20e6
	for name, impairments := range map[string]Impairments{"connection": {ConnectionRate: bitsPerSecond}, "host pair": {HostPairRate: bitsPerSecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ring := buildImpairedRing(t, impairments)
			start := time.Now()
			traffic := transfer(t, ring, ring.Racks[0].Hosts[0], ring.Racks[1].Hosts[0])
			require.Greater(t, (time.Since(start) + policerBurstDuration).Seconds(), 8*transferBytes/bitsPerSecond)
			require.Greater(t, traffic["s0:s1"].Forward.PayloadBytes, traffic["s1-r"].Forward.PayloadBytes)
		})
	}
}
