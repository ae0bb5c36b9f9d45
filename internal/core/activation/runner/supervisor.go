package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// supervisorScript reads a process group and the marker of its processes from descriptor 3, and kills both kinds
// unless a second line follows. It relays stdin to the agent, and discards it once
// the agent has stopped reading, until the last writer exits. The restarted agent kills any process that it has missed.
const supervisorScript = `trap '' TERM
kill_processes() {
	kill -s KILL -- "-$1"
	for path in $(LC_ALL=C command -p grep -ls "^Max file locks  *$2 " /proc/[0-9]*/limits); do
		path=${path#/proc/}
		kill -s KILL "${path%/limits}"
	done
}
{ read -r group marker && [ -n "$marker" ] && { read -r line || kill_processes "$group" "$marker"; }; } <&3 >/dev/null &
command -p cat
command -p cat >/dev/null
wait`

// supervisor is a shell that accompanies one run of a hook, and outlives the
// agent. The hook therefore ends if the agent is killed, and a server that
// the hook left running never writes to a closed pipe.
type supervisor struct {
	hookOutput *os.File // for the hook's stdout and stderr

	control *os.File // the write end of descriptor 3
	relay   *os.File // the read end of the supervisor's stdout
	output  tailBuffer
	relayed chan struct{} // closed once output is complete
}

// startSupervisor also writes the output of the hook to outputCopy.
func startSupervisor(outputCopy io.Writer) (*supervisor, error) {
	hookReader, hookWriter, hookError := os.Pipe()
	controlReader, controlWriter, controlError := os.Pipe()
	relayReader, relayWriter, relayError := os.Pipe()
	defer closeFiles(hookReader, controlReader, relayWriter)

	command := exec.Command("/bin/sh", "-c", supervisorScript, "hook-supervisor")
	command.Stdin, command.Stdout, command.ExtraFiles = hookReader, relayWriter, []*os.File{controlReader}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	err := errors.Join(hookError, controlError, relayError)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		closeFiles(hookWriter, controlWriter, relayReader)
		return nil, err
	}
	s := &supervisor{hookOutput: hookWriter, control: controlWriter, relay: relayReader, relayed: make(chan struct{})}
	go func() {
		_, _ = io.Copy(io.MultiWriter(&s.output, outputCopy), s.relay) // ends with an error once the agent stops reading
		close(s.relayed)
		// Nothing awaits this call, which lasts as long as a server that the hook started.
		_ = command.Wait()
	}()
	return s, nil
}

// attach makes the supervisor kill the process group groupID, and each process with marker, when the agent ends.
func (s *supervisor) attach(groupID int, marker uint64) {
	_, _ = fmt.Fprintln(s.control, groupID, marker) // fails only if another program has killed the supervisor
}

// detach lets the process group outlive the agent. Without it, waitForOutput and close kill the group.
func (s *supervisor) detach() {
	_, _ = fmt.Fprintln(s.control) // fails as in attach
}

// waitForOutput returns the end of the hook's output, once all of its writers have exited or timeout has passed.
func (s *supervisor) waitForOutput(timeout time.Duration) string {
	closeFiles(s.control, s.hookOutput)
	_ = s.relay.SetReadDeadline(time.Now().Add(timeout)) // pipes support deadlines
	<-s.relayed
	return string(s.output)
}

func (s *supervisor) close() {
	closeFiles(s.control, s.hookOutput, s.relay)
	<-s.relayed
}

// closeFiles accepts nil and closed files.
func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// tailBuffer keeps the last maxHookOutputBytes written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-maxHookOutputBytes):]
	return len(data), nil
}
