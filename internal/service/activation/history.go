package activation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

const (
	historyFileName      = "activation.json"
	historyFormatVersion = 1
)

var errDamagedHistory = errors.New("damaged activation history")

// entry describes one activation. The zero value is no activation.
type entry struct {
	Name           string                `json:"name"`
	ManifestDigest manifest.Digest       `json:"manifest_digest"`
	Position       record.Position       `json:"position"`
	HookState      fleetstatus.HookState `json:"hook_state"`
}

// history is written before the switch that Latest describes, so after a crash
// the symlink tells which of the two entries is active.
type history struct {
	FormatVersion int   `json:"format_version"`
	Latest        entry `json:"latest"`
	Previous      entry `json:"previous"` // the last activation of other content
}

// add returns the history after the activation next.
func (h history) add(next entry) history {
	if next.ManifestDigest != h.Latest.ManifestDigest {
		h.Previous = h.Latest
	}
	h.Latest = next
	return h
}

// discardUnswitched drops Latest if a crash came between the write and the
// switch. activeDigest identifies the target of the symlink.
func (h history) discardUnswitched(activeDigest manifest.Digest) history {
	if h.Latest.ManifestDigest != activeDigest && h.Previous.ManifestDigest == activeDigest {
		return history{Latest: h.Previous}
	}
	return h
}

func readHistory(directory string) (history, error) {
	path := filepath.Join(directory, historyFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return history{}, nil
	}
	if err != nil {
		return history{}, fmt.Errorf("read activation history: %w", err)
	}
	var stored history
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return history{}, fmt.Errorf("%w %s: %w", errDamagedHistory, path, err)
	}
	if stored.FormatVersion != historyFormatVersion {
		return history{}, fmt.Errorf("%s has format version %d, expected %d", path, stored.FormatVersion, historyFormatVersion)
	}
	return stored, nil
}

// write returns once the history is durable.
func (h history) write(directory string) error {
	h.FormatVersion = historyFormatVersion
	encoded, err := json.Marshal(h)
	if err == nil {
		err = durable.WriteFile(filepath.Join(directory, historyFileName), encoded, 0o600)
	}
	if err != nil {
		return fmt.Errorf("write activation history: %w", err)
	}
	return nil
}
