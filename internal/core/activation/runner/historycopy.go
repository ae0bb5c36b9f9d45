package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"

	"rackswarm/internal/support/durable"
)

// No other node knows a server's last good release or its reverts, so its history has copies.

func getCopyPath(historyPath string) string { return historyPath + ".copy" }

// listCopyPaths omits the backup for a history without activations, which may be about to be restored from it.
func (h history) listCopyPaths(historyPath string) []string {
	if h.isEmpty() {
		return []string{getCopyPath(historyPath)}
	}
	return []string{getCopyPath(historyPath), getBackupPath(historyPath)}
}

// writeCopies needs no sync and ignores errors: only a second fault makes a copy matter, and it has a checksum.
func (h history) writeCopies(historyPath string, encoded []byte) {
	for _, path := range h.listCopyPaths(historyPath) {
		_ = os.Remove(path)
		_ = os.WriteFile(path, encoded, 0o600)
	}
}

func (h history) hasEqualCopies(historyPath string) bool {
	original, err := os.ReadFile(historyPath)
	return err == nil && !slices.ContainsFunc(h.listCopyPaths(historyPath), func(path string) bool {
		copied, err := os.ReadFile(path)
		return err != nil || !bytes.Equal(original, copied)
	})
}

// readOriginalOrCopy returns the copy if only that is intact.
func readOriginalOrCopy(historyPath string) ([]byte, error) {
	isIntact := func(encoded []byte) bool { return json.Valid(encoded) && verifyChecksum(encoded) == nil }
	original, err := durable.ReadReplaceableFile(historyPath)
	if !isIntact(original) && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		if copied, _ := durable.ReadReplaceableFile(getCopyPath(historyPath)); isIntact(copied) {
			return copied, nil
		}
	}
	return original, err
}
