package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadStaysAheadOfTheSwarm(t *testing.T) {
	const pieceBytes, duration = 1 << 20, 10 * time.Second
	for swarmRate, expectedRate := range map[float64]float64{0: 3.75e9, 125e6: 3.75e9, 3e9: 3.75e9, 10e9: 12e9} {
		startTime := time.Unix(1, 0)
		now, uploadedBytes := startTime, 0.0
		pacer := uploadPacer{getSentBytes: func() int64 { return int64(swarmRate * now.Sub(startTime).Seconds()) }}
		for ; now.Sub(startTime) < duration; uploadedBytes += pieceBytes {
			now = now.Add(pacer.reserveBytes(now, pieceBytes))
		}
		require.InEpsilon(t, expectedRate, uploadedBytes/duration.Seconds(), 0.02, "swarm rate %g", swarmRate)
	}
}
