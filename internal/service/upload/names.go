package upload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/service/upload/uploadpb"
)

const (
	nameIndexFileName      = "release-names.pb"
	nameIndexFormatVersion = 1
)

// loadNameIndex returns, by name, the releases that the origin saw committed before
// records bound names to their content. A new origin has none.
func loadNameIndex(directory string) (map[string]*recordpb.Release, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, nameIndexFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var index uploadpb.NameIndex
	if err := proto.Unmarshal(encoded, &index); err != nil {
		return nil, fmt.Errorf("decode %s: %w", nameIndexFileName, err)
	}
	if version := index.GetFormatVersion(); version != nameIndexFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", nameIndexFileName, version, nameIndexFormatVersion)
	}
	releases := make(map[string]*recordpb.Release, len(index.GetReleases()))
	for _, release := range index.GetReleases() {
		releases[release.GetName()] = release
	}
	return releases, nil
}
