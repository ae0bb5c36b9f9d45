package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/service/upload/uploadpb"
)

func TestSendingStallsOnlyWithUnacknowledgedBytesInAnOpenWindow(t *testing.T) {
	for name, test := range map[string]struct {
		info      unix.TCPInfo
		isStalled bool
	}{
		"packets are dropped": {unix.TCPInfo{Unacked: 3, Snd_wnd: 1000, Bytes_acked: 10}, true},
		"slow link":           {info: unix.TCPInfo{Unacked: 3, Snd_wnd: 1000, Bytes_acked: 11}},
		"closed window":       {info: unix.TCPInfo{Unacked: 3, Bytes_acked: 10}},
		"idle":                {info: unix.TCPInfo{Snd_wnd: 1000, Bytes_acked: 10}},
	} {
		startTime := time.Now()
		progress := sendProgress{acknowledgedBytes: 10, changeTime: startTime}
		require.False(t, progress.isStalled(&test.info, startTime.Add(time.Second)), name)
		require.Equal(t, test.isStalled, progress.isStalled(&test.info, startTime.Add(acknowledgmentTimeout)), name)
	}
}

func TestRequestThatIsCutShortIsNoRefusal(t *testing.T) {
	client := startOrigin(t, &memoryBackend{}, t.TempDir()).dialClient(t)
	_, err := client.openUpload(t.Context(), startSimpleTransfer(t, listSeeds(2)))
	require.NoError(t, err)
	require.NoError(t, client.control.sendRequest(&uploadpb.Request{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{DraftSize: 100}}}, []byte("start")))
	require.NoError(t, client.control.conn.GetSocket().(interface{ CloseWrite() error }).CloseWrite())
	<-client.control.closed
	var refusal *RefusedError
	require.NotErrorAs(t, client.control.err, &refusal)
}
