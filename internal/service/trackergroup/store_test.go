package trackergroup

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
)

func reopenStore(t *testing.T, directory string) (*store, consensus.Stored, consensuspb.DiskState) {
	t.Helper()
	opened, stored, diskState, err := openStore(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(opened.close)
	return opened, stored, diskState
}

func listMessages(stored consensus.Stored) []proto.Message {
	messages := []proto.Message{stored.Identity, stored.HardState, stored.Snapshot}
	for _, entry := range stored.Entries {
		messages = append(messages, entry)
	}
	return messages
}

func TestStoreAppliesWritesAsSpecified(t *testing.T) {
	directory, random, expected := t.TempDir(), rand.New(rand.NewPCG(1, 0)), consensus.Stored{}
	opened, _, _ := reopenStore(t, directory)
	for round := range uint64(60) {
		write := &consensus.Write{Identity: &consensuspb.Identity{VoterId: round}, HardState: &raftpb.HardState{Term: &round}, DeletesLog: round%20 == 0}
		snapshotIndex := expected.Snapshot.GetMetadata().GetIndex()
		if write.DeletesLog || random.IntN(5) == 0 {
			snapshotIndex += random.Uint64N(uint64(len(expected.Entries)) + 1)
			write.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(snapshotIndex)}}
		}
		firstIndex := snapshotIndex + 1 + random.Uint64N(uint64(len(expected.Apply(write).Entries))+1)
		for offset := range random.Uint64N(8) {
			write.Entries = append(write.Entries, &raftpb.Entry{Index: new(firstIndex + offset), Term: &round, Data: make([]byte, random.IntN(3000))})
		}
		require.NoError(t, opened.write(write))
		expected = expected.Apply(write)
		opened.close()

		var actual consensus.Stored
		var diskState consensuspb.DiskState
		opened, actual, diskState = reopenStore(t, directory)
		require.Equal(t, consensuspb.DiskState_DISK_STATE_INTACT, diskState)
		require.Len(t, actual.Entries, len(expected.Entries))
		for index, message := range listMessages(expected) {
			require.True(t, proto.Equal(message, listMessages(actual)[index]), "message %d in round %d", index, round)
		}
	}
}

func TestStoreDoubtsADiskThatMayBeOld(t *testing.T) {
	content := []byte("the content of the snapshot")
	editDatabase := func(edit func([]byte) []byte) func(*testing.T, *store) {
		return func(t *testing.T, written *store) {
			t.Helper()
			database, err := os.ReadFile(written.getPath())
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(written.getPath(), edit(database), 0o600))
		}
	}
	for name, test := range map[string]struct {
		mountID  string
		damage   func(*testing.T, *store)
		expected consensuspb.DiskState
	}{
		"new mount":     {mountID: "earlier", expected: consensuspb.DiskState_DISK_STATE_UNVERIFIED},
		"changed value": {damage: editDatabase(func(database []byte) []byte { return bytes.ReplaceAll(database, content, bytes.ToUpper(content)) })},
		"truncated":     {damage: editDatabase(func(database []byte) []byte { return database[:2*os.Getpagesize()] })},
		"zeroed":        {damage: editDatabase(func(database []byte) []byte { return make([]byte, len(database)) })},
		"restored": {damage: func(t *testing.T, written *store) {
			t.Helper()
			require.NoError(t, os.Rename(written.directory, written.directory+".backup"))
			require.NoError(t, os.CopyFS(written.directory, os.DirFS(written.directory+".backup")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			written, _, _ := reopenStore(t, t.TempDir())
			written.mountID = append(written.mountID, test.mountID...)
			require.NoError(t, written.write(&consensus.Write{Identity: &consensuspb.Identity{VoterId: 1}, HardState: &raftpb.HardState{}, Snapshot: &raftpb.Snapshot{Data: content}}))
			if written.close(); test.damage != nil {
				test.damage(t, written)
			}
			_, _, actual := reopenStore(t, filepath.Dir(written.directory))
			require.Equal(t, test.expected, actual)
		})
	}
}
