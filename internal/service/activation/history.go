package activation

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
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

const (
	historyFormatVersion = 3
	// checksumKey starts the last member of the file. No JSON string can contain it.
	checksumKey = `,"checksum":`
	// maxEntrySize bounds an encoded entry, even if its name is escaped throughout.
	maxEntrySize = 2 << 10
	// maxFixedSize bounds the encoded fields of a history other than Activations.
	maxFixedSize = 12 * maxEntrySize
	// maxProvenCount limits history.ProvenIDs.
	maxProvenCount = 64
	// maxResultCount limits history.Results.
	maxResultCount = 32
)

var errDamagedHistory = errors.New("damaged activation history")

// entry describes one activation. The zero value is no activation.
type entry struct {
	Name           string                `json:"name"`
	ManifestDigest manifest.Digest       `json:"manifest_digest"`
	DraftDigest    manifest.Digest       `json:"draft_digest,omitzero"`
	Position       record.Position       `json:"position"`
	HookState      fleetstatus.HookState `json:"hook_state"`
	// HookRunID tells the last run of the hook from earlier ones, whose background processes must survive its cancellation.
	HookRunID string `json:"hook_run_id,omitempty"`
	// HookDuration is that of the successful hook.
	HookDuration time.Duration `json:"hook_duration,omitzero"`
	// IsExemptFromHalt marks an activation whose failure says nothing about the release: a rollback on a server
	// that the previous release may have broken, or a new server's first one after the rollout has succeeded.
	IsExemptFromHalt bool `json:"is_exempt_from_halt,omitzero"`
	// IsRestored is set once a restore has made the unfinished hook pending.
	IsRestored bool `json:"is_restored,omitzero"`
	// IsCrashExcused is set once a crash during the hook has caused no revert, since the release is proven here.
	IsCrashExcused bool `json:"is_crash_excused,omitzero"`
}

func newEntry(release *record.Release) entry {
	return entry{Name: release.Name, ManifestDigest: release.ManifestDigest, DraftDigest: release.DraftDigest, Position: release.Position}
}

// getID returns the record.Release.GetID of the entry's release.
func (e entry) getID() manifest.Digest { return cmp.Or(e.DraftDigest, e.ManifestDigest) }

// Failure describes a failed hook. The zero value is no failure.
type Failure struct {
	ReleaseName     string          `json:"release_name"`
	ReleasePosition record.Position `json:"release_position"`
	// RecordPosition is the highest of ReleasePosition and those of the retry-hook and clear-halt commands that
	// the server had when the hook failed. A later command may have a lower position than a provisional record.
	RecordPosition record.Position `json:"record_position"`
	Cause          string          `json:"cause"`
}

// history lists the activations of one channel on one server.
type history struct {
	// Activations holds the last activation of each content, newest first, but a good one before the failed ones that followed it.
	Activations []entry `json:"activations"`
	// Next is written before its switch. After a crash, the symlink tells whether that took place.
	Next entry `json:"next,omitzero"`
	// LastGood is the last activation whose hook succeeded, or that needed none.
	LastGood entry `json:"last_good,omitzero"`
	// ProvenIDs holds the content IDs of the manifests whose hooks have succeeded, newest first.
	ProvenIDs []uint64 `json:"proven_ids,omitempty"`
	// Results holds the last result of each activation that has one, newest first.
	Results []fleetstatus.HookResult `json:"results,omitempty"`
	// Failure is that of the newest activation, or of the one from which the server has reverted to it.
	Failure Failure `json:"failure,omitzero"`
	// GapPosition is nil unless the file was once lost, damaged or outdated. Activations after
	// that position may be missing.
	GapPosition *record.Position `json:"gap_position,omitempty"`
	// CompletePosition is that of the newest record when the server first caught up with this file, or nil.
	// The file has not been lost, outdated or restored since, so it has missed no activation of a later release.
	CompletePosition *record.Position `json:"complete_position,omitempty"`
	// RestoredPosition is that of the newest activation when the file was last restored from a backup, or zero.
	RestoredPosition record.Position `json:"restored_position,omitzero"`
}

// historyFile is the stored form of a history.
type historyFile struct {
	history

	FormatVersion int `json:"format_version"`
	// Format 2 has LastGoodDigest instead of LastGood.
	LastGoodDigest manifest.Digest `json:"last_good_digest,omitzero"`
	// Format 1 has only these two. It wrote Latest before its switch.
	Latest   entry `json:"latest,omitzero"`
	Previous entry `json:"previous,omitzero"`
}

func (h history) getLatest() entry {
	if len(h.Activations) == 0 {
		return entry{}
	}
	return h.Activations[0]
}

func (h history) findResult(position record.Position) fleetstatus.HookResult {
	for _, result := range h.Results {
		if result.ReleasePosition == position {
			return result
		}
	}
	return fleetstatus.HookResult{}
}

// addEntry returns the history with latest as its newest activation, and without Next.
func (h history) addEntry(latest entry) history {
	h.Next = entry{}
	if latest == (entry{}) {
		return h
	}
	others := slices.DeleteFunc(slices.Clone(h.Activations), func(other entry) bool { return other.ManifestDigest == latest.ManifestDigest })
	// The last good release has displaced any failed one from the disk, so it keeps that rank.
	if good := h.LastGood; good.Name != "" && good.ManifestDigest != latest.ManifestDigest {
		others = prependUnique(others, good, len(others)+1, func(other entry) bool { return other.ManifestDigest == good.ManifestDigest })
	}
	h.Activations = slices.Insert(others, 0, latest)
	if latest.HookState == fleetstatus.HookSucceeded || latest.HookState == fleetstatus.HookNone {
		h.LastGood = latest
	}
	if id := latest.ManifestDigest.GetContentID(); latest.HookState == fleetstatus.HookSucceeded {
		h.ProvenIDs = prependUnique(h.ProvenIDs, id, maxProvenCount, func(other uint64) bool { return other == id })
	}
	if latest.HookState != fleetstatus.HookFailed && latest.Position.Compare(h.Failure.ReleasePosition) >= 0 {
		h.Failure = Failure{}
	}
	if !latest.HookState.IsUnfinished() {
		result := fleetstatus.HookResult{ReleasePosition: latest.Position, HookState: latest.HookState, FailureRecordPosition: h.Failure.RecordPosition}
		h.Results = prependUnique(h.Results, result, maxResultCount, func(other fleetstatus.HookResult) bool { return other.ReleasePosition == latest.Position })
	}
	return h
}

// prependUnique returns a new list of up to maxCount elements: first, and then those of list for which isDuplicate is false.
func prependUnique[T any](list []T, first T, maxCount int, isDuplicate func(T) bool) []T {
	others := slices.DeleteFunc(slices.Clone(list), isDuplicate)
	return slices.Insert(others[:min(len(others), maxCount-1)], 0, first)
}

func getHistoryPath(stateDirectory, channel string) string {
	if channel == record.DefaultChannel {
		return filepath.Join(stateDirectory, "activation.json")
	}
	return filepath.Join(stateDirectory, "activation-"+channel+".json")
}

// readHistory returns a history without Next. activeDigest identifies the target of the symlink.
// With errDamagedHistory, it returns the history that replaces the stored one.
func readHistory(path string, activeDigest manifest.Digest) (history, error) {
	stored, err := readHistoryFile(path, activeDigest)
	hasGap := err != nil
	if errors.Is(err, fs.ErrNotExist) {
		_, reserveErr := os.Stat(getReservePath(path)) // It is created after the history.
		hasGap, err = reserveErr == nil, nil
	}
	if latest := stored.getLatest(); hasGap || activeDigest != (manifest.Digest{}) && activeDigest != latest.getID() {
		stored.GapPosition, stored.CompletePosition = &latest.Position, nil
	}
	return stored, err
}

// MayHaveForgotten reports whether the history may lack an activation of release that would
// make it a rollback release or the last good one.
func (a *Activator) MayHaveForgotten(release *record.Release) bool {
	h := a.getHistory()
	if h.GapPosition == nil {
		return false
	}
	precedesGap := func(activated entry) bool { return activated.Position.Compare(*h.GapPosition) <= 0 }
	known := slices.DeleteFunc(slices.Clone(h.Activations), precedesGap)
	if len(known) >= a.config.RetainedCount && !precedesGap(h.LastGood) {
		return false
	}
	return len(known) == 0 || release.Position.Compare(known[0].Position) < 0
}

func readHistoryFile(path string, activeDigest manifest.Digest) (history, error) {
	encoded, err := readOriginalOrCopy(path)
	if err != nil {
		return history{}, fmt.Errorf("read activation history: %w", err)
	}
	var file historyFile
	if err := cmp.Or(verifyChecksum(encoded), json.Unmarshal(encoded, &file)); err != nil {
		return history{}, fmt.Errorf("%w %s: %w", errDamagedHistory, path, err)
	}
	stored := file.history
	switch file.FormatVersion {
	case historyFormatVersion:
		if stored.Results == nil { // earlier versions omit the field
			for _, activation := range slices.Backward(file.Activations) {
				stored.Results = history{Results: stored.Results}.addEntry(activation).Results
			}
		}
	case 2:
		stored = history{LastGood: entry{ManifestDigest: file.LastGoodDigest}, ProvenIDs: []uint64{file.LastGoodDigest.GetContentID()}}
		for _, activation := range slices.Backward(file.Activations) {
			stored = stored.addEntry(activation)
		}
		stored.Next = file.Next
	case 1:
		stored = history{}.addEntry(file.Previous)
		if stored.Next = file.Latest; file.Previous.ManifestDigest != activeDigest {
			stored = stored.addEntry(file.Latest)
		}
	default:
		return history{}, fmt.Errorf("%s has format version %d, expected %d", path, file.FormatVersion, historyFormatVersion)
	}
	if stored.Next != (entry{}) && activeDigest == (manifest.Digest{}) {
		stored.CompletePosition = nil // That switch may have taken place.
	}
	if stored.Next.getID() != activeDigest {
		stored.Next = entry{}
	}
	return stored.addEntry(stored.Next), nil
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
