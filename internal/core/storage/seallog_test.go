package storage

import (
	"encoding/binary"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var exampleSeal = seal{fileStatus{inode: 1, linkCount: 2, size: 3, mode: 0o444, mtime: 4, ctime: 5}, contentKey{0xab}, 6}

func TestSealLogFormatIsStable(t *testing.T) {
	encoded := appendSealRecord(encodeSealLogHeader(mountID{0xcd}), exampleSeal)
	expected := "52535345414c5301" + "cd" + strings.Repeat("00", 31)
	for _, field := range "123456" {
		expected += "0" + string(field) + strings.Repeat("00", 7)
	}
	expected += "24010000" + "ab" + strings.Repeat("00", 31)
	require.Equal(t, expected, hex.EncodeToString(encoded[:len(encoded)-4]))
	require.Equal(t, []seal{exampleSeal}, parseSealLog(encoded, mountID{0xcd}))
}

func TestDamagedSealLogYieldsNoFreshSeal(t *testing.T) {
	encoded := appendSealRecord(appendSealRecord(encodeSealLogHeader(mountID{}), exampleSeal), exampleSeal)
	for position := range encoded {
		flipped := slices.Clone(encoded)
		flipped[position] ^= 1
		for _, s := range parseSealLog(flipped, mountID{}) {
			require.Zero(t, s.verifiedAt)
		}
	}
	require.Empty(t, parseSealLog(encoded[:len(encoded)-1], mountID{}))
}

func TestSealLogIsCompacted(t *testing.T) {
	table := openSealTable(disk{}, t.TempDir()+"/seals", mountID{})
	removed := exampleSeal
	removed.status.inode++
	for range 3 * maxObsoleteSealRecords {
		table.add(exampleSeal)
		table.add(removed)
		table.remove(removed.status.inode)
		table.writeLog()
	}
	encoded, err := os.ReadFile(table.logPath)
	require.NoError(t, err)
	require.Less(t, len(parseSealLog(encoded, mountID{})), 2*maxObsoleteSealRecords)
	require.Equal(t, map[uint64]seal{1: exampleSeal}, openSealTable(disk{}, table.logPath, mountID{}).seals)
}

func FuzzParseSealLog(f *testing.F) {
	header := encodeSealLogHeader(mountID{})
	f.Add(appendSealRecord(nil, exampleSeal))
	f.Fuzz(func(t *testing.T, records []byte) {
		if seals := parseSealLog(slices.Concat(header, records), mountID{}); len(seals) > 0 {
			var encoded []byte
			for _, s := range seals {
				encoded = appendSealRecord(encoded, s)
			}
			require.Equal(t, records, encoded)
		}
	})
}

func encodeEvent(processID int32, fileID string) []byte {
	event := eventHeader{IDSize: uint32(len(fileID))}
	event.Metadata = unix.FanotifyEventMetadata{Event_len: uint32(binary.Size(event) + len(fileID)), Vers: unix.FANOTIFY_METADATA_VERSION, Pid: processID}
	encoded, _ := binary.Append(nil, binary.NativeEndian, event)
	return append(encoded, fileID...)
}

func TestParseForeignEvents(t *testing.T) {
	events := slices.Concat(encodeEvent(7, "own"), encodeEvent(0, "foreign"))
	require.Equal(t, []string{"foreign"}, parseForeignEvents(events, 7))
	overflow, _ := binary.Append(nil, binary.NativeEndian, unix.FanotifyEventMetadata{Event_len: 24, Vers: unix.FANOTIFY_METADATA_VERSION, Mask: unix.FAN_Q_OVERFLOW})
	require.Equal(t, []string{""}, parseForeignEvents(slices.Concat(overflow, events), 7))
}

func FuzzParseForeignEvents(f *testing.F) {
	f.Add(encodeEvent(0, "foreign"))
	f.Fuzz(func(t *testing.T, events []byte) {
		require.Equal(t, []string{"first"}, parseForeignEvents(append(encodeEvent(0, "first"), events...), 7)[:1])
	})
}
