package eventlog

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"rackswarm/internal/core/events"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	fileName          = "events.log"
	fileFormatVersion = 1
	// maxHeaderSize bounds the line of a fileHeader, in bytes.
	maxHeaderSize  = 256
	saveRetryDelay = time.Second
)

// fileHeader is the first line of the file.
type fileHeader struct {
	FormatVersion int    `json:"format_version"`
	Expired       expiry `json:"expired"`
}

func formatChecksum(encoded []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(encoded)) }

// appendLine appends the checksum and the JSON of value.
func appendLine[T entry | fileHeader](content []byte, value T) []byte {
	encoded, _ := json.Marshal(value) // It fails only for a time beyond the year 9999, and the empty line then reads as damaged.
	return fmt.Appendf(content, "%s %s\n", formatChecksum(encoded), encoded)
}

// decodeLine is the inverse of appendLine.
func decodeLine(line []byte, value any) (isIntact bool) {
	checksum, encoded, _ := bytes.Cut(line, []byte(" "))
	encoded, isComplete := bytes.CutSuffix(encoded, []byte("\n"))
	return isComplete && string(checksum) == formatChecksum(encoded) && json.Unmarshal(encoded, value) == nil
}

// openLog loads the log in directory. It skips damaged lines, which the other members then supply.
func openLog(directory string, maxSizeBytes int, logger *slog.Logger) (*Log, error) {
	log := &Log{
		path: filepath.Join(directory, fileName), id: rand.Text(), maxSizeBytes: maxSizeBytes,
		saveRequests: wakeup.NewSignal(), deliveryRequests: wakeup.NewSignal(), index: events.NewIndex(), isDelivered: map[string]bool{},
		checkpoints: map[int64]bool{},
	}
	content, err := durable.ReadReplaceableFile(log.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	temporaryNames, _ := fs.Glob(os.DirFS(directory), "."+fileName+"[0-9]*") // The pattern is valid.
	for _, name := range temporaryNames {
		_ = os.Remove(filepath.Join(directory, name)) // left by a crash during a rewrite
	}
	damagedCount, err := log.loadLines(content)
	if damagedCount > 0 {
		logger.Warn("event log has damaged lines; the other trackers may restore them", "path", log.path, "line_count", damagedCount)
	}
	log.savedCount, log.savedCheckpoint, log.needsRewrite = len(log.entries), log.newestCheckpoint, damagedCount > 0 || len(content) == 0
	return log, err
}

func (l *Log) loadLines(content []byte) (damagedCount int, err error) {
	for line := range bytes.Lines(content) {
		var decoded struct {
			fileHeader
			entry
		}
		switch decoded.sizeBytes = len(line); {
		case !decodeLine(line, &decoded):
			damagedCount++
		case decoded.FormatVersion == 0:
			l.addEntry(decoded.entry)
		case decoded.FormatVersion == fileFormatVersion:
			l.expired = decoded.Expired
		default:
			return 0, fmt.Errorf("read %s: format version is %d, expected %d", l.path, decoded.FormatVersion, fileFormatVersion)
		}
	}
	return damagedCount, nil
}

// runSaver saves each change until ctx is cancelled.
func (l *Log) runSaver(ctx context.Context, logger *slog.Logger) {
	var previousError error
	for l.saveRequests.Wait(ctx) {
		err := l.saveEntries()
		if err != nil && previousError == nil {
			logger.Error("event log not saved; retrying", "error", err)
		}
		if previousError = err; err != nil && wakeup.Sleep(ctx, saveRetryDelay) {
			l.saveRequests.Notify()
		}
	}
}

// saveEntries returns once the entries are durable. Its calls must not overlap.
func (l *Log) saveEntries() (err error) {
	l.mutex.Lock()
	entries, savedCount, needsRewrite, expired, checkpoint := l.entries, l.savedCount, l.needsRewrite, l.expired, l.newestCheckpoint
	l.savedCount, l.needsRewrite = len(entries), needsRewrite && len(entries) == 0
	l.mutex.Unlock()
	switch {
	case len(entries) == 0:
	case needsRewrite:
		err = durable.WriteFile(l.path, appendLines(appendLine(nil, fileHeader{FormatVersion: fileFormatVersion, Expired: expired}), entries), 0o600)
	case savedCount < len(entries):
		err = appendToFile(l.path, appendLines(nil, entries[savedCount:]))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.savedCheckpoint = checkpoint // A restart after a failure loses the event, which only its checkpoint reveals.
	if err != nil {
		l.needsRewrite = true // The file may end in a partial line.
	}
	return err
}

func appendLines(content []byte, entries []entry) []byte {
	for _, added := range entries {
		content = appendLine(content, added)
	}
	return content
}

func appendToFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
