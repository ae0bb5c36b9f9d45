package storage

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const sectorSize = 512

// inodeState is the content of a file, directory or symlink at one moment.
type inodeState struct {
	mode    fs.FileMode
	data    []byte            // a file's bytes or a symlink's target
	entries map[string]uint64 // a directory's inodes by name
}

// diskModel tracks which state of each inode a power loss cannot take away. It promises
// no more than fsync(2): a file's sync covers its data and mode, a directory's sync
// covers its entries, and nothing else is ordered. A rename is atomic, also between directories.
type diskModel struct {
	t             *testing.T
	root          string
	live, durable map[uint64]inodeState
	moves         []move // of which neither directory has been synced
}

// entry is a name in a directory.
type entry struct {
	directory uint64
	name      string
}

// move is a rename between directories.
type move struct {
	inode    uint64
	from, to entry
}

// apply changes the entries in states as the move did, or as if it had not happened.
func (m move) apply(states map[uint64]inodeState, isDone bool) {
	for _, changed := range []entry{m.from, m.to} {
		state := states[changed.directory]
		entries := make(map[string]uint64)
		if maps.Copy(entries, state.entries); isDone == (changed == m.to) {
			entries[changed.name] = m.inode
		} else {
			delete(entries, changed.name)
		}
		state.entries = entries
		states[changed.directory] = state
	}
}

func newDiskModel(t *testing.T, root string) *diskModel {
	t.Helper()
	m := &diskModel{t: t, root: root, live: make(map[uint64]inodeState), durable: make(map[uint64]inodeState)}
	m.readTree(root)
	maps.Copy(m.durable, m.live)
	return m
}

// recordOperation updates the model after an operation has completed.
func (m *diskModel) recordOperation(op operation, path string) {
	before := maps.Clone(m.live)
	m.readTree(m.root)
	status, err := statFile(path)
	switch {
	case err != nil:
	case op == operationSync:
		m.moves = slices.DeleteFunc(m.moves, func(pending move) bool {
			isSynced := pending.from.directory == status.inode || pending.to.directory == status.inode
			if isSynced {
				pending.apply(m.durable, true)
			}
			return isSynced
		})
		m.durable[status.inode] = m.live[status.inode]
	case op == operationRename:
		to := entry{mustStatFile(m.t, filepath.Dir(path)).inode, filepath.Base(path)}
		for directory, state := range before {
			for name, inode := range state.entries {
				if inode == status.inode && directory != to.directory && m.live[directory].entries[name] != inode {
					m.moves = append(m.moves, move{inode, entry{directory, name}, to})
				}
			}
		}
	}
}

func (m *diskModel) readTree(path string) uint64 {
	status := mustStatFile(m.t, path)
	state := inodeState{mode: status.mode}
	var err error
	switch {
	case status.mode.IsRegular():
		state.data, err = os.ReadFile(path)
	case status.mode.IsDir():
		var entries []fs.DirEntry
		entries, err = os.ReadDir(path)
		state.entries = make(map[string]uint64)
		for _, child := range entries {
			state.entries[child.Name()] = m.readTree(filepath.Join(path, child.Name()))
		}
	default:
		var target string
		target, err = os.Readlink(path)
		state.data = []byte(target)
	}
	require.NoError(m.t, err)
	if _, isKnown := m.live[status.inode]; !isKnown {
		m.pinInode(path)
		m.durable[status.inode] = inodeState{mode: state.mode}
		if status.mode.Type() == fs.ModeSymlink {
			m.durable[status.inode] = state
		}
	}
	m.live[status.inode] = state
	return status.inode
}

// pinInode keeps the inode's number from being used again after its removal.
func (m *diskModel) pinInode(path string) {
	file, err := os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = file.Close() })
}

// diskImage is a frozen diskModel.
type diskImage struct {
	root          uint64
	live, durable map[uint64]inodeState
	moves         []move
}

func (m *diskModel) captureImage() diskImage {
	return diskImage{mustStatFile(m.t, m.root).inode, maps.Clone(m.live), maps.Clone(m.durable), slices.Clone(m.moves)}
}

// restoreAfterCrash writes the image to a new directory. Each unsynced directory entry,
// mode, size and sector survives with the given probability.
func (image diskImage) restoreAfterCrash(t *testing.T, survivalProbability float64, seed uint64) string {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	image.live, image.durable = maps.Clone(image.live), maps.Clone(image.durable)
	for _, pending := range image.moves {
		isDone := random.Float64() < survivalProbability
		pending.apply(image.live, isDone)
		pending.apply(image.durable, isDone)
	}
	choose := func(inode uint64) inodeState {
		if random.Float64() < survivalProbability {
			return image.live[inode]
		}
		return image.durable[inode]
	}
	restoredPaths := make(map[uint64]string)
	var restore func(inode uint64, path string)
	restore = func(inode uint64, path string) {
		live := image.live[inode]
		switch {
		case restoredPaths[inode] != "":
			require.NoError(t, os.Link(restoredPaths[inode], path))
			return
		case live.mode.IsRegular():
			data := make([]byte, len(choose(inode).data))
			for offset := 0; offset < len(data); offset += sectorSize {
				source := choose(inode).data
				copy(data[offset:min(len(data), offset+sectorSize)], source[min(len(source), offset):])
			}
			require.NoError(t, os.WriteFile(path, data, 0o600))
			restoredPaths[inode] = path
		case live.mode.IsDir():
			require.NoError(t, os.Mkdir(path, 0o700))
			names := slices.AppendSeq(slices.Collect(maps.Keys(live.entries)), maps.Keys(image.durable[inode].entries))
			slices.Sort(names)
			for _, name := range slices.Compact(names) {
				if child, isPresent := choose(inode).entries[name]; isPresent {
					restore(child, filepath.Join(path, name))
				}
			}
		default:
			require.NoError(t, os.Symlink(string(live.data), path))
			return
		}
		require.NoError(t, os.Chmod(path, choose(inode).mode))
	}
	directory := filepath.Join(t.TempDir(), "data")
	restore(image.root, directory)
	return directory
}
