package network

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// Namespace is an anonymous network namespace. The kernel deletes it once it is
// closed and its processes have exited, so even a killed lab leaves none behind
// and concurrent labs cannot collide.
type Namespace struct {
	descriptor netns.NsHandle
	netlink    *netlink.Handle
}

// runOnThread runs operation on a locked thread, then returns the thread to its
// original namespace. The thread outlives the call, which matters because the
// parent-death signal of a child process is tied to the thread that forked it.
func runOnThread(operation func() error) error {
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("open the current network namespace: %w", err)
	}
	operationErr := operation()
	if err := netns.Set(original); err != nil {
		// The thread stays locked, so no other goroutine runs in the wrong namespace.
		return errors.Join(operationErr, fmt.Errorf("restore the network namespace: %w", err), original.Close())
	}
	runtime.UnlockOSThread()
	return errors.Join(operationErr, original.Close())
}

// createNamespace creates a namespace with its loopback device up. Routers forward packets.
func createNamespace(isRouter bool) (*Namespace, error) {
	namespace := &Namespace{descriptor: netns.None()}
	err := runOnThread(func() (err error) {
		if namespace.descriptor, err = netns.New(); err != nil {
			return err
		}
		if namespace.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
			return err
		}
		if err := applySysctls(isRouter); err != nil {
			return err
		}
		return namespace.netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create a network namespace: %w", err), namespace.close())
	}
	return namespace, nil
}

// applySysctls configures the namespace of the calling thread.
func applySysctls(isRouter bool) error {
	settings := map[string]string{
		"ipv6/conf/default/disable_ipv6": "1",
		// Debian's socket buffers, whatever the machine's own are.
		"ipv4/tcp_rmem": "4096 131072 6291456",
		"ipv4/tcp_wmem": "4096 16384 4194304",
	}
	if isRouter {
		settings["ipv4/ip_forward"] = "1"
		// Paths around a ring may be asymmetric.
		settings["ipv4/conf/all/rp_filter"] = "0"
		settings["ipv4/conf/default/rp_filter"] = "0"
		settings["bridge/bridge-nf-call-iptables"] = "0"
	}
	for key, value := range settings {
		// A kernel without IPv6 or bridge netfilter has nothing to disable.
		if err := os.WriteFile("/proc/sys/net/"+key, []byte(value), 0o600); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Run calls operation inside the namespace. Sockets and child processes that
// the calling goroutine creates meanwhile stay in the namespace.
func (n *Namespace) Run(operation func() error) error {
	return runOnThread(func() error {
		if err := netns.Set(n.descriptor); err != nil {
			return fmt.Errorf("enter a network namespace: %w", err)
		}
		return operation()
	})
}

func (n *Namespace) close() error {
	if n.netlink != nil {
		n.netlink.Close()
	}
	if !n.descriptor.IsOpen() {
		return nil
	}
	return n.descriptor.Close()
}
