package testbed

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// DiskFault is a way in which a FaultyDisk fails.
type DiskFault string

// The disk faults.
const (
	DiskHealthy  DiskFault = "healthy"
	DiskFull     DiskFault = "full"
	DiskReadOnly DiskFault = "read-only"
	DiskSlow     DiskFault = "slow"
)

// slowDiskLatency is the time that a slow disk takes for each modification, one at a time.
const slowDiskLatency = 250 * time.Millisecond

// FaultyDisk is a FUSE view of a directory that fails on demand. Unlike a
// remount, it also fails writes to files that are already open or preallocated.
type FaultyDisk struct {
	fileSystem *faultyFileSystem
	server     *fuse.Server
}

type faultyFileSystem struct {
	fuse.RawFileSystem

	fault     atomic.Value // DiskFault
	slowQueue sync.Mutex
}

func mountFaultyDisk(backingDirectory, mountPoint string) (*FaultyDisk, error) {
	if err := os.MkdirAll(backingDirectory, 0o750); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(backingDirectory)
	if err != nil {
		return nil, err
	}
	// Passthrough would let writes skip the fault.
	options := fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}
	disk := &FaultyDisk{fileSystem: &faultyFileSystem{RawFileSystem: fs.NewNodeFS(root, &fs.Options{MountOptions: options})}}
	disk.SetFault(DiskHealthy)
	if disk.server, err = fuse.NewServer(disk.fileSystem, mountPoint, &options); err != nil {
		return nil, fmt.Errorf("mount FUSE on %s: %w", mountPoint, err)
	}
	go disk.server.Serve()
	return disk, disk.server.WaitMount()
}

// SetFault applies fault to every later operation.
func (d *FaultyDisk) SetFault(fault DiskFault) { d.fileSystem.fault.Store(fault) }

func (d *FaultyDisk) unmount() error {
	d.SetFault(DiskHealthy)
	return d.server.Unmount()
}

// modify runs operation unless the current fault refuses it.
func (f *faultyFileSystem) modify(needsSpace bool, operation func() fuse.Status) fuse.Status {
	switch fault := f.fault.Load(); {
	case fault == DiskReadOnly:
		return fuse.EROFS
	case fault == DiskFull && needsSpace:
		return fuse.Status(syscall.ENOSPC)
	case fault == DiskSlow:
		f.slowQueue.Lock()
		time.Sleep(slowDiskLatency)
		f.slowQueue.Unlock()
	}
	return operation()
}

func (f *faultyFileSystem) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	status := f.RawFileSystem.StatFs(cancel, in, out)
	if f.fault.Load() == DiskFull {
		out.Bfree, out.Bavail = 0, 0
	}
	return status
}

func (f *faultyFileSystem) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (written uint32, status fuse.Status) {
	status = f.modify(true, func() (status fuse.Status) {
		written, status = f.RawFileSystem.Writev(cancel, in, data)
		return status
	})
	return written, status
}

func (f *faultyFileSystem) CopyFileRange(<-chan struct{}, *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS // The kernel falls back to Write.
}

func (f *faultyFileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.modify(true, func() fuse.Status { return f.RawFileSystem.Create(cancel, in, name, out) })
}

func (f *faultyFileSystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.modify(true, func() fuse.Status { return f.RawFileSystem.Mkdir(cancel, in, name, out) })
}

func (f *faultyFileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.modify(true, func() fuse.Status { return f.RawFileSystem.Fallocate(cancel, in) })
}

func (f *faultyFileSystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.modify(true, func() fuse.Status { return f.RawFileSystem.Symlink(cancel, in, target, name, out) })
}

func (f *faultyFileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.modify(true, func() fuse.Status { return f.RawFileSystem.Link(cancel, in, name, out) })
}

func (f *faultyFileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.modify(false, func() fuse.Status { return f.RawFileSystem.Rename(cancel, in, oldName, newName) })
}

func (f *faultyFileSystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.modify(false, func() fuse.Status { return f.RawFileSystem.Unlink(cancel, in, name) })
}

func (f *faultyFileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.modify(false, func() fuse.Status { return f.RawFileSystem.SetAttr(cancel, in, out) })
}

func (f *faultyFileSystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.modify(false, func() fuse.Status { return f.RawFileSystem.Fsync(cancel, in) })
}
