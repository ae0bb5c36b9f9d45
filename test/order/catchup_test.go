package order

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/test/e2e"
)

func TestFollowerWithAHungDiskConfirmsNoCatchUp(t *testing.T) {
	t.Parallel()
	f, freezeFunctions := newFleet(t, threeTrackers), map[*node]func() func(){}
	for _, tracker := range f.trackers {
		freezeFunctions[tracker] = tracker.mountFreezable(t)
	}
	f.startWithFirstRelease()
	follower := f.trackers[(f.waitForMembers(f.trackers...).site+1)%3]
	thaw := freezeFunctions[follower]()
	others := slices.Delete(slices.Clone(f.trackers), follower.site, follower.site+1)
	f.runCommand(0, append([]string{"pause"}, listTrackerArgs(others...)...)...).RequireSuccess(t)

	// A real node would also connect to the other members.
	trusted, err := credentials.Load(f.getPath("credentials", "node"))
	require.NoError(t, err)
	dialer := transport.NewDialer(trusted, transport.Options{})
	defer dialer.Close()
	conn, err := dialer.DialStream(t.Context(), follower.address, trackerpb.StreamProtocol)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.WriteMessage(&trackerpb.NodeMessage{
		Hello:     &trackerpb.Hello{Member: &trackerpb.Member{Name: "restarted", Site: "s0", Rack: "r1", Address: e2e.ReserveAddress(t)}},
		Inventory: &trackerpb.Inventory{}, Details: &trackerpb.Details{},
	}))
	f.waitForStatus("a disk write has not finished")
	thaw()

	require.NoError(t, conn.SetReadDeadline(time.Now().Add(e2e.DefaultTimeout)))
	var confirmed *record.Record
	for message := (&trackerpb.TrackerMessage{}); !message.GetSettings().GetIsCaughtUp(); {
		message = &trackerpb.TrackerMessage{}
		require.NoError(t, conn.ReadMessage(message, trackerpb.MaxMessageSize))
		require.NoError(t, conn.WriteMessage(&trackerpb.NodeMessage{}))
		encoded := message.GetRecordPatch()
		if compressed := message.GetCompressedEnvelope(); compressed != nil {
			encoded, err = trackerpb.DecompressEnvelope(compressed)
			require.NoError(t, err)
		}
		if encoded != nil {
			confirmed, err = record.NewVerifier(trusted).Verify(encoded, confirmed)
			require.NoError(t, err)
		}
	}
	require.Equal(t, record.ActionPause, confirmed.State.Action)
}
