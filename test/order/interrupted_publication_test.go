package order

import (
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestInterruptedPublicationDoesNotReplaceALaterFix(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	interruptPublication := func(name string, seed byte) (args []string) {
		args = []string{"publish", e2e.WriteRelease(t, seed, 16<<20), "--name", name}
		command := f.startCommand(0, 0, append(args, "--upload-rate", "1Mbit")...)
		e2e.WaitUntil(t, name+" is announced", func() bool { return strings.Contains(f.runCommand(0, "status", "--json").Stdout, strconv.Quote(name)) })
		command.SendSignal(syscall.SIGTERM)
		command.Wait().RequireFailure(t, 130, "safe to repeat")
		return args
	}
	f.runCommand(0, interruptPublication("v2", 2)...).RequireSuccess(t)

	args := interruptPublication("v3", 3)
	f.publish(0, "fix").RequireSuccess(t)
	f.runCommand(0, args...).RequireFailure(t, 1, "superseded")
	require.Equal(t, "fix", f.getStatus().TargetRelease)
}
