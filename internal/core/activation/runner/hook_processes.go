package runner

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rackswarm/internal/support/wakeup"
)

// hookProcesses finds the processes of one run of a hook: those with its marker, or with id in their
// environment, and their descendants.
type hookProcesses struct {
	id string
	// isReaper is set in the reaper of the hook, all of whose children belong to that.
	isReaper bool
}

// computeMarker returns the soft RLIMIT_LOCKS of the processes, which Linux does not enforce. A process keeps
// that after it has left its session, its environment and its parent. See journal/hook-processes.md.
func (h hookProcesses) computeMarker() uint64 {
	digest := sha256.Sum256([]byte(h.id))
	return binary.BigEndian.Uint64(digest[:])>>2 | 1<<62
}

// canMarkProcesses reports whether the hard RLIMIT_LOCKS, which the hooks inherit, admits a marker.
func canMarkProcesses() bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) == nil && limit.Max == unix.RLIM_INFINITY
}

// markProcess gives the marker to the process, and so to each that it starts later.
func (h hookProcesses) markProcess(processID int) error {
	return unix.Prlimit(processID, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: h.computeMarker(), Max: unix.RLIM_INFINITY}, nil)
}

// hasMarker is false for a process that has exited, or belongs to another user.
func hasMarker(processID int, marker uint64) bool {
	var limit unix.Rlimit
	return unix.Prlimit(processID, unix.RLIMIT_LOCKS, nil, &limit) == nil && limit.Cur == marker
}

// listRunning returns the IDs of the processes, without zombies whose threads have all exited.
func (h hookProcesses) listRunning() (processIDs []int, err error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list the processes of the hook: %w", err)
	}
	var found []procfs.ProcStat
	marker := h.computeMarker()
	children := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil || stat.State == "Z" && stat.NumThreads <= 1 || process.PID == os.Getpid() {
			continue
		}
		variables, _ := process.Environ() // fails for a process that has exited, or belongs to another user
		if h.isReaper && stat.PPID == os.Getpid() || hasMarker(process.PID, marker) || slices.Contains(variables, hookIDVariable+"="+h.id) {
			found = append(found, stat)
		} else {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	for index := 0; index < len(found); index++ {
		stat := found[index]
		processIDs = append(processIDs, stat.PID)
		found = append(found, children[stat.PID]...)
	}
	return processIDs, nil
}

// blockedProcessError reports a process that outlives SIGKILL, since it is blocked in the kernel.
type blockedProcessError struct {
	hookID    string
	processID int
}

func (e *blockedProcessError) Error() string {
	return fmt.Sprintf("process %d of a cancelled hook is blocked in the kernel, and outlives SIGKILL", e.processID)
}

// killAll returns nil once none of the processes runs, except for those of another user.
func (h hookProcesses) killAll(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := killPollInterval; ; interval = min(2*interval, hookKillDelay) {
		processIDs, err := h.listRunning()
		processIDs = slices.DeleteFunc(processIDs, func(processID int) bool {
			return errors.Is(syscall.Kill(processID, syscall.SIGKILL), syscall.EPERM) // The next pass finds a survivor.
		})
		if len(processIDs) == 0 {
			return err
		}
		if !wakeup.Sleep(ctx, interval) {
			return &blockedProcessError{hookID: h.id, processID: processIDs[0]}
		}
	}
}
