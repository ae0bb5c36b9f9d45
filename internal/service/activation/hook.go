package activation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"rackswarm/internal/support/timerslack"
)

const (
	// hookKillDelay is the time between SIGTERM and SIGKILL for a cancelled
	// hook, and how long the output of a finished hook may stay open.
	hookKillDelay = time.Second
	// maxHookOutputBytes is how much of the end of a hook's output is kept.
	maxHookOutputBytes = 256
)

// Hook is the command that makes the inference service load a release.
type Hook struct {
	Command string // run by /bin/sh -c; empty for no hook
	Timeout time.Duration
}

// run executes the hook in its own process group. releaseName and releasePath
// reach it only as environment variables and positional parameters, so the
// shell never parses them.
func (h Hook) run(ctx context.Context, releaseName, releasePath string) error {
	ctx, cancel := context.WithTimeout(ctx, h.Timeout)
	defer cancel()

	var output tailBuffer
	command := exec.CommandContext(ctx, "/bin/sh", "-c", h.Command, "activation-hook", releaseName, releasePath) //nolint:gosec // The operator configures the command.
	command.Env = append(os.Environ(), "RACKSWARM_RELEASE_NAME="+releaseName, "RACKSWARM_RELEASE_PATH="+releasePath)
	command.Stdout, command.Stderr = &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = hookKillDelay

	// The kernel sends Pdeathsig when the parent thread exits, so that thread must outlive the hook.
	// A service that the hook starts must not inherit the agent's timer slack.
	defer timerslack.LockThread()()
	err := command.Run()

	switch {
	case err == nil, errors.Is(err, exec.ErrWaitDelay): // ErrWaitDelay: exited with 0 and left a daemon running
		return nil
	case ctx.Err() != nil && command.Process != nil:
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // ESRCH if SIGTERM ended the whole group
		err = fmt.Errorf("timed out after %s", h.Timeout)
	}
	if text := strings.TrimSpace(string(output)); text != "" {
		return fmt.Errorf("%w: %q", err, text)
	}
	return err
}

// tailBuffer keeps the last maxHookOutputBytes written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-maxHookOutputBytes):]
	return len(data), nil
}
