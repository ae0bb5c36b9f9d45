package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// Anchors are the entries that a process must not outlive, by path.
type Anchors map[string]fs.FileInfo

// NewAnchors records the files that paths name now.
func NewAnchors(paths ...string) (anchors Anchors, err error) {
	anchors = Anchors{}
	for _, path := range paths {
		if anchors[path], err = os.Stat(path); err != nil {
			return nil, err
		}
	}
	return anchors, nil
}

// CheckUnchanged returns an error if a path no longer names its file.
func (a Anchors) CheckUnchanged() error {
	for path, expected := range a {
		actual, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(expected, actual) {
			return fmt.Errorf("%s was removed, replaced or mounted over while in use; restart the process", path)
		}
	}
	return nil
}
