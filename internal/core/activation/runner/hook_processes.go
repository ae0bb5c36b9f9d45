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
type hookProcesses struct{ id string }

// markerResources are the limits that can carry a marker, in order of preference. Linux does not enforce the
// first two, and a marker in the third is over 100,000 years.
var markerResources = []int{unix.RLIMIT_LOCKS, unix.RLIMIT_RSS, unix.RLIMIT_RTTIME}

// computeMarker returns the soft limit of the processes for one of markerResources. A process keeps
// that after it has left its session, its environment and its parent. See journal/hook-processes.md.
func (h hookProcesses) computeMarker() uint64 {
	digest := sha256.Sum256([]byte(h.id))
	return binary.BigEndian.Uint64(digest[:])>>2 | 1<<62
}

// markProcess gives the process, and so each that it starts later, the marker in the first of markerResources without a hard limit.
func (h hookProcesses) markProcess(processID int) error {
	for _, resource := range markerResources {
		var limit unix.Rlimit
		if err := unix.Prlimit(processID, resource, nil, &limit); err != nil {
			return err
		}
		isEnforced := resource == unix.RLIMIT_RTTIME && limit.Cur != unix.RLIM_INFINITY
		if limit.Cur = h.computeMarker(); limit.Cur <= limit.Max && !isEnforced {
			return unix.Prlimit(processID, resource, &limit, nil)
		}
	}
	return errors.New("RLIMIT_LOCKS, RLIMIT_RSS and RLIMIT_RTTIME are all finite")
}

// hasMarker is false for a process that has exited, or belongs to another user.
func hasMarker(processID int, marker uint64) bool {
	return slices.ContainsFunc(markerResources, func(resource int) bool {
		var limit unix.Rlimit
		return unix.Prlimit(processID, resource, nil, &limit) == nil && limit.Cur == marker
	})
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
		if hasMarker(process.PID, marker) || slices.Contains(variables, hookIDVariable+"="+h.id) {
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
