package trackerclient

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// readMockStream serves trackers whose addresses name their behavior. Each one
// that answers knows one server, with its own name.
func readMockStream(ctx context.Context, address string, yield func(*fleetstatus.Snapshot) bool) error {
	snapshot := fleetstatustest.NewSnapshot(record.Channel{}, fleetstatustest.NewServer(address))
	switch address {
	case "down":
		return errors.New("connection refused")
	case "hung":
		<-ctx.Done()
		return ctx.Err()
	case "slow":
		wakeup.Sleep(ctx, firstAnswerTimeout/2)
	case "member":
		snapshot.State.Trackers.Addresses = []string{"member", "slow"}
	}
	for yield(snapshot) && wakeup.Sleep(ctx, time.Second) {
		continue
	}
	return ctx.Err()
}

func TestWatchHearsEveryTrackerBeforeFirstSnapshot(t *testing.T) {
	for name, testCase := range map[string]struct {
		addresses           []string
		expectedServerCount int
		expectedDelay       time.Duration
	}{
		"slow tracker":        {[]string{"fast", "slow"}, 2, firstAnswerTimeout / 2},
		"unlisted member":     {[]string{"member"}, 2, firstAnswerTimeout / 2},
		"tracker that failed": {[]string{"fast", "down"}, 1, 0},
		"silent tracker":      {[]string{"fast", "hung"}, 1, firstAnswerTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				require.NoError(t, NewClient(testCase.addresses, nil).watchTrackers(t.Context(), WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
					require.Len(t, snapshot.Nodes, testCase.expectedServerCount)
					return true, nil
				}, readMockStream))
				require.Equal(t, testCase.expectedDelay, time.Since(start))
			})
		})
	}
}

func TestWatchFailsOrReportsOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := NewClient([]string{"down"}, nil).watchTrackers(t.Context(), WatchOptions{}, nil, readMockStream)
		require.ErrorIs(t, err, ErrUnreachable)
		require.ErrorContains(t, err, "connection refused")

		ctx, cancel := context.WithTimeout(t.Context(), 3*RetryTimeout+time.Second)
		defer cancel()
		outageCount := 0
		err = NewClient([]string{"hung"}, nil).watchTrackers(ctx, WatchOptions{OnOutage: func(error) { outageCount++ }}, nil, readMockStream)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3, outageCount)
	})
}

func FuzzDecodeStatusStream(f *testing.F) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(f, err)
	trusted := credentialstest.NewFleet(f).Node
	server := fleetstatustest.NewServer("a\x1b", fleetstatustest.WithDownload(fleetstatustest.NewRelease("v1", 1), 5, 1))
	node := &trackerpb.NodeStatus{Member: trackerpb.NewMember(server.Member)}
	node.Details, node.Progress = fleetstatus.EncodeReport(&server.Report)
	var seed bytes.Buffer
	_, err = protodelim.MarshalTo(&seed, &trackerpb.Snapshot{Nodes: []*trackerpb.NodeStatus{node}})
	require.NoError(f, err)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, messages []byte) {
		for _, stream := range [][]byte{messages, encoder.EncodeAll(messages, nil)} {
			err := NewClient(nil, transport.NewDialer(trusted, transport.Options{})).decodeStatusStream(bytes.NewReader(stream), nil, "tracker", func(snapshot *fleetstatus.Snapshot, _ *record.Record) bool {
				snapshot.State = fleetstatustest.NewSnapshot(record.Channel{Active: fleetstatustest.NewRelease("v1", 1)}).State
				merged := fleetstatus.MergeSnapshots([]fleetstatus.AgedSnapshot{{Snapshot: snapshot}}, fleetstatus.AgedSnapshot{Snapshot: snapshot})
				require.NotContains(t, fleetstatus.FormatStatus(merged, "", fleetstatus.TextOptions{HasProgressBars: true, ListsAllServers: true}), "\x1b")
				return true
			})
			require.Error(t, err, "a status stream never ends cleanly")
		}
	})
}
