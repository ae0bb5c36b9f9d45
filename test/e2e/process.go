package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DefaultTimeout bounds every wait of the harness. It detects hangs, not slowness.
const DefaultTimeout = 90 * time.Second

// The delay between polls is a share of the time waited so far, because most
// conditions start a process.
const (
	minPollDelay     = 20 * time.Millisecond
	pollDelayDivisor = 10
)

// crashReport matches the output of the Go runtime for a panic or a fatal error.
var crashReport = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// Result is the outcome of a process. ExitCode is -1 after a fatal signal.
type Result struct {
	ExitCode int
	Stdout   string
	Stderr   string
}

// Process is a running rackswarm command. It is killed when the test ends, and
// its stderr is logged if the test has failed.
type Process struct {
	tb             testing.TB
	command        *exec.Cmd
	stdout, stderr lockedBuffer
	exited         chan struct{}
}

// Start starts rackswarm with args.
func Start(tb testing.TB, args ...string) *Process {
	tb.Helper()
	return StartWith(tb, StartOptions{BinaryPath: GetBinaryPath(tb)}, args...)
}

// StartOptions select another build of rackswarm, and add to its environment.
type StartOptions struct {
	BinaryPath  string
	Environment []string
}

// StartWith is Start with options.
func StartWith(tb testing.TB, options StartOptions, args ...string) *Process {
	tb.Helper()
	process := &Process{tb: tb, command: exec.Command(options.BinaryPath, args...), exited: make(chan struct{})}
	stdout, stderr := openOutputPipe(tb, &process.stdout), openOutputPipe(tb, &process.stderr)
	process.command.Stdout, process.command.Stderr = stdout.writer, stderr.writer
	process.command.Env = append(buildEnvironment(tb), options.Environment...)
	process.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(tb, process.command.Start())
	go func() {
		defer close(process.exited)
		_ = process.command.Wait() // Wait reports the exit code
		stdout.drainAndClose()
		stderr.drainAndClose()
	}()
	tb.Cleanup(func() {
		process.Kill()
		if strings.Contains(process.ReadStderr(), "WARNING: DATA RACE") {
			tb.Errorf("data race in rackswarm %s", args[0])
		}
		if crashReport.MatchString(process.ReadStderr()) {
			tb.Errorf("rackswarm %s has crashed", args[0])
		}
		if tb.Failed() && process.ReadStderr() != "" {
			tb.Logf("stderr of rackswarm %s:\n%s", strings.Join(args, " "), process.ReadStderr())
		}
	})
	return process
}

// buildEnvironment returns the environment of the test without RACKSWARM_* variables.
// Tests run many processes at once, so each gets two threads.
func buildEnvironment(tb testing.TB) []string {
	tb.Helper()
	variables := slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "RACKSWARM_") })
	if _, isBenchmark := tb.(*testing.B); isBenchmark {
		return variables
	}
	return append(variables, "GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0")
}

// Run runs rackswarm with args until it exits.
func Run(tb testing.TB, args ...string) Result {
	tb.Helper()
	return Start(tb, args...).Wait()
}

// Wait returns the result once the process has exited.
func (p *Process) Wait() Result {
	p.tb.Helper()
	select {
	case <-p.exited:
	case <-time.After(DefaultTimeout):
		p.SendSignal(syscall.SIGQUIT) // prints the goroutines
		p.tb.Fatalf("%s did not exit within %s", p.command, DefaultTimeout)
	}
	return Result{ExitCode: p.command.ProcessState.ExitCode(), Stdout: p.stdout.String(), Stderr: p.ReadStderr()}
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// IsRunning reports whether the process has not exited yet.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// SendSignal sends signal to the process, unless it has exited. After SIGSTOP, it returns once
// every thread has stopped: they all keep running until the one that receives the signal is scheduled.
func (p *Process) SendSignal(signal syscall.Signal) {
	if err := p.command.Process.Signal(signal); err != nil {
		require.ErrorIs(p.tb, err, os.ErrProcessDone)
	}
	if signal == syscall.SIGSTOP {
		WaitUntil(p.tb, "the process has stopped", func() bool { return !p.IsRunning() || p.isStopped() })
	}
}

// isStopped reports whether a signal has stopped every thread of the process.
func (p *Process) isStopped() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, p.command.Process.Pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo != 0
}

// Kill sends SIGKILL and returns once the process has exited.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM and requires a clean exit.
func (p *Process) Stop() {
	p.tb.Helper()
	p.SendSignal(syscall.SIGTERM)
	p.Wait().RequireSuccess(p.tb)
}

// ReadStderr returns what the process has written to stderr so far.
func (p *Process) ReadStderr() string { return p.stderr.String() }

// WaitForStderr returns once stderr contains text.
func (p *Process) WaitForStderr(text string) {
	p.tb.Helper()
	WaitUntil(p.tb, "stderr contains "+text, func() bool { return !p.IsRunning() || strings.Contains(p.ReadStderr(), text) })
	require.Contains(p.tb, p.ReadStderr(), text)
}

// RequireSuccess fails the test unless the exit code is 0.
func (r Result) RequireSuccess(tb testing.TB) Result {
	tb.Helper()
	require.Zero(tb, r.ExitCode, "exit code; stderr:\n%s", r.Stderr)
	return r
}

// RequireFailure fails the test unless the exit code is exitCode and stderr contains every text.
func (r Result) RequireFailure(tb testing.TB, exitCode int, texts ...string) {
	tb.Helper()
	require.Equal(tb, exitCode, r.ExitCode, "exit code; stderr:\n%s", r.Stderr)
	for _, text := range texts {
		require.Contains(tb, r.Stderr, text)
	}
}

// WaitUntil polls condition until it holds, and fails the test after DefaultTimeout.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for start := time.Now(); !condition(); time.Sleep(max(minPollDelay, time.Since(start)/pollDelayDivisor)) {
		if time.Since(start) > DefaultTimeout {
			tb.Fatalf("timeout of %s expired while waiting until %s", DefaultTimeout, description)
		}
	}
}
