package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	// workDirectoryName is the data directory of an unfinished pull. It is inside the output directory, which may be a mount point.
	workDirectoryName = ".rackswarm-pull"
	// sealedDirectoryName, in the work directory, holds the verified entries that have yet to move to the output directory.
	sealedDirectoryName = "sealed"
)

// An outputDirectory is locked against other pulls. No file appears in it before the whole release is verified.
type outputDirectory struct {
	path, workPath, sealedPath string
	lock                       *flock.Flock
	hasFiles                   bool // other than the work directory
}

// waitForOutput repeats openOutput for up to lockTimeout while path is locked. The worker process of a killed pull holds the lock until it has closed its files.
func waitForOutput(ctx context.Context, path string) (*outputDirectory, error) {
	for deadline := time.Now().Add(lockTimeout); ; {
		output, err := openOutput(path)
		if !errors.Is(err, storage.ErrLocked) || time.Now().After(deadline) {
			return output, err
		}
		if !wakeup.Sleep(ctx, lockRetryInterval) {
			return nil, fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
}

// openOutput creates and locks path, and completes the moves of an interrupted pull.
func openOutput(path string) (*outputDirectory, error) {
	if err := os.MkdirAll(path, 0o755); err != nil { //nolint:gosec // Another user's service reads the release.
		return nil, err
	}
	path, err := resolvePath(path)
	if err != nil {
		return nil, err
	}
	o := &outputDirectory{
		path: path, workPath: filepath.Join(path, workDirectoryName), sealedPath: filepath.Join(path, workDirectoryName, sealedDirectoryName),
		lock: flock.New(path, flock.SetFlag(os.O_RDONLY)),
	}
	// NFS cannot lock a directory. The lock of the work directory still covers the download there.
	if isLocked, err := o.lock.TryLock(); !isLocked && !errors.Is(err, unix.EBADF) {
		return nil, cmp.Or(err, storage.ErrLocked)
	}
	moveErr := o.moveSealedEntries()
	entries, err := os.ReadDir(path)
	if err := cmp.Or(moveErr, err); err != nil {
		return nil, errors.Join(err, o.lock.Close())
	}
	o.hasFiles = slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !isIgnoredEntry(entry.Name()) })
	return o, nil
}

// resolvePath returns the absolute path of an existing directory, as the kernel finds it.
// filepath.Join and filepath.Abs would remove a ".." together with a symbolic link before it.
func resolvePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := unix.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	return filepath.EvalSymlinks(path)
}

// checkModesAreStored refuses a file system that cannot make a file read-only, which is how the store marks a verified one.
func (o *outputDirectory) checkModesAreStored() error {
	const mode = 0o444
	path := filepath.Join(o.workPath, "mode-probe")
	defer os.Remove(o.workPath) // unless it has the files of an earlier pull
	defer os.Remove(path)
	if err := cmp.Or(os.MkdirAll(o.workPath, 0o700), os.RemoveAll(path), os.WriteFile(path, nil, 0o600), os.Chmod(path, mode)); err != nil {
		return err
	}
	status, err := os.Stat(path)
	if err == nil && status.Mode().Perm() != mode {
		return fmt.Errorf("its file system does not store file modes: a file has %s after a change to %s; pull into a local directory, and copy that", status.Mode().Perm(), fs.FileMode(mode))
	}
	return err
}

func isIgnoredEntry(name string) bool { return name == workDirectoryName || name == "lost+found" }

// containsWorkDirectory reports whether described has workDirectoryName at its top level.
func containsWorkDirectory(described *manifest.Manifest) bool {
	isInWorkDirectory := func(path string) bool { return strings.HasPrefix(path+"/", workDirectoryName+"/") }
	return slices.ContainsFunc(described.EmptyDirectories, isInWorkDirectory) ||
		slices.ContainsFunc(described.Files, func(file manifest.File) bool { return isInWorkDirectory(file.Path) })
}

// verifyFiles returns an error unless the directory holds exactly the release described.
func (o *outputDirectory) verifyFiles(ctx context.Context, described *manifest.Manifest) error {
	result, err := storage.VerifyDirectory(ctx, o.path, described)
	if err != nil {
		return err
	}
	for _, problem := range result.Problems {
		if !isIgnoredEntry(problem.Path) {
			return fmt.Errorf("the directory is not empty, and differs from the release: %q %s", problem.Path, problem.Reason)
		}
	}
	if err := os.RemoveAll(o.workPath); !errors.Is(err, unix.EROFS) && !errors.Is(err, fs.ErrPermission) { // A read-only copy is complete too.
		return err
	}
	return nil
}

// storeRelease resumes the release in the work directory, lets fetch seal it, and moves its files to the output directory.
func (o *outputDirectory) storeRelease(ctx context.Context, id manifest.Digest, described *manifest.Manifest,
	fetch func(context.Context, *storage.Release, *manifest.Manifest) error,
) error {
	if err := o.checkModesAreStored(); err != nil {
		return err
	}
	if err := o.checkNamesAreDistinct(described, os.Lstat); err != nil {
		return err
	}
	store, err := storage.Open(o.workPath, storage.Options{ReserveBytes: 1}) // the volume may be sized for the release
	if err != nil {
		return err
	}
	// The files of an interrupted pull of another release then give way to this one.
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: id, Class: retention.ClassPinned}}})
	release, err := store.OpenRelease(ctx, id, described, nil)
	if err == nil {
		err = fetch(ctx, release, described)
	}
	if err == nil {
		err = release.RemoveUnlistedEntries()
	}
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	if err := os.Rename(store.GetReleasePath(id), o.sealedPath); err != nil {
		return err
	}
	if err := durable.SyncDirectory(o.workPath); err != nil {
		return err
	}
	return o.moveSealedEntries()
}

// moveSealedEntries empties the sealed directory, if there is one, and deletes the work directory. It replaces no entry.
func (o *outputDirectory) moveSealedEntries() error {
	entries, err := os.ReadDir(o.sealedPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		destination := filepath.Join(o.path, entry.Name())
		if _, err := os.Lstat(destination); err == nil {
			return fmt.Errorf("move verified entry to %s: %w", destination, fs.ErrExist)
		}
		if err := os.Rename(filepath.Join(o.sealedPath, entry.Name()), destination); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(o.path); err != nil {
		return err
	}
	return os.RemoveAll(o.workPath)
}
