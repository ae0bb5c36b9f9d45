// Package timerslack lets the kernel delay this process's timers, to save CPU time.
//
// After every disk write of an otherwise idle process, the Go runtime's monitor
// thread polls in sleeps of 20 µs, and hands the writer's work to another thread.
// With more slack the write ends first. See journal/exchange-runtime.md.
package timerslack

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// raisedSlack equals the resolution of the runtime's own timers.
const raisedSlack = time.Millisecond

// initialSlack is in nanoseconds.
var initialSlack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)

// Raise raises the timer slack of every thread. It fails in a binary that uses cgo.
func Raise() error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(raisedSlack), 0); errno != 0 {
		return os.NewSyscallError("prctl PR_SET_TIMERSLACK", errno)
	}
	return nil
}

// LockThread ties the calling goroutine to its thread and gives that thread the process's
// initial slack, which child processes inherit. The returned function undoes both.
func LockThread() (unlock func()) {
	runtime.LockOSThread()
	currentSlack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	setThreadSlack(initialSlack)
	return func() {
		setThreadSlack(currentSlack)
		runtime.UnlockOSThread()
	}
}

func setThreadSlack(nanoseconds int) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0, 0, 0) // It fails only where Raise does.
}
