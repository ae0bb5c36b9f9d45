package eventlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// ImportedFileName is the file in which versions before the durable log kept the events.
const ImportedFileName = "events.log"

// importedLine is one line of that file, after its checksum: the header, an event, or the delivery of one.
type importedLine struct {
	FormatVersion int `json:"format_version"`
	Expired       struct {
		Position record.Position `json:"position"`
	} `json:"expired"`
	Event       *events.Event `json:"event"`
	DeliveredID string        `json:"delivered_id"`
}

// ImportLog returns the events of ImportedFileName in directory, which may be missing. It skips damaged lines.
func ImportLog(directory string, logger *slog.Logger) (*events.Log, error) {
	path := filepath.Join(directory, ImportedFileName)
	content, err := durable.ReadReplaceableFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	log, damagedCount, err := decodeImportedLog(content)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if damagedCount > 0 {
		logger.Warn("event log has damaged lines", "path", path, "line_count", damagedCount)
	}
	return log, nil
}

func decodeImportedLog(content []byte) (log *events.Log, damagedCount int, err error) {
	var expiredPosition record.Position
	var imported []*events.Event
	isDelivered := map[string]bool{}
	for line := range bytes.Lines(content) {
		checksum, encoded, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		var decoded importedLine
		switch {
		case string(checksum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(encoded)) || json.Unmarshal(encoded, &decoded) != nil:
			damagedCount++
		case decoded.FormatVersion > 1:
			return nil, 0, fmt.Errorf("format version is %d, expected 1", decoded.FormatVersion)
		case decoded.FormatVersion == 1:
			expiredPosition = decoded.Expired.Position
		case decoded.Event != nil:
			imported = append(imported, decoded.Event)
		default:
			isDelivered[decoded.DeliveredID] = true
		}
	}
	log = events.NewLog(expiredPosition)
	for _, event := range imported {
		log.AddEvent(event)
	}
	for _, event := log.FindUndelivered(""); event != nil && isDelivered[event.ID]; _, event = log.FindUndelivered("") {
		log.MarkDelivered(event.ID)
	}
	return log, damagedCount, nil
}
