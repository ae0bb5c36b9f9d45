package e2e

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

func TestFixDoesNotReadABaseThatWasSearched(t *testing.T) {
	t.Parallel()
	for name, hasFingerprint := range map[string]bool{"with a fingerprint": true, "without a fingerprint": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBaseIsNotRead(t, hasFingerprint)
		})
	}
}

// removeActiveFingerprint commits a record whose active release is like one that an earlier version has derived from a base.
func removeActiveFingerprint(t *testing.T, fleet *Fleet) {
	t.Helper()
	operator, err := credentials.Load(fleet.OperatorCredentials)
	require.NoError(t, err)
	dialer := transport.NewDialer(operator, transport.Options{})
	defer dialer.Close()
	client := trackerclient.NewClient([]string{fleet.Trackers[0].Address}, dialer)
	head, err := client.GetHead(t.Context())
	require.NoError(t, err)
	state, err := record.DeriveChild(operator, head.Newest)
	require.NoError(t, err)
	channel := state.GetChannel(record.DefaultChannel)
	release := *channel.Active
	release.Fingerprint = 0
	channel.Active, channel.Recent = &release, append([]record.Release{release}, channel.Recent[1:]...)
	state.Action, state.Channels[record.DefaultChannel] = record.ActionConfirm, channel
	signed, err := record.SignChild(operator, head.Newest, state)
	require.NoError(t, err)
	_, err = client.SubmitRecord(t.Context(), head.Newest, signed, DefaultTimeout)
	require.NoError(t, err)
}

func requireBaseIsNotRead(t *testing.T, hasFingerprint bool) {
	t.Helper()
	const modelSize = 8 << 20
	fleet := StartFleet(t, 1)
	files := map[string][]byte{"language.arpa": GenerateBytes(1, modelSize)}
	for index := range 40 {
		files["old/"+strings.Repeat("x", 1+index)] = []byte("x")
	}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--wait")
	fleet.MustRun("publish", t.TempDir(), "--name", "v2", "--base", "v1", "--delete", "old", "--wait")
	if !hasFingerprint {
		removeActiveFingerprint(t, fleet)
	}

	publish := fleet.StartCommand("publish", WriteFiles(t, map[string][]byte{"fix": []byte("x")}), "--name", "v3", "--base", "v2", "--copies", "3")
	publish.WaitForStderr("the fleet knows only 2 nodes")
	process, err := procfs.NewProc(publish.command.Process.Pid)
	require.NoError(t, err)
	counters, err := process.IO()
	require.NoError(t, err)
	require.Less(t, counters.RChar, uint64(modelSize/2))
}
