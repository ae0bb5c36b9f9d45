package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

const anyLoopbackPort = "127.0.0.1:0"

// fleet is the child processes of a demo.
type fleet struct {
	executable string
	directory  string
	fail       context.CancelCauseFunc // called when a node exits
	processes  sync.WaitGroup

	trackerAddress string
	client         *trackerclient.Client
}

func (f *fleet) getCredentialsRoot() string { return filepath.Join(f.directory, "credentials") }

func (f *fleet) getOperatorCredentials() string {
	return filepath.Join(f.getCredentialsRoot(), credentials.OperatorDirectory)
}

func (f *fleet) getDataDirectory(name string) string { return filepath.Join(f.directory, name) }

// startNodes creates the credentials and starts every node. The nodes run until ctx ends.
func (f *fleet) startNodes(ctx context.Context) error {
	if err := credentials.Init(f.getCredentialsRoot()); err != nil {
		return err
	}
	operator, err := credentials.Load(f.getOperatorCredentials())
	if err != nil {
		return err
	}
	if f.trackerAddress, err = reserveAddress(ctx); err != nil {
		return err
	}
	f.client = trackerclient.NewClient([]string{f.trackerAddress}, transport.NewDialer(operator, transport.Options{}))

	f.startNode(ctx, "tracker", "tracker", "--listen", f.trackerAddress)
	// Nodes that start first would back off.
	if _, err := f.client.GetStatus(ctx); err != nil {
		return fmt.Errorf("wait for the tracker: %w", err)
	}
	startPeer := func(name string, args ...string) {
		f.startNode(ctx, name, append(args, "--node-name", name, "--listen", anyLoopbackPort, "--tracker", f.trackerAddress)...)
	}
	startPeer("origin", "origin", "--site", siteNames[0])
	for _, site := range siteNames {
		for _, rack := range rackNames {
			for index := range serversPerRack {
				startPeer(fmt.Sprintf("%s-%s-%d", site, rack, index+1), "agent", "--site", site, "--rack", rack)
			}
		}
	}
	return nil
}

// reserveAddress returns a loopback HOST:PORT that stays bound, without a listener, until ctx ends.
// Linux skips that port when it assigns ephemeral ports, but lets a listener with SO_REUSEADDR bind to it.
func reserveAddress(ctx context.Context) (string, error) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	bindError := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, err := syscall.Getsockname(socket)
	err = errors.Join(bindError, err, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	context.AfterFunc(ctx, func() { _ = syscall.Close(socket) })
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port), nil //nolint:forcetypeassert // The socket is AF_INET.
}

func (f *fleet) startNode(ctx context.Context, name string, args ...string) {
	args = append(args, "--data-dir", f.getDataDirectory(name), "--credentials", filepath.Join(f.getCredentialsRoot(), credentials.NodeDirectory))
	f.processes.Go(func() {
		err := f.runProcess(ctx, name, args)
		if err == nil {
			err = fmt.Errorf("%s exited", name)
		}
		f.fail(err)
	})
}

func (f *fleet) runOperatorCommand(ctx context.Context, args ...string) error {
	return f.runProcess(ctx, args[0], append(args, "--credentials", f.getOperatorCredentials(), "--tracker", f.trackerAddress))
}

// runProcess runs rackswarm with args until it exits, killing it when ctx ends.
// Its output goes to NAME.log, whose last line an error quotes.
func (f *fleet) runProcess(ctx context.Context, name string, args []string) error {
	log, err := os.Create(filepath.Join(f.directory, name+".log"))
	if err != nil {
		return fmt.Errorf("create log of %s: %w", name, err)
	}
	defer log.Close()
	command := exec.CommandContext(ctx, f.executable, args...)
	command.Stdout, command.Stderr = log, log
	// The user's settings may point at a real fleet.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "RACKSWARM_") })
	// Its own process group keeps Ctrl-C from the child, whose exit would look like a failure.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); err != nil {
		output, _ := os.ReadFile(log.Name()) // The error is complete without it.
		text := strings.TrimSpace(string(output))
		return fmt.Errorf("%s: %w; last output: %s", name, err, text[strings.LastIndexByte(text, '\n')+1:])
	}
	return nil
}

// waitForStatus returns the first status that satisfies condition.
func (f *fleet) waitForStatus(ctx context.Context, condition func(*fleetstatus.Fleet) bool) (status *fleetstatus.Fleet, err error) {
	err = f.client.WatchSnapshots(ctx, trackerclient.WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
		status = snapshot.DescribeFleet(record.DefaultChannel, time.Now())
		return condition(status), nil
	})
	return status, err
}
