package durable

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const inodeFileMode = 0o644

// InodeFile is the path of a file that contains its own inode's identity, which no copy preserves.
type InodeFile string

// DetectRestore reports whether the directory of f has been copied or restored since the last Store. After
// true, call Invalidate before the directory changes. It cannot detect a snapshot of the block device.
func (f InodeFile) DetectRestore() (isRestored bool) {
	if _, err := os.Stat(string(f)); err != nil {
		return false
	}
	if !f.IsOriginal() {
		return true
	}
	if tokens := f.listTokens(); len(tokens) > 0 {
		return slices.ContainsFunc(tokens, func(path string) bool { return path != f.buildTokenPath(path) })
	}
	// Each change of an entry sets both times of the directory. A restore in place then sets back
	// its modification time. A chown or chmod, which may hide one, has the same result.
	var directory unix.Stat_t
	return unix.Stat(filepath.Dir(string(f)), &directory) == nil && directory.Ctim != directory.Mtim
}

// Invalidate makes DetectRestore return true until the next Store.
func (f InodeFile) Invalidate() error { return f.writeContent(func() string { return "" }) }

// RenewToken replaces the token of f: an empty file beside it, which is named after its own inode. A restore in place
// leaves f alone, but has to recreate the token of a backup from before the call. The caller syncs the directory.
// After a failure, or on a file system without birth times, no token remains. Calls must not overlap.
func (f InodeFile) RenewToken() {
	previous, temporaryPath := f.listTokens(), string(f)+".tmp"
	_ = os.Remove(temporaryPath) // A crash may have left it.
	if os.WriteFile(temporaryPath, nil, inodeFileMode) != nil || readInode(temporaryPath).Mask&unix.STATX_BTIME == 0 ||
		os.Rename(temporaryPath, f.buildTokenPath(temporaryPath)) != nil {
		previous = append(previous, temporaryPath)
	}
	for _, path := range previous {
		_ = os.Remove(path) // The next call tries again.
	}
}

func (f InodeFile) listTokens() (paths []string) {
	directory, name := filepath.Split(string(f))
	entries, _ := os.ReadDir(directory) // DetectRestore has a rule for a directory without tokens.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), name+"-") {
			paths = append(paths, directory+entry.Name())
		}
	}
	return paths
}

// buildTokenPath returns the path that the file at path has as a token. It
// depends on the directory's inode too, since a backup may consist of hard links.
func (f InodeFile) buildTokenPath(path string) string {
	return fmt.Sprintf("%s-%.8x", f, sha256.Sum256([]byte(describeInode(path)+describeInode(filepath.Dir(path)))))
}

// IsOriginal reports whether f is the file that Store has written.
func (f InodeFile) IsOriginal() bool {
	content, _ := os.ReadFile(string(f)) // An unreadable file matches no inode.
	return string(content) == describeInode(string(f))
}

// Store makes the current directory the original.
func (f InodeFile) Store() error {
	if f.IsOriginal() {
		return nil
	}
	return f.writeContent(func() string { return describeInode(string(f)) })
}

// writeContent calls getContent once f exists.
func (f InodeFile) writeContent(getContent func() string) error {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, inodeFileMode)
	if err != nil {
		return err
	}
	_, err = file.WriteString(getContent())
	return errors.Join(err, file.Sync(), file.Close())
}

// readInode returns zero after an error.
func readInode(path string) (status unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	return status
}

// describeInode uses zero for each value that is unavailable.
func describeInode(path string) string {
	status := readInode(path)
	// A Btrfs snapshot keeps both, but has its own ID. That of other file systems may change at a reboot.
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil || volume.Type != unix.BTRFS_SUPER_MAGIC {
		volume.Fsid = unix.Fsid{}
	}
	return fmt.Sprintln(status.Ino, status.Btime.Sec, status.Btime.Nsec, volume.Fsid.Val)
}
