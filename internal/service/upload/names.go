package upload

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/durable"
)

const (
	nameIndexFileName      = "release-names.pb"
	nameIndexFormatVersion = 1
)

// errDamagedNameIndex reports a file that cannot be decoded.
var errDamagedNameIndex = errors.New("damaged index")

// nameIndex maps the name of every release that the origin has seen committed to
// its content. It outlasts the ledger's bounded history, from which it is filled.
type nameIndex struct {
	path   string
	ledger *record.Ledger

	mutex    sync.Mutex
	releases map[string]record.Release
	isDirty  bool
}

func newNameIndex(directory string, ledger *record.Ledger) *nameIndex {
	return &nameIndex{path: filepath.Join(directory, nameIndexFileName), ledger: ledger, releases: map[string]record.Release{}}
}

func (n *nameIndex) loadFile() error {
	encoded, err := os.ReadFile(n.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var file uploadpb.NameIndex
	if err := proto.Unmarshal(encoded, &file); err != nil {
		return fmt.Errorf("%w: %w", errDamagedNameIndex, err)
	}
	if version := file.GetFormatVersion(); version > nameIndexFormatVersion {
		return fmt.Errorf("format version is %d, expected at most %d", version, nameIndexFormatVersion)
	}
	for _, message := range file.GetReleases() {
		release, err := record.DecodeRelease(message)
		if err != nil {
			return fmt.Errorf("%w: %w", errDamagedNameIndex, err)
		}
		n.releases[release.Name] = *release
	}
	return nil
}

// findRelease returns the release called name, or nil.
func (n *nameIndex) findRelease(name string) *record.Release {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.mergeLedger()
	if release, isKnown := n.releases[name]; isKnown {
		return &release
	}
	return nil
}

// mergeLedger requires the mutex.
func (n *nameIndex) mergeLedger() {
	for _, stored := range n.ledger.ListHistory() {
		for _, release := range stored.State.GetChannel(record.DefaultChannel).Recent {
			if n.releases[release.Name].Position.Compare(release.Position) < 0 {
				n.releases[release.Name], n.isDirty = release, true
			}
		}
	}
}

// saveFile writes the index if the ledger has added to it. The directory is not
// synced, because the ledger still holds the names of a lost rename.
func (n *nameIndex) saveFile() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.mergeLedger(); !n.isDirty {
		return nil
	}
	file := &uploadpb.NameIndex{FormatVersion: nameIndexFormatVersion}
	for _, name := range slices.Sorted(maps.Keys(n.releases)) {
		file.Releases = append(file.Releases, record.EncodeRelease(new(n.releases[name])))
	}
	encoded, err := proto.Marshal(file)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(n.path, encoded, 0o640); err != nil {
		return err
	}
	n.isDirty = false
	return nil
}
