package trackerclient

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/wakeup"
)

func TestLastingSaveFailureIsLoggedOnce(t *testing.T) {
	var output bytes.Buffer
	session := &Session{
		config:       Config{StateDirectory: filepath.Join(t.TempDir(), "missing"), Logger: slog.New(slog.NewTextHandler(&output, nil))},
		saveRequests: wakeup.NewSignal(),
	}
	for range 3 {
		session.savePeers()
		require.True(t, session.saveRequests.Wait(t.Context()), "the save is retried")
	}
	require.Equal(t, 1, strings.Count(output.String(), "peer list not saved"))
}
