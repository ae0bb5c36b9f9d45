package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"rackswarm/internal/command/operator"

	"golang.org/x/sys/unix"
)

// A process cannot exit while a FUSE server leaves one of its requests unanswered, and closing a file is such a
// request. So that --timeout and signals hold, publish and pull leave a directory on FUSE to a worker: a child process with
// the same arguments, whose exit it does not await. They share a socket, on which the worker sends its exit
// code, and whose end interrupts the worker.
const (
	// workerVariable is set in the environment of a worker. It has no flag's prefix.
	workerVariable   = "_RACKSWARM_WORKER"
	workerDescriptor = 3
)

func isWorker() bool { return os.Getenv(workerVariable) != "" }

// runWorker runs the command in a worker, which reads configText from its standard input, and returns its exit code.
func runWorker(ctx context.Context, configText []byte) (exitCode int, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create the socket of the worker process: %w", err)
	}
	socket, workerSocket := os.NewFile(uintptr(descriptors[0]), "worker"), os.NewFile(uintptr(descriptors[1]), "parent")
	defer socket.Close()
	worker := &exec.Cmd{
		Path: "/proc/self/exe", Args: os.Args, Env: append(os.Environ(), workerVariable+"=1"),
		Stdin: bytes.NewReader(configText), Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: []*os.File{workerSocket},
	}
	err = worker.Start()
	if workerSocket.Close(); err != nil {
		return 0, fmt.Errorf("start the worker process: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = unix.Shutdown(descriptors[0], unix.SHUT_WR) })() // It fails only if the worker has ended.
	var reported [1]byte
	if _, err := socket.Read(reported[:]); err != nil {
		return 0, errors.Join(fmt.Errorf("%w: the worker process has ended without a result", operator.ErrOutcomeUnknown), worker.Wait())
	}
	return int(reported[0]), nil
}

// runAsWorker returns the result of run. In a worker, it also lets the parent interrupt run, and reports that result.
func runAsWorker(ctx context.Context, run func(context.Context) (exitCode int)) int {
	if !isWorker() {
		return run(ctx)
	}
	socket := os.NewFile(workerDescriptor, "parent")
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = socket.Read(make([]byte, 1)) // It ends with the socket or the process.
	}()
	exitCode := run(ctx)
	// The caller may wait for the end of the output, although this process cannot exit.
	os.Stdout.Close()
	os.Stderr.Close()
	_, _ = socket.Write([]byte{byte(exitCode)}) // It fails only if the parent has ended.
	return exitCode
}
