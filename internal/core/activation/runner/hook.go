package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"rackswarm/internal/support/timerslack"
)

const (
	// hookKillDelay is the time between SIGTERM and SIGKILL for a cancelled
	// hook, and how long the output of a failed hook is awaited.
	hookKillDelay = time.Second
	// killTimeout bounds the wait for killed processes, which a device driver can block.
	killTimeout      = 5 * time.Second
	killPollInterval = 10 * time.Millisecond
	// maxHookOutputBytes is how much of the end of a hook's output is kept.
	maxHookOutputBytes = 256
	// hookIDVariable marks the descendants of a hook, also outside its process group.
	hookIDVariable = "RACKSWARM_HOOK_ID"
	// gateScript becomes the shell of a hook once the agent has written a line, and so has marked the process.
	gateScript = `read -r rackswarm_gate && exec /bin/sh -c "$@" </dev/null`
)

// Hook holds the commands that control the inference service. Each is run by /bin/sh -c, and may be empty.
type Hook struct {
	// PreActivationCommand drains the service before a switch. Command loads the release afterwards, and ends the drain.
	PreActivationCommand, Command string
	HealthCheck                   HealthCheck
	// Timeout limits PreActivationCommand, and separately Command together with the first successful HealthCheck.
	Timeout time.Duration
	// RevertsOnFailure returns a server whose hook fails to its fallback release, which restores its service
	// without an operator. It is off by default, because a server otherwise never goes back by itself.
	// Set it wherever a failed hook leaves the service down (journal/rolling-activation.md).
	RevertsOnFailure bool
}

// hookInput describes one activation to its hook. The values reach the hook only
// as environment variables and positional parameters, so the shell never parses them.
type hookInput struct {
	id                                              string // unique to one run
	channel, releaseName, releasePath, previousName string
	variant                                         string          // empty for a release without variants
	output                                          *outputRecorder // may be nil
	// onStart, unless nil, is called once the process of a command exists, and before it runs that.
	onStart func()
	// onExit, unless nil, is called between a successful Command and its HealthCheck.
	onExit func(context.Context)
}

func (h Hook) drain(ctx context.Context, input hookInput) error {
	return runCommand(ctx, "pre-activation-hook", h.PreActivationCommand, h.Timeout, input)
}

// load runs Command, and then HealthCheck until it passes.
func (h Hook) load(ctx context.Context, input hookInput) error {
	_, timeout := startRunningTimeout(ctx, h.Timeout)
	err := runCommand(ctx, "activation-hook", h.Command, h.Timeout, input)
	remainingTime := timeout.stop() // A slow disk in onExit is no fault of the release.
	if err != nil {
		return err
	}
	if input.onExit != nil && h.HealthCheck.Command != "" {
		input.onExit(ctx)
	}
	ctx, timeout = startRunningTimeout(ctx, remainingTime)
	defer timeout.stop()
	if err := h.HealthCheck.waitUntilHealthy(ctx, input); err != nil {
		return fmt.Errorf("the health check has not passed within %s: %w", h.Timeout, err)
	}
	return nil
}

// runCommand executes script, unless it is empty, as the leader of a process group. A hook that exits leaves its
// background processes running. One that times out or is cancelled is killed with all of them.
func runCommand(ctx context.Context, name, script string, timeout time.Duration, input hookInput) error {
	if script == "" {
		return nil
	}
	ctx, running := startRunningTimeout(ctx, timeout)
	defer running.stop()
	supervisor, err := startSupervisor(input.output)
	if err != nil {
		return fmt.Errorf("start hook supervisor: %w", err)
	}
	defer supervisor.close()

	command := exec.CommandContext(ctx, "/bin/sh", "-c", gateScript, name, script, name, input.releaseName, input.releasePath, input.channel)
	command.Env = append(listInheritedVariables(), "RACKSWARM_RELEASE_NAME="+input.releaseName, "RACKSWARM_RELEASE_PATH="+input.releasePath,
		"RACKSWARM_CHANNEL="+input.channel, "RACKSWARM_PREVIOUS_RELEASE_NAME="+input.previousName, "RACKSWARM_RELEASE_VARIANT="+input.variant, hookIDVariable+"="+input.id)
	command.Stdout, command.Stderr = supervisor.hookOutput, supervisor.hookOutput
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = hookKillDelay
	hasReaper := !canMarkProcesses()
	if hasReaper { // It replaces gateScript, and sends SIGKILL itself.
		command.Path, command.Args, command.WaitDelay = "/proc/self/exe", append([]string{reaperName, "/bin/sh", "-c"}, command.Args[4:]...), 0
	}
	gate, err := command.StdinPipe()
	if err != nil {
		return err
	}

	// A service that the hook starts must not inherit the agent's timer slack.
	unlockThread := timerslack.LockThread()
	err = command.Start()
	unlockThread()
	if err != nil {
		return err
	}
	if input.onStart != nil {
		input.onStart()
	}
	processes := hookProcesses{id: input.id}
	if !hasReaper {
		_ = processes.markProcess(command.Process.Pid) // It fails only for a process that has ended.
		supervisor.attach(command.Process.Pid, processes.computeMarker())
	}
	_, _ = fmt.Fprintln(gate) // Wait reports a process that has ended.
	if err = waitForExit(ctx, command); err != nil && ctx.Err() != nil {
		err = errors.Join(fmt.Errorf("timed out after %s", timeout), processes.killAll(context.WithoutCancel(ctx), killTimeout))
	} else {
		supervisor.detach()
	}
	if err == nil {
		if input.output != nil {
			supervisor.waitForOutput(outputFlushTimeout)
		}
		return nil
	}
	return &commandError{error: err, output: strings.TrimSpace(supervisor.waitForOutput(hookKillDelay))}
}

// listInheritedVariables omits the variables that systemd addresses to the agent's own process.
// A container runtime that finds NOTIFY_SOCKET waits for its container to report readiness.
func listInheritedVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "NOTIFY_SOCKET" || name == "WATCHDOG_PID" || name == "WATCHDOG_USEC"
	})
}

// waitForExit is command.Wait, but gives up on a process that outlives the SIGKILL which follows the end
// of ctx. Such a process is blocked in the kernel, and runs none of its own code again.
func waitForExit(ctx context.Context, command *exec.Cmd) error {
	results := make(chan error, 2) // neither sender blocks
	go func() { results <- command.Wait() }()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(2*hookKillDelay, func() { results <- ctx.Err() })
	})()
	return <-results
}
