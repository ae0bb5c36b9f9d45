package trackergroup

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/trackerpb"
)

const (
	ballotFileName = "ballot.pb"
	// markerFileName is an empty file that never changes, so its inode identifies the directory.
	markerFileName = "directory-id"
)

// ballotFile stores the ballot with the identity of its directory.
type ballotFile struct {
	path        string
	directoryID string
}

func openBallotFile(directory string) (*ballotFile, error) {
	marker, err := os.OpenFile(filepath.Join(directory, markerFileName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer marker.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(marker.Fd()), &stat); err != nil {
		return nil, fmt.Errorf("stat %s: %w", marker.Name(), err)
	}
	// No program that restores files can set the change time.
	return &ballotFile{path: filepath.Join(directory, ballotFileName), directoryID: fmt.Sprintf("%d@%d", stat.Ino, stat.Ctim.Nano())}, nil
}

// load returns nil for a missing or damaged file, and an incomplete ballot for a copied one.
func (f *ballotFile) load(logger *slog.Logger) (*consensuspb.Ballot, error) {
	var file consensuspb.BallotFile
	if err := trackerpb.ReadFile(f.path, &file); errors.Is(err, trackerpb.ErrCorruptFile) {
		logger.Warn("ballot is damaged; the tracker will catch up as with an empty disk", "error", err)
	} else if err != nil {
		return nil, err
	}
	if file.GetBallot().GetIsComplete() && file.GetDirectoryId() != f.directoryID {
		logger.Warn("data directory is a copy; the tracker will catch up as with an empty disk")
		file.Ballot.IsComplete = false
	}
	return file.GetBallot(), nil
}

func (f *ballotFile) store(ballot *consensuspb.Ballot) error {
	return trackerpb.WriteFile(f.path, &consensuspb.BallotFile{FormatVersion: trackerpb.FileFormatVersion, Ballot: ballot, DirectoryId: f.directoryID})
}
