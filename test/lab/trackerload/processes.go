package trackerload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/credentials"
)

// maxWorkerConnectionCount keeps a worker within a usual RLIMIT_NOFILE.
const maxWorkerConnectionCount = 3000

// splitCPUs returns a list for taskset for each tracker, and then one for all other processes.
// With cpusPerTracker 0, every list has all CPUs of this process.
func splitCPUs(trackerCount, cpusPerTracker int) ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cpus, lists []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	if cpusPerTracker == 0 {
		return slices.Repeat([]string{strings.Join(cpus, ",")}, trackerCount+1), nil
	}
	if trackerCount*cpusPerTracker >= len(cpus) {
		return nil, fmt.Errorf("%d trackers with %d CPUs each leave none of %d for the agents; lower --tracker-cpus", trackerCount, cpusPerTracker, len(cpus))
	}
	for range trackerCount {
		lists, cpus = append(lists, strings.Join(cpus[:cpusPerTracker], ",")), cpus[cpusPerTracker:]
	}
	return append(lists, strings.Join(cpus, ",")), nil
}

func newPinnedCommand(ctx context.Context, cpuList string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", cpuList}, args...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// trackerProcess is one tracker, across restarts.
type trackerProcess struct {
	address, dashboardAddress, metricsAddress string
	directory, cpuList                        string
	args                                      []string
	command                                   *exec.Cmd // nil while it is stopped
	// exitedUsage is that of its earlier processes.
	exitedUsage usage
}

type usage struct {
	cpuSeconds        float64
	peakResidentBytes uint64
}

// newTrackerProcess gives each tracker a loopback host of its own, on which no outgoing connection takes its ports.
func newTrackerProcess(ctx context.Context, config *Config, index int, cpuList string) (*trackerProcess, error) {
	tracker := &trackerProcess{directory: filepath.Join(config.Directory, fmt.Sprint("tracker-", index)), cpuList: cpuList}
	for _, address := range []*string{&tracker.address, &tracker.dashboardAddress, &tracker.metricsAddress} {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprintf("127.0.1.%d:0", index+1))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		*address = listener.Addr().String()
	}
	tracker.args = []string{
		config.BinaryPath, "tracker", "--listen", tracker.address, "--dashboard-listen", tracker.dashboardAddress, "--metrics-listen", tracker.metricsAddress,
		"--data-dir", tracker.directory, "--credentials", filepath.Join(config.Directory, credentialsDirectoryName, credentials.NodeDirectory),
	}
	return tracker, nil
}

func (t *trackerProcess) startProcess(ctx context.Context) error {
	logFile, err := os.OpenFile(t.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := newPinnedCommand(ctx, t.cpuList, t.args...)
	command.Stderr = logFile
	if err = command.Start(); err == nil {
		t.command = command
	}
	return err
}

func (t *trackerProcess) killProcess() {
	if t.command != nil {
		t.exitedUsage = t.readUsage()
		killCommand(t.command)
		t.command = nil
	}
}

func killCommand(command *exec.Cmd) {
	_ = command.Process.Kill() // it may have exited
	_ = command.Wait()         // the signal is the expected result
}

func (t *trackerProcess) readUsage() usage {
	if t.command == nil {
		return t.exitedUsage
	}
	running := readCommandUsage(t.command)
	return usage{cpuSeconds: t.exitedUsage.cpuSeconds + running.cpuSeconds, peakResidentBytes: max(t.exitedUsage.peakResidentBytes, running.peakResidentBytes)}
}

func readCommandUsage(command *exec.Cmd) usage {
	process, err := procfs.NewProc(command.Process.Pid)
	if err != nil {
		return usage{}
	}
	stat, _ := process.Stat() // a child can be read until it is awaited
	status, _ := process.NewStatus()
	return usage{cpuSeconds: stat.CPUTime(), peakResidentBytes: status.VmHWM}
}

// workerPool is the processes that run the agents.
type workerPool struct {
	commands []*exec.Cmd
	inputs   []*json.Encoder
}

// startWorkers returns once every worker has created its agents.
func (p *workerPool) startWorkers(ctx context.Context, config *Config, trackerAddresses []string, cpuList string) error {
	workerCount := config.countNodes()*len(trackerAddresses)/maxWorkerConnectionCount + 1
	var outputs []io.Reader
	for index := range workerCount {
		command := newPinnedCommand(ctx, cpuList, config.WorkerArgs...)
		command.Stderr, command.Env = os.Stderr, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 2+strings.Count(cpuList, ",")/workerCount))
		input, inputError := command.StdinPipe()
		output, outputError := command.StdoutPipe()
		if err := errors.Join(inputError, outputError, command.Start()); err != nil {
			return err
		}
		p.commands, p.inputs, outputs = append(p.commands, command), append(p.inputs, json.NewEncoder(input)), append(outputs, output)
		if err := p.inputs[index].Encode(WorkerConfig{
			Workload: config.Workload, Directory: config.Directory, TrackerAddresses: trackerAddresses, WorkerIndex: index, WorkerCount: workerCount,
		}); err != nil {
			return err
		}
	}
	for index, output := range outputs {
		if _, err := output.Read(make([]byte, 1)); err != nil {
			return fmt.Errorf("start worker %d: %w", index, err)
		}
	}
	return nil
}

func (p *workerPool) sendCommand(command workerCommand) (err error) {
	for _, input := range p.inputs {
		err = errors.Join(err, input.Encode(command))
	}
	return err
}

func (p *workerPool) readCPUSeconds() (seconds float64) {
	for _, command := range p.commands {
		seconds += readCommandUsage(command).cpuSeconds
	}
	return seconds
}

func (p *workerPool) killWorkers() {
	for _, command := range p.commands {
		killCommand(command)
	}
}
