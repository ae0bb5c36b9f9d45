package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rackswarm/test/lab/network"
)

// Node is a host, its disk and its process.
type Node struct {
	*network.Host

	Name    string
	Role    Role
	LogPath string
	// DataDirectory is the path that the node's process uses, and BackingDirectory
	// the one that the lab uses. They differ only if Disk is not nil.
	DataDirectory, BackingDirectory string
	Disk                            *FaultyDisk

	process       *process // the latest; nil before the first start
	previousUsage Usage    // of all earlier processes
}

type process struct {
	command  *exec.Cmd
	exited   chan struct{}
	isKilled atomic.Bool
	isPaused atomic.Bool
	// The last readings.
	peakRSSBytes, writtenBytes int64
}

// Usage is the cost of the processes of a node.
type Usage struct {
	CPU          time.Duration
	PeakRSSBytes int64
	WrittenBytes int64 // to disks; zero on tmpfs
}

// GetSite returns the name of the node's site.
func (n *Node) GetSite() string { return n.Switch.Site.Name }

// GetRack returns the name of the node's rack within its site, or "" at a core.
func (n *Node) GetRack() string {
	_, rack, _ := strings.Cut(n.Switch.Name, "-")
	return rack
}

// StartCommand starts command on the node's host. The process is killed if the
// lab dies, and receives no signal from the lab's terminal.
func (n *Node) StartCommand(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := n.Run(command.Start); err != nil {
		return fmt.Errorf("start %s on %s: %w", command.Path, n.Name, err)
	}
	return nil
}

// OpenLog opens the node's log for appending.
func (n *Node) OpenLog() (*os.File, error) {
	return os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Start runs command as the node's process, with its output in the node's log.
// Another goroutine calls onExit if the process ends without KillNodes.
func (n *Node) Start(command *exec.Cmd, onExit func(*os.ProcessState)) error {
	if n.IsRunning() {
		return fmt.Errorf("start %s: its process is already running", n.Name)
	}
	log, err := n.OpenLog()
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = log, log
	if err := n.StartCommand(command); err != nil {
		return errors.Join(err, log.Close())
	}
	started := &process{command: command, exited: make(chan struct{})}
	n.previousUsage, n.process = n.ReadUsage(), started
	go func() {
		defer close(started.exited)
		_ = command.Wait() // ProcessState holds the outcome.
		if !started.isKilled.Load() {
			onExit(command.ProcessState)
		}
	}()
	return log.Close()
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// IsPaused reports whether SendSignal has sent the node's process SIGSTOP and no later SIGCONT.
func (n *Node) IsPaused() bool { return n.IsRunning() && n.process.isPaused.Load() }

// SendSignal signals the node's process group. It does nothing if the process has exited.
func (n *Node) SendSignal(signal syscall.Signal) error {
	if !n.IsRunning() {
		return nil
	}
	if err := syscall.Kill(-n.process.command.Process.Pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to %s: %w", signal, n.Name, err)
	}
	if signal == syscall.SIGSTOP || signal == syscall.SIGCONT {
		n.process.isPaused.Store(signal == syscall.SIGSTOP)
	}
	return nil
}

// BindSignals returns a function that signals the node's current process. Any goroutine may call it.
func (n *Node) BindSignals() func(os.Signal) error {
	if n.process == nil {
		return func(os.Signal) error { return os.ErrProcessDone }
	}
	return n.process.command.Process.Signal
}

// KillNodes sends SIGKILL to the processes of nodes, and waits for them to exit.
func KillNodes(nodes []*Node) error {
	var killed []*process
	var errs error
	for _, node := range nodes {
		if !node.IsRunning() {
			continue
		}
		node.ReadUsage() // The peak resident size cannot be read afterwards.
		node.process.isKilled.Store(true)
		if err := node.SendSignal(syscall.SIGKILL); err != nil {
			errs = errors.Join(errs, err)
			continue
		}
		killed = append(killed, node.process)
	}
	for _, target := range killed {
		<-target.exited
	}
	return errs
}

// ReadUsage returns the total cost of every process that the node has run.
func (n *Node) ReadUsage() Usage {
	if n.process == nil {
		return Usage{}
	}
	cpu := n.process.readCPU(n.IsRunning())
	return Usage{
		CPU: n.previousUsage.CPU + cpu, PeakRSSBytes: max(n.previousUsage.PeakRSSBytes, n.process.peakRSSBytes),
		WrittenBytes: n.previousUsage.WrittenBytes + n.process.writtenBytes,
	}
}

// readCPU returns the CPU time of the process, and refreshes peakRSSBytes and writtenBytes.
func (p *process) readCPU(isRunning bool) time.Duration {
	if isRunning {
		processID := p.command.Process.Pid
		if proc, err := procfs.NewProc(processID); err == nil {
			if status, err := proc.NewStatus(); err == nil {
				p.peakRSSBytes = max(p.peakRSSBytes, int64(status.VmHWM))
			}
			if counters, err := proc.IO(); err == nil {
				p.writtenBytes = int64(counters.WriteBytes)
			}
		}
		// This is clock_getcpuclockid(3). It has nanosecond resolution, which /proc lacks.
		const schedulerClock = 2
		var cpu unix.Timespec
		if err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &cpu); err == nil {
			return time.Duration(cpu.Nano())
		}
	}
	<-p.exited
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}
