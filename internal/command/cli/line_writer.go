package cli

import (
	"errors"
	"io"
	"os"
)

// lineWriter takes one line in each Write. If that fails, it removes the incomplete line from the end of a regular file.
type lineWriter struct{ output io.Writer }

func (w lineWriter) Write(line []byte) (int, error) {
	writtenBytes, err := w.output.Write(line)
	if err == nil || writtenBytes == 0 {
		return writtenBytes, err
	}
	if file, size, isFile := statRegularFile(w.output); isFile {
		if offset, seekErr := file.Seek(0, io.SeekCurrent); seekErr == nil && offset == size {
			return 0, errors.Join(err, file.Truncate(size-int64(writtenBytes)))
		}
	}
	return writtenBytes, err
}

// truncatableFile is the part of *os.File that lineWriter needs.
type truncatableFile interface {
	io.Seeker
	Stat() (os.FileInfo, error)
	Truncate(size int64) error
}

// statRegularFile returns output and its size in bytes if it is a regular file.
func statRegularFile(output io.Writer) (file truncatableFile, size int64, isFile bool) {
	if file, isFile = output.(truncatableFile); isFile {
		if status, err := file.Stat(); err == nil && status.Mode().IsRegular() {
			return file, status.Size(), true
		}
	}
	return nil, 0, false
}
