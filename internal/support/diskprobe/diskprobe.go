// Package diskprobe detects a disk that hangs, fails or has become read-only.
package diskprobe

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"rackswarm/internal/support/wakeup"
)

const (
	probeInterval = 2 * time.Second
	// hangTimeout is well above the time that a sync waits behind a download's writeback.
	hangTimeout = 8 * time.Second
	// fileName stays in the first directory of a Probe, and is removed from any other after each write.
	fileName = ".disk-probe"
)

// Probe writes and syncs one byte periodically. It is safe for concurrent use.
type Probe struct {
	directories []string
	onChange    func()
	writeFile   func(path string) error
	writeError  atomic.Pointer[error]
	hangError   atomic.Pointer[error]
}

// New returns a Probe that does nothing until Run. onChange is called when CheckHang has a new result.
func New(onChange func(), directories ...string) *Probe {
	return &Probe{directories: directories, onChange: onChange, writeFile: writeFile}
}

// CheckHang returns an error while a write has been running for longer than hangTimeout. It never blocks.
func (p *Probe) CheckHang() error {
	if err := p.hangError.Load(); err != nil {
		return *err
	}
	return nil
}

// GetWriteError returns the EIO or EROFS of the last probe, or nil. It never blocks.
func (p *Probe) GetWriteError() error {
	if err := p.writeError.Load(); err != nil {
		return *err
	}
	return nil
}

// Run probes each file system of the directories until ctx ends.
func (p *Probe) Run(ctx context.Context) {
	for wakeup.Sleep(ctx, probeInterval) {
		var writeError error
		isProbed := map[any]bool{} // by device number, whose type varies between architectures
		for index, directory := range p.directories {
			p.watchCall(directory, func() {
				var status syscall.Stat_t
				err := os.NewSyscallError("stat "+directory, syscall.Stat(directory, &status))
				if err == nil && !isProbed[status.Dev] {
					isProbed[status.Dev] = true
					path := filepath.Join(directory, fileName)
					// After a failure, a new file avoids a single bad block.
					if err = p.writeFile(path); index > 0 || errors.Is(err, syscall.EIO) {
						os.Remove(path)
					}
				}
				if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
					writeError = fmt.Errorf("disk is not writable: %w", err)
				}
			})
		}
		hadFailed := p.GetWriteError() != nil
		if p.writeError.Store(&writeError); hadFailed != (writeError != nil) {
			p.onChange()
		}
	}
}

func (p *Probe) watchCall(directory string, call func()) {
	reported := make(chan struct{})
	timer := time.AfterFunc(hangTimeout, func() {
		defer close(reported)
		p.hangError.Store(new(fmt.Errorf("disk is hung: a write in %q has been running for more than %s", directory, hangTimeout)))
		p.onChange()
	})
	if call(); !timer.Stop() {
		<-reported
		p.hangError.Store(nil)
		p.onChange()
	}
}

// writeFile overwrites in place, which forces no journal commit on a volume that a service shares.
func writeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write([]byte{0}); err != nil {
		return err
	}
	return os.NewSyscallError("fdatasync "+path, syscall.Fdatasync(int(file.Fd())))
}
