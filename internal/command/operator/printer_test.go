package operator

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/terminal"
)

func TestProgressIsPlainWhenPipedAndRedrawnOnTerminal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		showProgress := func(isTerminal bool, duration time.Duration) string {
			var output bytes.Buffer
			stop := (&progressPrinter{writer: &output, isTerminal: isTerminal}).showStatus(func() string { return "Hashing" })
			time.Sleep(duration + time.Millisecond)
			stop()
			return output.String()
		}
		require.Equal(t, "Hashing\nHashing\n", showProgress(false, 2*plainLineInterval))
		require.Equal(t, terminal.FormatLine("Hashing")+terminal.FormatLine(""), showProgress(true, terminalRedrawInterval))
	})
}
