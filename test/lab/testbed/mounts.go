package testbed

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const privateMountsVariable = "LAB_HAS_PRIVATE_MOUNTS"

// EnterPrivateMountNamespace restarts the program in a mount namespace of its
// own, and returns nil in the restarted program. The testbed's mounts, which can
// hold most of the machine's memory, then vanish even if the lab is killed.
func EnterPrivateMountNamespace() error {
	if os.Getenv(privateMountsVariable) != "" {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// Only this thread moves, and exec makes it the whole process.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace (the lab needs root): %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	return unix.Exec(executable, os.Args, append(os.Environ(), privateMountsVariable+"=1"))
}
