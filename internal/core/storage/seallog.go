package storage

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sealLogMagic starts the seal log; its last byte is the format version. The mountID and
// the records follow, each with a CRC-32.
const sealLogMagic = "RSSEALS\x01"

// mountID differs after each reboot, and after each new mount of the file system.
type mountID [sha256.Size]byte

// sealRecord is the encoding of a seal.
type sealRecord struct {
	Inode, LinkCount               uint64
	Size, Mtime, Ctime, VerifiedAt int64
	Mode                           fs.FileMode
	Content                        contentKey
}

func encodeSealLogHeader(mount mountID) []byte { return append([]byte(sealLogMagic), mount[:]...) }

func appendSealRecord(encoded []byte, s seal) []byte {
	start, status := len(encoded), s.status
	record := sealRecord{status.inode, status.linkCount, status.size, status.mtime, status.ctime, s.verifiedAt, status.mode, s.content}
	encoded, _ = binary.Append(encoded, binary.LittleEndian, &record) // Only a type without a fixed size fails.
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded[start:]))
}

// parseSealLog returns the records of a log, or none if any is damaged: the damaged one may
// be a removal.
func parseSealLog(encoded []byte, currentMount mountID) []seal {
	header := encodeSealLogHeader(currentMount)
	if len(encoded) < len(header) || !bytes.HasPrefix(encoded, []byte(sealLogMagic)) {
		return nil
	}
	isSameMount := bytes.HasPrefix(encoded, header)
	var seals []seal
	for encoded = encoded[len(header):]; len(encoded) > 0; {
		var record sealRecord
		size, err := binary.Decode(encoded, binary.LittleEndian, &record)
		if err != nil || len(encoded) < size+crc32.Size || crc32.ChecksumIEEE(encoded[:size]) != binary.LittleEndian.Uint32(encoded[size:]) {
			return nil
		}
		if encoded = encoded[size+crc32.Size:]; !isSameMount {
			record.VerifiedAt = 0
		}
		status := fileStatus{record.Inode, record.LinkCount, record.Size, record.Mode, record.Mtime, record.Ctime}
		seals = append(seals, seal{status, record.Content, record.VerifiedAt})
	}
	return seals
}

// IdentifyMount returns a value that differs after each reboot, and after each new mount of the file system of directory.
func IdentifyMount(directory string) []byte {
	id := readMountID(directory)
	return id[:]
}

// readMountID returns a random value if it cannot identify the mount of directory.
func readMountID(directory string) mountID {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var stat unix.Stat_t
	if err == nil {
		err = unix.Stat(directory, &stat)
	}
	var superblock fileStatus
	switch fileSystemType := getFileSystemType(directory); {
	case err != nil:
	case fileSystemType == unix.EXT4_SUPER_MAGIC:
		superblock, err = statSuperblock("ext4", stat.Dev)
	case fileSystemType == unix.XFS_SUPER_MAGIC:
		superblock, err = statSuperblock("xfs", stat.Dev)
	case fileSystemType == unix.BTRFS_SUPER_MAGIC:
		superblock, err = statBtrfsSuperblock(directory)
	case !isLocalFileSystem(directory):
		err = unix.ENOTSUP
	} // A tmpfs does not survive its unmount.
	if err != nil {
		return sha256.Sum256([]byte(rand.Text()))
	}
	// The clock is part of the ID, so that a log with wall-clock times counts as another mount's.
	return sha256.Sum256(fmt.Append(bootID, "CLOCK_BOOTTIME", stat.Dev, superblock.inode))
}

// statSuperblock returns the status of a file system's directory in sysfs. The kernel creates
// it anew for each mount. Unlike a mount's ID, it is equal in all mount namespaces.
func statSuperblock(fileSystemName string, device uint64) (fileStatus, error) {
	path, err := findSuperblockPath(fileSystemName, device)
	if err != nil {
		return fileStatus{}, err
	}
	return statFile(path)
}

func findSuperblockPath(fileSystemName string, device uint64) (string, error) {
	devicePath, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	return filepath.Join("/sys/fs", fileSystemName, filepath.Base(devicePath)), err
}

// statBtrfsSuperblock is statSuperblock for Btrfs, whose directory has the name of its UUID.
func statBtrfsSuperblock(directory string) (fileStatus, error) {
	// BTRFS_IOC_FS_INFO and struct btrfs_ioctl_fs_info_args of linux/btrfs.h, which x/sys lacks.
	const infoRequest = 0x8400941f
	var info struct {
		_    [2]uint64
		uuid [16]byte
		_    [992]byte
	}
	file, err := os.Open(directory)
	if err != nil {
		return fileStatus{}, err
	}
	defer file.Close()
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), infoRequest, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return fileStatus{}, errno
	}
	return statFile(fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", info.uuid[:4], info.uuid[4:6], info.uuid[6:8], info.uuid[8:10], info.uuid[10:]))
}
