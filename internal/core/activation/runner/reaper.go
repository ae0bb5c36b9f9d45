package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A reaper is the parent of one hook, and adopts its orphans, so that they need no marker. It is this program, whose
// start costs 25 ms for each health check, so it runs only where the marker does not fit. See journal/hook-processes.md.

// reaperName is os.Args[0] of a reaper. The command of the hook follows it.
const reaperName = "rackswarm-hook-reaper"

// signalExitCodeBase plus the number of a signal is a shell's exit code for a command that this has ended.
const signalExitCodeBase = 128

// RunAsReaper ends the process after its hook if it was started as a reaper, and otherwise returns. It precedes any other work of main.
func RunAsReaper() {
	if os.Args[0] != reaperName {
		return
	}
	exitCode, err := reapHook(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, reaperName+":", err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

// reapHook runs arguments after the first byte of stdin. SIGTERM, or the end of stdin with the agent, kills every descendant.
func reapHook(arguments []string) (exitCode int, err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("become a child subreaper: %w", err)
	}
	if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
		return 0, fmt.Errorf("wait for the agent: %w", err)
	}
	hook := exec.Command(arguments[0], arguments[1:]...)
	hook.Stdout, hook.Stderr, hook.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := hook.Start(); err != nil {
		return 0, err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // Any result means that the agent has ended.
		cancel()
	}()
	exitCodes := make(chan int, 1)
	go func() { exitCodes <- reapChildren(hook.Process.Pid) }()
	select {
	case exitCode = <-exitCodes:
		if ctx.Err() == nil {
			return exitCode, nil
		}
	case <-ctx.Done():
		_ = syscall.Kill(-hook.Process.Pid, syscall.SIGTERM) // killAll follows in any case.
		select {
		case <-exitCodes:
		case <-time.After(hookKillDelay):
		}
	}
	return signalExitCodeBase + int(syscall.SIGTERM), hookProcesses{id: os.Getenv(hookIDVariable), isReaper: true}.killAll(context.Background(), killTimeout)
}

// reapChildren waits for any child until that with processID has exited, and returns its exit code.
func reapChildren(processID int) int {
	var status syscall.WaitStatus
	for reapedID := 0; reapedID != processID; {
		reapedID, _ = syscall.Wait4(-1, &status, 0, nil) // Only EINTR is possible while that child exists.
	}
	if status.Signaled() {
		return signalExitCodeBase + int(status.Signal())
	}
	return status.ExitStatus()
}
