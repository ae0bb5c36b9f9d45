package runner

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

const (
	historyFormatVersion = 4
	// checksumKey starts the last member of the file. No JSON string can contain it.
	checksumKey = `,"checksum":`
	// maxEntrySize bounds an encoded release, even if its name is escaped throughout.
	maxEntrySize = 2 << 10
	// maxFixedSize bounds the encoded fields of a history other than State.Retained.
	maxFixedSize = 12 * maxEntrySize
)

var errDamagedHistory = errors.New("damaged activation history")

// history is the stored activation state of one channel on one server.
type history struct {
	State agentstate.State `json:"state"`
	// HookRunID is set while a hook runs. It tells that run from earlier ones, whose background processes must survive its cancellation.
	HookRunID string `json:"hook_run_id,omitempty"`
	// BlockedHookID is the hookInput.id of a cancelled run with a process that has outlived SIGKILL, until that has ended.
	BlockedHookID string `json:"blocked_hook_id,omitempty"`
	// IsUndrainKnown accompanies a failed hook, except in files of versions without State.HasFailedUndrain.
	IsUndrainKnown bool `json:"is_undrain_known,omitzero"`
	// GapPosition is nil unless the file was once lost, damaged or outdated. Activations after that position may be missing.
	GapPosition *record.Position `json:"gap_position,omitempty"`
}

// historyFile is the stored form of a history.
type historyFile struct {
	history

	FormatVersion int `json:"format_version"`
}

func (h history) isEmpty() bool { return h.State.Current == agentstate.Release{} }

func getHistoryPath(stateDirectory, channel string) string {
	if channel == record.DefaultChannel {
		return filepath.Join(stateDirectory, "activation.json")
	}
	return filepath.Join(stateDirectory, "activation-"+channel+".json")
}

// readHistory returns the history at path. linkedID identifies the target of the symlink.
// With errDamagedHistory, it returns the history that replaces the stored one.
func readHistory(path string, linkedID manifest.Digest) (history, error) {
	stored, err := readHistoryFile(path, linkedID)
	hasGap := err != nil
	if errors.Is(err, fs.ErrNotExist) {
		_, reserveErr := os.Stat(getReservePath(path)) // It is created after the history.
		hasGap, err = reserveErr == nil, nil
	}
	if state := stored.State; hasGap || !slices.Contains([]manifest.Digest{{}, state.Current.GetID(), state.Attempt.Release.GetID()}, linkedID) {
		stored.GapPosition = new(state.Current.Position)
	}
	return stored, err
}

// ReadCurrentVariant returns the variant that the history of channel has for the symlink, which names linkedID.
// It needs no Activator, and isKnown is false if the history is damaged or does not name that release.
func ReadCurrentVariant(stateDirectory, channel string, linkedID manifest.Digest) (variant string, isKnown bool) {
	stored, _ := readHistoryFile(getHistoryPath(stateDirectory, channel), linkedID) // empty after an error
	for _, release := range []agentstate.Release{stored.State.Current, stored.State.Attempt.Release} {
		if release.GetID() == linkedID {
			return release.Variant, true
		}
	}
	return "", false
}

// MayHaveForgotten reports whether the history may lack an activation of release that would
// make it a rollback release or the last good one.
func (a *Activator) MayHaveForgotten(release *record.Release) bool {
	gapPosition, machine := a.gapPosition, a.GetMachine()
	if gapPosition == nil {
		return false
	}
	precedesGap := func(activated agentstate.Release) bool { return activated.Position.Compare(*gapPosition) <= 0 }
	known := slices.DeleteFunc(slices.Clone(machine.Retained), precedesGap)
	if len(known) >= a.config.RetainedCount && !precedesGap(machine.LastGood) {
		return false
	}
	return len(known) == 0 || release.Position.Compare(known[0].Position) < 0
}

func readHistoryFile(path string, linkedID manifest.Digest) (history, error) {
	encoded, err := readOriginalOrCopy(path)
	if err != nil {
		return history{}, fmt.Errorf("read activation history: %w", err)
	}
	var file historyFile
	if err = cmp.Or(verifyChecksum(encoded), json.Unmarshal(encoded, &file)); err == nil && file.FormatVersion != historyFormatVersion {
		if file.FormatVersion < 1 || file.FormatVersion > historyFormatVersion {
			return history{}, fmt.Errorf("%s has format version %d, expected %d", path, file.FormatVersion, historyFormatVersion)
		}
		file.history, err = migrateHistory(encoded, linkedID)
	}
	if err != nil {
		return history{}, fmt.Errorf("%w %s: %w", errDamagedHistory, path, err)
	}
	return file.history, nil
}

// createReserve lets later writes of the history at path, with up to entryCount entries, succeed on a full disk.
// It first rewrites a history that is missing or damaged, or that an earlier version wrote.
func (h history) createReserve(path string, entryCount int) error {
	if !h.hasEqualCopies(path) {
		if err := h.write(path); err != nil {
			return err
		}
	}
	return durable.CreateReserve(getReservePath(path), entryCount*maxEntrySize+maxFixedSize)
}

// write returns once the history is durable.
func (h history) write(path string) error {
	encoded, err := json.Marshal(historyFile{history: h, FormatVersion: historyFormatVersion})
	if err == nil {
		encoded = appendChecksum(bytes.TrimSuffix(encoded, []byte("}")))
		err = durable.WriteFileWithReserve(path, getReservePath(path), encoded, 0o600)
	}
	if err != nil {
		return fmt.Errorf("write activation history: %w", err)
	}
	h.writeCopies(path, encoded)
	return nil
}

// appendChecksum ends an unclosed JSON object with the CRC-32 of its bytes.
func appendChecksum(unclosed []byte) []byte {
	return fmt.Appendf(slices.Clip(unclosed), `%s"%08x"}`, checksumKey, crc32.ChecksumIEEE(unclosed))
}

// verifyChecksum accepts a file without a checksum, as earlier versions wrote it.
func verifyChecksum(encoded []byte) error {
	if offset := bytes.LastIndex(encoded, []byte(checksumKey)); offset >= 0 && !bytes.Equal(appendChecksum(encoded[:offset]), encoded) {
		return errors.New("checksum mismatch")
	}
	return nil
}

func getReservePath(historyPath string) string { return historyPath + ".reserve" }
