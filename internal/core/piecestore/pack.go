package piecestore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

const (
	packExtension  = ".pack"
	indexExtension = ".index"

	recordMagic      = "RSPIECE\x01"
	recordHeaderSize = len(recordMagic) + 4 + sha256.Size + crc32.Size // with the size and hash of the piece
	indexMagic       = "RSPACKI\x01"
)

// pack is a file of records, each a header and a piece. It is appended to, synced once,
// and from then on changed only by trimPack.
type pack struct {
	id        uint64
	path      string
	writeTime time.Time // of its creation or, for an earlier process's pack, of its last change

	writerID manifest.Digest // of the views that append to it; zero for an import

	// Owned by the writer that has taken the pack, and then by syncPack.
	file           *os.File
	size           int64
	writebackStart int64 // the offset up to which writeback was requested

	synced    chan struct{} // closed once syncError is set
	syncError error

	// maintenanceMutex serializes verification and trimming, and guards the next three fields once synced is closed.
	maintenanceMutex sync.Mutex
	version          fileVersion
	verifiedTime     time.Time // zero if this process has neither written nor hashed the pack
	compactedBytes   int64     // of the records that the last compactPack has rewritten

	// Guarded by Store.mutex.
	entryIDs   []int32 // of its pieces, and of those removed since the last addPiece
	pieceCount int
	slot       int32 // its ID in Store.packSlots, while pieceCount is positive
	withdrawn  []packRecord
	hasGarbage bool
	// hasTrimFailed is set if the last trimPack has failed.
	hasTrimFailed bool
}

// fileVersion reveals a write to a pack, or its truncation, by another program.
type fileVersion struct {
	Size, ModificationTime int64
}

func getFileVersion(info fs.FileInfo) fileVersion {
	return fileVersion{Size: info.Size(), ModificationTime: info.ModTime().UnixNano()}
}

func (s *Store) newPack(id uint64) *pack {
	return &pack{
		id: id, path: filepath.Join(s.directory, fmt.Sprintf("%010d%s", id, packExtension)),
		writeTime: time.Now(), synced: make(chan struct{}),
	}
}

// parsePackID returns the number of a pack or of its index.
func parsePackID(name string) (id uint64, isValid bool) {
	number, extension, _ := strings.Cut(name, ".")
	id, err := strconv.ParseUint(number, 10, 63)
	return id, err == nil && ("."+extension == packExtension || "."+extension == indexExtension)
}

func (p *pack) getIndexPath() string {
	return strings.TrimSuffix(p.path, packExtension) + indexExtension
}

func (p *pack) isSynced() bool { return wakeup.IsClosed(p.synced) }

// packRecord is a piece in a pack, as the pack's index lists it.
type packRecord struct {
	Hash   manifest.Digest
	Offset int64
	Size   int32
}

func (r packRecord) getEnd() int64 { return r.Offset + int64(recordHeaderSize) + int64(r.Size) }

// encodeRecordHeader returns the header of a record at offset. The checksum covers the
// offset, so that a record that is part of a piece's data is not taken for one of the pack.
func encodeRecordHeader(offset int64, hash manifest.Digest, size int) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(recordMagic), uint32(size))
	header = append(header, hash[:]...)
	checksum := crc32.Update(crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64(nil, uint64(offset))), crc32.IEEETable, header)
	return binary.LittleEndian.AppendUint32(header, checksum)
}

// findRecords returns the records in a pack's content whose pieces match their hashes.
// It skips holes and damage.
func findRecords(content []byte) []packRecord {
	var records []packRecord
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(recordMagic))
		if distance < 0 {
			return records
		}
		offset += distance
		if record, isValid := parseRecord(content[offset:], int64(offset)); isValid {
			records, offset = append(records, record), int(record.getEnd())
		} else {
			offset++
		}
	}
}

func parseRecord(data []byte, offset int64) (record packRecord, isValid bool) {
	if len(data) < recordHeaderSize {
		return packRecord{}, false
	}
	header, rest := data[:recordHeaderSize], data[recordHeaderSize:]
	size, hash := int(binary.LittleEndian.Uint32(header[len(recordMagic):])), manifest.Digest(header[len(recordMagic)+4:])
	isValid = size <= len(rest) && bytes.Equal(header, encodeRecordHeader(offset, hash, size)) && hash.MatchesPiece(rest[:size])
	return packRecord{Hash: hash, Offset: offset, Size: int32(size)}, isValid
}

func encodeIndex(version fileVersion, records []packRecord) []byte {
	// Append fails only for a type without a fixed size.
	encoded, _ := binary.Append([]byte(indexMagic), binary.LittleEndian, version)
	encoded, _ = binary.Append(encoded, binary.LittleEndian, records)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// decodeIndex returns the records of an intact index that was written for version of its pack.
func decodeIndex(encoded []byte, version fileVersion) (records []packRecord, isValid bool) {
	headerSize := len(indexMagic) + binary.Size(version)
	if len(encoded) < headerSize+crc32.Size {
		return nil, false
	}
	records = make([]packRecord, (len(encoded)-headerSize-crc32.Size)/binary.Size(packRecord{}))
	if _, err := binary.Decode(encoded[headerSize:], binary.LittleEndian, records); err != nil {
		return nil, false
	}
	for _, record := range records {
		if record.Offset < 0 || record.Offset > min(version.Size, math.MaxUint32) || record.Size < 1 || record.getEnd() > version.Size {
			return nil, false
		}
	}
	return records, bytes.Equal(encoded, encodeIndex(version, records))
}
