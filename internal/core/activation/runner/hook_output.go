package runner

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

// outputFlushTimeout is how long the last output of a successful hook is awaited. It elapses only if a background process keeps the pipe open.
const outputFlushTimeout = 20 * time.Millisecond

// commandError is the failure of a hook or health check. Its text reaches viewers, the audit log
// and the webhook, and so omits the command's output, which may contain secrets.
type commandError struct {
	error

	output string
}

func (e *commandError) Unwrap() error { return e.error }

// recordFailure keeps the output of the command that caused err for InsertFailureOutput, and returns it for the agent's own log.
func (a *Activator) recordFailure(err error) (output string) {
	failure, isCommandError := errors.AsType[*commandError](err)
	if !isCommandError {
		return ""
	}
	a.lastFailure.Store(&commandError{error: err, output: failure.output})
	return failure.output
}

// InsertFailureOutput returns reason with the output of the last failed command, or "" if reason does not name that failure.
func (a *Activator) InsertFailureOutput(reason string) string {
	failure := a.lastFailure.Load()
	if failure == nil || failure.output == "" {
		return ""
	}
	index := strings.LastIndex(reason, failure.Error())
	if index < 0 {
		return ""
	}
	end := index + len(failure.Error())
	return fmt.Sprintf("%s: %q%s", reason[:end], failure.output, reason[end:])
}

// outputRecorder is a tailBuffer that can be read while a hook writes to it. A nil recorder discards the output.
type outputRecorder struct {
	mutex sync.Mutex
	tail  tailBuffer
}

func (r *outputRecorder) Write(data []byte) (int, error) {
	if r == nil {
		return len(data), nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tail.Write(data)
}

// GetHookOutput returns the end of the output of the running hook, or else of the last one that this process has run.
func (a *Activator) GetHookOutput() string {
	recorder := a.hookOutput.Load()
	if recorder == nil {
		return ""
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return string(recorder.tail)
}
