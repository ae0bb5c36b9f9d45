package operator

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/test/knownissue"
)

func TestRollbackOmitsNoRereadWhileTheTrackerIsSilent(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0") // It accepts no connection.
	require.NoError(t, err)
	dialer := transport.NewDialer(credentialstest.NewFleet(t).Operator, transport.Options{})
	defer dialer.Close()
	defer listener.Close()
	o := &Operator{trackers: trackerclient.NewClient([]string{listener.Addr().String()}, dialer)}
	knownissue.ExpectFailure(t, "a rollback continues without its reread if no tracker answers at first", o.verifyRollbackCopies(t.Context(), "v1", holderLeases{}) == nil)
}
