package activation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"rackswarm/internal/support/wakeup"
)

// hookProcesses finds the processes of one run of a hook: those with id in their environment, and their descendants. It is safe for concurrent use.
type hookProcesses struct {
	id    string
	mutex sync.Mutex
	// startTimes has those that were found, by process ID. It identifies a descendant after its parent has exited.
	startTimes map[int]uint64
}

// listRunning returns the IDs of the processes, without zombies.
func (h *hookProcesses) listRunning() (processIDs []int, err error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list the processes of the hook: %w", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var found []procfs.ProcStat
	children := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil || stat.State == "Z" || process.PID == os.Getpid() {
			continue
		}
		variables, _ := process.Environ() // fails for a process that has exited, or belongs to another user
		if startTime, isKnown := h.startTimes[process.PID]; isKnown && startTime == stat.Starttime || slices.Contains(variables, hookIDVariable+"="+h.id) {
			found = append(found, stat)
		} else {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	h.startTimes = map[int]uint64{}
	for index := 0; index < len(found); index++ {
		stat := found[index]
		h.startTimes[stat.PID], processIDs = stat.Starttime, append(processIDs, stat.PID)
		found = append(found, children[stat.PID]...)
	}
	return processIDs, nil
}

// killAll returns once none of the processes runs, except for those of another user.
func (h *hookProcesses) killAll() error {
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	for {
		processIDs, err := h.listRunning()
		processIDs = slices.DeleteFunc(processIDs, func(processID int) bool {
			return errors.Is(syscall.Kill(processID, syscall.SIGKILL), syscall.EPERM) // The next pass finds a survivor.
		})
		if len(processIDs) == 0 {
			return err
		}
		if !wakeup.Sleep(ctx, killPollInterval) {
			return fmt.Errorf("process %d of the hook still runs %s after SIGKILL", processIDs[0], killTimeout)
		}
	}
}
