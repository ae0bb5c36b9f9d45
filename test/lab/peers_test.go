package lab

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/peers"
)

// alertTraceScript prints whether `current` exists after each of the two alerts that end a download.
const alertTraceScript = `
import os, time
from pathlib import Path
import libtorrent, libtorrent_peer

libtorrent_peer.create_torrent(Path("v1").absolute(), Path("torrent"), 16384)
peer = libtorrent_peer.Peer(Path.cwd(), None, [], libtorrent_peer.SESSION_SETTINGS | {"listen_interfaces": ""})
peer.load_torrent(libtorrent.torrent_info("torrent"))
while not os.path.exists("current"):
    time.sleep(0.01)
    for alert in peer.session.pop_alerts():
        peer.handle_alert(alert)
        if alert.what() in ("torrent_finished", "cache_flushed"):
            print(alert.what(), os.path.exists("current"))
`

func TestLibtorrentPeerActivatesOnlyAfterItsWrites(t *testing.T) {
	if err := CheckLibtorrent(t.Context()); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "libtorrent_peer.py"), peers.LibtorrentScript, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "v1"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "v1", "weights"), []byte("weights"), 0o600))
	command := exec.CommandContext(t.Context(), "timeout", "90", pythonPath, "-c", alertTraceScript)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "torrent_finished False\ncache_flushed True\n", string(output))
}
