package trackergroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/support/durable"
)

const (
	directoryName    = "log"
	databaseFileName = "log.db"
	formatVersion    = "1"
	// reserveSize is the space after the used part of the database that stays allocated, so that a rollback commits on a full disk.
	reserveSize = 256 << 10
)

// The bucket "state" has the keys below, and the bucket "entries" the big-endian index of each entry. The
// snapshot has a bucket of its own, since bbolt rewrites all values of a page when one changes.
// Each message is followed by its CRC-32, since bbolt has no checksums of values.
var (
	stateBucket, entryBucket, snapshotBucket = []byte("state"), []byte("entries"), []byte("snapshot")

	versionKey, mountKey                   = []byte("format_version"), []byte("mount")
	identityKey, hardStateKey, snapshotKey = []byte("identity"), []byte("hard_state"), []byte("snapshot")
)

var errDamaged = errors.New("the database is damaged")

// store is the disk of a consensus.Replica. Its calls must not overlap.
type store struct {
	directory string
	mountID   []byte
	// inode reveals a restored copy of the files, and mountID one of the block device.
	inode    durable.InodeFile
	database *bbolt.DB // nil until the first write
	file     *os.File  // of database
	// hasLog is set once the file at getPath has been loaded or created. Any other file there is damaged or partial.
	hasLog bool
}

// openStore returns what the directory holds, and what can be told about its age. It treats a damaged database as an empty disk.
// It needs no write to succeed, so a node with a read-only disk starts, and serves its releases.
func openStore(stateDirectory string, logger *slog.Logger) (s *store, stored consensus.Stored, diskState consensuspb.DiskState, err error) {
	directory := filepath.Join(stateDirectory, directoryName)
	s = &store{directory: directory, mountID: storage.IdentifyMount(stateDirectory), inode: durable.InodeFile(filepath.Join(directory, "inode"))}
	if _, err := os.Stat(s.getPath()); errors.Is(err, fs.ErrNotExist) {
		return s, stored, diskState, nil
	}
	isRestored := !s.inode.IsOriginal() || s.inode.DetectRestore()
	stored, mountID, err := s.load()
	s.close()
	switch s.hasLog = err == nil; {
	case errors.Is(err, errDamaged), errors.Is(err, unix.EIO):
		logger.Warn("log is damaged; the member will catch up as with an empty disk", "path", s.getPath(), "error", err)
		_ = os.Remove(s.getPath()) // The first write repeats that.
		return s, consensus.Stored{Identity: &consensuspb.Identity{}}, diskState, nil
	case err != nil:
		return nil, stored, diskState, fmt.Errorf("open %s: %w", s.getPath(), err)
	case isRestored:
		_ = s.inode.Invalidate() // After a failure, the token still shows the restore.
		return s, stored, consensuspb.DiskState_DISK_STATE_LOST, nil
	case !bytes.Equal(mountID, s.mountID):
		return s, stored, consensuspb.DiskState_DISK_STATE_UNVERIFIED, nil
	default:
		return s, stored, consensuspb.DiskState_DISK_STATE_INTACT, nil
	}
}

func (s *store) getPath() string { return filepath.Join(s.directory, databaseFileName) }

func (s *store) openDatabase(isReadOnly bool) (err error) {
	s.database, err = bbolt.Open(s.getPath(), 0o600, &bbolt.Options{
		Timeout: time.Second, FreelistType: bbolt.FreelistMapType, ReadOnly: isReadOnly, PreLoadFreelist: true,
		OpenFile: func(path string, flag int, mode os.FileMode) (_ *os.File, err error) {
			s.file, err = os.OpenFile(path, flag, mode)
			return s.file, err
		},
	})
	if err == nil {
		s.database.AllocSize = reserveSize
	}
	return err
}

func (s *store) load() (stored consensus.Stored, mountID []byte, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // bbolt panics on a page that is invalid, or that cannot be read.
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	if err := s.openDatabase(true); errors.As(err, new(*fs.PathError)) {
		return stored, nil, err
	} else if err != nil {
		return stored, nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	err = s.database.View(func(transaction *bbolt.Tx) error {
		state := transaction.Bucket(stateBucket)
		if state == nil { // The first write has not finished.
			return nil
		}
		if version := string(state.Get(versionKey)); version != formatVersion {
			return fmt.Errorf("format version is %q, expected %q", version, formatVersion)
		}
		mountID, stored.Identity, stored.HardState = bytes.Clone(state.Get(mountKey)), &consensuspb.Identity{}, &raftpb.HardState{}
		errs := []error{decodeValue(state.Get(identityKey), stored.Identity), decodeValue(state.Get(hardStateKey), stored.HardState)}
		if value := transaction.Bucket(snapshotBucket).Get(snapshotKey); value != nil {
			stored.Snapshot = &raftpb.Snapshot{}
			errs = append(errs, decodeValue(value, stored.Snapshot))
		}
		return errors.Join(append(errs, transaction.Bucket(entryBucket).ForEach(func(_, value []byte) error {
			stored.Entries = append(stored.Entries, &raftpb.Entry{})
			return decodeValue(value, stored.Entries[len(stored.Entries)-1])
		}))...)
	})
	return stored, mountID, err
}

func decodeValue(value []byte, message proto.Message) error {
	size := len(value) - crc32.Size
	if size < 0 || binary.BigEndian.Uint32(value[size:]) != crc32.ChecksumIEEE(value[:size]) || proto.Unmarshal(value[:size], message) != nil {
		return fmt.Errorf("%w: a value of type %T has a wrong checksum", errDamaged, message)
	}
	return nil
}

func putValue(bucket *bbolt.Bucket, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return bucket.Put(key, binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value)))
}

// write returns once change is durable.
func (s *store) write(change *consensus.Write) error {
	if s.database == nil {
		if err := s.openForWriting(); err != nil {
			return err
		}
	}
	if change.Identity == nil {
		s.probeDisk()
		return nil
	}
	s.inode.RenewToken()
	var usedSizeBytes int64
	if err := s.database.Update(func(transaction *bbolt.Tx) error {
		usedSizeBytes = transaction.Size()
		return s.applyWrite(transaction, change)
	}); err != nil {
		return err
	}
	_ = unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, usedSizeBytes, reserveSize) // Without it, a full disk only fails a write sooner.
	return s.inode.Store()                                                                     // The stored identity now accounts for any restore.
}

func (s *store) openForWriting() error {
	if s.hasLog {
		return s.openDatabase(false)
	}
	if err := errors.Join(os.MkdirAll(s.directory, 0o750), os.RemoveAll(s.getPath())); err != nil {
		return err
	}
	if err := s.openDatabase(false); err != nil {
		return errors.Join(err, os.RemoveAll(s.getPath())) // A full disk leaves a partial file.
	}
	if err := errors.Join(durable.SyncDirectory(s.directory), durable.SyncDirectory(filepath.Dir(s.directory))); err != nil {
		s.close()
		return err
	}
	s.hasLog = true
	return nil
}

func (s *store) applyWrite(transaction *bbolt.Tx, change *consensus.Write) error {
	state, stateError := transaction.CreateBucketIfNotExists(stateBucket)
	entries, err := transaction.CreateBucketIfNotExists(entryBucket)
	snapshots, snapshotError := transaction.CreateBucketIfNotExists(snapshotBucket)
	if err := errors.Join(stateError, err, snapshotError); err != nil {
		return err
	}
	errs := []error{
		state.Put(versionKey, []byte(formatVersion)), state.Put(mountKey, s.mountID),
		putValue(state, identityKey, change.Identity), putValue(state, hardStateKey, change.HardState),
	}
	if change.DeletesLog {
		errs = append(errs, snapshots.Delete(snapshotKey), deleteEntries(entries, 0, 1<<63))
	}
	if change.Snapshot != nil {
		errs = append(errs, putValue(snapshots, snapshotKey, change.Snapshot), deleteEntries(entries, 0, change.Snapshot.GetMetadata().GetIndex()))
	}
	if len(change.Entries) > 0 {
		errs = append(errs, deleteEntries(entries, change.Entries[0].GetIndex(), 1<<63))
	}
	for _, entry := range change.Entries {
		errs = append(errs, putValue(entries, binary.BigEndian.AppendUint64(nil, entry.GetIndex()), entry))
	}
	return errors.Join(errs...)
}

func deleteEntries(entries *bbolt.Bucket, firstIndex, lastIndex uint64) error {
	cursor, firstKey := entries.Cursor(), binary.BigEndian.AppendUint64(nil, firstIndex)
	for key, _ := cursor.Seek(firstKey); key != nil && binary.BigEndian.Uint64(key) <= lastIndex; key, _ = cursor.Seek(key) {
		if err := cursor.Delete(); err != nil {
			return err
		}
	}
	return nil
}

// probeDisk returns once a write that is not needed has passed through the disk. It ignores errors, since the database has reserved space.
func (s *store) probeDisk() {
	if file, err := os.OpenFile(filepath.Join(s.directory, "probe"), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write([]byte{0})
		_ = errors.Join(file.Sync(), file.Close())
	}
}

func (s *store) close() {
	if s.database != nil {
		_ = s.database.Close() // Every transaction is durable already.
		s.database = nil
	}
}
