package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/upload"
)

const (
	// probeDuration is how long the probes run after the first origin has answered.
	probeDuration = 250 * time.Millisecond
	// A probe has 1/probeSizeDivisor of the source's size, up to maxProbeBytes, which is probeDuration at 1 Gbit/s.
	probeSizeDivisor = 16
	maxProbeBytes    = 32 << 20
	// minComparableShare is the share of the fastest origin's probe bytes from which another counts as equally fast.
	minComparableShare = 0.7
)

// computeProbeSize returns the bytes that each of originCount origins receives. The probes together keep to maxBitsPerSecond, unless that is 0.
func computeProbeSize(sourceBytes, maxBitsPerSecond int64, originCount int) int64 {
	sizeBytes := min(sourceBytes/probeSizeDivisor, maxProbeBytes)
	if maxBitsPerSecond > 0 {
		sizeBytes = min(sizeBytes, int64(probeDuration.Seconds()*float64(maxBitsPerSecond)/8)/int64(originCount))
	}
	return sizeBytes
}

// probeOrigins sends up to probeBytes to each origin at once, and returns how many each has confirmed, by name.
// It ends early once the first of origins has confirmed all, since no other can then precede that one.
func (o *Operator) probeOrigins(ctx context.Context, origins []trackerclient.Origin, probeBytes int64) map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, originAttemptTimeout)
	defer cancel()
	startTimer := sync.OnceFunc(func() { time.AfterFunc(probeDuration, cancel) })
	byteCounts := make([]int64, len(origins))
	var probes sync.WaitGroup
	for index, origin := range origins {
		probes.Go(func() {
			client, err := upload.Dial(ctx, o.dialer, origin.Address)
			if err != nil { // The upload reports the failure of an origin.
				return
			}
			defer client.Close()
			startTimer()
			// The answer itself counts, so that the origin precedes those that have given none.
			if byteCounts[index] = 1 + client.SendProbe(ctx, probeBytes); index == 0 && byteCounts[index] > probeBytes {
				cancel()
			}
		})
	}
	probes.Wait()
	byteCountsByName := map[string]int64{}
	for index, origin := range origins {
		byteCountsByName[origin.Name] = byteCounts[index]
	}
	return byteCountsByName
}

// sortOriginsBySpeed takes a result of probeOrigins. The origins that are about as fast as
// the fastest keep their order, so that successive and concurrent publications meet at one.
func sortOriginsBySpeed(origins []trackerclient.Origin, probedBytes map[string]int64) {
	var comparableBytes int64
	for _, byteCount := range probedBytes {
		comparableBytes = max(comparableBytes, byteCount-int64((1-minComparableShare)*float64(byteCount)))
	}
	slices.SortStableFunc(origins, func(a, b trackerclient.Origin) int {
		return cmp.Compare(min(probedBytes[b.Name], comparableBytes), min(probedBytes[a.Name], comparableBytes))
	})
}

// connectFastestOrigin is connectOrigin for the first connection. It calls getSourceBytes, which may block, only if there is a choice.
func (c *originConnector) connectFastestOrigin(ctx context.Context, maxBitsPerSecond int64, getSourceBytes func() int64) error {
	if err := c.refreshOrigins(ctx); err != nil {
		return err
	}
	if len(c.origins) > 1 {
		c.probedBytes = c.operator.probeOrigins(ctx, c.origins, computeProbeSize(getSourceBytes(), maxBitsPerSecond, len(c.origins)))
		sortOriginsBySpeed(c.origins, c.probedBytes)
	}
	return c.connectOrigin(ctx)
}
