package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyUnsentDataWithAnOpenWindowIsALinkBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		info     unix.TCPInfo
		expected bool
	}{
		"full congestion window":   {unix.TCPInfo{Notsent_bytes: 200_000, Unacked: 300, Snd_mss: 1000, Snd_wnd: 1_000_000}, true},
		"kernel without Snd_wnd":   {unix.TCPInfo{Notsent_bytes: 200_000, Unacked: 300, Snd_mss: 1000}, true},
		"full receive window":      {unix.TCPInfo{Notsent_bytes: 200_000, Unacked: 990, Snd_mss: 1000, Snd_wnd: 1_000_000}, false},
		"delayed acknowledgements": {unix.TCPInfo{Unacked: 300, Snd_mss: 1000, Snd_wnd: 1_000_000}, false},
	} {
		require.Equal(t, test.expected, hasLinkBacklog(test.info), name)
	}
}
