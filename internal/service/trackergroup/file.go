package trackergroup

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/trackerpb"
)

const (
	acceptorStateFileName = "ballot.pb"
	probeFileName         = "probe"
)

// stateDirectory is the path of the directory in which a member stores its files.
type stateDirectory string

// loadAcceptorState returns nil for a missing or damaged file.
func (d stateDirectory) loadAcceptorState(logger *slog.Logger) (*consensuspb.AcceptorState, error) {
	var file consensuspb.AcceptorStateFile
	err := trackerpb.ReadFile(filepath.Join(string(d), acceptorStateFileName), &file)
	if errors.Is(err, trackerpb.ErrCorruptFile) {
		logger.Warn("acceptor state is damaged; the tracker will catch up as with an empty disk", "error", err)
		return nil, nil
	}
	return file.GetAcceptorState(), err
}

func (d stateDirectory) storeAcceptorState(acceptorState *consensuspb.AcceptorState) error {
	return trackerpb.WriteFile(filepath.Join(string(d), acceptorStateFileName), &consensuspb.AcceptorStateFile{FormatVersion: trackerpb.FileFormatVersion, AcceptorState: acceptorState})
}

// probeDisk ignores errors: a record can still be stored in reserved space on a full disk.
func (d stateDirectory) probeDisk() {
	if file, err := os.OpenFile(filepath.Join(string(d), probeFileName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write([]byte{0})
		_ = errors.Join(file.Sync(), file.Close())
	}
}
