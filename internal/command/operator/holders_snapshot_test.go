package operator

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/trackerpb"
)

func TestRereadRequestsAnotherSnapshotAfterOneWithoutALeader(t *testing.T) {
	var requestCount atomic.Int64
	routes := http.NewServeMux()
	routes.HandleFunc(trackerpb.PathStatus, func(response http.ResponseWriter, _ *http.Request) {
		snapshot := &trackerpb.Snapshot{Group: &trackerpb.GroupStatus{}}
		if requestCount.Add(1) == 1 {
			snapshot.Group.Problem = "no leader"
		}
		compressor, err := zstd.NewWriter(response, zstd.WithWindowSize(trackerpb.StatusWindowSize))
		if assert.NoError(t, err) {
			_, err = protodelim.MarshalTo(compressor, snapshot)
			assert.NoError(t, err)
			assert.NoError(t, compressor.Close())
		}
	})
	snapshot := connectToMockTracker(t, credentialstest.NewFleet(t), routes).fetchCurrentSnapshot(t.Context(), func(*fleetstatus.Snapshot) bool { return true })
	require.NotNil(t, snapshot)
	require.Empty(t, snapshot.Group.Problem)
}
