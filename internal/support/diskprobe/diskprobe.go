// Package diskprobe detects a disk that neither completes nor fails its requests.
package diskprobe

import (
	"context"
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
	writeFile   func(path string)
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

// Run probes each file system of the directories until ctx ends.
func (p *Probe) Run(ctx context.Context) {
	for wakeup.Sleep(ctx, probeInterval) {
		isProbed := map[any]bool{} // by device number, whose type varies between architectures
		for index, directory := range p.directories {
			p.watchCall(directory, func() {
				var status syscall.Stat_t
				if syscall.Stat(directory, &status) == nil && !isProbed[status.Dev] {
					isProbed[status.Dev] = true
					path := filepath.Join(directory, fileName)
					if p.writeFile(path); index > 0 {
						os.Remove(path)
					}
				}
			})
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
// It ignores errors: a disk that fails a request is not hung, and real writes report it.
func writeFile(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		defer file.Close()
		_, _ = file.Write([]byte{0})
		_ = syscall.Fdatasync(int(file.Fd()))
	}
}
