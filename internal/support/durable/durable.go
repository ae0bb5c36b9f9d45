// Package durable replaces small files so that a power loss leaves either the old or the new content.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
)

// WriteFile atomically replaces path, and returns once the content and the directory entry are synced.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path)), renameio.IgnoreUmask()); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IsDataLoss reports whether a read failed because the bytes are gone. Any other error, such as
// EIO or a lack of descriptors, may be temporary.
func IsDataLoss(err error) bool {
	kinds := []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, syscall.EISDIR, syscall.ENOTDIR}
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}
