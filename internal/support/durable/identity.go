package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// PathIdentities are the entries that a process must not outlive, by path.
type PathIdentities map[string]fs.FileInfo

// ReadPathIdentities records the files that paths name now.
func ReadPathIdentities(paths ...string) (identities PathIdentities, err error) {
	identities = PathIdentities{}
	for _, path := range paths {
		if identities[path], err = os.Stat(path); err != nil {
			return nil, err
		}
	}
	return identities, nil
}

// CheckUnchanged returns an error if a path no longer names its file.
func (p PathIdentities) CheckUnchanged() error {
	for path, expected := range p {
		actual, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !os.SameFile(expected, actual) {
			return fmt.Errorf("%s was removed, replaced or mounted over while in use; restart the process", path)
		}
	}
	return nil
}
