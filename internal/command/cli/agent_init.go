package cli

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// signalExitBase plus the number of a signal is the exit code of a process that it has ended, as in a shell.
const signalExitBase = 128

// runAsInit is for PID 1, which inherits the orphans of hooks and health checks. It runs the same command in a
// child, forwards signals to that, and reaps every process. It exits with the child, and returns only an error.
func runAsInit() error {
	signals := make(chan os.Signal, 8)
	for _, forwarded := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(forwarded) {
			signal.Notify(signals, forwarded)
		}
	}
	path, err := os.Executable()
	if err != nil {
		return fmt.Errorf("start the agent below PID 1: %w", err)
	}
	child, err := os.StartProcess(path, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	if err != nil {
		return fmt.Errorf("start the agent below PID 1: %w", err)
	}
	go func() {
		for received := range signals {
			_ = child.Signal(received) // It fails only if the child has ended.
		}
	}()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err != nil && !errors.Is(err, syscall.EINTR):
			return fmt.Errorf("wait for the agent: %w", err)
		case pid != child.Pid:
		case status.Signaled():
			os.Exit(signalExitBase + int(status.Signal()))
		default:
			os.Exit(status.ExitStatus())
		}
	}
}
