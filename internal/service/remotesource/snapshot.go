package remotesource

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"rackswarm/internal/format/chunking"
)

// rangeReader fills data from offset. Calls may overlap.
type rangeReader func(ctx context.Context, offset int64, data []byte) error

// addOffset returns a reader of the bytes from start on.
func (r rangeReader) addOffset(start int64) rangeReader {
	return func(ctx context.Context, offset int64, data []byte) error { return r(ctx, start+offset, data) }
}

// snapshot is the chunking.Bucket of an immutable revision, which is listed once.
type snapshot struct {
	location string
	files    map[string]snapshotFile // by key
	// strippedDirectory is the selected directory, or that of the selected file.
	strippedDirectory string
	isSingleFile      bool
	// enclosing has the files of the directories above the selection, by the keys of chunking.Subtree.
	enclosing map[string]snapshotFile
}

type snapshotFile struct {
	chunking.Object

	readRange rangeReader
}

func newSnapshot(location string) *snapshot {
	return &snapshot{location: location, files: map[string]snapshotFile{}, enclosing: map[string]snapshotFile{}}
}

func (s *snapshot) addFile(object chunking.Object, readRange rangeReader) error {
	if _, isListed := s.files[object.Key]; isListed && !strings.HasSuffix(object.Key, "/") {
		return fmt.Errorf("file %q is listed twice", object.Key)
	}
	if object.Size < 0 || object.Key == "" {
		return fmt.Errorf("file %q of %d bytes is listed, expected a path and a size", object.Key, object.Size)
	}
	s.files[object.Key] = snapshotFile{object, readRange}
	return checkEntryCount(len(s.files))
}

func checkEntryCount(entryCount int) error {
	if entryCount > chunking.MaxListedKeyCount {
		return fmt.Errorf("it has more than %d entries", chunking.MaxListedKeyCount)
	}
	return nil
}

func (s *snapshot) String() string { return s.location }

// GetStrippedDirectory implements chunking.Selection.
func (s *snapshot) GetStrippedDirectory() string { return s.strippedDirectory }

// IsSingleFile implements chunking.Selection.
func (s *snapshot) IsSingleFile() bool { return s.isSingleFile }

func (s *snapshot) ListObjects(_ context.Context, visit func(chunking.Object) error) error {
	for _, file := range s.files {
		if err := visit(file.Object); err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshot) ReadObject(ctx context.Context, object chunking.Object, offset int64, data []byte) error {
	file, isListed := s.files[object.Key]
	if !isListed {
		file = s.enclosing[object.Key]
	}
	return file.readRange(ctx, offset, data)
}

// ListEnclosingObjects implements chunking.Subtree.
func (s *snapshot) ListEnclosingObjects(_ context.Context, name string) (objects []chunking.Object, _ error) {
	for key, file := range s.enclosing {
		if path.Base(key) == name {
			objects = append(objects, file.Object)
		}
	}
	return objects, nil
}

// createTemporaryFile returns storage for content that can only be received in order. The
// file has no name, so its space is freed with the last reference, however the process ends.
func createTemporaryFile() (*os.File, rangeReader, error) {
	file, err := os.CreateTemp("", "rackswarm-source-")
	if err != nil {
		return nil, nil, fmt.Errorf("create a file in TMPDIR: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, func(_ context.Context, offset int64, data []byte) error {
		_, err := file.ReadAt(data, offset)
		return err
	}, nil
}
